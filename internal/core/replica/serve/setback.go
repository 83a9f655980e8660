package serve

import "github.com/spotkv/spotkv/internal/base/cluster"

// mostHeldBack is the largest step back of the date that TIME waits out. To stand still for longer would stop every rate limiter.
const mostHeldBack cluster.Millis = 10_000

// setBack keeps TIME rising when the wall clocks are set back. A shard's eval.Clock rises in running time, and the lead is added
// afterwards. So when the lead falls, that clock must leap by as much. Every node notes this, since it may be the next to lead.
type setBack struct {
	// until is the running time at which the date has caught up.
	until cluster.Millis
}

// note takes in by how much the lead has fallen since some time.
func (s *setBack) note(since, fall cluster.Millis) {
	if until := max(s.until, since+1) + fall; fall > 0 && until-since <= mostHeldBack {
		s.until = until
	}
}
