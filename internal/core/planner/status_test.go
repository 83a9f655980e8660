package planner

import (
	"testing"
	"time"
)

func TestAFencedMachineIsBygoneOnceItsReplacementIsOverdue(t *testing.T) {
	r := newRig(1)
	r.table[5].Fenced, r.table[5].SilentSince = true, r.now
	r.SetMachines(r.table)
	for _, want := range []bool{false, true} {
		if r.wait(longestWait - time.Second); r.Status().Machines[5].Bygone != want {
			t.Errorf("after %v, want bygone to be %t", r.now, want)
		}
	}
}
