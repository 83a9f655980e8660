package router

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (e *ended) want(t *testing.T, outcome error, within time.Duration) {
	t.Helper()
	if !e.done || !errors.Is(e.Err, outcome) || e.took > within {
		t.Fatalf("done %v with %v after %v, want %v within %v", e.done, e.Err, e.took, outcome, within)
	}
}

func TestOutcomes(t *testing.T) {
	for _, c := range []struct {
		name    string
		write   bool
		script  []wire.Status
		outcome error
		within  time.Duration
	}{
		{"at once", true, []wire.Status{wire.OK}, nil, ms},
		{"after refusals", true, []wire.Status{wire.Busy, wire.Unsafe, wire.NotLeader, wire.Uncertain, wire.OK}, nil, 40 * ms},
		{"after a lost reply", true, []wire.Status{lost, wire.OK}, nil, 320 * ms},
		{"always refused", true, []wire.Status{wire.Unsafe}, ErrNotApplied, DefaultHold},
		{"once uncertain", true, []wire.Status{wire.Uncertain, wire.Unsafe}, ErrUnknown, DefaultHold},
		{"once unanswered", true, []wire.Status{lost, wire.Busy}, ErrUnknown, DefaultHold},
		{"status from a later version", true, []wire.Status{lost - 1, wire.Busy}, ErrUnknown, DefaultHold},
		{"unanswered read", false, []wire.Status{lost}, ErrNotApplied, DefaultHold},
		{"parked", true, []wire.Status{wire.Parked}, ErrNotApplied, ms},
		{"uncertain, then parked", true, []wire.Status{wire.Uncertain, wire.Parked}, ErrUnknown, DefaultHold},
		{"uncertain, then late", true, []wire.Status{wire.Uncertain, wire.Late, wire.OK}, ErrUnknown, DefaultHold},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.script(c.script...)
			e := w.call(c.write)
			e.want(t, c.outcome, c.within)
			if errors.Is(e.Err, ErrUnknown) && e.took != DefaultHold {
				t.Fatalf("gave up after %v", e.took)
			}
		})
	}
}

func TestLateWriteIsRestampedAndTheLeadRemembered(t *testing.T) {
	w := newWorld(t, 4)
	w.script(wire.Late, wire.OK)
	w.call(true).want(t, nil, 2*ms)
	w.call(true).want(t, nil, ms)
	for _, q := range w.requests[1:] {
		if ahead := q.Deadline.Sub(w.clock().Wall) - time.Hour; ahead < DefaultHold-2*deadlineMargin || ahead >= DefaultHold {
			t.Fatalf("the deadline is %v past the shard's time", ahead)
		}
	}
}

func TestFloorIsTheShardsOldestUnfinishedWrite(t *testing.T) {
	w := newWorld(t, 4)
	w.script(lost, wire.OK)
	for _, shard := range []cluster.ShardID{0, 1, 0} {
		w.submit(shard, true)
	}
	w.run(time.Second)
	w.call(true)
	var floors []uint64
	for _, q := range w.requests {
		floors = append(floors, q.Floor)
	}
	if want := []uint64{1, 2, 1, 1, 4}; !slices.Equal(floors, want) {
		t.Fatalf("floors %v, want %v", floors, want)
	}
}

func TestTransferCostsOneHop(t *testing.T) {
	w := newWorld(t, 4)
	w.leader, w.term = 3, 2
	w.call(true).want(t, nil, 2*ms)
	w.call(true).want(t, nil, ms)
}

func TestSilentDeath(t *testing.T) {
	for name, c := range map[string]struct {
		dead   []cluster.NodeID
		within time.Duration
	}{
		"leader":                     {[]cluster.NodeID{1}, 260 * ms},
		"leader, planner and a seed": {[]cluster.NodeID{1, 2, 5}, 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			for _, id := range c.dead {
				w.dead[id] = true
			}
			var calls []*ended
			for range 1000 {
				calls = append(calls, w.submit(0, true))
			}
			w.run(time.Second)
			for _, e := range calls {
				e.want(t, nil, c.within)
			}
			t.Logf("stalled %v, with %d attempts", calls[0].took, len(w.requests))
			if len(w.requests) > 2*len(calls)+50 {
				t.Fatalf("%d attempts", len(w.requests))
			}
		})
	}
}

func TestMachinePastItsDeadlineIsSkippedUntilHeard(t *testing.T) {
	w := newWorld(t, 4)
	w.machines[0].Deadline = w.clock().Wall.Add(time.Second)
	w.run(2 * time.Second)
	w.call(true).want(t, nil, 10*ms)
	if w.requests[0].Suspect != 1 {
		t.Fatalf("first attempt: %+v", w.requests[0])
	}
	w.call(true).want(t, nil, ms)
}

func TestFalseAlarmCostsOnlyAttempts(t *testing.T) {
	w := newWorld(t, 4)
	w.delay = 200 * ms
	w.call(true).want(t, nil, 200*ms)
	w.delay = ms
	w.run(time.Second)
	w.call(true).want(t, nil, ms)
}

