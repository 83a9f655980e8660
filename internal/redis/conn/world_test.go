package conn

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

const (
	ms        = time.Millisecond
	writeHold = 2500 * ms
	shards    = 4
)

// world is a gateway's connections between a model of the kernels (socket_test.go) and one of a router, over real shards.
// One goroutine runs its events in order. It needs a synctest bubble, which tells it when jobs and shards have come to rest.
type world struct {
	*commandtest.Cluster
	t      *testing.T
	random *rand.Rand
	events []event
	shared *Shared
	socks  []*socket

	// calls are unfinished, in the order submitted. A shard serves none while it is away.
	calls     []*flight
	submitted int
	awayUntil [shards]time.Duration
	// refusals is the share of calls that are turned away as by an overload.
	refusals float64
	// losesSteps lets the steps of transactions end as UNKNOWN too, and now and then has all shards stall under their tries.
	losesSteps bool
	// prompt has every call reach its shard after the same time, which is way.
	prompt bool
	way    time.Duration
	// The whole gateway stands still for so long as it hands its next calls to the router, or as it next looks at the map.
	stopsInSubmit, stopsAtMap time.Duration

	// arrived has what other goroutines have left for this one.
	mu      sync.Mutex
	arrived []event
}

type event struct {
	at time.Duration
	// order ranks those that other goroutines have left.
	order string
	run   func()
}

type flight struct {
	router.Call
	number           int
	expires          time.Duration
	applied, givenUp bool
}

func newWorld(t *testing.T, seed uint64, o Options) *world {
	w := &world{Cluster: commandtest.NewCluster(shards), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	o.Backend, o.Session, o.WriteHold, o.SlowlogOver = w, seed, cmp.Or(o.WriteHold, writeHold), time.Hour
	o.Memory = cmp.Or(o.Memory, budget.ForGateway(1<<30))
	o.PatientKeys, o.GuardedKeys = append(o.PatientKeys, JobKeys), []string{"bull:*:stalled"}
	w.shared = New(w, o)
	w.Carry = func(e wire.Errand, run func()) { w.leave(fmt.Sprintf("errand %v %v", e.To, e.Step), run) }
	return w
}

func (w *world) Mono() time.Duration { return time.Since(w.Started()) }
func (w *world) Now() cluster.Now {
	return cluster.Now{Mono: w.Mono(), Wall: cluster.Millis(time.Now().UnixMilli())}
}
func (*world) Observe(bool, time.Duration) {}
func (*world) Shortage()                   {}
func (*world) Conns() []*Conn              { return nil }
func (*world) Survey(run func()) bool      { run(); return true }
func (*world) Hotspots() (string, error)   { return "", nil }

func (w *world) After(d time.Duration, run func()) { w.after(d, run) }

func (w *world) after(d time.Duration, run func()) {
	e := event{at: w.Mono() + d, run: run}
	i, _ := slices.BinarySearchFunc(w.events, e.at+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	w.events = slices.Insert(w.events, i, e)
}

// leave is after for any goroutine.
func (w *world) leave(order string, run func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.arrived = append(w.arrived, event{order: order, run: run})
}

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(most) + 1))
}

// runUntil runs events until a condition holds or some time has passed, and reports whether it holds.
func (w *world) runUntil(limit time.Duration, holds func() bool) bool {
	end := w.Mono() + limit
	for atOnce := 0; !holds(); atOnce++ {
		synctest.Wait()
		w.mu.Lock()
		arrived := w.arrived
		w.arrived = nil
		w.mu.Unlock()
		slices.SortStableFunc(arrived, func(a, b event) int { return cmp.Compare(a.order, b.order) })
		for _, e := range arrived {
			w.after(0, e.run)
		}
		// A shard's own timers may leave events, so no sleep is long.
		next := min(end, w.Mono()+50*ms)
		if len(w.events) > 0 {
			next = min(next, w.events[0].at)
		}
		switch {
		case next > w.Mono():
			time.Sleep(next - w.Mono())
			atOnce = 0
		case len(w.events) == 0 || w.events[0].at > w.Mono():
			return false
		case atOnce > 100_000:
			w.t.Fatal("a connection wants turn after turn, so its driver would spin")
		default:
			e := w.events[0]
			w.events = w.events[1:]
			e.run()
		}
	}
	return true
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// Map implements Backend.
func (w *world) Map() cluster.Map {
	if w.stopsAtMap > 0 {
		time.Sleep(w.stopsAtMap)
		w.stopsAtMap = 0
	}
	return w.Cluster.Map()
}

// Submit implements Backend.
func (w *world) Submit(calls ...router.Call) {
	time.Sleep(w.stopsInSubmit)
	w.stopsInSubmit = 0
	commandtest.Admit(calls...)
	for _, call := range calls {
		hold := map[bool]time.Duration{false: w.shared.Hold, true: w.shared.WriteHold}[call.Write]
		if step := wire.DecodeStep(call.Body); w.losesSteps && step != nil && step.Kind == wire.Try && w.random.IntN(30) == 0 {
			w.stall(w.upTo(6 * time.Second))
		}
		w.submitted++
		f := &flight{Call: call, number: w.submitted, expires: w.Mono() + w.TimeLeft(call, hold)}
		w.calls = append(w.calls, f)
		switch {
		case f.expires <= w.Mono():
			w.end(f, router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "too late"}})
		case call.Patience != router.Exempt && w.random.Float64() < w.refusals:
			w.end(f, router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "overloaded"}})
		case w.prompt:
			w.after(w.way, func() { w.try(f) })
		default:
			w.after(w.upTo([]time.Duration{2 * ms, 2 * ms, 2 * ms, 50 * ms}[w.random.IntN(4)]), func() { w.try(f) })
		}
	}
}

