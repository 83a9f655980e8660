package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A write that is in flight when its hold ends gets ErrUnknown, which is not safe to retry. So none is sent with less time left than writes have lately needed.

// timeWrite takes in a write that has succeeded. The time that its shard has worked on it says nothing of other writes.
func (r *Router) timeWrite(c *call, reply *wire.Reply) {
	took := max(r.now.Mono-c.sent-reply.Worked.Sub(0), 0)
	switch {
	case !c.Write || r.fleet.stalls.explain(took, r.now.Mono):
	case c.isBulk():
		r.timeBulk(c, took)
	default:
		c.shard.cell.writes.Observe(took)
	}
}

// timeBulk takes in how long a call has awaited a node, if its bytes count in its window.
func (r *Router) timeBulk(c *call, took time.Duration) {
	if a := c.window; c.inBulk {
		a.bulk.Observe(&a.window, len(c.Body), took, r.options.WriteHold)
	}
}

// neededTime returns the time within which nearly every write like some call succeeds.
func (c *call) neededTime() time.Duration {
	cell := c.shard.cell
	switch {
	case !c.Write:
		return 0
	case c.isBulk():
		return max(cell.writes.Margin(), cell.places.bulk.Times.Margin())
	}
	return cell.writes.Margin()
}

// mostMargin bounds what a call must have left. A write with most of its hold left is always sent. So is one of a pipeline
// with a quarter, while its cell's callers all wait for their replies: they would gain nothing by a refusal.
func (r *Router) mostMargin(c *call) time.Duration {
	demand := &c.shard.cell.places.byPatience[Patient].demand
	if c.Patience == Patient && !c.isBulk() && !demand.Streams() && !demand.Refusing(r.now.Mono) {
		return r.options.WriteHold / 4
	}
	return r.options.WriteHold * 3 / 4
}

// margin returns how much of its hold a call must have left when it leaves a line.
func (r *Router) margin(c *call) time.Duration { return min(c.neededTime(), r.mostMargin(c)) }

// lacksTime reports whether a write that has had no effect so far has too little time left for an attempt. Its work
// may be under way, so it needs only half of the time. One that others wait for is sent in any case.
func (r *Router) lacksTime(c *call) bool {
	left := c.expires - r.now.Mono
	return c.Write && left < c.neededTime()/2 && left < r.mostMargin(c) && c.Patience != Exempt && !c.mayApply() && !c.empty()
}

// outOfTime reports whether a write that was just refused has less time left than the refusal took. Another attempt would end as ErrUnknown.
func (c *call) outOfTime(now time.Duration) bool {
	return c.Write && !c.mayApply() && c.expires-now < now-c.sent
}
