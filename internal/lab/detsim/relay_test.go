package detsim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The machine that is cut from the planner may be the next in line, and would then plan for itself alone.
func TestRepairGoesOnWhenALeaderIsCutFromThePlanner(t *testing.T) {
	for _, way := range []cut{{in: true, out: true}, {in: true}, {out: true}} {
		for _, nextInLine := range []bool{false, true} {
			t.Run(fmt.Sprintf("in %t out %t next in line %t", way.in, way.out, nextInLine), func(t *testing.T) {
				t.Parallel()
				for seed := range seeds(3) {
					inFleet(t, seed, 14, 1, 28, func(w *world) { cutFromPlanner(t, w, way, nextInLine) })
				}
			})
		}
	}
}

func cutFromPlanner(t *testing.T, w *world, c cut, nextInLine bool) {
	w.setup.profile, w.setup.pools, w.setup.onDemand, w.setup.copyTime = scripted, 14, 0, 100*time.Millisecond
	w.foundAndSettle()
	planner := w.plannerOf(0)
	line := slices.SortedFunc(slices.Values(w.running()), func(a, b *machine) int { return cmp.Compare(a.id, b.id) })
	lead := line[len(line)-1]
	if nextInLine {
		lead = line[1]
	}
	shard := w.shards()[slices.IndexFunc(w.shards(), func(s cluster.ShardID) bool { return slices.Contains(w.voters(s), lead) })]
	if w.sendOrder(w.leader(shard), shard, wire.MoveLeader, lead.id, 0); !w.await(time.Second, func() bool { return w.leader(shard) == lead }) {
		t.Fatalf("%s does not lead", lead.name)
	}
	c.inside, c.outside = []*host{&lead.host}, []*host{&planner.host}
	w.network.cuts = append(w.network.cuts, &c)
	w.pass(10 * time.Second)
	if status := insist[*wire.CellStatus](w, planner, &wire.StatusQuery{}); status.Shards.Unavailable > 0 {
		t.Errorf("every shard serves, and the status has %+v", status.Shards)
	}
	if d := insist[*wire.Description](w, lead, &wire.Describe{}); d.Planner != planner.id {
		t.Errorf("%s takes another machine for the planner", lead.name)
	}
	lost := slices.DeleteFunc(w.voters(shard), func(m *machine) bool { return m == lead || m == planner })[0]
	id := lost.id
	w.destroy(lost)
	if !w.await(15*time.Second, func() bool { return !slices.Contains(w.ledger(shard).newest().VoterNodes(), id) }) {
		t.Error("a lost voter is not replaced")
	}
	// The way round must not keep a dead planner in office.
	w.destroy(planner)
	w.awaitHealth("under the next planner", 30*time.Second)
}
