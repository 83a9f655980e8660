package admin

import (
	"errors"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestRecoverDeletesNoLastCopyUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		damaged, damagedOnceFenced, discard bool
		want                                error
		fences, rebuilds                    bool
	}{
		"a sound copy":                  {fences: true, rebuilds: true},
		"a damaged one":                 {damaged: true, want: ErrDamagedCopies},
		"with leave to discard it":      {damaged: true, discard: true, fences: true, rebuilds: true},
		"found damaged after the fence": {damagedOnceFenced: true, want: ErrDamagedCopies, fences: true},
		"a worse plan than was shown":   {damagedOnceFenced: true, discard: true, want: ErrPlanWorsened, fences: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, oneCell)
			f.seeds = nil
			var fenced, rebuilt bool
			f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
				table := []cluster.Machine{self, {ID: 22}, {ID: 23}}
				switch question := question.(type) {
				case *wire.Describe:
					return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID, Machines: table, Silent: []cluster.NodeID{22, 23}}
				case *wire.Inspect:
					var inspection wire.Inspection
					for _, shard := range question.Shards {
						inspection.Replicas = append(inspection.Replicas, wire.ReplicaFacts{
							Shard: shard, Replica: 1, Config: cluster.NewConfig(table), Unreadable: c.damaged || (fenced && c.damagedOnceFenced),
						})
					}
					return &inspection
				case *wire.Fence:
					fenced = true
				case *wire.Rebuild:
					rebuilt = true
					return &wire.Done{Shard: question.Replica.Shard}
				}
				return &wire.Done{}
			})
			_, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true, DiscardDamaged: c.discard})
			f.change(func() {
				if !errors.Is(err, c.want) || fenced != c.fences || rebuilt != c.rebuilds {
					t.Errorf("got %v, fenced: %t, rebuilt: %t", err, fenced, rebuilt)
				}
			})
		})
	}
}

// survivor answers for machine 21 or 22, of five voters whose others are lost.
func (f *fleet) survivor(t *testing.T, id cluster.NodeID, facts func(*wire.ReplicaFacts), asked func(wire.Control)) {
	spec := cluster.Spec{ID: oneCell.ID, Shards: 2, Cells: 1}
	f.addSeed(t, spec.ID, cluster.Machine{ID: id}, func(self cluster.Machine, question wire.Control) wire.Control {
		asked(question)
		switch question := question.(type) {
		case *wire.Describe:
			return &wire.Description{Spec: spec, Self: self, Planner: 21, Machines: []cluster.Machine{self, {ID: 23}, {ID: 24}, {ID: 25}}}
		case *wire.Inspect:
			var inspection wire.Inspection
			for _, shard := range question.Shards {
				r := wire.ReplicaFacts{Shard: shard, Replica: cluster.ReplicaID(id - 20)}
				r.Config = cluster.NewConfig([]cluster.Machine{{ID: 21, Pool: "a"}, {ID: 22, Pool: "b"}, {ID: 23, Pool: "c"}, {ID: 24, Pool: "d"}, {ID: 25, Pool: "e"}})
				facts(&r)
				inspection.Replicas = append(inspection.Replicas, r)
			}
			return &inspection
		case *wire.Rebuild:
			return &wire.Done{Shard: question.Replica.Shard}
		}
		return &wire.Done{}
	})
}

// Shard 0 has a bad block on machine 21, which shows only once that copy is read. The other shard is sound.
func TestRecoverBesideABadBlock(t *testing.T) {
	for name, c := range map[string]struct {
		ahead, discard, leave bool
		want                  error
		// from is where shard 0 is rebuilt.
		from   cluster.NodeID
		others bool
	}{
		"the sound copy is as long":       {from: 22, others: true},
		"the damaged one is longer":       {ahead: true, want: ErrFenceBarsCopies},
		"with leave to discard it":        {ahead: true, discard: true, from: 22, others: true},
		"with leave to fence its members": {ahead: true, leave: true, want: ErrDamagedCopies, others: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, oneCell)
			f.seeds = nil
			var read, fenced, others bool
			var from cluster.NodeID
			for _, id := range []cluster.NodeID{21, 22} {
				f.survivor(t, id, func(r *wire.ReplicaFacts) {
					if r.Unreadable = id == 21 && r.Shard == 0 && read; id == 21 && c.ahead {
						r.LastIndex = 1
					}
				}, func(question wire.Control) {
					switch q := question.(type) {
					case *wire.Inspect:
						read = read || (id == 21 && slices.Contains(q.Verify, 0))
					case *wire.Fence:
						fenced = true
					case *wire.Rebuild:
						if others = others || q.Replica.Shard != 0; q.Replica.Shard == 0 {
							from = id
						}
					}
				})
			}
			_, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true, DiscardDamaged: c.discard, LeaveDamaged: c.leave})
			f.change(func() {
				if !errors.Is(err, c.want) || from != c.from || others != c.others || fenced != c.others {
					t.Errorf("got %v, fenced: %t, shard 0 rebuilt on %v, the others: %t", err, fenced, from, others)
				}
			})
		})
	}
}

func TestOnlyTheInspectionAfterTheFenceBinds(t *testing.T) {
	f := newFleet(t, oneCell)
	f.seeds = nil
	var fenced, bound bool
	f.survivor(t, 21, func(*wire.ReplicaFacts) {}, func(question wire.Control) {
		switch q := question.(type) {
		case *wire.Fence:
			fenced = true
		case *wire.Inspect:
			if bound = bound || q.Binding; q.Binding && !fenced {
				t.Error("a plan that may yet be declined binds the survivors")
			}
		case *wire.Rebuild:
			if !bound {
				t.Error("a shard is rebuilt on answers that bind nobody")
			}
		}
	})
	if plan, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true}); err != nil || len(plan.Repairs) == 0 {
		t.Errorf("got %v, %v", plan, err)
	}
}
