package conn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/core/router/admission"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// A long pipeline across tags costs its gateway much before any call of it reaches a window, and waits for its keys where the router's
// lines do not see it. So such pipelines have a line of their own, ahead of all that.
//
// They run for only busyCalls commands at once. The others wait for their turn, first come first served, and whole: cut into short pieces,
// they would take a call for each command. So clients that wait for their replies are slowed. New pipelines are refused
// at once only while the line's admission.Queue is overloaded.
//
// The wait is part of a pipeline's hold. Its connection may be lost meanwhile, and its client may go on through another gateway.

const (
	// In an overload a gateway takes only what it serves in overloadBacklog, and fewCommands at least.
	overloadBacklog = 400 * time.Millisecond
	fewCommands     = busyCalls / 4
	// A client that sends again within promptReturn of its last reply is taken to wait for its replies.
	promptReturn = 300 * time.Millisecond
	// If under leastProgress commands end in a stallTime, those that run wait for a shard that is down. Nobody then waits for them.
	leastProgress = busyCalls / 16
)

// intake is that line. It is safe for concurrent use.
type intake struct {
	mu     sync.Mutex
	demand admission.Queue
	// waits is the router's count of calls that have waited for a window, which last rose at waitedAt.
	waits    uint64
	waitedAt time.Duration
	// ended counts all the commands that have run.
	ended atomic.Int64
	// running counts the commands of the batches that are under way, and of the turns that were given and are yet to be used.
	running int
	// waiting counts those of the turns in line.
	waiting int
	line    deque.Deque[*turn]
}

// turn is one connection's place in the line.
type turn struct {
	commands int
	wake     func()
	// given means that its commands count as running.
	given atomic.Bool
	// left means that its connection no longer wants it. The intake's lock guards it.
	left bool
}

// refuses takes in a new pipeline of so many commands, and reports whether it is refused. Waits is from Options.Waits.
func (in *intake) refuses(now time.Duration, commands int, newcomer bool, waits uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	q, backlog := &in.demand, in.running+in.waiting
	q.Advance(now, backlog)
	if newcomer {
		q.Arrive(commands)
	}
	begins := in.waiting > 0 && q.Grows() && float64(backlog) > q.Rate()*admission.BurstWait.Seconds()
	goesOn := backlog > fewCommands && q.Sheds(now) && float64(backlog) > q.Rate()*overloadBacklog.Seconds()
	if waits != in.waits {
		in.waits, in.waitedAt = waits, now
	}
	// In an outage pipelines pile up too. But then few are served whole, and no call waits for a window.
	isBusy := q.Rate()*stallTime.Seconds() >= leastProgress || (in.waits != 0 && now-in.waitedAt < stallTime)
	refused := isBusy && (begins || goesOn)
	if refused {
		q.Refuse(now)
	}
	return refused
}

// join returns nil if a batch of so many commands may start now, and otherwise its place. Wake is called once that turn is given.
func (in *intake) join(commands int, wake func()) *turn {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waiting == 0 && in.running < busyCalls {
		return nil
	}
	t := &turn{commands: commands, wake: wake}
	in.line.PushBack(t)
	in.waiting += commands
	return t
}

// start takes in a batch that is now under way.
func (in *intake) start(commands int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.running += commands
}

// end takes in that so many commands no longer run, of which some were served. It gives the turns that there is room for.
func (in *intake) end(commands, served int) {
	var given []*turn
	in.mu.Lock()
	in.running -= commands
	in.demand.Serve(served)
	for in.line.Len() > 0 && (in.running < busyCalls || in.line.Front().left) {
		t := in.line.PopFront()
		if t.left {
			continue
		}
		in.waiting -= t.commands
		in.running += t.commands
		t.given.Store(true)
		given = append(given, t)
	}
	in.mu.Unlock()
	for _, t := range given {
		t.wake()
	}
}

// leave gives up a place in the line, or the room that was kept for it.
func (in *intake) leave(t *turn) {
	in.mu.Lock()
	given := t.given.Load()
	if !given {
		t.left = true
		in.waiting -= t.commands
	}
	in.mu.Unlock()
	if given {
		in.end(t.commands, 0)
	}
}

func (s *Shared) waits() uint64 {
	if s.Waits == nil {
		return 0
	}
	return s.Waits()
}

// entry is a connection's state in the intake.
type entry struct {
	// turn is its place in the line, or nil.
	turn *turn
	// verdict is on its next long batch.
	verdict verdict
	// since is when that batch lined up, or zero.
	since time.Duration
	// The line's progress is next checked at checkAt, against its count of ended commands at the last check.
	checkAt     time.Duration
	endedBefore int64
}

