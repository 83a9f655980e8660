package txn

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// A train's clients are answered once its tries are saved. Its shards are then owed steps: the home a Decide, the others a Commit once that
// is saved, and the home a Forget once those are. Each rides on the next step to its shard, and goes alone only if none comes in time.
// A step that cannot wait for the Decide brings a Show. Whatever fails here, the shards settle.
//
// Where others may want the keys soon, a shard that gets no step is sent the Show as a hint. That ends the locks at once, and
// costs no entry: the leader logs it with its next write, whoever sends that.

// linger is the longest that a step waits for a ride.
const linger = 100 * time.Millisecond

// ending is a train that has committed, and still has records in its shards.
type ending struct {
	number uint64
	// dues has the home's first.
	dues        []due
	uncommitted int
	// overdue means that nothing is to wait for a ride any longer, and broken that a step has failed.
	overdue, broken bool
}

// due is what one shard is owed.
type due struct {
	*ending
	shard cluster.ShardID
	// flying counts the calls that carry it.
	flying int
	// hurried means that it gets a hint.
	hurried, hinted, unlocked, closed bool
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
	// recent is about how many dues there were in the linger before countedAt.
	recent    float64
	countedAt time.Duration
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
	kind := d.step()
	return kind != 0 && d.flying == 0 && (d.overdue || kind == wire.Decide || (kind == wire.Commit && !d.unlocked && !d.hurried))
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
		if kind := d.step(); kind != 0 && (d.flying == 0 || (!d.unlocked && step.Kind.Locks())) {
			rides, step.Ends = append(rides, ride{d, kind}), append(step.Ends, wire.End{Kind: kind, Number: d.number})
			d.flying++
		}
	}
	return rides
}

// hint adds to an Enqueue the ends of its shard's locks that are not on their way yet.
func (e *ends) hint(shard cluster.ShardID, step *wire.Step) {
	for _, d := range e.byShard[shard] {
		if d.wantsHint() {
			d.hinted, step.Ends = true, append(step.Ends, wire.End{Kind: d.step(), Number: d.number})
		}
	}
}

func (d *due) wantsHint() bool { return !d.hinted && !d.unlocked && !d.closed && d.flying == 0 }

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
}

// owe takes over a train that has committed in some shards, of which the first is its home.
func (c *Coordinator) owe(id wire.TxnID, parts []*part, hurried func(cluster.ShardID) bool) {
	e := &ending{number: id.Number, dues: make([]due, len(parts)), uncommitted: len(parts) - 1}
	c.update(func() {
		c.counts.Committed++
		for i, p := range parts {
			e.dues[i] = due{ending: e, shard: p.shard, hurried: hurried(p.shard)}
			c.ends.byShard[p.shard] = append(c.ends.byShard[p.shard], &e.dues[i])
		}
		c.ends.reviewAll(e)
	})
	c.options.After(linger, func() {
		c.update(func() {
			e.overdue = true
			c.ends.reviewAll(e)
		})
		c.sendEnds()
	})
}

// offersRides counts a train's dues, and reports whether trains have lately come to each shard twice within linger. Most dues can then wait for one.
func (c *Coordinator) offersRides(dues int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, now := &c.ends, c.mono()
	before := e.recent * float64(linger) / float64(linger+now-e.countedAt)
	e.recent, e.countedAt = before+float64(dues), now
	return before >= 2*float64(c.backend.Map().Len())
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

// hint is that of ends, with the cut as for load.
func (c *Coordinator) hint(shard cluster.ShardID, step *wire.Step) {
	c.mu.Lock()
	defer c.mu.Unlock()
	step.Cut = c.cut
	c.ends.hint(shard, step)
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
		case d.hurried && d.wantsHint():
			step := wire.Step{Kind: wire.Enqueue, ID: wire.TxnID{Session: c.options.Session}, Cut: c.cut}
			c.ends.hint(d.shard, &step)
			calls = append(calls, c.enqueueCall(d.shard, &step))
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
	d.flying++
	step := wire.Step{Kind: own.kind, ID: wire.TxnID{Session: c.options.Session, Number: d.number}, Home: d.dues[0].shard, Cut: c.cut}
	rides := c.ends.load(d.shard, &step)
	call := c.settlingCall(d.shard, &step)
	call.Done = func(r router.Result) {
		saved := c.learn(r, rides).Outcome != wire.StepUnsupported
		c.update(func() {
			if c.ends.land(own, saved); !saved {
				d.broken, d.overdue = true, true
				c.ends.close(d)
				c.ends.reviewAll(d.ending)
			}
		})
		c.sendEnds()
	}
	return call
}

// settlingCall returns the call for a step that others may be waiting for. A transaction's records stay with its shard's id.
func (c *Coordinator) settlingCall(to cluster.ShardID, step *wire.Step) router.Call {
	return router.Call{To: c.backend.Map().Start(to), Write: true, Patience: router.Exempt, Fencing: router.Unfenced, Body: step.Append(nil)}
}
