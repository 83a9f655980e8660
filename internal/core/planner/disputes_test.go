package planner

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAParentSpeaksAgainstAChildOnlyIfItHasNotSplit(t *testing.T) {
	child := cluster.History{Version: 6, Revivals: []cluster.Revival{{Shard: 1, From: 5, At: 1, First: true}}}
	for depth := range cluster.Depth(3) {
		p := New(cluster.Spec{ID: 1, Shards: 1, Cells: 1}, 0, 1, rand.New(rand.NewPCG(1, 1)))
		expect(p, 0).config = cluster.Config{Version: 20, Depth: depth}
		if _, got := disputedBy(p, 1, child); got != (depth == 0) {
			t.Errorf("beside a parent of depth %d, the child is a former self: %t", depth, got)
		}
	}
}

// The shard has lost its majority, since three of its voters' machines are among those on old disks.
func TestASurvivorOfTheShardHaltsItsFormerSelf(t *testing.T) {
	p := New(cluster.Spec{ID: 1, Shards: 1, Cells: 1}, 0, 1, rand.New(rand.NewPCG(1, 1)))
	expect(p, 0).config = cluster.Config{Version: 20, Revivals: []cluster.Revival{{From: 5, At: 1, First: true}}}
	for _, version := range []uint64{5, 6} {
		ack := p.Observe(2, &wire.Report{Seq: version, Full: true, Strays: []wire.Stray{{Replica: 7, History: &cluster.History{Version: version}}}})
		if halted := ack != nil && ack.Halted != nil; halted != (version == 6) {
			t.Errorf("a stray of version %d gets %+v", version, ack)
		}
	}
}

func TestDisputedHistoriesAreHaltedAndKeptUntilOneIsStopped(t *testing.T) {
	for _, versions := range [][2]uint64{{12, 30}, {30, 12}} {
		cells := newThreeCells()
		r := cells[0]
		for _, m := range cells[1].table {
			m.Cell = 0
			r.table = append(r.table, m)
		}
		r.SetMachines(r.table)
		cells[0].config.Revivals = []cluster.Revival{{From: 7, At: 1}}
		for second := range 20 {
			r.wait(time.Second)
			for side, version := range versions {
				ack := r.Observe(cells[side].self, cells[side].leads(uint64(second+1), version, 1))
				if second > 0 && (ack == nil || ack.Halted == nil || ack.Removed != nil || DisputeEnded(r.Planner)) {
					t.Fatalf("with the versions %v, side %d is told %+v", versions, side, ack)
				}
			}
		}
		if r.wait(tidingsFor); !DisputeEnded(r.Planner) {
			t.Error("the dispute outlasts one side")
		}
	}
}

// The planner has yet to hear the child's own leader.
func TestALateReportFromBeforeASplitDisputesNoChild(t *testing.T) {
	r := newRig(1)
	split := r.leads(1, 6, 2)
	split.Shards[0].Config.Depth = 1
	r.Observe(1, r.leads(1, 5, 1))
	r.Observe(2, split)
	if r.Observe(1, r.leads(2, 5, 1)); r.shard(1) == nil || r.halted() != nil {
		t.Errorf("the shards %v are halted", r.halted())
	}
}

func TestTheStatusBlamesSilentMachinesOnlyIfThereAreAny(t *testing.T) {
	r := newRig(1)
	r.wait(2 * stuckAfter)
	if why := r.Status().Troubles[0].Why; strings.Contains(why, "silent machines") || !strings.Contains(why, "later disk") {
		t.Errorf("while every machine answers: %s", why)
	}
	r.table[1].SilentSince = r.now
	if r.SetMachines(r.table); !strings.Contains(r.Status().Troubles[0].Why, "silent machines") {
		t.Errorf("beside a silent machine: %s", r.Status().Troubles[0].Why)
	}
}

func TestHistoriesThatServeInTwoCellsAreBothHaltedAndKept(t *testing.T) {
	for _, versions := range [][3]uint64{{30, 12}, {12, 30}} {
		for reverted := range 2 {
			cells := newThreeCells()
			cells[reverted].config.Revivals = []cluster.Revival{{From: 7, At: 1}}
			cells.talk(15, versions)
			for side := range 2 {
				if r := cells[side]; r.halted() == nil || r.shard(0).config.Version != versions[side] {
					t.Errorf("with the versions %v, and cell %d reverted, cell %d halts %v", versions, reverted, side, r.halted())
				}
			}
		}
	}
}
