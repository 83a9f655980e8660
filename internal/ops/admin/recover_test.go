package admin

import (
	"errors"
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
			_, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true, AcceptDataLoss: true, DiscardDamaged: c.discard})
			f.change(func() {
				if !errors.Is(err, c.want) || fenced != c.fences || rebuilt != c.rebuilds {
					t.Errorf("got %v, fenced: %t, rebuilt: %t", err, fenced, rebuilt)
				}
			})
		})
	}
}
