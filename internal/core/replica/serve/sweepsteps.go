package serve

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// The sweep has two kinds of step. A search reads much and writes nothing, so no write can
// spoil it. A removal takes what a search has found, and latches those rows first, as a
// write would that had lost a conflict. So it loses none, however busy the rows are.

// startStep waits for the claim in force, but not for those that follow. So it costs a claim's job at most one run.
func (s *sweep) startStep() {
	l := s.leader
	if s.running = true; l.claimed == nil {
		s.resumeStep()
	} else {
		l.awaitClaim(&request{sweeps: true})
	}
}

func (s *sweep) resumeStep() {
	l := s.leader
	switch s.forAlarms = s.alarmAt() <= l.front.now && (!s.forAlarms || !s.inDebt()); {
	case l.shard.leader != l:
	case len(*s.inHand()) > 0:
		s.startRemoval(0)
	case s.forAlarms:
		l.shard.offload(&l.jobs, &alarmTask{searchTask: searchTask{sweep: s}}, eval.Light)
	// The queue comes first, but in debt one that keeps filling takes turns with the keys.
	case s.queuePending() && (!s.inQueue || !s.inDebt() || !s.keysPending()):
		l.shard.offload(&l.jobs, &searchTask{sweep: s, Search: eval.Search{Dead: true, From: s.queueFrom}}, eval.Light)
	default:
		if !s.begun && l.tip.Keys > sweepRows {
			if s.from, s.partial = l.tip.Place, true; len(s.from) == 0 {
				s.from = l.shard.randomRow()
			}
		}
		s.begun = true
		l.shard.offload(&l.jobs, &searchTask{sweep: s, Search: eval.Search{From: s.from}}, eval.Light)
	}
}

// inHand returns the garbage that the step under way is for.
func (s *sweep) inHand() *[]eval.Garbage {
	if s.forAlarms {
		return &s.alarms.found
	}
	return &s.found
}

// randomRow returns a place in the shard.
func (s *Shard) randomRow() []byte {
	f, own := s.front, s.hashes
	return cluster.AppendRowPrefix(nil, own.First+f.Rand.Uint64N(max(own.Last-own.First, 1)))
}

// prepareStep returns the size of a step, or zero if it must not run now.
func (s *sweep) prepareStep(call *eval.Call) (limit int) {
	l := s.leader
	if !l.takesOwnWrites() {
		return 0
	}
	l.prepareWrite(call)
	call.Lane = eval.Large // a step bounds itself
	if s.inDebt() {
		return 2 * sweepRows
	}
	return sweepRows
}

// endStep ends the pass too, if that was its last step.
func (s *sweep) endStep() {
	l := s.leader
	f := l.front
	s.running = false
	s.reviewBy(f.now)
	if s.endsPass && len(s.found) == 0 {
		l.openBatch(l.shard.time())
		l.tip.NextExpiry, s.finished, s.endsPass, s.debt = s.nextExpiry, f.now, false, 0
		l.batch = entry.AppendSwept(l.batch, l.tip.NextExpiry)
	} else if !s.mayHoldGarbage() {
		s.debt = 0
	}
}

// dropStep ends a step that came to nothing. The sweep's own pace brings it back.
func (s *sweep) dropStep() {
	s.running = false
	s.reviewSoon()
}

// searchTask is a search as a job.
type searchTask struct {
	sweep *sweep
	eval.Search
	limit int
	found eval.Findings
}

func (t *searchTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	l, s := t.sweep.leader, t.sweep
	if t.limit = s.prepareStep(call); t.limit == 0 {
		s.dropStep()
		return nil, false
	}
	// A pass begins with this view. What is written later tells of itself.
	if t.From == nil && t.Dead {
		s.queueFrom, s.queued, s.queueSeen = []byte{}, false, true
	} else if t.From == nil {
		s.nextExpiry, s.from = 0, []byte{}
	}
	return l.unappliedRows(), true
}

func (t *searchTask) evaluate(e eval.Evaluator, call *eval.Call) {
	t.found = e.FindGarbage(call, t.Search, t.limit)
}

func (t *searchTask) finish(call *eval.Call) {
	l, s := t.sweep.leader, t.sweep
	if !l.mayWrite() || l.shard.failed(call, "looking for garbage") {
		s.dropStep()
		return
	}
	if s.found, s.inQueue = t.found.Garbage, t.Dead; t.Dead {
		s.queueFrom = t.found.Next
	} else {
		s.from = t.found.Next
		s.endsPass, s.partial = s.from == nil && !s.partial, s.from != nil && s.partial
		s.rich = !s.endsPass && t.found.KeptBytes == 0
		s.notePlace(t.From, s.from)
	}
	s.note(&call.Effects)
	s.pay(t.found.KeptBytes)
	s.endStep()
}

