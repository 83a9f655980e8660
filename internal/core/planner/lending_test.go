package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The only idle machine is in the pool of a doomed member, of each kind.
func TestNoDoomedMemberBarsItsPool(t *testing.T) {
	const sixth, idle, other = 6, 7, 8
	for name, c := range map[string]struct {
		member  cluster.Member
		notice  time.Duration
		copying bool
		// pool is that of the idle machine.
		pool int
	}{
		"a learner with a copy":                  {cluster.Member{Replaces: 5}, 30 * time.Second, false, 5},
		"a learner without one":                  {cluster.Member{Replaces: 5}, 30 * time.Second, true, 5},
		"a learner that leaves later":            {cluster.Member{Replaces: 5}, 40 * time.Second, true, 5},
		"the voter that such a learner replaces": {cluster.Member{Replaces: 5}, 40 * time.Second, true, 4},
		"a retired voter":                        {cluster.Member{Retired: true}, 30 * time.Second, false, 5},
		"the standby":                            {cluster.Member{Standby: true}, 30 * time.Second, false, 5},
	} {
		for _, lasting := range []string{"no copy", "a voter", "a learner", "two voters", "only a new copy on a doomed machine"} {
			t.Run(fmt.Sprint(name, ", while ", lasting, " would last"), func(t *testing.T) {
				r := newRig(1)
				r.table = append(r.table, Machine{Machine: dozen.machine(idle, c.pool)})
				report := r.leads(1, 1, 1)
				s := &report.Shards[0]
				add := func(member cluster.Member, node cluster.NodeID, copying bool) {
					member.ID, member.Node, member.Pool = s.Config.NextID, node, r.table[node-1].Pool
					if s.Config.Members, s.Config.NextID = append(s.Config.Members, member), member.ID+1; copying {
						s.Behind = append(s.Behind, member.ID)
					}
				}
				for i := map[string]int{"a voter": 1, "two voters": 2}[lasting]; i < cluster.ReplicationFactor; i++ {
					r.table[i].Deadline = agreed(r.now + 30*time.Second)
				}
				r.table[sixth-1].Deadline = agreed(r.now + c.notice)
				if add(c.member, sixth, c.copying); lasting == "a learner" {
					r.table = append(r.table, Machine{Machine: dozen.machine(other, 6)})
					add(cluster.Member{Replaces: 4}, other, true)
				} else if lasting == "only a new copy on a doomed machine" {
					r.table = append(r.table, Machine{Machine: dozen.machine(other, 6)})
					r.table[other-1].Deadline = agreed(r.now + 40*time.Second)
				}
				r.SetMachines(r.table)
				for _, m := range r.table[idle-1:] {
					r.Observe(m.ID, &wire.Report{Seq: 1, Full: true})
				}

				copies := 0
				for range 10 { // the leader obeys, and no copy ends
					r.wait(tick)
					r.Observe(1, report)
					report.Seq++
					for _, o := range r.Plan() {
						switch s.Config = s.Config.Next(); o.Action {
						case wire.AddReplica:
							copies += int(truth(s.Config.On(idle) == nil))
							add(cluster.Member{Replaces: o.Replica}, o.Node, true)
						case wire.DropReplica:
							s.Config.Members = slices.DeleteFunc(s.Config.Members, func(m cluster.Member) bool { return m.ID == o.Replica })
						default:
							t.Fatalf("it is given %+v", o)
						}
					}
				}
				if copies != 1 || s.Config.On(idle) == nil {
					t.Errorf("%d copies were ordered, want the first on the idle machine: %+v", copies, s.Config.Members)
				}
			})
		}
	}
}
