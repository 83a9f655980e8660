package admin

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestRecoverGoesByWhatTheOnlySurvivorHasHeard(t *testing.T) {
	type heard = map[cluster.NodeID]time.Duration
	for name, c := range map[string]struct {
		heard   heard
		sure    bool
		refusal string
	}{
		"nobody since its start":      {refusal: ErrLeftBehind.Error()},
		"only newcomers":              {heard: heard{31: 0}, refusal: ErrLeftBehind.Error()},
		"nobody, and nothing runs":    {sure: true},
		"a lost machine, until then":  {heard: heard{22: time.Minute}},
		"a lost machine, to this day": {heard: heard{22: time.Second}, sure: true, refusal: "hears it, so it is not lost"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, oneCell)
			f.seeds = nil
			ordered := false
			f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
				table := []cluster.Machine{self, {ID: 22}, {ID: 23}}
				switch question.(type) {
				case *wire.Describe:
					return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID, Machines: table, Silent: []cluster.NodeID{22, 23}}
				case *wire.Inspect:
					return &wire.Inspection{Replicas: []wire.ReplicaFacts{{Replica: 1, Config: cluster.NewConfig(table), Unled: true}}, Heard: c.heard}
				}
				ordered = true
				return &wire.Done{}
			})
			plan, err := f.Recover(t.Context(), RecoverOptions{AreOff: true, AllSilent: true, AcceptDataLoss: true, NothingElseRuns: c.sure})
			if c.refusal != "" {
				wantError(t, err, c.refusal)
			} else if err != nil || plan.Repairs[0].Rebuild.Unseen != 4 {
				t.Errorf("got %+v, %v", plan, err)
			}
			f.change(func() {
				if ordered != (err == nil) {
					t.Errorf("with %v, the survivor was given an order: %t", err, ordered)
				}
			})
		})
	}
}
