package planner

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAMachineWithLastCopiesIsNotShownAsEmpty(t *testing.T) {
	r := newRig(3)
	r.Observe(1, &wire.Report{Seq: 1, Full: true, Held: wire.Held{Replicas: 3, Bytes: 900}})
	if status := r.Status(); status.Unknown != 3 || status.Machines[0].Replicas != 3 || status.Machines[0].Bytes != 900 {
		t.Errorf("%d shards are unknown, and the machine is %+v", status.Unknown, status.Machines[0])
	}
}

func TestNoRecoveryIsAdvisedForDisksThatAreFullOrHung(t *testing.T) {
	r := newRig(1)
	r.Observe(1, r.leads(1, 1, 1))
	r.Observe(1, &wire.Report{Seq: 2, Resigned: []cluster.ShardID{0}})
	for i := range 3 {
		r.table[i].Ailing = true
	}
	r.SetMachines(r.table)
	r.wait(2 * stuckAfter)
	if got := r.Status().Troubles[0]; got.Command != "" || !strings.Contains(got.Why, "full or hung") {
		t.Errorf("got %+v", got)
	}
}
