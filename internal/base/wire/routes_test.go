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
