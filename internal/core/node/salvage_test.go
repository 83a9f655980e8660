package node

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestWhichOrderASalvageGoesBy(t *testing.T) {
	n := fetchingNode(t, &stuckFetcher{})
	n.now.Mono += time.Minute // so its own replica has long had no leader
	n.host.Advance(n.now.Mono, cluster.Moment{})
	for _, c := range []struct {
		story   string
		after   time.Duration
		from    cluster.NodeID
		replica cluster.ReplicaID
		index   uint64
		want    []cluster.NodeID
	}{
		{"a survivor", 0, 2, cluster.Salvaged, 50, []cluster.NodeID{2}},
		{"another with the same log", 0, 3, cluster.Salvaged, 50, []cluster.NodeID{2, 3}},
		{"one with a later log", 0, 4, cluster.Salvaged, 51, []cluster.NodeID{4}},
		{"an earlier log again", 0, 2, cluster.Salvaged, 50, []cluster.NodeID{4}},
		{"the same, once the later is gone", fetchExpiry, 2, cluster.Salvaged, 50, []cluster.NodeID{2}},
		{"a leader", 0, 5, 9, 0, []cluster.NodeID{5}},
		{"a survivor while that leads", 0, 2, cluster.Salvaged, 50, []cluster.NodeID{5}},
		{"a survivor once it has stopped", fetchExpiry, 2, cluster.Salvaged, 50, []cluster.NodeID{2}},
	} {
		n.now.Mono += c.after
		n.fetches.onFetch(c.from, &wire.Fetch{Replica: c.replica, End: wire.LogEnd{Term: 9, Index: c.index}, Sources: []cluster.NodeID{c.from}})
		if q := n.fetches.queue; len(q) != 1 || !slices.Equal(q[0].Sources, c.want) {
			t.Fatalf("after %s, the queue is %+v, want one fetch from %v", c.story, q, c.want)
		}
	}
}

func TestALateSalvageIsNotFetchedOnceItsNoticeIsWithdrawn(t *testing.T) {
	n := fetchingNode(t, &stuckFetcher{})
	n.now.Mono += time.Minute
	n.host.Advance(n.now.Mono, cluster.Moment{})
	deadline := n.time.Add(time.Minute)
	n.roster.Merge([]cluster.Machine{{ID: 2, Version: 9}, {ID: 3, Version: 9, Deadline: deadline}})
	for want, from := range []cluster.NodeID{2, 3} {
		n.fetches.onFetch(from, &wire.Fetch{
			Replica: cluster.Salvaged, End: wire.LogEnd{Term: 9, Index: 50}, Urgency: wire.Urgency{Deadline: deadline}, Sources: []cluster.NodeID{from},
		})
		if got := len(n.fetches.queue); got != want {
			t.Errorf("%d fetches after the order of %v", got, from)
		}
	}
}
