package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// randomMembers draws some voters and learners, each of which may name any earlier member, and the state of their machines.
func randomMembers(r *rand.Rand) (c cluster.Config, conditions []Condition) {
	voters, oneIn := 1+r.IntN(cluster.ReplicationFactor), func(n int) bool { return r.IntN(n) == 0 }
	for i := range min(voters+r.IntN(6), cluster.MaxMembers) {
		m := cluster.Member{ID: cluster.ReplicaID(i + 1), Node: cluster.NodeID(i + 1), Pool: cluster.PoolID(rune('a' + i)), Role: cluster.Voter}
		if i >= voters {
			m.Role, m.Pool = cluster.Learner, cluster.PoolID(rune('a'+r.IntN(9)))
			if m.Standby = c.Standby() < 0 && oneIn(4); !m.Standby {
				m.Replaces, m.Retired = cluster.ReplicaID(r.IntN(i+1)), oneIn(8)
			}
		}
		its := Condition{Able: !oneIn(6), Departing: oneIn(3), Horizon: cluster.Never, Needed: oneIn(8), Zone: cluster.ZoneID(rune('x' + r.IntN(3)))}
		its.CaughtUp, its.Leaving, its.Awaited = its.Able && !oneIn(6), its.Departing || !its.Able, !its.Able && oneIn(3)
		if its.Departing {
			its.Horizon, its.Expiring, its.Lingering = cluster.Millis(1+r.IntN(3)), oneIn(2), oneIn(4)
		}
		c.Members, c.NextID, conditions = append(c.Members, m), m.ID+1, append(conditions, its)
	}
	return c, conditions
}

// A leader drops a step that is not allowed, and would choose the same one for ever.
func TestEveryStepThatALeaderChoosesIsAllowed(t *testing.T) {
	r, steps := rand.New(rand.NewPCG(1, 1)), 0
	for range 200_000 {
		c, conditions := randomMembers(r)
		if next, ok := Next(&c, 1, conditions); ok && c.Validate() == nil {
			if steps++; CheckSuccessor(&c, &next) != nil {
				t.Fatalf("%v\nfrom %+v\nto %+v\ngiven %+v", CheckSuccessor(&c, &next), c.Members, next.Members, conditions)
			}
		}
	}
	if steps < 50_000 {
		t.Errorf("only %d steps were tried", steps)
	}
}
