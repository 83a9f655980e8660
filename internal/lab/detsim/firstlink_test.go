package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Leading costs a machine's link far more than following. The simulation's links carry no snapshots, so this looks at the order of the steps.
func TestHandoversWaitForTheFirstCopies(t *testing.T) {
	t.Parallel()
	handoversWait(t, func(*world) {})
	handoversWait(t, func(w *world) { // such shards are too large to put off their promotions
		w.setup.clients = 0
		w.startTraffic()
		w.loadBallast()
	})
}

func handoversWait(t *testing.T, fill func(*world)) {
	const shards = 200
	inFleet(t, 1, 6, 1, shards, func(w *world) {
		holders := foundUnwatched(w)
		fill(w)
		w.setup.copyTime = 1500 * time.Millisecond
		addThreeUnwatched(w)
		w.pass(time.Second)
		takeHolders(0)(w, holders)
		count := func() (copied, led int) {
			has := map[cluster.ShardID]bool{}
			for _, m := range w.machines[len(holders):] {
				for _, r := range m.node.Replicas() {
					has[r.Shard()] = true
					if r.Leads() {
						led++
					}
				}
			}
			return len(has), led
		}
		w.pass(9 * time.Second)
		copied, led := count()
		if copied == 0 || copied == shards {
			t.Fatalf("%d shards have a copy already", copied)
		}
		if led > copied/10 {
			t.Errorf("the new machines lead %d shards, while %d have no copy", led, shards-copied)
		}
		w.pass(19 * time.Second)
		_, led = count()
		if led < shards {
			t.Errorf("the new machines lead only %d shards in the end", led)
		}
	})
}

// For a small shard, a promotion or an offer costs the new machine's link about as much as the copy does.
func TestSmallShardsStopAtTheirFirstCopiesUntilAllHaveOne(t *testing.T) {
	t.Parallel()
	const shards = 400
	inFleet(t, 1, 6, 1, shards, func(w *world) {
		holders := foundUnwatched(w)
		w.setup.copyTime = time.Second
		addThreeUnwatched(w)
		w.pass(time.Second)
		takeHolders(0)(w, holders)
		count := func() (copied, promoted int) {
			has, votes := map[cluster.ShardID]bool{}, map[cluster.ShardID]bool{}
			for _, m := range w.machines[len(holders):] {
				for _, r := range m.node.Replicas() {
					has[r.Shard()] = true
					if slices.Contains(new(r.Config()).VoterNodes(), m.id) {
						votes[r.Shard()] = true
					}
				}
			}
			return len(has), len(votes)
		}
		w.pass(4 * time.Second)
		copiedFirst, promotedFirst := count()
		offers := 0
		for _, m := range holders {
			m.process.sent = func(f *wire.Frame) {
				for _, c := range f.Control {
					if order, ok := c.(*wire.Fetch); ok && order.Led {
						offers++
					}
				}
			}
		}
		w.pass(6 * time.Second)
		copied, promoted := count()
		copies := copied - copiedFirst
		if copies < shards/4 || copied == shards {
			t.Fatalf("%d shards had a copy, and now %d have", copiedFirst, copied)
		}
		if promoted-promotedFirst > copies/10 {
			t.Errorf("%d copies were promoted, while %d shards have none", promoted-promotedFirst, shards-copied)
		}
		if offers > 4*copies {
			t.Errorf("%d offers came with %d copies", offers, copies)
		}
		t.Log(copies, "copies and", offers, "offers")
		w.pass(17 * time.Second)
		if _, promoted = count(); promoted < shards {
			t.Errorf("only %d shards have a voter that stays in the end", promoted)
		}
	})
}
