package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// No fence of this router holds up another's calls. So each attempt at a write says when it was sent and how long it is good for,
// and a leader sends it back once it is overtaken or has lapsed. A write that was given up then gets no other.

const (
	// AttemptLife is how long a leader may take an attempt, however long its hold is.
	AttemptLife = 12 * time.Second
	// leastLeeway is by how much an attempt may be overtaken in any case. Clocks and paths differ by less, so hot keys seldom pay.
	leastLeeway = 10 * time.Millisecond
	// leewayPerKiB is more for a large one, which small ones pass on any link.
	leewayPerKiB = 250 * time.Microsecond
)

// LapseWritesAt has every attempt that is sent from now on lapse by a time on the monotonic clock. Zero is never.
func (r *Router) LapseWritesAt(at time.Duration) { r.lapseAt = at }

// followClocks keeps unstepped to the agreed time, unless that has gone back.
func (r *Router) followClocks() {
	if !r.clocksWentBack() {
		r.unstepped = r.agreedTime().Add(-r.now.Mono)
	}
}

func (r *Router) clocksWentBack() bool {
	return r.unstepped.Add(r.now.Mono).Sub(r.agreedTime()) > cluster.BelievedJump
}

// shardTime estimates the time by which a node judges a shard's deadlines. A leader corrects it either way, with Late or Early.
func (r *Router) shardTime(c *call, p *peer) cluster.Millis {
	now := r.agreedTime() + r.shards[c.Shard].lead
	if r.clocksWentBack() {
		now = max(now, r.unstepped.Add(r.now.Mono))
	}
	if now < r.now.Wall && !c.early { // after a suspend, readings from before it hold the agreed time back
		now = max(now, r.clock.SharedWith(r.now, p.ID))
	}
	return now
}

// stamp completes an attempt at a write. Now is the shard's time.
func (r *Router) stamp(c *call, q *wire.Request, now cluster.Millis) {
	if c.empty() || c.Fencing == Unfenced {
		return
	}
	if q.Sent, q.TagGroup, c.stamped = now, wire.TagGroup(c.Tag), now; c.Fencing == AwaitsOnly {
		return
	}
	// In a busy cell most writes are late, and sending them back would only add to its load.
	leeway := max(leastLeeway, r.cellOf(c.Shard).typical.Late()/2) + time.Duration(len(c.Body)>>10)*leewayPerKiB
	q.Leeway = cluster.Millis(0).Add(leeway + c.leeway)
	life := AttemptLife
	if r.lapseAt != 0 {
		life = min(life, r.lapseAt-r.now.Mono)
	}
	if left := r.timeToDeadline(c); q.Deadline.Sub(now)-left > wire.DatingSlack {
		life = min(life, left) // the deadline of an earlier attempt is kept, though it was set by a wrong time
	}
	if lapses := now.Add(life); lapses < q.Deadline {
		q.Lapses = lapses
	}
}

// noteOvertaken allows a write's next attempt twice the delay that its last one met, so that a slow path cannot starve it on a hot key.
func (c *call) noteOvertaken(shardTime cluster.Millis) {
	c.leeway = 2 * max(c.leeway, shardTime.Sub(c.stamped))
}
