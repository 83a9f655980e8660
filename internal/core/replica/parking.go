package replica

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/roster"
)

const (
	// parkAhead is how long before a deadline its machine is written off. Parking
	// takes milliseconds, but a cloud's deadline is only approximate.
	parkAhead = 3 * time.Second
	// deadlineSlack is how late a deadline in agreed time may be. Those are the same for all who compare them.
	deadlineSlack = 100 * time.Millisecond
	// noDeadline is that of a machine without a notice.
	noDeadline = cluster.Millis(math.MaxInt64)
	// shutdownNotice is the most that is left to a machine that is being shut down.
	shutdownNotice = 30 * time.Second
	// shutdownGap is the most that lies between two deadlines of one shutdown. In more, a new machine could come and take a copy.
	shutdownGap = 5 * time.Second
	// sealWait is how long parking waits for the writes in flight to be saved, once the voters that stay have them.
	sealWait = 500 * time.Millisecond
)

// deadline returns when a machine is taken, in this node's time. That may trail the machine's, as it does
// until a majority of the cell has been heard, so the machine's own count prevails where it is clearly shorter.
func (h *Host) deadline(p *roster.Peer) cluster.Millis {
	if p == nil || !p.Doomed() {
		return noDeadline
	}
	if left, known := h.Roster.NoticeLeft(p); known && p.Deadline.Sub(h.time)-left > deadlineSlack {
		return h.time.Add(left)
	}
	return p.Deadline
}

// takenWithin reports whether a machine's deadline is at most so far away.
func (h *Host) takenWithin(p *roster.Peer, d time.Duration) bool {
	return h.deadline(p) <= h.time.Add(d)
}

// strandedUntil returns the last deadline of a shutdown of the whole cell, or zero if any machine stays.
// Signals from a loop give an unbroken series of deadlines. A cloud's notices may too, but its
// machines are not expected back, so there only those count that go with the voters that are due now.
func (h *Host) strandedUntil() cluster.Millis {
	if slices.ContainsFunc(h.Roster.Peers(), func(p *roster.Peer) bool { return !p.Silent() && !p.Leaving() }) {
		return 0
	}
	end := h.time.Add(parkAhead + shutdownGap)
	if h.Roster.Reclaimed {
		return end
	}
	var deadlines []cluster.Millis
	for _, p := range h.Roster.Peers() {
		deadlines = append(deadlines, h.deadline(p))
	}
	slices.Sort(deadlines)
	for _, deadline := range deadlines {
		if deadline <= end {
			end = max(end, deadline.Add(shutdownGap))
		}
	}
	return min(end, h.time.Add(shutdownNotice))
}

// prepareToPark stops writes, and reports whether those in flight are done with.
// The shard will depend on each of its few voters, also on the way back from
// parking, so each must first show with a fresh entry that it is alive.
func (l *leader) prepareToPark(next *cluster.Config) bool {
	if l.parking == 0 {
		if next.Parked() && !l.serving.SettledForParking() {
			return false
		}
		l.parking = l.r.now()
		l.proposeEmpty()
	}
	if l.r.Applied() < l.last {
		l.drained = l.r.now()
	}
	staying := next.Select(func(m *cluster.Member) bool { return m.Role&cluster.Incoming != 0 && !m.TieBreaker })
	if staying&^l.members(func(f *follower) bool { return f.match >= l.last }) != 0 {
		l.stayersLacked = l.r.now()
		return false
	}
	next.Sealed = next.Sealed || (next.Parked() && l.r.Applied() == l.last && l.saved >= l.serving.LastWrite())
	return next.Sealed || l.config().Parked() || l.r.now()-max(l.parking, l.stayersLacked) >= sealWait
}

// holdsUpParking reports whether a follower still lacks entries that have long committed, so that the shard must park without it.
func (l *leader) holdsUpParking(f *follower) bool {
	return l.parking != 0 && f.id != l.r.ID() && f.match < l.r.Applied() && l.r.now()-l.drained >= behindAfter
}
