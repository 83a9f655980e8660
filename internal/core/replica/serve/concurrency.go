package serve

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A write that a worker evaluates is optimistic: other writes to its shard go on
// meanwhile. It takes its place in the log when it returns, and only if it would
// have done the same there: no row that it touched has changed, and no key that
// it found alive has expired. Otherwise it runs again. That is all that safety needs.
//
// Latches and claims (claims.go) make sure that it ends. A job holds the first row that
// it read, and any row over which it has had to run again. Other writes that would change
// those rows queue behind it. A job waits only while it holds no latch, so there is no deadlock.

// concurrency is a leader's record of the writes that are with workers.
type concurrency struct {
	room *room
	// latches has a queue of waiting writes for each row that is held.
	latches map[string]*latch
	// claimed is the claim in force, or nil.
	claimed *claim
	// changed has the keys of the rows written since the oldest running job began,
	// and dropped counts those before. Watchers are the positions at which the
	// running jobs began, in order.
	changed      [][]byte
	changedBytes int
	dropped      int
	watchers     []int
	// lookouts are told of every write's reads, and timedLookouts of those of a write that has read the time.
	lookouts, timedLookouts lookouts
}

// maxChangedBytes bounds what a leader remembers of the writes during its jobs. A key takes changedOverhead beyond its bytes.
const maxChangedBytes, changedOverhead = 16 << 20, 32

type latch struct {
	held    bool
	waiting line
}

// watch starts to record changes, and returns the position to pass to conflict.
func (c *concurrency) watch() int {
	c.watchers = append(c.watchers, c.dropped+len(c.changed))
	return c.dropped + len(c.changed)
}

func (c *concurrency) noteChanges(changes []rows.Change) {
	if len(c.watchers) > 0 {
		for _, change := range changes {
			c.note(change.Key)
		}
	}
}

// note keeps a copy of a key, which may share its memory with a large value. Past the bound, the oldest jobs lose.
func (c *concurrency) note(row []byte) {
	c.changed, c.changedBytes = append(c.changed, bytes.Clone(row)), c.changedBytes+changedOverhead+len(row)
	if c.changedBytes > maxChangedBytes {
		c.forget(c.dropped + (len(c.changed)+1)/2)
	}
}

// forget drops the changes before a position.
func (c *concurrency) forget(position int) {
	n := max(position-c.dropped, 0)
	for _, row := range c.changed[:n] {
		c.changedBytes -= changedOverhead + len(row)
	}
	c.changed, c.dropped = fifo.Drop(c.changed, n), c.dropped+n
}

// noteLocks counts new locks as changes.
func (c *concurrency) noteLocks(locked [][]byte) {
	if len(c.watchers) > 0 {
		for _, row := range locked {
			c.note(row)
		}
	}
}

// conflict ends a watch, and returns a row in a footprint that has changed during it, or nil.
// If too much has changed to tell, the row is empty.
func (c *concurrency) conflict(since int, touched *rows.Footprint) (row []byte) {
	if since < c.dropped {
		row = []byte{}
	} else if i := slices.IndexFunc(c.changed[since-c.dropped:], touched.Contains); i >= 0 {
		row = c.changed[since-c.dropped+i]
	}
	at := slices.Index(c.watchers, since)
	c.watchers = slices.Delete(c.watchers, at, at+1)
	oldest := c.dropped + len(c.changed)
	if len(c.watchers) > 0 {
		oldest = c.watchers[0]
	}
	c.forget(oldest)
	return row
}

// latched returns a row that a job holds and that a request has changed or, unless prepared is nil, is to lock. Otherwise it returns nil.
func (c *concurrency) latched(changes []rows.Change, prepared *eval.Prepared) []byte {
	if len(c.latches) == 0 {
		return nil
	}
	for _, change := range changes {
		if c.held(change.Key) {
			return change.Key
		}
	}
	if prepared != nil {
		if i := slices.IndexFunc(prepared.Locks, c.held); i >= 0 {
			return prepared.Locks[i]
		}
	}
	return nil
}

func (c *concurrency) held(row []byte) bool {
	latch := c.latches[string(row)]
	return latch != nil && latch.held
}

// queuesAtLatch reports whether any write waits for a row that a job holds.
func (c *concurrency) queuesAtLatch() bool {
	for _, latch := range c.latches {
		if len(latch.waiting) > 0 {
			return true
		}
	}
	return false
}

// acquire takes all of a request's rows, or else queues it behind one that is held.
func (c *concurrency) acquire(q *request) bool {
	for _, row := range q.rows {
		if latch := c.latches[row]; latch != nil && latch.held {
			at := len(latch.waiting)
			if q.first {
				at = 0
			}
			c.room.insert(&latch.waiting, at, q, latched)
			return false
		}
	}
	if c.latches == nil {
		c.latches = map[string]*latch{}
	}
	for _, row := range q.rows {
		if c.latches[row] == nil {
			c.latches[row] = &latch{}
		}
		c.latches[row].held = true
	}
	if q.claim != nil {
		c.claimed = q.claim
	}
	return true
}

