package txn

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// Once a train's tries are saved, its shards are owed steps. The home gets a Decide and the others a Show, which apply their parts and go at once.
// The others then get a Commit once the Decide is saved, and the home a Forget once those are. These ride on the next step
// to their shard, and go alone only if none comes in time. Whatever fails here, the shards settle.

// linger is the longest that a step waits for a ride.
const linger = 100 * time.Millisecond

// ending is a train that has committed, and still has records in its shards.
type ending struct {
	number uint64
	// dues has the home's first.
	dues        []due
	byShard     map[cluster.ShardID]*due
	uncommitted int
	// overdue means that nothing is to wait for a ride any longer, and broken that a step has failed.
	overdue, broken bool
	// late means that its hold was over when it committed. A recovery may have dropped it meanwhile, so only a step that finds its try counts as applied.
	late bool
	// withheld are the runs that wait for it. They get timers only once it is timed, after linger.
	withheld []*withheld
	timed    bool
}

// due is what one shard is owed.
type due struct {
	*ending
	shard cluster.ShardID
	// flying counts the calls that carry it.
	flying int
	// sent means that it has gone alone.
	sent, unlocked, closed bool
	// Runs are waiting until the shard is heard to have applied its part, or not.
	heard, applied bool
	waiting        []*withheld
}

// ride is a due on its way.
type ride struct {
	*due
	kind wire.StepKind
}

// ends has a Coordinator's dues, whose lock guards it.
type ends struct {
	byShard map[cluster.ShardID][]*due
	// changed are those that may have to go alone now.
	changed []*due
	// released are the runs whose callers are to be told, and anyReleased says whether there are some.
	released    []*run
	anyReleased atomic.Bool
}

// step returns what the shard can be sent now, or zero.
func (d *due) step() wire.StepKind {
	switch home := &d.dues[0]; {
	case d.closed:
	case d == home && !d.unlocked:
		return wire.Decide
	case d == home && d.uncommitted == 0:
		return wire.Forget
	case d != home && home.unlocked:
		return wire.Commit
	case d != home && !d.unlocked:
		return wire.Show
	}
	return 0
}

func (d *due) goesAlone() bool {
	return d.step() != 0 && (d.flying == 0 && d.overdue || !d.unlocked && !d.sent && (d.flying == 0 || d.overdue))
}

func (e *ends) reviewAll(of *ending) {
	for i := range of.dues {
		e.changed = append(e.changed, &of.dues[i])
	}
}

func (e *ends) close(d *due) {
	d.closed = true
	if e.byShard[d.shard] = slices.DeleteFunc(e.byShard[d.shard], func(other *due) bool { return other == d }); len(e.byShard[d.shard]) == 0 {
		delete(e.byShard, d.shard)
	}
}

// load has a step take along what its shard is owed. One that ends locks goes again even if it is on its way, since this step may pass it.
func (e *ends) load(shard cluster.ShardID, step *wire.Step) (rides []ride) {
	for _, d := range e.byShard[shard] {
		if kind := d.step(); kind != 0 && (d.unlocked || !d.late) && (d.flying == 0 || (!d.unlocked && step.Kind.Locks())) {
			rides, step.Ends = append(rides, ride{d, kind}), append(step.Ends, wire.End{Kind: kind, Number: d.number})
			d.flying++
		}
	}
	return rides
}

// land takes in whether a step was saved.
func (e *ends) land(r ride, saved bool) {
	r.flying--
	if e.changed = append(e.changed, r.due); !saved || r.closed {
		return
	}
	switch {
	case r.kind == wire.Decide && !r.unlocked:
		e.reviewAll(r.ending)
	case r.kind == wire.Commit:
		if r.uncommitted--; r.uncommitted == 0 {
			e.changed = append(e.changed, &r.dues[0])
		}
		e.close(r.due)
	case r.kind == wire.Forget:
		e.close(r.due)
	}
	r.unlocked = true
	e.hear(r.due, true)
}

// owe takes over a train that has committed in some shards, of which the first is its home.
func (c *Coordinator) owe(id wire.TxnID, parts []*part, late bool) *ending {
	e := &ending{number: id.Number, dues: make([]due, len(parts)), uncommitted: len(parts) - 1, late: late}
	e.byShard = make(map[cluster.ShardID]*due, len(parts))
	c.update(func() {
		c.counts.Committed++
		for i, p := range parts {
			e.dues[i], e.byShard[p.shard] = due{ending: e, shard: p.shard}, &e.dues[i]
			c.ends.byShard[p.shard] = append(c.ends.byShard[p.shard], &e.dues[i])
		}
		c.ends.reviewAll(e)
	})
	c.options.After(linger, func() {
		var waiting []*withheld
		c.update(func() {
			waiting = slices.DeleteFunc(e.withheld, func(w *withheld) bool { return w.run == nil })
			e.overdue, e.timed, e.withheld = true, true, nil
			c.ends.reviewAll(e)
		})
		for _, w := range waiting {
			c.limit(w)
		}
		c.sendEnds()
	})
	return e
}

// owesUnlocking reports whether a shard may still have locks of a train that has committed.
func (c *Coordinator) owesUnlocking(shard cluster.ShardID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.ends.byShard[shard], func(d *due) bool { return !d.unlocked })
}

// load is that of ends. The step must then carry any cut that those trains have met.
func (c *Coordinator) load(shard cluster.ShardID, step *wire.Step) []ride {
	c.mu.Lock()
	defer c.mu.Unlock()
	step.Cut = c.cut
	return c.ends.load(shard, step)
}

// sendEnds sends the steps that cannot wait for a ride.
func (c *Coordinator) sendEnds() {
	var calls []router.Call
	c.mu.Lock()
	for _, d := range c.ends.changed {
		switch {
		case d.broken && d.unlocked:
			c.ends.close(d)
		case d.goesAlone():
			calls = append(calls, c.callFor(d))
		}
	}
	clear(c.ends.changed)
	c.ends.changed = c.ends.changed[:0]
	c.mu.Unlock()
	if calls != nil {
		c.backend.Submit(calls...)
	}
}

func (c *Coordinator) callFor(d *due) router.Call {
	own := ride{d, d.step()}
	d.flying, d.sent = d.flying+1, true
	step := wire.Step{Kind: own.kind, ID: wire.TxnID{Session: c.options.Session, Number: d.number}, Home: d.dues[0].shard, Cut: c.cut}
	rides := c.ends.load(d.shard, &step)
	call := c.settlingCall(d.shard, &step)
	call.Done = func(r router.Result) {
		outcome := c.learn(r, rides).Outcome
		saved := outcome != wire.StepUnsupported
		c.update(func() {
			c.ends.hear(d, outcome == wire.StepDone || (saved && !d.late))
			if c.ends.land(own, saved); !saved {
				d.broken, d.overdue = true, true
				c.ends.close(d)
				c.ends.reviewAll(d.ending)
			}
		})
		c.tellReleased()
		c.sendEnds()
	}
	return call
}

// settlingCall returns the call for a step that others may be waiting for. A transaction's records stay with its shard's id.
func (c *Coordinator) settlingCall(to cluster.ShardID, step *wire.Step) router.Call {
	return router.Call{To: c.backend.Map().Start(to), Write: true, Patience: router.Exempt, Fencing: router.Unfenced, Body: step.Append(nil)}
}