func TestASlowClusterStopsCausingFalseAlarms(t *testing.T) {
	w := newWorld(t, 4)
	w.delay = 200 * ms
	for range 10 {
		w.call(true)
	}
	w.requests = nil
	for range 100 {
		w.call(true).want(t, nil, 200*ms)
	}
	if len(w.requests) > 125 {
		t.Errorf("%d attempts for 100 calls", len(w.requests))
	}
	w.delay = ms
	w.run(10 * time.Second)
	w.dead[1] = true
	w.call(true).want(t, nil, 260*ms)
}

func TestOnePausedNodeDoesNotStretchTheSuspicionTimeout(t *testing.T) {
	w := newWorld(t, 4)
	for range 3 {
		w.dead[1] = true
		w.submit(0, true)
		w.run(120 * ms)
		w.dead[1] = false
		w.run(50 * ms)
	}
	if got := w.router.fleet.cells[0].delays.suspicionTimeout(w.now); got != leastSuspicionTimeout {
		t.Errorf("the suspicion timeout is %v", got)
	}
}

func TestOwnPauseIsNoAlarm(t *testing.T) {
	w := newWorld(t, 4)
	e := w.submit(0, true)
	w.now += 2 * time.Second
	w.step(func() {}) // its timer fires before it reads the reply
	w.run(ms)
	if e.want(t, nil, 3*time.Second); len(w.requests) > 2 || slices.ContainsFunc(w.requests, func(q wire.Request) bool { return q.Suspect != 0 }) {
		t.Fatalf("attempts: %+v", w.requests)
	}
}

func TestFailingShardFailsReadsFastUntilItSucceeds(t *testing.T) {
	w := newWorld(t, 4)
	w.script(wire.Unsafe)
	w.call(true).want(t, ErrNotApplied, DefaultHold)
	w.script(wire.Unsafe, wire.OK)
	w.call(false).want(t, nil, 5*ms) // reads are judged apart
	w.script(wire.Unsafe)
	w.call(false).want(t, ErrNotApplied, DefaultHold)
	w.call(false).want(t, ErrNotApplied, ms)
	w.script(wire.OK)
	w.call(false).want(t, nil, ms)
	w.script(wire.Unsafe, wire.OK)
	w.call(false).want(t, nil, 5*ms)
}

func TestAnySuccessEndsFailingFastForReads(t *testing.T) {
	for name, succeed := range map[string]func(*world) *ended{
		"a write":       func(w *world) *ended { return w.call(true) },
		"a quorum read": func(w *world) *ended { _, e := w.poll(); return e },
	} {
		t.Run(name, func(t *testing.T) {
			w := pollWorld(t)
			w.script(wire.Unsafe)
			w.call(false).want(t, ErrNotApplied, DefaultHold)
			w.script(wire.OK)
			succeed(w).want(t, nil, 5*ms)
			w.script(wire.Unsafe, wire.OK)
			w.call(false).want(t, nil, DefaultHold)
		})
	}
}

func TestOutageAndReturn(t *testing.T) {
	w := newWorld(t, 4)
	for _, m := range w.machines {
		w.dead[m.ID] = true
	}
	w.call(true).want(t, ErrUnknown, DefaultHold)
	w.call(true).want(t, ErrNotApplied, DefaultHold)
	clear(w.dead)
	w.run(time.Second)
	w.call(true).want(t, nil, ms)
}

func TestOverloadCausesNoStorm(t *testing.T) {
	for name, status := range map[string]wire.Status{"busy": wire.Busy, "unanswered": lost} {
		w := newWorld(t, 4)
		w.script(status)
		const calls = 10_000
		w.step(func() {
			for range calls {
				w.router.Submit(Call{Write: true, Done: func(Result) {}})
			}
		})
		w.run(DefaultHold)
		t.Logf("%s: %d attempts at %d calls", name, len(w.requests), calls)
		if len(w.requests) > 2*calls || len(w.router.calls) > 0 {
			t.Errorf("%s: %d attempts, %d calls unfinished", name, len(w.requests), len(w.router.calls))
		}
	}
}

func TestLimits(t *testing.T) {
	w := newWorld(t, 4)
	w.submitTo(cluster.AllHashes, true).want(t, ErrNotApplied, 0)
	w.script(lost)
	unknown := 0
	w.step(func() {
		for range MaxCalls {
			w.router.Submit(Call{Write: true, Done: func(r Result) {
				if errors.Is(r.Err, ErrUnknown) {
					unknown++
				}
			}})
		}
	})
	w.submit(0, true).want(t, ErrNotApplied, 0)
	if w.router.Close(); unknown != MaxCalls {
		t.Fatalf("Close reported %d writes as unknown", unknown)
	}
}

