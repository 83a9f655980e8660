package serve

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A leader keeps its gateways' watches in memory only, and counts again what they wait for whenever it proposes a change to their
// key. They are not in the room: they keep no replica awake, and are no load. See wire.Watch, and journal/waiting.md.

const (
	// promiseLife is how long things are kept for a gateway that was woken for them, before others are woken.
	promiseLife = LazyInterval / 2
	// watchMemory is how long a watch is kept that its gateway has not renewed.
	watchMemory = 2 * wire.WatchLife
	// watcherBytes is about what a watcher takes beyond its body.
	watcherBytes = 2 * requestOverhead
)

// watches are a leader's.
type watches struct {
	leader *Leader
	// all has the conditions in the order in which they came, due those to be counted again, and promising those with a promise.
	all, due, promising []*condition
	byBody              map[string]*condition
	byRow               map[string][]*condition
}

// condition is what some gateways wait for. As a task, it counts that on a worker.
type condition struct {
	watches *watches
	body    []byte
	// row is the first that its body reads, or empty until that has been evaluated.
	row string
	// watchers are in the order of their turns. A gateway has one at most.
	watchers []watcher
	// taking is the things whose gateways have come, last at cameAt, while a worker had the row. They are kept until it next changes.
	taking                   int
	cameAt                   time.Duration
	due, counting, promising bool
}

// watcher is a gateway's latest watch, without its body.
type watcher struct {
	*request
	// standing means that it has had its first reply.
	standing bool
	// woken is when it was told to come, or zero, and promised is how many things are still kept for it.
	woken    time.Duration
	promised int
	// missed means that the gateway did not come when it was last woken, so wake-ups may be getting lost.
	missed bool
}

// add replaces the gateway's last watch. One that was woken sends its clients' commands first, so its promise has been used.
func (w *watches) add(q *request) {
	c := w.byBody[string(q.Body)]
	if c == nil {
		if w.byBody == nil {
			w.byBody, w.byRow = map[string]*condition{}, map[string][]*condition{}
		}
		c = &condition{watches: w, body: bytes.Clone(q.Body)}
		w.byBody[string(q.Body)], w.all = c, append(w.all, c)
	}
	next := watcher{request: new(*q)}
	next.Body = nil
	at := slices.IndexFunc(c.watchers, func(other watcher) bool { return other.from == q.from })
	switch {
	case at < 0:
		c.watchers = append(c.watchers, next)
		w.leader.front.watched += c.bytesEach()
	case c.watchers[at].Seq > q.Seq:
		return
	case c.watchers[at].woken == 0:
		c.watchers[at] = next
	default:
		if next.missed = c.watchers[at].promised == 0; w.leader.held([]byte(c.row)) {
			c.taking, c.cameAt = c.taking+c.watchers[at].promised, q.arrived
		}
		c.watchers = append(slices.Delete(c.watchers, at, at+1), next)
	}
	c.stir()
}

func (c *condition) bytesEach() int { return watcherBytes + 3*len(c.body) }

func (c *condition) stir() {
	if w := c.watches; !c.due && len(c.watchers) > 0 {
		if c.due = true; !c.counting {
			w.due = append(w.due, c)
			w.leader.shard.group.Touch()
		}
	}
}

// note takes in the rows of an entry that is being proposed.
func (w *watches) note(changes *rows.Layer) {
	if len(w.byRow) == 0 {
		return
	}
	for change := range changes.All {
		for _, c := range w.byRow[string(change.Key)] {
			c.taking = 0
			c.stir()
		}
	}
}

// review counts what is due. It sees the end of the log, so that a pop can follow its push before that is saved.
func (w *watches) review() {
	for _, c := range w.due {
		l := w.leader
		call := l.front.inlineCall()
		c.look(call)
		call.Tx.Begin(rows.Overlay{Top: l.batchRows, Base: l.proposedRows()})
		if c.evaluate(l.front.Evaluator, call); c.row == "" && call.Tx.FirstRead() != nil {
			c.row = string(call.Tx.FirstRead())
			w.byRow[c.row] = append(w.byRow[c.row], c)
		}
		if c.counting = call.Unfinished && !call.Misrouted; c.counting {
			l.shard.offload(&l.jobs, c, call.Needs)
		} else {
			c.wake(call.Ready)
		}
	}
	clear(w.due)
	w.due = w.due[:0]
}

// look goes past locks, which the client's command will wait for.
func (c *condition) look(call *eval.Call) {
	l := c.watches.leader
	l.shard.prepareCall(call, l.tip, l.shard.time())
	call.Locks, c.due = nil, false
}

