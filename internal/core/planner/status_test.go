package planner

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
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

func TestTheStatusTellsALateVoterFromAnUnfinishedRepair(t *testing.T) {
	r := newRig(1)
	for seq, want := range []int{1, 1, 0} {
		report := r.leads(uint64(seq+1), 1, 1)
		report.Shards[0].Behind = []cluster.ReplicaID{2}
		r.Observe(1, report)
		if shards := r.Status().Shards; shards.Degraded != 1 || shards.Late != want {
			t.Errorf("with a voter behind in %d reports, the shards are %+v", seq+1, shards)
		}
		r.wait(deadAfter / 2)
	}
	r.config.Members = r.config.Members[:4]
	r.Observe(1, r.leads(4, 2, 1))
	if shards := r.Status().Shards; shards.Degraded != 1 || shards.Late != 0 {
		t.Errorf("with four voters, the shards are %+v", shards)
	}
}

func TestTheStatusTellsAnUnreportedShardFromALostMajority(t *testing.T) {
	for silent, want := range map[int]int{1: 1, 2: 1, 3: 0} {
		r := newRig(1)
		r.Observe(1, r.leads(1, 1, 1))
		for i := range silent {
			r.table[i].SilentSince = r.now
		}
		r.SetMachines(r.table)
		if shards := r.Status().Shards; shards.Unavailable != 1 || shards.Unreported != want {
			t.Errorf("with %d voters silent, the shards are %+v", silent, shards)
		}
	}
}
