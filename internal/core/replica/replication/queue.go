package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A leadership transfer, a change of members and parking all wait for the entries before them, and no entry
// can be taken back. So a leader bounds its queue of entries in time, and not only by memory. Before a deadline
// that it must act on, it takes only what will have reached the other members by then.

const (
	// assumedLinkRate, in bytes a second, stands in for a link's that was not stated.
	assumedLinkRate = 100e6 / 8
	// linkShares is how many copies of an entry a link must have the time for: five, and room for other traffic.
	linkShares = 8
)

// queue is a leader's record of its entries that are not yet applied.
type queue struct {
	// bytes is their memory.
	bytes int
	// proposedAt has the time of each, oldest first and up to the entry at last.
	proposedAt []time.Duration
	last       uint64
	// slowest is the longest that an entry has lately taken. It tells of links that other shards keep full.
	slowest time.Duration
}

func (q *queue) age(now time.Duration) time.Duration {
	if len(q.proposedAt) == 0 {
		return 0
	}
	return now - q.proposedAt[0]
}

// Unapplied returns the memory of the entries that have been proposed and not applied.
func (l *Leader) Unapplied() int { return l.queue.bytes }

// trackQueue notes the entries that have been proposed or applied since it was last called.
func (l *Leader) trackQueue() {
	q, now := &l.queue, l.node.now
	for ; q.last < l.last; q.last++ {
		q.proposedAt = append(q.proposedAt, now)
	}
	unapplied := l.last - min(l.last, l.log.Applied())
	applied := len(q.proposedAt) - int(unapplied)
	if applied > 0 {
		q.slowest = max(q.slowest, q.age(now))
		q.proposedAt = fifo.Drop(q.proposedAt, applied)
	}
}

// forgetSlowness lets the memory of slow entries fade, unless a deadline still calls for it.
func (l *Leader) forgetSlowness() {
	if l.actsBy() == roster.NoDeadline {
		l.queue.slowest /= 2
	}
}

// FillsLink reports whether writes queue for the leader's link, so that a snapshot from here would crawl.
// Unsaved is the bytes of such writes in all of the node's shards.
func (l *Leader) FillsLink(unsaved int) bool {
	return l.queue.slowest > lastWrites && (l.queue.bytes >= serve.FullEntryBytes || unsaved >= serve.FullEntryBytes)
}

// linkRate returns the bytes a second of new entries that the members' links are sure to carry.
func (l *Leader) linkRate() float64 {
	least := int64(math.MaxInt64)
	for i := range l.Followers {
		if p := l.Followers[i].Peer; p != nil {
			least = min(least, cmp.Or(p.LinkRate, assumedLinkRate))
		}
	}
	return float64(least) / linkShares
}

// TimeToSend returns how long some bytes of entries may take to reach the members.
func (l *Leader) TimeToSend(bytes int) time.Duration {
	return time.Duration(float64(bytes) / l.linkRate() * float64(time.Second))
}

// Lag returns the bytes of the log up to an index that a follower has yet to acknowledge, as far as they are in memory.
func (l *Leader) Lag(f *Follower, until uint64) int { return l.log.Bytes(f.Match, until) }

// AnyDoomed reports whether some member's machine has a notice.
func (l *Leader) AnyDoomed() bool {
	return l.Members(func(f *Follower) bool { return f.Peer != nil && f.Peer.Doomed() }) != 0
}

// actsBy returns the first deadline that takes the leader, or leaves fewer than three voters.
func (l *Leader) actsBy() cluster.Millis {
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range l.Followers {
		f := &l.Followers[i]
		if f.Able() && l.config.Members[i].Role&cluster.Incoming != 0 {
			deadlines = append(deadlines, l.node.deadline(f.Peer))
		}
	}
	own := l.node.deadline(l.Follower(l.self).Peer)
	if len(deadlines) == 0 {
		return own
	}
	slices.Sort(deadlines)
	return min(own, deadlines[max(len(deadlines)-cluster.SavePools, 0)])
}

// HasTime reports whether the log may take a write, and still leave time for what a notice calls for.
// Unsaved is the bytes of writes under way in all of the node's shards.
func (l *Leader) HasTime(w serve.Load, unsaved int) bool {
	return l.queueHasTime(w, unsaved) && !l.yieldsLink(w.Bytes)
}

func (l *Leader) queueHasTime(w serve.Load, unsaved int) bool {
	queued := l.queue.bytes + w.Gathered
	if l.queue.age(l.node.now) > mostQueueAge || (queued > serve.FullEntryBytes && l.TimeToSend(queued) > mostQueueTime) {
		return false
	}
	if !l.AnyDoomed() {
		return true
	}
	deadline := l.actsBy()
	lag, outlasted := l.leastLagBeyond(deadline)
	if !outlasted {
		return true
	}
	// A prepared transaction's rows are logged again when it commits.
	queued = max(queued, lag) + w.Prepared + w.Bytes
	if queued < wire.LargeBytes {
		return true // which passes other shards' large entries on the links
	}
	left := max(deadline.Sub(l.node.time)-roster.ParkAhead, 0) + lastWrites
	return l.TimeToSend(max(queued, unsaved+w.Bytes))+2*l.queue.slowest <= left
}

// leastLagBeyond returns the lag of the best voter that outlasts a deadline, and whether any member does.
func (l *Leader) leastLagBeyond(deadline cluster.Millis) (lag int, outlasted bool) {
	var best *Follower
	for i := range l.Followers {
		f := &l.Followers[i]
		if !f.Present() || l.node.deadline(f.Peer) <= deadline {
			continue
		}
		outlasted = true
		if f.Able() && l.config.Members[i].Role&cluster.Incoming != 0 && (best == nil || f.Match > best.Match) {
			best = f
		}
	}
	if best == nil {
		return 0, outlasted
	}
	return l.Lag(best, l.last), true
}
