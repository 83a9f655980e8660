package txn

import (
	"iter"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

// A train has committed once its tries are saved, but each shard has only the others' word for that. If one of those lost
// its writes, the rest would drop theirs. So a run's results are withheld until each of its shards has saved its part as applied.
// It holds nothing meanwhile, and the next train leaves.

var errUnconfirmed = &router.Error{Outcome: router.ErrUnknown, Reason: "a shard has not confirmed its part of the transaction"}

// withheld is a run that has ended, and whose caller has yet to be told. The Coordinator's lock guards it.
type withheld struct {
	// run is nil once it waits no more.
	run *run
	// awaited counts the dues that it waits for, until some time at most.
	awaited int
	until   time.Duration
}

// duesOf yields those on which an item's result rests.
func (e *ending) duesOf(it *item) iter.Seq[*due] {
	return func(yield func(*due) bool) {
		for i := 0; it.strayed && i < len(e.dues); i++ {
			if !yield(&e.dues[i]) {
				return
			}
		}
		for _, shard := range it.shards {
			if d := e.byShard[shard]; d != nil && !yield(d) {
				return
			}
		}
	}
}

// unconfirmed yields the items whose results rest on a run's ending, with their places. Those of earlier rounds are final.
func (r *run) unconfirmed(yield func(int, *item) bool) {
	for i := slices.Index(r.items, r.job.items[0]); i < len(r.results); i++ {
		if !yield(i, r.items[i]) {
			return
		}
	}
}

// tell hands a run's results to its caller, now or later. No stream's lock may be held.
func (c *Coordinator) tell(r *run) {
	e := r.ending
	if e == nil || r.members != nil {
		r.done(r.results)
		return
	}
	w, overdue := &withheld{run: r, until: r.job.settlingDeadline()}, false
	c.update(func() {
		for _, it := range r.unconfirmed {
			for d := range e.duesOf(it) {
				if !d.heard && (d.waiting == nil || d.waiting[len(d.waiting)-1] != w) {
					d.waiting, w.awaited = append(d.waiting, w), w.awaited+1
				}
			}
		}
		if w.awaited == 0 {
			c.ends.release(w)
		} else if overdue = e.timed; !overdue {
			e.withheld = append(e.withheld, w)
		}
	})
	if overdue {
		c.limit(w)
	}
	c.tellReleased()
}

// limit ends a wait with its run's hold.
func (c *Coordinator) limit(w *withheld) {
	c.options.After(max(w.until-c.mono(), 0), func() {
		c.update(func() { c.ends.release(w) })
		c.tellReleased()
	})
}

// hear takes in whether a shard has applied its part. Only the first word counts.
func (e *ends) hear(d *due, applied bool) {
	if d.heard {
		return
	}
	d.heard, d.applied = true, applied
	for _, w := range d.waiting {
		if w.awaited--; w.awaited == 0 {
			e.release(w)
		}
	}
	d.waiting = nil
}

// release ends a wait. The requests that lack a shard's word fail, and so do those that follow such a write in any of its shards.
func (e *ends) release(w *withheld) {
	r := w.run
	if r == nil {
		return
	}
	var unsure map[*due]bool
	for i, it := range r.unconfirmed {
		sure := true
		for d := range r.ending.duesOf(it) {
			sure = sure && d.applied && !unsure[d]
		}
		if sure || it.result.Err != nil {
			continue
		}
		it.fail(errUnconfirmed)
		if r.results[i] = it.result; unsure == nil {
			unsure = map[*due]bool{}
		}
		for d := range r.ending.duesOf(it) {
			unsure[d] = unsure[d] || it.write
		}
	}
	w.run, e.released = nil, append(e.released, r)
	e.anyReleased.Store(true)
}

// tellReleased tells the callers whose wait is over. No stream's lock may be held.
func (c *Coordinator) tellReleased() {
	if !c.ends.anyReleased.Load() {
		return
	}
	var released []*run
	c.update(func() {
		released, c.ends.released = c.ends.released, nil
		c.ends.anyReleased.Store(false)
	})
	for _, r := range released {
		r.done(r.results)
	}
}
