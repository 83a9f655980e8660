package membership

import "github.com/spotkv/spotkv/internal/base/cluster"

// Until its last signal, a shutdown looks like a wave that spares some machines. If shards followed those into one zone, the cell could
// not start again without it. So such a copy is made at once, but votes only when time runs short, and not at all once it is a shutdown.

// crowdsZone reports whether a swap gives one zone a majority, where none has one.
func crowdsZone(c *cluster.Config, conditions []Condition, in, out int) bool {
	voters, half := map[cluster.ZoneID]int{}, c.Voters(cluster.Incoming)/2
	for i, m := range c.Members {
		if m.Role&cluster.Incoming == 0 {
			continue
		}
		if voters[conditions[i].Zone]++; voters[conditions[i].Zone] > half {
			return false
		}
	}
	return conditions[in].Zone != conditions[out].Zone && voters[conditions[in].Zone] == half
}

// mayLinger reports whether a voter can wait to be replaced, since it and every other that leaves has only a signal.
func mayLinger(c *cluster.Config, conditions []Condition, voter int) bool {
	pressed := firstVoter(c, conditions, func(its Condition) bool { return !its.Able || (its.Leaving && !its.Lingering) }) >= 0
	return conditions[voter].Lingering && (conditions[voter].Stranded || !pressed)
}
