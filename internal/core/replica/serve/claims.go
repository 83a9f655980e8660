package serve

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A latch keeps one row still, but a job may touch thousands, and may rely on expiries that come one
// after another. So a job that has lost a run claims all that the run relied on, and whatever would spoil
// the next run waits for it. A claim only widens, so few runs are lost. Safety does not rest on claims.

// claimLatch is held by the one job whose claim is in force. It is shorter than any row's key.
const claimLatch = "claim"

type claim struct {
	// rows may not change. With all, no row may: the job goes another way each time.
	rows rows.Footprint
	all  bool
	// writes are those that a slow job changes. No write may read them meanwhile (looks.go).
	writes rows.Footprint
	// holdsTime keeps the log's time at time, which is that of the run, or zero before it.
	holdsTime bool
	time      cluster.Millis
}

func (c *claim) covers(row []byte) bool { return c.all || c.rows.Contains(row) }

// widenClaim takes in a run that was lost to a changed row, unless that is nil, or to an expiry.
// A light job's first loss claims nothing, since it would then queue behind long ones.
// No first loss holds the time: after a single expiry the next run wins anyway.
func (t *writeTask) widenClaim(row []byte, expired bool) {
	if t.lane > eval.Light || t.lost != 0 {
		wider := &claim{rows: t.touched, writes: t.writes, holdsTime: expired && t.lost != 0}
		if old := t.claim; old != nil {
			wider.all, wider.holdsTime = old.all || (row != nil && !old.covers(row)), old.holdsTime || expired
		}
		t.claim = wider
		t.latch([]byte(claimLatch))
	}
	t.lost = t.leader.front.now
}

// spoils reports whether an evaluated request would cost the claim's job its run. A nil claim is none.
func (c *claim) spoils(q *request, call *eval.Call) bool {
	if c == nil {
		return false
	}
	return c.holdsBack(call.Expired) || ((q.step != nil || call.ToldTime) && c.holdsBack(call.Now)) ||
		slices.ContainsFunc(call.Tx.Changes(), func(change rows.Change) bool { return c.covers(change.Key) }) ||
		(call.Prepared != nil && slices.ContainsFunc(call.Prepared.Locks, c.covers)) || (q.Write && c.readBy(&call.Tx))
}

func (c *claim) readBy(write *rows.Tx) bool {
	for row := range write.Got {
		if c.writes.Contains(row) {
			return true
		}
	}
	return false
}

// holdsBack reports whether the log may not reach a time yet.
func (c *claim) holdsBack(time cluster.Millis) bool { return c != nil && c.time != 0 && time > c.time }

// loggedTime returns the time to log with a call. It is never before an expiry that the call has seen.
func (c *claim) loggedTime(call *eval.Call) cluster.Millis {
	if c.holdsBack(call.Now) {
		return max(c.time, call.Expired)
	}
	return call.Now
}

// awaitClaim has a request evaluated again, at the end of the log, once the claim in force has ended.
func (l *Leader) awaitClaim(q *request) {
	l.room.join(&l.latches[claimLatch].waiting, q, latched)
}