// try applies a call, unless it must wait for its shard, or as at a router's fence, for an earlier one that was given up.
func (w *world) try(f *flight) {
	fenced := slices.ContainsFunc(w.calls, func(g *flight) bool {
		return g.givenUp && w.Map().ShardOf(g.Hashes().First) == w.Map().ShardOf(f.Hashes().First) && g.number < f.number
	})
	switch serves := w.Mono() >= w.awayUntil[w.Map().ShardOf(f.Hashes().First)%shards]; {
	case f.applied || !slices.Contains(w.calls, f):
	case f.Patience == router.Exempt && (serves || !w.losesSteps), serves && !fenced:
		w.apply(f, nil)
	case w.Mono() < f.expires:
		w.after(min(5*ms+w.upTo(20*ms), f.expires-w.Mono()), func() { w.try(f) })
	case f.Write && !fenced && w.landsUnseen(f):
		f.givenUp = true
		w.apply(f, &router.Error{Outcome: router.ErrUnknown, Reason: "away", Blame: router.OnShard, Shard: w.Map().ShardOf(f.Hashes().First)})
	default:
		w.end(f, router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "away", Blame: router.OnShard, Shard: w.Map().ShardOf(f.Hashes().First)}})
	}
}

// landsUnseen draws whether a write whose time is up takes effect. Of steps, tries mostly do, so that shards commit without their gateway.
func (w *world) landsUnseen(f *flight) bool {
	if step := wire.DecodeStep(f.Body); step != nil {
		return w.losesSteps && (w.random.IntN(5) > 0) == (step.Kind == wire.Try)
	}
	return w.random.IntN(2) == 0
}

func (w *world) apply(f *flight, failure error) {
	call := f.Call
	call.Done = func(r router.Result) {
		if failure != nil {
			r = router.Result{Err: failure}
		}
		w.leave(fmt.Sprintf("%09d", f.number), func() { w.end(f, r) })
	}
	f.applied = true
	w.Cluster.Submit(call)
}

func (w *world) end(f *flight, r router.Result) {
	w.calls = slices.DeleteFunc(w.calls, func(g *flight) bool { return g == f })
	w.after(w.upTo(ms), func() { f.Done(r) })
}

// GiveUp implements Backend. A write may already be on its way.
func (w *world) GiveUp(t *router.Ticket) {
	if i := slices.IndexFunc(w.calls, func(f *flight) bool { return f.Ticket == t }); i < 0 {
		return
	} else if f := w.calls[i]; f.applied || (f.Write && w.random.IntN(2) == 0) {
		f.givenUp = f.Write
	} else {
		w.end(f, router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "given up", Blame: router.OnShard, Shard: w.Map().ShardOf(f.Hashes().First)}})
	}
}

// sent counts the unfinished calls that mention a word.
func (w *world) sent(word string) (n int) {
	for _, f := range w.calls {
		n += min(bytes.Count(f.Body, []byte(word)), 1)
	}
	return n
}

// finish closes every connection, and checks that nothing is left of them.
func (w *world) finish() {
	w.awayUntil, w.refusals, w.losesSteps = [shards]time.Duration{}, 0, false
	for _, s := range w.socks {
		s.close()
		s.pauseReader(false)
	}
	ended := w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.socks, func(s *socket) bool { return !s.done }) })
	w.run(5 * time.Second) // in which the shards settle their transactions
	s := w.shared
	w.runUntil(doubtfulFor, func() bool { return len(s.tokens.open) == 0 }) // those of writes that were left are kept for their resends
	left := []int64{
		s.open.Load(), s.held.Load(), s.calls.Load(), int64(len(s.fences.byTag)), int64(len(s.room.lines)), int64(len(s.tokens.open)), s.patientOps.Load(),
		int64(s.intake.running), int64(s.intake.waiting),
	}
	if !ended || slices.Max(left) > 0 || slices.Min(left) < 0 || s.reserve.free.Load() < 1 {
		w.t.Fatalf("something is left after the end: %v connections, bytes, calls, fences, lines, tokens, patient commands and commands in the intake, and %d free places", left, s.reserve.free.Load())
	}
}

func (w *world) setFormat(format cluster.Format) {
	for id := range cluster.ShardID(shards) {
		w.Shard(id).Format = format
	}
}
