package membership

import "github.com/spotkv/spotkv/internal/base/cluster"

// Safe counts the copies that a shard can rely on. Triage goes by it at the planner and at
// the leader, so that both put copies in the same order, and the status shows it.
type Safe struct {
	// Voters vote once a joint configuration ends. Learners may yet be promoted.
	Voters, Learners int
}

// CountSafe takes the sound members: those with a copy, made or under way, on a
// machine that is staying. One that has been replaced never counts.
func CountSafe(c *cluster.Config, sound cluster.MemberSet) (safe Safe) {
	for i := range c.Members {
		switch m := &c.Members[i]; {
		case !sound.Has(i) || m.Retired:
		case m.Role&cluster.Incoming != 0:
			safe.Voters++
		default:
			safe.Learners++
		}
	}
	return safe
}

// Copies is the number that ranks a shard for repair.
func (s Safe) Copies() int { return s.Voters + s.Learners }
