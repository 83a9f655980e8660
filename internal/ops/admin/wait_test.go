package admin

import (
	"context"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAHostNamesItsMachines(t *testing.T) {
	s := &Status{}
	for i, m := range []struct {
		addr   string
		silent bool
	}{
		{"10.0.0.1:7000", false}, {"[fd00::1]:7000", false}, {"10.0.0.2:7000", true},
		{"10.0.0.3:7000", true}, {"10.0.0.3:7000", false}, {"10.0.0.4:7000", false}, {"10.0.0.4:7010", true},
	} {
		s.Machines = append(s.Machines, wire.MachineStatus{Machine: cluster.Machine{ID: cluster.NodeID(i + 1), Name: m.addr, Addr: m.addr}, Silent: m.silent})
	}
	for word, back := range map[string]bool{
		"10.0.0.1": true, "fd00::1": true, "10.0.0.3": true, "10.0.0.4:7000": true, "10.0.0.2": false, "10.0.0.4": false, "10.0.0.11": false,
	} {
		if unmet := (Goal{Machine: word}).unmet(s); (unmet == "") != back {
			t.Errorf("%s: %q", word, unmet)
		}
	}
	if m, err := s.answering("10.0.0.3"); err != nil || m.ID != 5 {
		t.Errorf("a drain by host finds %v, %v", m, err)
	}
}

func TestAMachineThatKeepsRestartingIsNotSteady(t *testing.T) {
	for name, restarts := range map[string]bool{"it runs": false, "it restarts between any two looks": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, oneCell)
			f.seeds = nil
			var boot cluster.BootID
			f.addSeed(t, oneCell.ID, cluster.Machine{ID: 21}, func(self cluster.Machine, question wire.Control) wire.Control {
				if _, ok := question.(*wire.StatusQuery); !ok {
					return &wire.Description{Spec: oneCell, Self: self, Planner: self.ID}
				} else if restarts {
					boot++
				}
				return &wire.CellStatus{Shards: wire.ShardCounts{Total: 1, Healthy: 1}, Machines: []wire.MachineStatus{{Machine: cluster.Machine{ID: 22, Name: "a", Boot: boot}}}}
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			complaints := 0
			err := f.Await(ctx, Goal{Machine: "a", Steady: wire.ReportInterval / 2}, func(string) {
				if complaints++; complaints == 2 {
					cancel()
				}
			})
			if (err != nil) != restarts {
				t.Errorf("got %v", err)
			}
		})
	}
}