type verdict uint8

const (
	unjudged verdict = iota
	taken
	turnedAway
	// hasTurn means that it need not line up again.
	hasTurn
)

// isLong reports whether some commands on several tags are enough to go through the intake.
// Patient ones never do: they cannot be refused, and would keep their room through an outage.
func isLong(ops []*op) bool {
	return len(ops) > busyWindow && !slices.ContainsFunc(ops, func(o *op) bool { return o.patient })
}

// awaitsTurn reports whether some commands on several tags, which could otherwise start, must wait.
func (p *pipeline) awaitsTurn(ops []*op) bool {
	e, in := &p.entry, &p.shared.intake
	if !isLong(ops) {
		return false
	}
	if e.verdict == unjudged {
		e.verdict = taken
		// A pipeline that is partly done goes on.
		if ops[0].lone && in.refuses(p.now, len(ops), p.isNewcomer(ops[0]), p.shared.waits()) {
			e.verdict = turnedAway
		}
	}
	if e.verdict == taken && e.turn == nil {
		e.turn = in.join(len(ops), p.host.Wake)
	}
	if e.turn != nil && e.since == 0 {
		e.since = p.now
		e.checkAt, e.endedBefore = p.now+stallTime, in.ended.Load()
	}
	return e.verdict == taken && e.turn != nil
}

// turnDue returns when the commands in line have waited too long, with only a quarter of their hold left.
func (p *pipeline) turnDue() time.Duration {
	if p.entry.turn == nil {
		return Never
	}
	return p.entry.since + p.holdOf(false)*3/4
}

// turnWake returns when useTurn next has anything to check.
func (p *pipeline) turnWake() time.Duration {
	if p.entry.turn == nil {
		return Never
	}
	return min(p.turnDue(), p.entry.checkAt)
}

// lineStandsStill makes the check of the line's progress, if that is due.
func (p *pipeline) lineStandsStill() bool {
	e := &p.entry
	if p.now < e.checkAt {
		return false
	}
	ended := p.shared.intake.ended.Load()
	progress := ended - e.endedBefore
	e.checkAt, e.endedBefore = p.now+stallTime, ended
	return progress < leastProgress
}

// useTurn refuses the commands in line, or starts them if their turn has come. Should they wait for something else by now, they go later without another.
func (p *pipeline) useTurn() {
	switch t := p.entry.turn; {
	case p.now >= p.turnDue():
		p.entry.verdict = turnedAway
	case t != nil && (t.given.Load() || p.lineStandsStill()):
		p.entry.verdict = hasTurn
	default:
		return
	}
	p.send()
	p.leaveLine()
}

func (p *pipeline) leaveLine() {
	if t := p.entry.turn; t != nil {
		p.entry.turn = nil
		p.shared.intake.leave(t)
	}
}

// leaveIntake is for whenever commands have been answered. A verdict holds only for the commands that it was on.
func (p *pipeline) leaveIntake() {
	if p.ops.Len() == 0 {
		p.leaveLine()
		p.entry = entry{}
	}
}

// turnsAway takes in a batch that has just been made, and reports whether it is refused for overload. If so, it finishes by itself.
func (p *pipeline) turnsAway(b *batch) bool {
	if b.oneTag || !isLong(b.ops) {
		return false
	}
	refused := p.entry.verdict == turnedAway
	p.entry.verdict, p.entry.since = unjudged, 0
	if !refused {
		b.inIntake = true
		p.shared.intake.start(len(b.ops))
		return false
	}
	results := make([]txn.Result, len(b.ops))
	for i := range results {
		results[i].Err = router.ErrOverloaded
	}
	p.host.Post(func() { p.finish(b, results) })
	return true
}

// endIntake takes in the results of a batch that has ended.
func (p *pipeline) endIntake(b *batch, results []txn.Result) {
	if !b.inIntake {
		return
	}
	served := len(results)
	if slices.ContainsFunc(results, func(r txn.Result) bool { return r.Err != nil }) {
		served = 0
	}
	b.inIntake = false
	p.shared.intake.ended.Add(int64(len(b.ops)))
	p.shared.intake.end(len(b.ops), served)
}

// isNewcomer reports whether a batch that begins with some command was sent unprompted, and not because its client had just been answered.
func (p *pipeline) isNewcomer(first *op) bool {
	return first.lone && (p.answeredAt == 0 || first.came-p.answeredAt > promptReturn)
}
