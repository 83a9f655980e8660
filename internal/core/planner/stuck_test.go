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
