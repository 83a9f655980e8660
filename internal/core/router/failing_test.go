package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// leaderlessWorld has a shard that has had no leader for a whole hold, and a planner that never says more.
func leaderlessWorld(t *testing.T) *world {
	w := newWorld(t, 4)
	w.leader, w.planner = 0, 0
	w.call(false).want(t, ErrNotApplied, DefaultHold)
	return w
}

func TestALeaderlessShardFailsReadsFast(t *testing.T) {
	w := leaderlessWorld(t)
	w.call(false).want(t, ErrNotApplied, ms)
	w.run(5 * time.Second)
	w.call(false).want(t, ErrNotApplied, 100*ms)
}

func TestOneVotersIgnoranceFailsNoCall(t *testing.T) {
	for leader := cluster.NodeID(1); leader <= 5; leader++ {
		w := leaderlessWorld(t)
		w.run(5 * time.Second)
		w.leader, w.term, w.unaware = leader, w.term+1, true
		w.call(false).want(t, nil, 200*ms)
	}
}

func TestVotersThatAreBackAreAskedBeforeACallFails(t *testing.T) {
	w := newWorld(t, 4)
	w.planner = 0
	w.script(wire.NotLeader)
	for id := cluster.NodeID(2); id <= 6; id++ {
		w.dead[id] = true
	}
	w.call(false).want(t, ErrNotApplied, DefaultHold)
	clear(w.dead)
	w.leader, w.term, w.unaware, w.answer = 4, w.term+1, true, nil
	w.run(300 * ms)
	w.call(false).want(t, nil, 200*ms)
}

func TestAFailingShardsRouteIsCheckedAfterAPause(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner = 6
		w.run(5 * time.Second)
		for id := cluster.NodeID(1); id <= 5; id++ {
			w.dead[id] = true
		}
		w.call(false)
		w.call(false).want(t, ErrNotApplied, ms)
		if w.run(5 * time.Second); !rebuilt {
			w.call(false).want(t, ErrNotApplied, 100*ms)
			continue
		}
		w.leader, w.term = 6, w.term+1
		w.call(false).want(t, nil, wire.MapInterval)
	}
}

func TestAWriteHasItsWholeHoldOnAShardThatIsFailing(t *testing.T) {
	for _, waited := range []time.Duration{0, time.Second} {
		for _, outage := range []func(*world){
			func(w *world) { w.leader = 0 },
			func(w *world) { w.script(wire.Unsafe) },
			func(w *world) {
				for _, m := range w.machines {
					w.dead[m.ID] = true
				}
			},
		} {
			w := newWorld(t, 1)
			leader := w.leader
			w.planner = 0
			outage(w)
			w.call(true)
			e, start := &ended{}, w.now
			w.step(func() {
				w.router.Submit(Call{Write: true, Waited: waited, Body: []byte("write"), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
			})
			w.run(DefaultHold / 2)
			clear(w.dead)
			w.leader, w.answer = leader, nil
			w.run(DefaultHold / 2)
			e.want(t, nil, DefaultHold)
		}
	}
}

func TestAWriteFailsFastOnceItsShardIsDownForLongerThanAStall(t *testing.T) {
	w := newWorld(t, 1)
	w.script(wire.Unsafe)
	for began := w.now; w.now-began < longestStall; {
		start := w.now
		w.call(true).want(t, ErrNotApplied, DefaultHold)
		if w.now-start < DefaultHold && w.now-began < longestStall {
			t.Fatalf("a write failed after %v, only %v into the stall", w.now-start, w.now-began)
		}
	}
	w.call(true).want(t, ErrNotApplied, 100*ms)
	w.script(wire.OK)
	w.call(true).want(t, nil, 100*ms)
	w.script(wire.Unsafe, wire.OK)
	w.call(true).want(t, nil, 100*ms)
}

func TestAWriteIsRefusedUnsentWhileMostVotersOfItsDownShardAreSilent(t *testing.T) {
	for _, back := range []string{"its voters", "only a leader"} {
		w := newWorld(t, 1)
		w.dead[1], w.dead[2], w.dead[3], w.unaware = true, true, true, true
		w.leader, w.delay = 0, 200*ms
		for began := w.now; w.now-began < longestStall+DefaultHold; {
			w.call(true)
			w.run(100 * ms)
		}
		for range 50 {
			w.run(time.Second)
			w.call(true).want(t, ErrNotApplied, 2*ms)
		}
		w.leader, w.term, w.unaware, w.delay = 4, 2, false, ms
		if back == "its voters" {
			clear(w.dead)
		}
		w.call(true)
		w.run(time.Second)
		w.call(true).want(t, nil, 100*ms)
	}
}
