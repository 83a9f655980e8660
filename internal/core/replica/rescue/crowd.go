package rescue

import "time"

// Once a small shard has its first copy, the rest of its move costs the new machine's link more than that copy did: three
// changes of members, and a report of each. The rest only keeps a shard in service, and a first copy keeps another's data.
// So while a doomed node has a crowd of small shards with no member that outlasts it, its leaders stop at the first copy.
// That costs other shards some of their time to spare, so it begins only if at their pace the first copies would need over half of what is left.
// They go on once no shard has got one for a while, because all have or none can. Parking never waits for that.

const (
	// moveBytes is about what the messages of one move take of a link.
	moveBytes = 8 << 10
	// crowdShards is the most shards whose moves are too few to matter on any link.
	crowdShards = 100
)

// crowd follows the shards of a doomed node that wait for their first copies.
type crowd struct {
	// waits means that a crowd does, since began.
	waits bool
	began time.Duration
	// left counted those shards when they were last measured, and fellAt is when that last fell.
	left             int
	measured, fellAt time.Duration
	// The leaders that have stopped go on one after another, over a time from ended.
	ended, over time.Duration
}

// measure takes the shards that are left, their bytes, and the time until the node must park.
func (c *crowd) measure(left int, leftBytes int64, now, remains time.Duration) {
	if fell := c.left - left; fell > 0 {
		c.fellAt = now
		small := leftBytes < int64(left)*moveBytes
		slow := (now-c.measured)*time.Duration(left) > remains/2*time.Duration(fell)
		if !c.waits && left > crowdShards && small && slow {
			c.waits, c.began = true, now
		}
	}
	c.left, c.measured = left, now
	if c.waits && (left == 0 || now-c.fellAt >= stalledAfter) {
		// All at once they would queue before the pings. They have about as much to send as the first copies had.
		c.waits, c.ended, c.over = false, now, min(now-c.began, remains/3)
	}
}

// PutsOffPromotion reports whether the shard's leader is to leave its new copy a learner for now.
func (s *Shard) PutsOffPromotion() bool {
	c := &s.node.crowd
	const turns = 256
	turn := time.Duration(uint64(s.id+1) * 0x9e3779b97f4a7c15 >> 56)
	return (c.waits || s.node.now < c.ended+c.over*turn/turns) && s.Imperilled()
}
