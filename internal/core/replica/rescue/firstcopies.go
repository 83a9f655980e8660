package rescue

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// firstCopies follows the bytes of a doomed node's shards that have no copy on a refuge yet.
type firstCopies struct {
	// peak is the most that there have been since some time. They were last counted at measured.
	peak            int64
	since, measured time.Duration
	// tight means that they may not all arrive by the deadline.
	tight bool
}

// ShortOfTime reports whether the shard awaits its first safe copy, among so many bytes that it may not get one.
func (s *Shard) ShortOfTime() bool {
	n := s.node
	if !s.awaitsFirstCopy() {
		return false
	}
	linkRate, hasRefuge := n.linkToRefuges()
	if !hasRefuge {
		return false
	}
	if n.now-n.firstCopies.measured >= firstCopiesGap {
		remains := n.self().Deadline.Sub(n.time) - roster.ParkAhead
		n.firstCopies.measure(n.bytesAwaitingFirstCopy(), linkRate, n.now, remains)
	}
	return n.firstCopies.tight
}

// measure takes the bytes that are left, the rate of the links that they must cross, and the time until the node must park.
// The rate is zero if it is not stated. Links may also be slower than stated, so after a quarter of the time the pace so far counts too.
func (c *firstCopies) measure(left, linkRate int64, now, remains time.Duration) {
	if c.peak == 0 || now-c.measured > firstCopiesStale {
		*c = firstCopies{since: now}
	}
	c.peak, c.measured = max(c.peak, left), now
	needsHalfTheTime := func(rate float64) bool { return float64(left) > rate*remains.Seconds()/2 }

	spent := now - c.since
	byLinks := linkRate > 0 && needsHalfTheTime(float64(linkRate))
	byPace := spent > max(remains/3, 0) && needsHalfTheTime(float64(c.peak-left)/spent.Seconds())
	c.tight = byLinks || byPace
}

// linkToRefuges returns the stated rate at which this node's shards can reach the refuges, or zero.
func (n *Node) linkToRefuges() (rate int64, hasRefuge bool) {
	own := n.self().LinkRate
	var theirs int64
	for _, p := range n.roster.Known() {
		if !n.isRefuge(p) {
			continue
		}
		if p.LinkRate == 0 {
			return own, true
		}
		theirs += p.LinkRate
	}
	if own == 0 {
		return theirs, theirs > 0
	}
	return min(own, theirs), theirs > 0
}

func (n *Node) bytesAwaitingFirstCopy() (bytes int64) {
	for i := range n.shards.Len() {
		s := n.shards.RescueAt(i)
		if s.group.Running() && s.awaitsFirstCopy() {
			bytes += s.bytes()
		}
	}
	return bytes
}

// awaitsFirstCopy reports whether the shard's data would be gone if the deadline came now.
func (s *Shard) awaitsFirstCopy() bool {
	hasSafeCopy := func(m cluster.Member) bool {
		return s.node.isRefuge(s.node.roster.Get(m.Node)) && (m.Role != cluster.Learner || s.group.WasAdmitted(m.ID))
	}
	return s.Imperilled() && !slices.ContainsFunc(s.config.Members, hasSafeCopy)
}
