package planner

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestStatusNamesTheCommandWhereAShardWaits(t *testing.T) {
	for name, story := range map[string]func(*rig){
		"never reported": func(*rig) {},
		"no majority": func(r *rig) {
			r.Observe(1, r.leads(1, 1, 1))
			for i := 2; i < 5; i++ {
				r.table[i].SilentSince = r.now
			}
		},
		"voters restarted, and elect nobody": func(r *rig) {
			r.Observe(1, r.leads(1, 1, 1))
			r.table[0].Boot++
		},
		"leader dead, and the rest elect nobody": func(r *rig) {
			r.Observe(1, r.leads(1, 1, 1))
			r.table[0].SilentSince = r.now
		},
	} {
		r := newRig(1)
		story(r)
		r.SetMachines(r.table)
		if early := r.Status(); name != "no majority" && (early.Stuck != 0 || early.Troubles[0].Command != "") {
			t.Errorf("%s: before an election could end, %+v", name, early.Troubles)
		}
		r.wait(stuckAfter)
		status := r.Status()
		if trouble := status.Troubles[0]; status.Stuck != 1 || trouble.Command != wire.RecoverCommand || !strings.Contains(trouble.Why, "spotkv recover") {
			t.Errorf("%s: %d stuck, %+v", name, status.Stuck, trouble)
		}
	}
}

func TestANewPlannerCountsTheSurvivorsOfALeaderlessShard(t *testing.T) {
	r := newRig(1)
	for seq := range uint64(3) {
		r.Observe(1, &wire.Report{Seq: seq + 1, Strays: []wire.Stray{{Replica: 1, Votes: true}}})
		r.Observe(2, &wire.Report{Seq: seq + 1, Strays: []wire.Stray{{Replica: 2, Votes: true}}})
		r.Observe(6, &wire.Report{Seq: seq + 1, Strays: []wire.Stray{{Replica: 6}}})
	}
	if status := r.Status(); status.Shards.BySafeCopies[2] != 1 || status.Troubles[0].SafeCopies != 2 {
		t.Errorf("with two voters and a learner left: %+v", status)
	}
	r.table[1].SilentSince = r.now
	r.SetMachines(r.table)
	if counts := r.Status().Shards; counts.BySafeCopies[1] != 1 {
		t.Errorf("once one of them is silent: %+v", counts)
	}
}
