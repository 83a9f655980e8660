package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// A transfer, a change of members and parking all wait for the entries before them, and no entry
// can be taken back. So a leader bounds those in time, and not only by memory. Before a deadline
// that it must act on, it takes only what will have reached the others by then.

const (
	// mostQueueAge is how long an entry may be on its way before no write is put behind it.
	mostQueueAge = serve.WaitFor
	// mostQueueTime is the longest that the queue may need on the links. It is half of the shortest notice.
	mostQueueTime = 15 * time.Second
	// assumedLinkRate, in bytes a second, stands in for a link's that was not stated.
	assumedLinkRate = 100e6 / 8
	// linkShares is how many copies of an entry a link must have the time for: five, and room for other traffic.
	linkShares = 8
	// lastWrites is the length of the queue that parking can still afford when it begins.
	lastWrites = 200 * time.Millisecond
)

// queue is a leader's record of its entries that are not yet applied.
type queue struct {
	seat
	// proposedAt has the time of each, oldest first and up to the entry at last.
	proposedAt []time.Duration
	last       uint64
	// slowest is the longest that one has lately taken. It tells of links that other shards keep full.
	slowest time.Duration
	flights []flight
}

func (q *queue) age(now time.Duration) time.Duration {
	if len(q.proposedAt) == 0 {
		return 0
	}
	return now - q.proposedAt[0]
}

// track notes the entries that have been proposed or applied since it was last called.
func (q *queue) track() {
	now := q.r.now()
	for ; q.last < q.l.last; q.last++ {
		q.proposedAt = append(q.proposedAt, now)
	}
	if applied := len(q.proposedAt) - int(q.l.last-min(q.l.last, q.r.Applied())); applied > 0 {
		q.slowest = max(q.slowest, q.age(now))
		q.proposedAt = fifo.Drop(q.proposedAt, applied)
	}
}

// forgetSlowness lets the memory of slow entries fade, unless a deadline still calls for it.
func (q *queue) forgetSlowness() {
	if q.actsBy() == noDeadline {
		q.slowest /= 2
	}
}

// fillsLink reports whether writes queue for the leader's link, so that a snapshot from here would crawl.
func (q *queue) fillsLink() bool {
	return q.slowest > lastWrites && (q.l.unapplied >= serve.FullEntryBytes || q.r.host.Serving.Unsaved() >= serve.FullEntryBytes)
}

// linkRate returns the bytes a second of new entries that the members' links are sure to carry.
func (q *queue) linkRate() float64 {
	least := int64(math.MaxInt64)
	for i := range q.l.followers {
		if p := q.l.followers[i].peer; p != nil {
			least = min(least, cmp.Or(p.LinkRate, assumedLinkRate))
		}
	}
	return float64(least) / linkShares
}

// crossing returns how long some bytes of entries may take to reach the members.
func (q *queue) crossing(bytes int) time.Duration {
	return time.Duration(float64(bytes) / q.linkRate() * float64(time.Second))
}

// bytesBetween returns the size of the entries after one index and up to another, as far as they are in memory.
func (l *raftLog) bytesBetween(after, until uint64) int {
	after, until = max(after, l.base()), min(until, l.last())
	if until <= after {
		return 0
	}
	return entry.Memory(l.after(after)[:until-after])
}

// lag returns the bytes of the log that a follower has yet to acknowledge, or that are in memory at least.
func (q *queue) lag(f *follower) int { return q.r.log.bytesBetween(f.match, q.l.last) }

// actsBy returns the first deadline that takes the leader, or leaves fewer than three voters.
func (q *queue) actsBy() cluster.Millis {
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range q.l.followers {
		if f := &q.l.followers[i]; f.able() && q.l.config().Members[i].Role&cluster.Incoming != 0 {
			deadlines = append(deadlines, q.r.host.deadline(f.peer))
		}
	}
	own := q.r.host.deadline(q.l.follower(q.r.ID()).peer)
	if len(deadlines) == 0 {
		return own
	}
	slices.Sort(deadlines)
	return min(own, deadlines[max(len(deadlines)-cluster.SavePools, 0)])
}

// hasTime reports whether the log may take a write, and still leave time for what a notice calls for.
func (q *queue) hasTime(w serve.Load) bool {
	queued := q.l.unapplied + w.Gathered
	if q.age(q.r.now()) > mostQueueAge || (queued > serve.FullEntryBytes && q.crossing(queued) > mostQueueTime) {
		return false
	}
	if q.l.members(func(f *follower) bool { return q.r.host.deadline(f.peer) != noDeadline }) == 0 {
		return true
	}
	if outrunsSurvivors(q.l) || carried(q.l) {
		return false
	}
	h, deadline := q.r.host, q.actsBy()
	lag, outlasted := q.leastLagBeyond(deadline)
	if !outlasted {
		return true
	}
	// A prepared transaction's rows are logged again when it commits.
	queued = max(queued, lag) + w.Prepared + w.Bytes
	if queued < wire.LargeBytes {
		return true // which passes other shards' large entries on the links
	}
	left := max(deadline.Sub(h.time)-parkAhead, 0) + lastWrites
	return q.crossing(max(queued, h.Serving.Unsaved()+w.Bytes))+2*q.slowest <= left
}

// leastLagBeyond returns the lag of the best voter that outlasts a deadline, and whether any member does.
func (q *queue) leastLagBeyond(deadline cluster.Millis) (lag int, outlasted bool) {
	var best *follower
	for i := range q.l.followers {
		f := &q.l.followers[i]
		if !f.present() || q.r.host.deadline(f.peer) <= deadline {
			continue
		}
		outlasted = true
		if f.able() && q.l.config().Members[i].Role&cluster.Incoming != 0 && (best == nil || f.match > best.match) {
			best = f
		}
	}
	if best == nil {
		return 0, outlasted
	}
	return q.lag(best), true
}

func (o office) HasTime(w serve.Load) bool {
	if o.l.queue.hasTime(w) && !o.l.queue.yieldsLink(w.Bytes) {
		return true
	}
	o.l.r.noteLoad(w.Bytes)
	return false
}
