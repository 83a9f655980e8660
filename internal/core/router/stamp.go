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
	// leastLeeway is by how much an attempt may be overtaken in any case: the least that its field can say.
	// Any more is time in which a client can give a write up, and have it overwrite its next.
	leastLeeway = time.Millisecond
	// bulkyLeeway is the same for one that costs much to send again. Clocks and paths differ by less.
	bulkyLeeway = 10 * time.Millisecond
	// leewayPerKiB is more for a large one, which small ones pass on any link.
	leewayPerKiB = 250 * time.Microsecond
	// toldLife is how long a leader's word for its time counts. That time falls when clocks are mended or trusted.
	toldLife = 5 * time.Second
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

// leadOf returns a shard's lead. One that is too small to make a write early is never corrected, so it counts only for a while.
func (r *Router) leadOf(s *shard) cluster.Millis {
	life := toldLife
	if s.lead > 0 {
		life = wire.DatingSlack // in which a time that stands still has lost it
	}
	if s.lead.Sub(0) <= wire.DatingSlack && r.now.Mono-s.leadAt >= life {
		return 0
	}
	return s.lead
}

// shardTime estimates the time by which a node judges a shard's deadlines. A leader corrects it either way, with Late or Early.
func (r *Router) shardTime(s *shard) cluster.Millis {
	now := r.agreedTime() + r.leadOf(s)
	if r.clocksWentBack() {
		now = max(now, r.unstepped.Add(r.now.Mono))
	}
	return now
}

// deadlineStart returns the time that a deadline counts from. It errs late, since a write that may have applied gets no other.
func (r *Router) deadlineStart(s *shard, p *peer) cluster.Millis {
	now := r.shardTime(s)
	if now < r.now.Wall { // after a suspend, readings from before it hold the agreed time back
		now = max(now, r.clock.SharedWith(r.now, p.ID))
	}
	return now
}

// lapseStart returns the time that an attempt's life counts from. It errs early, which costs only another attempt.
func (r *Router) lapseStart(s *shard) cluster.Millis {
	now := r.agreedTime() + min(s.lead, 0)
	if r.now.Mono < s.toldUntil {
		now = max(now, s.told.Add(r.now.Mono))
	}
	return now
}

// noteTime takes in the time that a leader gave with Late, Lapsed or Early.
func (r *Router) noteTime(s *shard, reply *wire.Reply) {
	if s.lead, s.leadAt = reply.Time-r.agreedTime(), r.now.Mono; reply.Status == wire.Early {
		r.unstepped, s.toldUntil = 0, 0
		return
	}
	if s.lead = max(s.lead, 0); reply.Status == wire.Lapsed { // less may only mean that the reply was slow
		s.told, s.toldUntil = reply.Time.Add(-r.now.Mono), r.now.Mono+toldLife
	}
}

// stamp completes an attempt at a write.
func (r *Router) stamp(c *call, q *wire.Request) {
	if c.empty() || c.Fencing == Unfenced {
		return
	}
	s := &r.shards[c.Shard]
	now := r.shardTime(s)
	if q.Sent, q.TagGroup, c.stamped = now, wire.TagGroup(c.Tag), now; c.Fencing == AwaitsOnly {
		return
	}
	leeway := leastLeeway
	if c.bulky { // in a busy cell most are late, and sending them back would fill its links
		leeway = max(bulkyLeeway, r.cellOf(c.Shard).typical.Late()/2)
	}
	leeway += time.Duration(len(c.Body)>>10) * leewayPerKiB
	q.Leeway = cluster.Millis(0).Add(leeway + c.leeway)
	life := min(AttemptLife, r.timeToDeadline(c))
	if r.lapseAt != 0 {
		life = min(life, r.lapseAt-r.now.Mono)
	}
	if lapses := r.lapseStart(s).Add(life); lapses < q.Deadline {
		q.Lapses = lapses
	}
}

// noteOvertaken allows a write's next attempt twice the delay that its last one met, so that a slow path cannot starve it on a hot key.
func (c *call) noteOvertaken(shardTime cluster.Millis) {
	c.leeway = 2 * max(c.leeway, shardTime.Sub(c.stamped))
}