func (c *condition) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	c.look(call)
	return c.watches.leader.unappliedRows(), true
}

func (c *condition) evaluate(e eval.Evaluator, call *eval.Call) { e.Evaluate(call, c.body) }

func (c *condition) finish(call *eval.Call) {
	if l := c.watches.leader; call.Needs > call.Lane {
		l.shard.offload(&l.jobs, c, call.Needs)
		return
	}
	changed := c.due
	c.counting, c.due = false, false
	if c.wake(call.Ready); changed {
		c.stir()
	}
}

// fail has a client come, whose command gets the error or has the rows mended.
func (c *condition) fail()            { c.finish(&eval.Call{Ready: 1}) }
func (c *condition) cancel()          {}
func (c *condition) waiter() *request { return nil }

// wake shares some things among the watchers in turn, and gives each new one its first reply.
func (c *condition) wake(things int) {
	f, free := c.watches.leader.front, things-c.taking
	for _, w := range c.watchers {
		free -= w.promised
	}
	// A watch that finds no memory is answered and forgotten, so its gateway polls.
	full := !f.Memory.Waiting.Admits(2*f.watched, c.bytesEach())
	c.forget(func(w *watcher) bool {
		share, stood := min(max(free, 0), w.Watch.Takes()), w.standing
		switch {
		case w.woken != 0:
			return false
		case w.Watch == wire.WatchToRead:
			share = things
		case w.missed:
			share = min(things, w.Watch.Takes())
		}
		if share > 0 || !stood {
			c.tell(w, share)
		}
		free -= w.promised
		return w.Watch == wire.WatchNoMore || (w.Watch == wire.WatchToRead && share > 0) || (full && !stood)
	})
}

func (c *condition) tell(w *watcher, things int) {
	l, seen := c.watches.leader, uint64(0)
	switch {
	case things == 0:
	case w.Watch != wire.WatchToRead:
		if w.woken, w.promised = l.front.now, things; !c.promising {
			c.promising, c.watches.promising = true, append(c.watches.promising, c)
			l.shard.group.Doze()
		}
	case len(l.proposed)+len(l.batch) > 0:
		seen = l.End()
	default:
		seen = l.lastWrite
	}
	if w.standing { // the time since then is no delay
		w.arrived, w.Stamp = l.front.now, 0
	}
	w.standing, w.missed = true, false
	l.answerOnceSaved(w.request, wire.AppendReady(nil, things), seen)
}

// forget visits the watchers in turn, and drops those for which it gets true.
func (c *condition) forget(drop func(*watcher) bool) {
	kept := c.watchers[:0]
	for i := range c.watchers {
		if drop(&c.watchers[i]) {
			c.watches.leader.front.watched -= c.bytesEach()
		} else {
			kept = append(kept, c.watchers[i])
		}
	}
	clear(c.watchers[len(kept):])
	c.watchers = kept
}

// tick breaks the promises that gateways have not come for.
func (w *watches) tick() {
	w.promising = slices.DeleteFunc(w.promising, func(c *condition) bool {
		if c.promising = c.taking > 0 && w.leader.front.now-c.cameAt < promiseLife; c.taking > 0 && !c.promising {
			c.taking = 0
			c.stir()
		}
		for i := range c.watchers {
			switch v := &c.watchers[i]; {
			case v.promised == 0:
			case w.leader.front.now-v.woken < promiseLife:
				c.promising = true
			default:
				v.promised = 0
				c.stir()
			}
		}
		return !c.promising
	})
}

// ForgetWatches drops those that were not renewed.
func (l *Leader) ForgetWatches() {
	w := &l.watches
	if len(w.all) == 0 {
		return
	}
	before := len(w.all)
	w.all = slices.DeleteFunc(w.all, func(c *condition) bool {
		c.forget(func(v *watcher) bool { return l.front.now-v.arrived > watchMemory })
		unused := len(c.watchers) == 0 && !c.due
		if unused {
			delete(w.byBody, string(c.body))
		}
		return unused
	})
	if len(w.all) == before {
		return
	}
	clear(w.byRow)
	for _, c := range w.all {
		if c.row != "" {
			w.byRow[c.row] = append(w.byRow[c.row], c)
		}
	}
}

// resign sends the gateways on to the next leader, or to the halves.
func (w *watches) resign() {
	for _, c := range w.all {
		c.forget(func(v *watcher) bool {
			if v.woken == 0 {
				v.arrived, v.Stamp = w.leader.front.now, 0
				if s := w.leader.shard; s.fits(v.request) {
					s.refuse(v.request, wire.NotLeader)
				} else {
					s.refuse(v.request, wire.Split)
				}
			}
			return true
		})
	}
}
