package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// When a voter's machine stays silent, the shard's leader has the standby change places with it. That needs no planner,
// which may have gone with the same zone. A node does it for its shards in a few batches, whose messages share frames
// and syncs. Shards that are down to three voters go first. journal/stand-ins.md has the figures.

const (
	// standInAfter is how long a voter's machine must have been silent. Most pauses of a host are shorter.
	standInAfter = time.Second
	// A node's shards go in standInBatches, or in fewer of leastStandIns, or in more if the cell lacks the time. The batches are standInGap apart.
	standInBatches, leastStandIns = 10, 6
	standInGap                    = 80 * time.Millisecond
	// While the cell has queues, the gap after shards that still had four voters is standInTrips of the median round trip.
	standInTrips = 50
)

// standIns is a node's queue of leaders that have a silent voter.
type standIns struct {
	waiting []*leader
	// most is the longest that the queue has been since it was last empty.
	most int
	next time.Duration
}

// missingVoters returns the voters that have been silent for some time. The planner sees to the machines that
// said they were leaving or restarting, and to those that have yet to start.
func (l *leader) missingVoters(silence time.Duration) cluster.MemberSet {
	return l.config().Voting() & l.members(func(f *follower) bool {
		p := f.Peer
		return p != nil && p.Silent() && l.r.now()-p.SilentSince >= silence && p.AnsweredSince(0) && !p.Departing() && !p.Stopping()
	})
}

// standIn returns the step for voters that have been silent for some time, if there is one.
func (l *leader) standIn(silence time.Duration) (cluster.Config, bool) {
	missing := l.missingVoters(silence)
	if missing == 0 || l.r.leader != l || l.config().Joint() || l.rescue.Parking() {
		return cluster.Config{}, false
	}
	return membership.StandIn(l.config(), missing, l.conditions())
}

// queueStandIn follows each review that found no other step.
func (l *leader) queueStandIn() {
	_, wanted := l.standIn(0)
	if wanted && !l.standInQueued {
		q := &l.r.host.standIns
		l.standInQueued = true
		q.waiting = append(q.waiting, l)
		q.most = max(q.most, len(q.waiting))
	}
}

// due returns when to call flush.
func (q *standIns) due() time.Duration {
	if len(q.waiting) == 0 {
		return never
	}
	return q.next
}

// flush starts the next batch if that is due.
func (q *standIns) flush(h *Host) {
	if h.now < q.due() {
		return
	}
	room := max(min(q.most/standInBatches+1, h.elections.Spare()), leastStandIns)
	slim := q.start(room, func(l *leader) bool { return membership.Slim(l.config(), l.conditions()) })
	others := q.start(room-slim, func(*leader) bool { return true })
	h.elections.Spend(slim + others)
	q.next = h.now + standInGap
	if others > 0 {
		q.next = h.now + max(standInGap, standInTrips*h.Roster.MedianTrip())
	}
	if len(q.waiting) == 0 {
		q.most = 0
	}
}

// start takes up to so many of the steps that are due and pass a test, and returns how many it took.
// A leader that no longer needs the step, or cannot take it now, leaves the queue until its next review.
func (q *standIns) start(most int, passes func(*leader) bool) (started int) {
	q.waiting = slices.DeleteFunc(q.waiting, func(l *leader) bool {
		waits := l.r.leader == l && l.missingVoters(0) != 0
		if waits && (started == most || l.missingVoters(standInAfter) == 0 || !passes(l)) {
			return false
		}
		l.standInQueued = false
		next, ok := l.standIn(standInAfter)
		if ok && l.mayChange() {
			l.proposeConfig(next)
			started++
		}
		return true
	})
	return started
}
