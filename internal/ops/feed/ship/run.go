package ship

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// run is a shipper's work from one reading of the place until it fails. One goroutine owns the sequencer, and another writes a segment meanwhile.
type run struct {
	*Shipper
	id        change.FeedID
	sequencer *order.Sequencer
	chain     *feed.Chain

	// due means that this round's segment has not been cut.
	due    bool
	rounds int
	pace   pace
	// born is when the run began, and began when this round did.
	born, began time.Time
	// clocksAwaited counts the readings that this round has asked for and not got.
	clocksAwaited int
	// clockTurns chooses, for each founded cell, the shard at which its clock is read. It moves on only after a failure,
	// since shards that have moved to added cells go by those cells' wall clocks.
	clockTurns map[cluster.CellID]uint32
	ticker     *time.Ticker
	// writing is the segment on its way to the place, or nil. written gets the outcome.
	writing *feed.Segment
	written chan error
	// lastGap is the latest segment that it has cut with a gap, and gapMoment the sequencer's moment just then.
	lastGap, gapMoment uint64
	// trouble is the latest failure of a shard in this round.
	trouble error
	// retirement numbers the one that was last seen to be in force, and shutAt is the sequencer's moment when that was first seen.
	// Both are zero without one. doorSeen gets each look.
	retirement, shutAt uint64
	doorSeen           chan uint64

	// switching counts the calls under way that turn a shard's feed on.
	switching sync.WaitGroup

	// answers is filled by the cluster's goroutine, which must never wait.
	inbox    sync.Mutex
	answers  []answer
	readings []reading
	woken    chan struct{}
}

// answer is the result of a fetch, or of turning a shard's feed on.
type answer struct {
	ask      *order.Ask
	switched bool
	router.Result
}

// reading is the result of a look at a cell's clock, which began in some round.
type reading struct {
	clock.Reading
	cell  cluster.CellID
	round int
	turn  uint32
	asked time.Duration
	err   error
}

// now is on the monotonic clock, as a Sequencer wants it.
func (r *run) now() time.Duration { return time.Since(r.born) }

func (r *run) loop(ctx context.Context) (err error) {
	r.pace, r.ticker = pace{longest: r.Interval, length: r.Interval}, time.NewTicker(r.Interval)
	defer r.ticker.Stop()
	r.born, r.clockTurns = time.Now(), map[cluster.CellID]uint32{}
	r.beginRound()
	for err == nil {
		r.cutIfDue(ctx)
		r.send()
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-r.woken:
			err = r.takeAnswers()
		case err = <-r.written:
			err = r.endWrite(err)
		case job := <-r.doorSeen:
			r.noteDoor(job)
		case <-r.ticker.C:
			r.pace.ticks = int(time.Since(r.began) / r.pace.tick())
			if r.pace.over() {
				r.beginRound()
			}
		}
	}
	return err
}

func (r *run) beginRound() {
	r.rounds++
	if r.trouble != nil && r.rounds%10 == 0 {
		r.Log.Warn("a shard does not give its changes", "error", r.trouble)
	}
	r.due, r.trouble, r.began = true, nil, time.Now()
	r.pace.begin(r.sequencer.Shards(), r.rounds == 1 || r.shutAt != 0)
	r.ticker.Reset(r.pace.tick())
	r.askClocks()
	r.sequencer.Poll()
	r.mu.Lock()
	healed := r.healed
	r.mu.Unlock()
	if r.lastGap != 0 && healed >= r.lastGap {
		r.sequencer.Healed(r.gapMoment)
		r.lastGap = 0
	}
}

// askClocks reads the cluster's clock. A fetch vouches only for the last reading before it was sent, so the round waits a moment for these.
func (r *run) askClocks() {
	spec := r.Cluster.Spec()
	r.clocksAwaited = int(max(spec.Cells, 1))
	for cell := range cluster.CellID(r.clocksAwaited) {
		result := reading{cell: cell, round: r.rounds, turn: r.clockTurns[cell], asked: r.now()}
		r.Cluster.Submit(clock.Ask(spec, r.Cluster.Format(), cell, result.turn, func(read clock.Reading, err error) {
			result.Reading, result.err = read, err
			r.inbox.Lock()
			r.readings = append(r.readings, result)
			r.inbox.Unlock()
			r.wake()
		}))
	}
}

func (r *run) takeReading(result *reading) {
	if result.round == r.rounds {
		r.clocksAwaited--
	}
	if result.err != nil {
		r.trouble = result.err
		r.clockTurns[result.cell] = max(r.clockTurns[result.cell], result.turn+1)
		return
	}
	r.sequencer.SetClock(result.cell, result.Reading, result.asked)
}

