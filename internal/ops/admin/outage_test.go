package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestNoPoolIsToShrinkInAnOutageAndNoneIsNameless(t *testing.T) {
	machines := slices.Repeat([]wire.MachineStatus{{Machine: cluster.Machine{Pool: "a"}}}, 4)
	machines = append(machines, wire.MachineStatus{Machine: cluster.Machine{Gone: true, Fenced: true}})
	status := merge(oneCell, nil, []*wire.CellStatus{{Planner: 1, Unknown: 1, Machines: machines}})
	if pools := status.SumPools(Sizing{Fill: 0.7, Ops: 3000}); len(pools) != 1 || pools[0].Wanted != 4 {
		t.Errorf("got %+v", pools)
	}
}

// An idle machine does not know that its disk hangs.
func TestAnAilingBystanderDoesNotHoldUpARecovery(t *testing.T) {
	for _, knows := range []bool{true, false} {
		t.Run(fmt.Sprint(knows), func(t *testing.T) {
			f := newFleet(t, oneCell, 3, 4, 5)
			f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21, Ailing: knows}, func(self cluster.Machine, question wire.Control) wire.Control {
				switch question.(type) {
				case *wire.Describe:
					return &wire.Description{Spec: oneCell, Self: self}
				case *wire.Inspect:
					return &wire.Inspection{}
				}
				return nil
			})
			if plan, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true}); err != nil || len(plan.Repairs) != 1 {
				t.Errorf("got %v, %v", plan, err)
			}
		})
	}
}

func TestTheStatusComesByAnotherMachineIfThePlannerCannotBeReached(t *testing.T) {
	f := newFleet(t, oneCell, 5)
	f.seeds = nil
	f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
		if q, ok := question.(*wire.StatusQuery); ok && q.Relay {
			return &wire.CellStatus{Planner: 5, Shards: wire.ShardCounts{Total: 1, Healthy: 1}, Machines: []wire.MachineStatus{{Machine: f.machines[4]}}}
		}
		return &wire.Description{Spec: oneCell, Self: self, Planner: 5, Machines: f.machines[4:5]}
	})
	status, err := f.Status(t.Context())
	if err != nil || status.Shards.Healthy != 1 || !strings.Contains(status.Advice[0], "m5, answered only through another") {
		t.Errorf("got %+v, %v", status, err)
	}
}

func TestNoRecoveryIsAdvisedForACellThatOnlyLacksItsPlanner(t *testing.T) {
	status, err := newFleet(t, oneCell, 5).Status(t.Context())
	if err != nil || len(status.Advice) != 1 || strings.Contains(status.Advice[0], "recover") {
		t.Errorf("got %+v, %v", status, err)
	}
}

func TestAPlannerThatCannotBeReachedIsAskedThroughAnotherMachine(t *testing.T) {
	f := newFleet(t, oneCell, 5)
	f.seeds = nil
	planner := f.machines[4]
	planner.Formats = cluster.BuildFormats
	f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
		switch q := question.(type) {
		case *wire.StatusQuery:
			return &wire.CellStatus{Planner: 5, Machines: []wire.MachineStatus{{Machine: planner}, {Machine: self}}}
		case *wire.Relay:
			if q.SetStandbys != nil {
				return &wire.Relay{From: 5, To: q.From, Done: &wire.Done{}}
			}
			return &wire.Relay{From: 5, To: q.From, MapReply: &wire.MapReply{Planner: 5, Routes: []wire.Route{{Leader: 5}}}}
		}
		return &wire.Description{Spec: oneCell, Self: self, Planner: 5, Machines: []cluster.Machine{planner}}
	})
	if place, err := f.Locate(t.Context(), []byte("k")); err != nil || place.Leader != "m5" {
		t.Errorf("got %v, %v", place, err)
	}
	if err := f.SetStandbys(t.Context(), false); err != nil {
		t.Error(err)
	}
}
