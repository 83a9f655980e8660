package planner

import (
	"strings"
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

func TestAShardWhoseLeaderAwaitsTheTimeIsUnavailable(t *testing.T) {
	r := newRig(1)
	report := r.leads(1, 1, 1)
	report.AwaitsTime = true
	r.Observe(1, report)
	status := r.Status()
	if status.Shards.Unavailable != 1 || status.Stuck != 0 || !strings.Contains(status.Troubles[0].Why, "cannot tell the time") {
		t.Fatalf("the status is %+v", status)
	}
	r.Observe(1, r.leads(2, 1, 1))
	if shards := r.Status().Shards; shards.Unavailable != 0 {
		t.Errorf("once it has the time, the shards are %+v", shards)
	}
}
