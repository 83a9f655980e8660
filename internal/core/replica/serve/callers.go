package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// callersPeriod is long enough for each of a thousand gateways to have sent a node something.
const callersPeriod = 3 * time.Second

// callers counts the gateways that are using a node, which tells each of them what its share of the cell is.
type callers struct {
	seen map[cluster.NodeID]struct{}
	// before is the count of the last period, and ends is when this one does.
	before int
	ends   time.Duration
}

// note takes in a gateway's request, and returns the count.
func (c *callers) note(session cluster.NodeID, now time.Duration) uint32 {
	if now >= c.ends {
		c.before = len(c.seen)
		c.seen, c.ends = map[cluster.NodeID]struct{}{}, now+callersPeriod
	}
	c.seen[session] = struct{}{}
	return uint32(max(c.before, len(c.seen)))
}
