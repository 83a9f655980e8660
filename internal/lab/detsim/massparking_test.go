package detsim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// Four of five machines go with 30 s of notice, so every shard must park on the fifth. Its link needs
// more than the last 3 s for that, and nobody has been told its rate.
func TestEveryShardParksInTime(t *testing.T) {
	for _, c := range []struct{ shards, linkRate int }{{300, 100_000}, {400, 200_000}} {
		t.Run(fmt.Sprint(c.shards), func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 5, 1, c.shards, func(w *world) {
				w.setup.onDemand, w.setup.memoryBytes, w.setup.checkpointBytes, w.maxEvents = 0, 256<<20, 16<<20, math.MaxInt
				w.gather()
				for _, m := range w.machines {
					m.process.sent, m.process.stepped = nil, nil // there are too many replicas to watch
				}
				w.create()
				w.pass(10 * time.Second)
				w.limitLinks(c.linkRate)
				stayer := w.machines[0]
				for _, m := range w.machines[1:] {
					w.doom(m, 30*time.Second)
				}
				parked := func() (n int) {
					for _, r := range stayer.node.Replicas() {
						if config := r.Config(); slices.Equal(config.VoterNodes(), []cluster.NodeID{stayer.id}) {
							n++
						}
					}
					return n
				}
				if w.pass(10 * time.Second); parked() > 0 {
					t.Errorf("%d shards refuse writes 20 s before the deadline", parked())
				}
				if w.pass(20 * time.Second); parked() < c.shards {
					t.Errorf("%d shards lose their majority", c.shards-parked())
				}
			})
		})
	}
}

// The planner goes too, so all reports come through the link that the parking needs over a third of the notice.
func TestReportsDoNotJamTheLastVoter(t *testing.T) {
	costly(t)
	for seed := range seeds(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 5, 1, 400, func(w *world) {
				w.setup.onDemand = 0
				parkOnThinLinks(t, w, 100_000, func() []*machine { return w.machines[1:] })
			})
		})
	}
}

// From the notice on, a sync takes longer than an election is given. The usual number at once would need a minute.
func TestSlowDisksParkMoreShardsAtOnce(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 5, 1, 1000, func(w *world) {
		w.setup.onDemand = 0
		parkOnThinLinks(t, w, 100<<20, func() []*machine {
			w.setup.syncTime = 300 * time.Millisecond
			w.after(26*time.Second, func() {
				late, terms := 0, uint64(0)
				for _, r := range w.machines[0].node.Replicas() {
					if config := r.Config(); !config.Parked() {
						late++
					}
					terms = max(terms, r.Term())
				}
				if late > 100 || terms > 20 {
					t.Errorf("%d shards are left to the last seconds, and one has had %d terms", late, terms)
				}
			})
			return w.machines[1:]
		})
	})
}

// The voter that stays is cut off from the other leaders, and asks the rest who leads. Each then offers it every such shard.
func TestSalvageOrdersToAVoterAreSpacedOut(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 5, 1, 300, func(w *world) {
		w.setup.onDemand, w.setup.memoryBytes, w.maxEvents = 0, 256<<20, math.MaxInt
		w.gather()
		for _, m := range w.machines {
			m.process.sent, m.process.stepped = nil, nil
		}
		w.create()
		w.pass(10 * time.Second)
		leaders := w.machinesWhere(func(m *machine) bool { return slices.ContainsFunc(m.node.Replicas(), (*replica.Replica).Leads) })
		stayer, orders := leaders[0], 0
		w.watchControl(func(_, to *host, c wire.Control) {
			if _, ok := c.(*wire.Fetch); ok && to == &stayer.host {
				orders++
			}
		})
		w.network.cuts = append(w.network.cuts, &cut{inside: []*host{&stayer.host}, outside: hostsOf(leaders[1:]), in: true, out: true})
		for _, m := range w.machinesWhere(func(m *machine) bool { return m != stayer }) {
			w.doom(m, time.Minute)
		}
		if w.pass(6 * time.Second); orders == 0 || orders > 4*300 {
			t.Errorf("%d orders to the last voter", orders)
		}
	})
}
