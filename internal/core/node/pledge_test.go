package node

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// The fetch began before the wave, by an order that any snapshot from entry 200 on would have met.
func TestAPledgeStartsWhereTheArrivingSnapshotEnds(t *testing.T) {
	fetcher := &stuckFetcher{}
	n := fetchingNode(t, fetcher)
	order := wire.Fetch{Replica: 9, MinIndex: 200, Sources: []cluster.NodeID{2}}
	n.fetches.onFetch(2, &order)
	n.fetches.tick()
	state, err := replica.DecodeState(stoppedDisk().States[0])
	if err != nil {
		t.Fatal(err)
	}
	state.Applied = 350
	fetcher.last.state = codec.Marshal(state)

	var pledge wire.ShardMessage
	n.out.Leaving = func(f *wire.Frame) {
		for _, m := range f.Shard {
			if m.Kind == wire.Pledge {
				pledge = m
			}
		}
	}
	order.Applied = 352
	n.fetches.onFetch(2, &order)
	n.out.Flush()
	if pledge.Index != 350 || pledge.Hint != 350 {
		t.Errorf("it pledges the entries from %d to %d", pledge.Hint, pledge.Index)
	}
	if _, err := n.host.Arrivals.Pledged(0, 349); err == nil {
		t.Error("an earlier snapshot could still be stored")
	}
}
