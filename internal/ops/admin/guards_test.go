package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestDrainWaitsForReplicasThatThePlannerDoesNotCount(t *testing.T) {
	f := newFleet(t, twoCells)
	f.change(func() { f.replicas, f.uncounted = 0, true })
	short, cancel := context.WithCancel(t.Context())
	defer cancel()
	wantError(t, f.Drain(short, []string{"m2"}, func(DrainProgress) { cancel() }), "still draining")
}

func TestRecoverNeedsASwitchOrTheOperatorsWord(t *testing.T) {
	f := newFleet(t, twoCells, 3, 4, 5)
	_, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true, AcceptDataLoss: true})
	f.change(func() {
		if !errors.Is(err, ErrMayBeOn) || f.commands != nil {
			t.Errorf("got %v, after %q", err, f.commands)
		}
	})
}

func TestRecoverRefusesAnAddedCellOfWhichNothingAnswers(t *testing.T) {
	f := newFleet(t, cluster.Spec{ID: 1, Shards: 3, Cells: 1}, 6, 7)
	f.change(func() { f.added = true })
	_, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true, AcceptDataLoss: true, AreOff: true})
	f.change(func() {
		if wantError(t, err, "no machine of cell 1 answers"); f.commands != nil {
			t.Errorf("it sent %q", f.commands)
		}
	})
}

func TestRecoverSwitchesOffAllOfAnAddedCellThatNoPlannerHears(t *testing.T) {
	f := newFleet(t, cluster.Spec{ID: 1, Shards: 3, Cells: 1}, 6, 7)
	row := cluster.CellSummary{Cell: 1}
	for _, m := range f.machines[5:] {
		row.Contacts, row.Nameplates = append(row.Contacts, m.Contact()), append(row.Nameplates, cluster.Nameplate{ID: m.ID, Name: m.Name})
	}
	f.change(func() { f.added, f.silentCells = true, []cluster.CellSummary{row} })
	plan, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true, AcceptDataLoss: true, SwitchOff: func(context.Context, cluster.Machine) error { return nil }})
	if err != nil || !strings.Contains(plan.String(), "Switch off first: m6, m7\n") {
		t.Errorf("got %v, and the plan:\n%v", err, plan)
	}
}

func TestNoSwitchIsGivenAnAddressInPlaceOfAName(t *testing.T) {
	cell := &cellRecovery{census: census{quiet: []cluster.Machine{
		{ID: 1, Name: "a", Addr: "a:1"}, {ID: 2, Name: "b:1", Addr: "b:1"}, {ID: 3, Addr: "c:1"}, {ID: 4, Name: "wiped", Addr: "d:1"},
	}}}
	plan := &Recovery{Fenced: []cluster.NodeID{1, 2, 3, 4}}
	plan.chooseSwitches([]*cellRecovery{cell}, []cluster.Machine{{ID: 5, Name: "wiped", Addr: "d:1"}}, true)
	if len(plan.SwitchOff) != 1 || !slices.Equal(plan.TakenForOff, []cluster.NodeID{2, 3, 4}) {
		t.Errorf("it switches off %v, and needs the operator's word for %d", plan.SwitchOff, plan.TakenForOff)
	}
}

func TestAPlanHasTheHashesOfOnlyTheShardsThatItRecreates(t *testing.T) {
	plan := summarize([]*cellRecovery{{spec: twoCells, repairs: []Repair{
		{Loss: SavedElsewhere}, {Loss: AllLost, Rebuild: wire.Rebuild{Replica: wire.ReplicaFacts{Shard: 1}, Depth: 2}},
	}}})
	if want := []cluster.HashRange{twoCells.Hashes(1, 2)}; !slices.Equal(plan.Recreated, want) {
		t.Errorf("got %v, want %v", plan.Recreated, want)
	}
}

func TestAReplicaThatAwaitsItsFirstCopyNeedNotStoreTheFence(t *testing.T) {
	cell := &cellRecovery{repairs: []Repair{{Node: 1}}}
	s := &Survivor{Node: 2, Ailing: true, Inspection: wire.Inspection{Replicas: []wire.ReplicaFacts{{Replica: 6}}}}
	if cell.hasPart(s) {
		t.Error("the recovery waits for a disk that has no copy")
	}
	if s.Replicas[0].Config = cluster.NewConfig([]cluster.Machine{{ID: 2}}); !cell.hasPart(s) {
		t.Error("it does not wait for one that has")
	}
}

func TestRecoverFailsBesideARebuiltCopyThatHasGoneBad(t *testing.T) {
	f := newFleet(t, oneCell)
	f.seeds = nil
	f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21, Name: "a"}, func(self cluster.Machine, question wire.Control) wire.Control {
		if _, ok := question.(*wire.Inspect); !ok {
			return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID, Machines: []cluster.Machine{self}}
		}
		config := cluster.NewConfig([]cluster.Machine{self})
		config.Skipped = cluster.IDRanges{{To: 1}}
		return &wire.Inspection{Replicas: []wire.ReplicaFacts{{Replica: 1, Config: config, HasLeader: true, Unreadable: true}}}
	})
	_, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true})
	wantError(t, err, "was rebuilt on a, whose copy has a bad block")
}

func TestRecoverAsksTheMachinesThatJoinWhileTheLostAreSwitchedOff(t *testing.T) {
	for name, dead := range map[string][]cluster.NodeID{"it answers": {3, 4, 5}, "it has died": {3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, twoCells, dead...)
			f.change(func() { f.machines[5].Cell, f.late = 0, 6 })
			plan, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true, AcceptDataLoss: true, SwitchOff: func(context.Context, cluster.Machine) error {
				f.change(func() { f.late = 0 })
				return nil
			}})
			if slices.Contains(dead, 6) {
				wantError(t, err, "changed meanwhile")
			} else if err != nil || !strings.Contains(plan.String(), "Rebuild shard 0 from m6") {
				t.Errorf("got %v, and the plan:\n%v", err, plan)
			}
		})
	}
}