func (r *run) send() {
	if r.clocksAwaited > 0 && r.pace.ticks < ticksForClocks {
		return
	}
	asks := r.sequencer.SomeAsks(r.now(), r.pace.allowance(r.sequencer.Shards()))
	if len(asks) == 0 {
		return
	}
	calls := make([]router.Call, len(asks))
	for i := range asks {
		ask := &asks[i]
		if !ask.CatchingUp() {
			r.pace.asked++
		}
		calls[i] = router.Call{To: cluster.Point(ask.Hash), AtLeader: true, Operator: true, Body: ask.Encode(), Done: func(result router.Result) {
			result.Body = slices.Clone(result.Body) // which shares its buffer
			r.post(answer{ask: ask, Result: result})
		}}
	}
	r.Cluster.Submit(calls...)
}

func (r *run) post(a answer) {
	r.inbox.Lock()
	r.answers = append(r.answers, a)
	r.inbox.Unlock()
	r.wake()
}

func (r *run) wake() {
	select {
	case r.woken <- struct{}{}:
	default:
	}
}

func (r *run) takeAnswers() error {
	r.inbox.Lock()
	answers, readings := r.answers, r.readings
	r.answers, r.readings = nil, nil
	r.inbox.Unlock()
	for i := range readings {
		r.takeReading(&readings[i])
	}
	at := r.now()
	for _, a := range answers {
		if err := r.take(a, at); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) take(a answer, at time.Duration) error {
	var page change.Page
	failure := a.Err
	if failure == nil && a.switched {
		_, failure = command.Reply(a.Body)
	} else if failure == nil {
		page, failure = change.DecodePage(a.Body)
	}
	switch {
	case failure != nil:
		r.trouble = fmt.Errorf("shard %d: %w", a.ask.Shard, failure)
		if !a.switched {
			r.sequencer.Failed(a.ask, at)
		}
		return nil
	case a.switched:
		r.sequencer.Again(a.ask.Shard)
		return nil
	}
	r.pace.bytes += len(a.Body)
	err := r.sequencer.Take(a.ask, &page, at)
	switch {
	case errors.Is(err, order.ErrOff):
		r.switching.Add(1)
		r.Cluster.Submit(switchCall(cluster.Point(a.ask.Hash), r.id, func(result router.Result) {
			defer r.switching.Done()
			result.Body = slices.Clone(result.Body)
			r.post(answer{ask: a.ask, switched: true, Result: result})
		}))
		return nil
	case errors.Is(err, order.ErrOtherFeed):
		return fmt.Errorf("%w. To give that feed up, stop its shippers, and run `spotkv backup --unfollow`", err)
	}
	return err
}

func switchCall(to cluster.HashRange, id change.FeedID, done func(router.Result)) router.Call {
	return router.Call{To: to, Write: true, Operator: true, Body: command.Body(command.FeedArgs(id)), Done: done}
}

func (r *run) cutIfDue(ctx context.Context) {
	roundOver := r.due && (r.pace.overdue() || !r.sequencer.Busy())
	due := roundOver || r.sequencer.Ready() >= budget/2
	if r.writing != nil || !due || (r.sequencer.CutOff(r.now()) && !r.sequencer.HasNews()) {
		return
	}
	moment := r.sequencer.Moment()
	segment := r.sequencer.Cut(r.now())
	if segment == nil {
		return
	}
	if len(segment.Gaps) > 0 {
		r.lastGap, r.gapMoment = segment.Number, moment+1
	}
	segment.End = r.mayEnd(segment)
	r.writing, r.due = segment, false
	retirement := r.retirement
	go func() {
		r.written <- r.insist(ctx, mayPass, func() error {
			if err := r.sealEnd(ctx, retirement, segment); err != nil {
				return err
			}
			return r.chain.Write(ctx, segment)
		})
	}()
}

func (r *run) endWrite(err error) error {
	segment := r.writing
	r.writing = nil
	if err != nil {
		return err
	}
	r.sequencer.Stored()
	if !r.State().Active {
		r.Log.Info("shipping changes", "segment", segment.Number)
	}
	for _, gap := range segment.Gaps {
		if gap.Why != order.WhyBegun {
			r.Log.Error("the feed has a gap", "segment", segment.Number, "gap", gap.String())
		}
	}
	backlog := r.sequencer.Backlog()
	r.update(func(state *State) {
		state.Active, state.Last, state.Backlog = true, segment.Header, backlog
		for _, step := range segment.Steps {
			state.Changes += int64(len(step))
		}
		if segment.Number > 1 {
			state.Gaps += int64(len(segment.Gaps))
		}
	})
	if r.Stored != nil {
		r.Stored(&segment.Header)
	}
	if segment.End {
		return feed.ErrEnded
	}
	return nil
}