// notePlace logs now and then where a search has begun, as long as searches end in the tag in which they begin.
// A random row would lead the next leader only to that tag's start.
func (s *sweep) notePlace(from, next []byte) {
	l := s.leader
	f := l.front
	if len(from) < cluster.RowPrefixLen || !bytes.HasPrefix(next, from[:cluster.RowPrefixLen]) {
		from = nil
	}
	if !bytes.Equal(from, l.tip.Place) && (from == nil || f.now-s.placed >= placeEvery) {
		l.openBatch(l.tip.Time)
		l.tip.Place, l.batch, s.placed = from, entry.AppendPlace(l.batch, from), f.now
	}
}

func (t *searchTask) fail()          { t.sweep.dropStep() }
func (*searchTask) cancel()          {}
func (*searchTask) waiter() *request { return nil }

// removalTask is a removal as a job. It holds the rows of its garbage.
type removalTask struct {
	sweep   *sweep
	garbage []eval.Garbage
	// passed is the garbage that it left out, because writes held its rows.
	passed  []eval.Garbage
	rows    []string
	latched time.Duration
	limit   int
	since   int
	written rows.Footprint
}

// startRemoval waits its turn for the first garbage, unless the sweep is pressed, and takes along all that needs no wait.
// Latched is since when the sweep has held that garbage's rows, or zero.
func (s *sweep) startRemoval(latched time.Duration) {
	l := s.leader
	t := &removalTask{sweep: s, latched: cmp.Or(latched, l.front.now)}
	for i, g := range *s.inHand() {
		if i > 0 && (l.held(g.Row) || l.held(g.Shared)) {
			t.passed = append(t.passed, g)
			continue
		}
		t.garbage, t.rows = append(t.garbage, g), append(t.rows, string(g.Row))
		if g.Shared != nil {
			t.rows = append(t.rows, string(g.Shared))
		}
	}
	slices.Sort(t.rows)
	if t.rows = slices.Compact(t.rows); l.acquire(&request{sweeps: true, first: s.pressed(), rows: t.rows}) {
		l.shard.offload(&l.jobs, t, eval.Light)
	}
}

func (t *removalTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	l, s := t.sweep.leader, t.sweep
	if t.limit = s.prepareStep(call); t.limit == 0 {
		t.cancel()
		return nil, false
	}
	t.since = l.watch()
	return l.unappliedRows(), true
}

func (t *removalTask) evaluate(e eval.Evaluator, call *eval.Call) {
	t.garbage = e.RemoveGarbage(call, t.garbage, t.limit)
	t.written = call.Tx.Written()
}

func (t *removalTask) finish(call *eval.Call) {
	l, s := t.sweep.leader, t.sweep
	if l.conflict(t.since, &t.written) != nil || !l.mayWrite() || l.shard.failed(call, "removing garbage") {
		t.cancel()
		return
	}
	l.unlatch(t.rows, func() {
		debt, removed, freed := s.debt, len(call.Tx.Changes()), max(-call.AddedBytes, 0)
		if removed > 0 {
			l.addChanges(call)
		} else {
			s.note(&call.Effects) // it may have passed a locked key over
		}
		s.debt = min(s.debt, debt) // the alarms that it sets are no growth
		// Deleted collections pay in full, as a client's deletions do. If expired keys did,
		// each pass could last as long as the one before, and then some.
		if *s.inHand() = slices.Concat(t.passed, t.garbage); !s.inQueue && !s.forAlarms {
			s.debt, s.rich = debt, s.rich || removed >= richRows || freed >= richBytes
			s.pay(freed)
			l.front.sweeps.hurrySlow(removed)
		}
		s.endStep()
		l.proposeIfFull()
		// Those who write to a busy hash may add more in their turn than one step removes.
		if s.inDebt() && len(t.passed) == 0 && len(*s.inHand()) > 0 && (l.front.now-t.latched < sweepTurn || s.pressed()) {
			s.running = true
			s.startRemoval(t.latched)
		}
	}, l.resume)
}

func (t *removalTask) fail() {
	t.sweep.leader.conflict(t.since, &t.written) // to end the watch
	t.cancel()
}

func (t *removalTask) cancel() {
	t.sweep.leader.unlatch(t.rows, t.sweep.dropStep, t.sweep.leader.resume)
}
func (*removalTask) waiter() *request { return nil }
