package detsim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func (w *world) spot() []*machine {
	return w.machinesWhere(func(m *machine) bool { return m.up() && !m.facts.OnDemand })
}

// The anchor must take over and park all its shards, through one thin link.
func TestEveryShardParksOnItsAnchor(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 200, func(w *world) {
		w.setup.onDemand, w.setup.standbys = 1, true
		parkOnThinLinks(t, w, 130_000, w.spot)
	})
}

var anchorSeeds = flag.Uint64("anchor-seeds", 3, "seeds for TestAnchorsOutliveAllSpot")

func TestAnchorsOutliveAllSpot(t *testing.T) {
	t.Parallel()
	for seed := range *anchorSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 6+int(seed%7), 1, 8, func(w *world) {
				w.setup.onDemand, w.setup.standbys, w.setup.copyTime = 1+int(seed%3), seed%2 == 0, 150*time.Second
				w.foundAndSettle()
				w.setup.profile = scripted
				w.startTraffic()
				w.pass(2 * time.Second)
				w.setup.replaceTime = 10 * time.Second
				(&stage{world: w}).takeWithNotice(30*time.Second, w.spot()...)
				if w.pass(30*time.Second + time.Millisecond); len(w.spot()) > 0 {
					t.Fatal("a spot machine is left")
				}
				w.setup.copyTime = time.Second
				w.pass(30 * time.Second)
				w.traffic.stopped = true
				w.awaitAnswers()
				w.awaitHealth("on the new machines", healTime)
				w.useEveryKey()
				w.checkHistory()
			})
		})
	}
}

// The planner goes too, and the reports to the new one briefly fill its link. Handovers then stall, and doomed copies begin to salvage.
func TestSalvagesDoNotJamTheLastVoter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		inFleet(t, seed, 5, 1, 300, func(w *world) {
			w.setup.onDemand = 0
			parkOnThinLinks(t, w, 100_000, func() []*machine { return w.machines[1:] })
		})
	}
}

func parkOnThinLinks(t *testing.T, w *world, rate int, doomed func() []*machine) {
	shards := w.setup.shards
	w.setup.copyTime = time.Hour
	w.setup.memoryBytes, w.setup.checkpointBytes, w.maxEvents = 256<<20, 16<<20, math.MaxInt
	w.gather()
	for _, m := range w.machines {
		m.process.sent, m.process.stepped = nil, nil // there are too many replicas to watch
	}
	w.create()
	w.pass(10 * time.Second)
	w.limitLinks(rate)
	(&stage{world: w}).takeWithNotice(30*time.Second, doomed()...)
	w.pass(31 * time.Second)
	kept := map[cluster.ShardID]bool{}
	for _, m := range w.running() {
		for _, r := range m.node.Replicas() {
			c := r.Config()
			if c.Quorum(c.Select(func(v *cluster.Member) bool { return slices.Contains(w.running(), w.homes[v.Node]) })) {
				kept[r.Shard()] = true
			}
		}
	}
	if len(kept) < shards {
		t.Errorf("%d shards lose their majority", shards-len(kept))
	}
}
