package router

import (
	"cmp"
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
	// leadLife is how long a shard counts as behind its nodes for anything but lapses.
	leadLife = 5 * time.Second
)

// LapseWritesAt has every attempt that is sent from now on lapse by a time on the monotonic clock. Zero is never.
func (r *Router) LapseWritesAt(at time.Duration) { r.lapseAt = at }

// peerClock follows a node's running time, in which no wall clock has a part. It keeps to
// the promptest frame, so late ones do not drag it back, until a round trip shows that it is ahead.
type peerClock struct {
	// offset is that time less the monotonic clock, and latest the same by the last frame. Both are in microseconds.
	offset, latest int64
	boot           cluster.BootID
}

func offsetOf(t cluster.Millis, now time.Duration) int64 { return int64(t)*1000 - now.Microseconds() }

func (c *peerClock) read(now time.Duration, h *wire.Header) {
	if h.Unsure { // a deadline that was too early could not be changed once an attempt may have applied
		c.latest = c.offset
	} else if c.latest = offsetOf(h.Wall, now); c.latest > c.offset || c.boot != h.Boot {
		c.offset, c.boot = c.latest, h.Boot
	}
}

// check takes a round trip that the last frame has ended, which is the most that it can have been late by.
func (c *peerClock) check(trip time.Duration) {
	if c.offset > c.latest+(trip+time.Millisecond).Microseconds() {
		c.offset = c.latest
	}
}

// timeAt returns a node's running time, to the nearest millisecond. One that has not been heard is taken to have its cell's.
func (fl *fleet) timeAt(p *peer) cluster.Millis {
	offset := cmp.Or(p.clock.offset, fl.cells[p.Cell].clock)
	if offset == 0 {
		return fl.now.Wall
	}
	way := min(cmp.Or(p.path.least, time.Millisecond)/2, bulkyLeeway) // a first trip has a handshake in it
	return cluster.Millis((offset + (fl.now.Mono + way + time.Millisecond/2).Microseconds()) / 1000)
}

// Time estimates the running time of the cell that is furthest ahead. It is zero until a node has been heard.
func (r *Router) Time() (latest cluster.Millis) {
	for i := range r.fleet.cells {
		if offset := r.fleet.cells[i].clock; offset != 0 {
			latest = max(latest, cluster.Millis((offset+r.now.Mono.Microseconds())/1000))
		}
	}
	return latest
}

// shardTime estimates the time by which a node judges a shard's deadlines. A leader corrects it either way, with Late or Early.
// A lead that is too small to make a write early is never corrected, so it counts only for a while.
func (d *directory) shardTime(s *shard, p *peer) cluster.Millis {
	life := leadLife
	if s.lead > 0 {
		life = wire.DatingSlack // in which a time that stands still has lost it
	}
	if s.lead.Sub(0) <= wire.DatingSlack && d.fleet.now.Mono-s.leadAt >= life {
		return d.fleet.timeAt(p)
	}
	return d.fleet.timeAt(p) + s.lead
}

// noteTime takes in the time that a leader gave with Late, Lapsed or Early, by way of some node.
func (d *directory) noteTime(s *shard, p *peer, reply *wire.Reply) {
	if reply.Status == wire.Lapsed {
		p.clock.offset = max(p.clock.offset, offsetOf(reply.Time, d.fleet.now.Mono))
	}
	if s.lead, s.leadAt = reply.Time-d.fleet.timeAt(p), d.fleet.now.Mono; reply.Status != wire.Early {
		s.lead = max(s.lead, 0) // less may only mean that the reply was slow
	}
}

// stamp completes an attempt at a write.
func (r *Router) stamp(c *call, p *peer, q *wire.Request) {
	if c.empty() || c.Fencing == Unfenced {
		return
	}
	s := c.shard
	now := r.routes.shardTime(s, p)
	if q.Sent, q.TagGroup, c.stamped = now, wire.TagGroup(c.Tag), now; c.Fencing == AwaitsOnly {
		return
	}
	leeway := leastLeeway
	if c.bulky { // in a busy cell most are late, and sending them back would fill its links
		leeway = max(bulkyLeeway, c.shard.cell.atLeader.Wait(0)/2)
	}
	leeway += time.Duration(len(c.Body)>>10) * leewayPerKiB
	q.Leeway = cluster.Millis(0).Add(leeway + c.leeway)
	life := min(AttemptLife, r.timeToDeadline(c))
	if r.lapseAt != 0 {
		life = min(life, r.lapseAt-r.now.Mono)
	}
	// A lapse errs early, which costs only another attempt. A write that may have applied gets no other deadline.
	if lapses := (r.fleet.timeAt(p) + min(s.lead, 0)).Add(life); lapses < q.Deadline {
		q.Lapses = lapses
	}
}

// noteOvertaken allows a write's next attempt twice the delay that its last one met, so that a slow path cannot starve it on a hot key.
func (c *call) noteOvertaken(shardTime cluster.Millis) {
	c.leeway = 2 * max(c.leeway, shardTime.Sub(c.stamped))
}
