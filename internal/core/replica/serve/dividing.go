package serve

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/invariant"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// A leader prepares a split while it serves. It counts the upper half in short steps on a worker, and each step
// also counts again the rows that were written since the last. It then lets the locks end, holds writes for one
// more step, and proposes. Until then it may give up at any time, and nothing is lost but the counting.

const (
	// closeFor is how long new transactions are held for the open ones to end, before they are let in for closeRest.
	// It bounds the last step too.
	closeFor, closeRest = HoldFor / 2, time.Second / 2
	// mostCloses is how often that is tried.
	mostCloses = 8
	// fewChanges take a step about a millisecond.
	fewChanges = 256
)

type dividingStage uint8

const (
	undivided dividingStage = iota
	counting
	// unlocking takes no new locks, and reopened does until it tries again.
	unlocking
	reopened
	// overdue has let writes in again, since the last step was slow, and gives up when that returns.
	overdue
	// From here on nothing is proposed but the split.
	finishing
	proposed
)

// dividing is a leader's work on a split.
type dividing struct {
	leader *Leader
	stage  dividingStage
	eval.Division
	// before is what the last step saw, or nil while one runs. Since is where the watch on later changes began.
	before *fixedRows
	since  int
	// changes is how many the last step has counted again.
	changes, closes int
	until           time.Duration
}

// fixedRows is a view that outlasts a job.
type fixedRows struct {
	rows.Reader
	stored disk.Snapshot
}

// Divide begins to prepare a split, unless that is under way.
func (l *Leader) Divide() {
	if d := &l.dividing; d.stage == undivided && l.office.MaySplit() {
		_, upper := l.shard.hashes.Halves()
		*d = dividing{leader: l, Division: eval.Division{Middle: upper.Span().Lo, From: l.shard.span.Lo}}
		d.step(counting)
	}
}

// Dividing reports whether nothing may be proposed, since the shard is about to split.
func (l *Leader) Dividing() bool { return l.dividing.stage >= finishing }

func (d *dividing) step(stage dividingStage) {
	d.stage = stage
	d.leader.shard.offload(&d.leader.jobs, &divisionTask{dividing: d}, eval.Light)
}

// bars reports whether a step must wait, since it would open a transaction.
func (d *dividing) bars(s *wire.Step) bool {
	return d.stage == unlocking && s.Kind.Locks() && !d.leader.tip.Txns.Get(s.ID).Prepared()
}

// waiting reports whether time may take it further.
func (d *dividing) waiting() bool {
	return d.stage == unlocking || d.stage == reopened || d.stage == finishing
}

// advance follows a change of the locks or the time.
func (d *dividing) advance() {
	switch l := d.leader; {
	case d.stage == unlocking && !l.tip.Txns.AnyPrepared():
		l.ProposeBatch()
		d.until = l.front.now + closeFor
		d.step(finishing)
	case !d.waiting() || l.front.now < d.until:
	case d.stage == reopened:
		d.step(counting)
	case d.stage == finishing:
		d.stage = overdue
		l.shard.RetryHeld()
	case d.closes == mostCloses:
		d.giveUp()
	default:
		d.stage, d.until = reopened, l.front.now+closeRest
		l.shard.RetryHeld()
	}
}

// takeChanges ends the watch. It returns the rows that were written during it, unless they were too many.
func (d *dividing) takeChanges() (changed [][]byte) {
	l := d.leader
	if d.since >= l.dropped {
		changed = slices.Clone(l.changed[d.since-l.dropped:])
	}
	l.conflict(d.since, &rows.Footprint{})
	return changed
}

// release lets go of the last step's view.
func (d *dividing) release() {
	if d.before != nil {
		d.takeChanges()
		_ = d.before.stored.Close() // nothing was read
		d.before = nil
	}
}

func (d *dividing) giveUp() {
	d.release()
	d.stage = undivided
	d.leader.shard.RetryHeld()
}

// propose logs the split, with what its last step has changed.
func (d *dividing) propose(call *eval.Call) {
	l := d.leader
	invariant.Check(d.since == l.dropped+len(l.changed) && !l.tip.Txns.AnyPrepared(), "a split's last step has seen every write, and no lock")
	l.jobs.cancel()
	l.openBatch(l.shard.time()) // for what the shard's clock has told
	l.ProposeBatch()
	d.release()
	d.stage = proposed
	changes := entry.AppendRows(entry.AppendTotals(nil, &call.Effects), call.Tx.Top())
	l.office.ProposeSplit(&entry.Division{Changes: changes, Keys: d.AllKeys(), Bytes: d.Bytes})
}

// divisionTask is one step as a job.
type divisionTask struct {
	dividing *dividing
	eval.Division
	eval.DivisionStep
	before *fixedRows
	err    error
}

func (t *divisionTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	d, l := t.dividing, t.dividing.leader
	if d.stage == overdue || !l.office.MaySplit() || (d.before != nil && d.since < l.dropped) {
		d.giveUp()
		return nil, false
	}
	if t.before = d.before; t.before != nil {
		t.Changed = d.takeChanges()
		t.Before = t.before
	}
	t.Division, t.Last = d.Division, d.stage == finishing
	stored := l.front.Disk.Snapshot(l.shard.span)
	d.before, d.since = &fixedRows{stack(l.unappliedRows(), l.shard.AppliedOver(stored)), stored}, l.watch()
	l.prepareWrite(call)
	call.Lane, call.Locks = eval.Large, nil // a step bounds itself
	return l.unappliedRows(), true
}

func (t *divisionTask) evaluate(e eval.Evaluator, call *eval.Call) {
	slices.SortFunc(t.Changed, bytes.Compare)
	t.Changed = slices.CompactFunc(t.Changed, bytes.Equal)
	if e.Divide(call, &t.Division, t.DivisionStep); t.before != nil {
		t.err = t.before.stored.Close()
	}
}

func (t *divisionTask) finish(call *eval.Call) {
	d, l := t.dividing, t.dividing.leader
	copies := len(call.Tx.Changes()) > 0 && !t.Last
	if t.err != nil || l.shard.failed(call, "splitting") || d.stage == overdue || !l.office.MaySplit() || (copies && l.admit(nil, cost{logged: call.Tx.Size()}) != admitted) {
		d.giveUp()
		return
	}
	if copies {
		l.addChanges(call)
		l.proposeIfFull()
	}
	gaining := len(t.Changed) > fewChanges && len(t.Changed) < d.changes
	switch d.Division, d.changes = t.Division, len(t.Changed); {
	case t.Last:
		d.propose(call)
	case gaining || l.shard.span.Contains(d.From):
		d.step(counting)
	default:
		d.stage, d.until, d.closes = unlocking, l.front.now+closeFor, d.closes+1
		l.shard.group.Wake()
		d.advance()
	}
}

func (t *divisionTask) fail()          { t.dividing.giveUp() }
func (*divisionTask) cancel()          {}
func (*divisionTask) waiter() *request { return nil }