func TestMapOutlivesPlannerAndSeed(t *testing.T) {
	w := newWorld(t, 4)
	w.dead[2], w.dead[5], w.planner = true, true, 6
	w.leader, w.term = 3, 2
	w.run(2 * time.Second)
	w.call(true).want(t, nil, ms)
}

func TestSlowPlannerIsNotAskedAgainAndAgain(t *testing.T) {
	w := newWorld(t, 4)
	w.mapQueries, w.slowMap = 0, 3*time.Second
	w.run(3 * time.Second)
	if w.mapQueries == 0 || w.mapQueries > 6 {
		t.Fatalf("%d queries while one answer was on its way", w.mapQueries)
	}
}

func TestStrangersAreIgnored(t *testing.T) {
	w := newWorld(t, 4)
	w.machines[2].Fenced = true
	w.run(time.Second)
	w.script(lost)
	e := w.submit(0, false)
	for _, h := range []wire.Header{{Cluster: 8, From: 1, To: session}, {Cluster: 7, From: 3, To: session}, {Cluster: 7, From: 1, To: session + 1}} {
		w.step(func() { w.router.Receive(&wire.Frame{Header: h, Replies: []wire.Reply{{Seq: 1, Attempt: 1}}}) })
		if e.done {
			t.Fatalf("took a reply from %+v", h)
		}
	}
}

// TestRandomFaults checks each verdict against what the leader really did,
// while replies are lost, delayed and repeated, and nodes die and return.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(100) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t, 3)
		applied := map[uint64]cluster.Millis{}
		w.answer = func(q *wire.Request) *wire.Reply {
			if q.Inquiry {
				return &wire.Reply{Status: wire.NotHeld}
			}
			if deadline, ok := applied[q.Seq]; ok && deadline != q.Deadline {
				t.Fatalf("seed %d: write %d was restamped after it applied", seed, q.Seq)
			}
			status := []wire.Status{wire.OK, lost, wire.Uncertain, wire.NotLeader, wire.Busy, wire.Unsafe, wire.Parked, wire.Late}[random.IntN(8)]
			if status == wire.OK || status == lost || status == wire.Uncertain {
				applied[q.Seq] = q.Deadline
			}
			if w.delay = ms << random.IntN(10); status == lost {
				return nil
			}
			return &wire.Reply{Status: status, Term: w.term, Leader: cluster.NodeID(random.IntN(7)), Time: w.clock().Wall}
		}
		var calls []*ended
		var seqs []uint64
		for range 200 {
			seqs = append(seqs, w.router.lastSeq+1)
			calls = append(calls, w.submit(cluster.ShardID(random.IntN(3)), true))
			if len(w.inFlight) > 0 {
				w.inFlight = append(w.inFlight, delivery{w.now + ms<<random.IntN(10), w.inFlight[0].frame})
			}
			w.dead[cluster.NodeID(random.IntN(30))] = random.IntN(3) == 0
			w.run(ms << random.IntN(8))
		}
		w.run(DefaultHold)
		for i, e := range calls {
			_, took := applied[seqs[i]]
			if !e.done || (took && errors.Is(e.Err, ErrNotApplied)) || (!took && e.Err == nil) {
				t.Fatalf("seed %d: write %d: applied %v, but ended as %+v", seed, i+1, took, e)
			}
		}
		if w.router.bytes != 0 || slices.ContainsFunc(w.router.fleet.cells[0].peers, func(p *peer) bool { return p.bytes != 0 }) {
			t.Fatalf("seed %d: bytes are still counted", seed)
		}
	}
}

func BenchmarkMapOf200000Shards(b *testing.B) {
	var before, after runtime.MemStats
	for b.Loop() {
		runtime.GC()
		runtime.ReadMemStats(&before)
		w := newWorld(b, 200_000)
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(w)
	}
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "MB")
}

func TestLateNewsOfMachinesHidesNoneThatWasForgotten(t *testing.T) {
	w := newWorld(t, 4)
	c, newcomer := w.router.fleet.cells[0], w.machines[5]
	hear := func(from cluster.NodeID, reply wire.MapReply) {
		reply.Spec, reply.Planner = w.spec, w.planner
		w.router.routes.takeMap(from, &reply)
	}
	hear(2, wire.MapReply{Digest: 11, Machines: w.machines})
	// Both answer one query. The planner has yet to hear of the newcomer.
	hear(w.planner, wire.MapReply{Digest: 13, Machines: w.machines[:5]})
	hear(2, wire.MapReply{Base: 11, Digest: 15, Machines: w.machines[:1]})
	if c.digest == 15 && w.router.fleet.byID[newcomer.ID] == nil {
		t.Error("the router claims a table with a machine that it has forgotten, so nobody will tell it again")
	}
	hear(w.planner, wire.MapReply{Base: 13, Digest: 15, Machines: []cluster.Machine{newcomer}})
	if c.digest != 15 || w.router.fleet.byID[newcomer.ID] == nil || len(c.peers) != len(w.machines) {
		t.Errorf("after the planner's news it has digest %d and %d machines", c.digest, len(c.peers))
	}
}
