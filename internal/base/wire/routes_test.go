package wire

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestAPageOfRoutesIsSmall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	nodes := make([]cluster.NodeID, 128)
	for i := range nodes {
		nodes[i] = cluster.NodeID(random.Uint64())
	}
	page := Routes{{Shard: 1<<32 - 1}}
	for shard := range cluster.ShardID(2047) {
		route := Route{Shard: 97 * shard, Term: 3}
		for _, i := range random.Perm(len(nodes))[:cluster.ReplicationFactor] {
			route.Leader, route.Voters = nodes[i], append(route.Voters, nodes[i])
		}
		page = append(page, route)
	}
	want := &Frame{Control: []Control{&MapReply{Routes: page}}}
	b := want.Append(nil)
	if got, err := Decode(b); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the page did not survive: %v", err)
	}
	if len(b) > 12*len(page) {
		t.Errorf("%d bytes for %d routes", len(b), len(page))
	}
}

func TestMalformedRoutesAreRefused(t *testing.T) {
	crowded, _ := Routes{{Voters: make([]cluster.NodeID, cluster.MaxMembers+1)}}.MarshalBinary()
	for name, b := range map[string][]byte{
		"a node that was never spelled": {1, 0, 0, 0, 5, 0},
		"more voters than a shard has":  crowded,
	} {
		if err := new(Routes).UnmarshalBinary(b); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func TestEpochsAndRangesSurviveInPagesAndReplies(t *testing.T) {
	route := Route{Shard: 3, Epoch: 9, Depth: 2, Term: 2, Leader: 4, Voters: []cluster.NodeID{4, 1 << 63}}
	want := &Frame{
		Requests: []Request{{Seq: 1, WantedEpoch: 8}},
		Replies:  []Reply{{Seq: 1, Status: Moved, Route: &route}, {Seq: 2, Body: []byte("ok"), Route: &route}},
		Control:  []Control{&MapReply{Routes: Routes{{Shard: 1}, route}, Wanted: Routes{route}}},
	}
	if got, err := Decode(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	route.Voters = make([]cluster.NodeID, cluster.MaxMembers+1)
	if _, err := Decode((&Frame{Replies: want.Replies}).Append(nil)); err == nil {
		t.Error("accepted a reply with more voters than a shard has")
	}
}
