package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// inCellWithoutOrders plays on a settled cell with standbys, in which no planner's order arrives.
func inCellWithoutOrders(t *testing.T, seed uint64, play func(*world)) {
	inFleet(t, seed, 18, 1, 90, func(w *world) {
		w.setup.profile, w.setup.standbys, w.setup.copyTime = scripted, true, 100*time.Millisecond
		w.foundAndSettle()
		w.awaitStandbys()
		w.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, is := c.(*wire.Order); return is })
		})
		play(w)
	})
}

// lackStandIns counts the shards that have a lost voter, and a standby that is not lost.
func (w *world) lackStandIns(lost []cluster.NodeID) (shards int) {
	isLost := func(m cluster.Member) bool { return slices.Contains(lost, m.Node) }
	for _, shard := range w.shards() {
		c := w.ledger(shard).newest()
		lacksVoter := slices.ContainsFunc(c.Members, func(m cluster.Member) bool { return m.Role != cluster.Learner && isLost(m) })
		if c.Joint() || (lacksVoter && !isLost(c.Members[c.Standby()])) {
			shards++
		}
	}
	return shards
}

func TestStandbysTakeTheVotesOfALostZoneWithinTwoSecondsAndWithNoPlanner(t *testing.T) {
	t.Parallel()
	for seed := range seeds(3) {
		inCellWithoutOrders(t, seed, func(w *world) {
			zone := w.plannerOf(0).facts.Zone
			w.startTraffic()
			var lost []cluster.NodeID
			for _, m := range w.machinesWhere(func(m *machine) bool { return m.facts.Zone == zone }) {
				lost = append(lost, m.node.Self().ID)
				w.vanish(m)
			}
			if w.lackStandIns(lost) == 0 {
				t.Fatal("no shard needs its standby")
			}
			began := w.now
			w.await(10*time.Second, func() bool { return w.lackStandIns(lost) == 0 })
			if t.Log(w.now - began); w.now-began > 2*time.Second {
				t.Errorf("seed %d: it took %v, and %d shards still wait", seed, w.now-began, w.lackStandIns(lost))
			}
		})
	}
}