// unlatch frees rows. First goes ahead of the writes that wait, which resume
// until one of them takes the row again.
func (c *concurrency) unlatch(held []string, first func(), resume func(*request)) {
	for _, row := range held {
		c.latches[row].held = false
	}
	first()
	for _, row := range held {
		latch := c.latches[row]
		for !latch.held && len(latch.waiting) > 0 {
			q := c.room.take(&latch.waiting, 0)
			resume(&q)
		}
		if !latch.held {
			delete(c.latches, row)
		}
	}
}

// offloadWrite has a worker evaluate a write, in at least a lane and holding one more row.
func (l *Leader) offloadWrite(q *request, lane eval.Lane, row []byte) {
	if lane > eval.Light && l.shard.keepsBack(q) {
		return
	}
	q.lane = max(q.lane, lane)
	q.latch(row)
	if l.acquire(q) {
		l.shard.offload(&l.jobs, &writeTask{leader: l, request: *q}, q.lane)
	}
}

// latch adds a row, unless it is nil, to those that a request holds while it is with a worker.
func (q *request) latch(row []byte) {
	if row != nil && !slices.Contains(q.rows, string(row)) {
		q.rows = append(slices.Clip(q.rows), string(row))
	}
}

// writeTask is a client's write as a job.
type writeTask struct {
	leader *Leader
	request
	// since is where its watch began, if it is watching.
	since    int
	watching bool
	// body is what it evaluates, which for a step is not the request's.
	body    []byte
	reply   []byte
	touched rows.Footprint
	// Only a slow job has looks. Writes is set for that, and for one that has read the time.
	writes     rows.Footprint
	looks      *looks
	timedLooks *looks
}

func (t *writeTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	l := t.leader
	if l.office.HandingOver() {
		t.cancel()
		return nil, false
	}
	if l.overtaken(&t.request) {
		t.end(func() { l.sendBack(&t.request) })
		return nil, false
	}
	t.body = l.prepareRequest(&t.request, call)
	if t.claim != nil && t.claim.holdsTime {
		t.claim.time = call.Now
	}
	if t.since, t.watching = l.watch(), true; t.lane > eval.Light {
		t.looks = l.lookouts.open()
	}
	t.timedLooks = l.timedLookouts.open()
	return l.unappliedRows(), true
}

func (t *writeTask) evaluate(e eval.Evaluator, call *eval.Call) {
	t.reply = e.Evaluate(call, t.body)
	if t.touched = call.Tx.Touched(); t.lane > eval.Light || call.ToldTime {
		t.writes = call.Tx.Written()
	}
	if call.ToldTime && call.Prepared != nil { // which has taken its changes back
		t.writes = rows.FootprintOf(call.Prepared.Locks)
	}
}

func (t *writeTask) finish(call *eval.Call) {
	l, q := t.leader, &t.request
	row := l.conflict(t.since, &t.touched)
	t.end(func() {
		switch {
		case !l.admitsWrite(q):
		case call.Misrouted:
			l.refuseMisrouted(q)
		case call.Blocked != nil:
			l.block(q, call.Blocked)
		case row != nil && len(row) == 0:
			l.shard.refuse(q, wire.Busy)
		case call.Unfinished:
			l.offloadWrite(q, call.Needs, nil) // in that lane it may not need the row
		case row != nil || expiredBy(call, l.tip.Time) || l.claimed.spoils(q, call) || t.missedByALaterTime(call):
			t.widenClaim(row, expiredBy(call, l.tip.Time))
			l.offloadWrite(q, t.lane, row)
		case t.lane == eval.Light && l.overtaken(q): // perhaps by a DEL that found nothing, and so changed no row
			l.sendBack(q)
		case t.lane > eval.Light && l.overtaken(q) && t.looks.meet(&t.writes):
			t.widenClaim(nil, false)
			l.sendBack(q)
		default:
			l.finishWrite(q, call, t.reply)
		}
	})
}

func (t *writeTask) fail() {
	if t.watching {
		t.leader.conflict(t.since, &t.touched) // to end the watch
	}
	t.end(func() { t.leader.shard.giveUp(&t.request) })
}

func (t *writeTask) cancel() { t.end(func() { t.leader.shard.hold(&t.request) }) }

// end lets go of the request's rows, and then decides what becomes of it.
func (t *writeTask) end(decide func()) {
	if t.claim != nil {
		t.leader.claimed, t.claim.time = nil, 0
	}
	t.leader.lookouts.close(t.looks)
	t.leader.timedLookouts.close(t.timedLooks)
	t.leader.unlatch(t.rows, decide, t.leader.resume)
}

// resume takes up what has waited for a latch.
func (l *Leader) resume(q *request) {
	switch {
	case q.sweeps:
		l.sweep.resumeStep()
	case l.shard.leader == l:
		l.write(q)
	default:
		l.shard.hold(q)
	}
}

// expiredBy reports whether a key that a call found alive has expired by a time.
func expiredBy(call *eval.Call, now cluster.Millis) bool {
	return call.Unexpired != 0 && call.Unexpired <= now
}
