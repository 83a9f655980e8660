package router

import (
	"errors"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// holdUp keeps all frames from arriving for some time.
func (w *crowd) holdUp(d time.Duration, offer func(*Router)) (ended []endedCall) {
	for end := w.now + d; w.now < end; {
		w.arriving[end] = append(w.arriving[end], w.arriving[w.now]...)
		delete(w.arriving, w.now)
		ended = append(ended, w.run(ms, offer)...)
	}
	return ended
}

// The gateway runs, but its host passes packets on for only a sixth of the time.
func TestAnIdleCellBehindALateHostRefusesNothing(t *testing.T) {
	w := newCrowd(1, crowdMessages)
	w.gateways = 256
	load := w.openLoop(400, w.inCell(0))
	var calls []endedCall
	for stop := range 230 {
		if stop == 30 { // the window has opened
			calls = nil
		}
		calls = append(calls, w.holdUp(time.Duration(60+w.random.IntN(180))*ms, load)...)
		calls = append(calls, w.run(time.Duration(1+w.random.IntN(3))*ms, load)...)
	}
	if served, p99, refused := summarize(t, calls, nil); refused > 0 {
		t.Errorf("%d were served with a p99 of %v, and %d refused", served, p99, refused)
	}
}

func TestAPathThatStaysLongerIsSoonNoOverload(t *testing.T) {
	w := newCrowd(10, crowdMessages)
	w.gateways = 256
	load := w.openLoop(0.4*crowdCapacity, w.inCell(0))
	w.run(2*time.Second, load)
	w.path = 150 * ms
	w.run(10*time.Second, load)
	if served, p99, refused := summarize(t, w.run(10*time.Second, load), nil); refused > 0 {
		t.Errorf("%d were served with a p99 of %v, and %d refused", served, p99, refused)
	}
}

func TestCallersThatWaitForRepliesAreServedAgainAfterAnOverload(t *testing.T) {
	for _, patience := range []Patience{Patient, Impatient} {
		w := newCrowd(1, crowdMessages)
		w.gateways = 8
		submit := func(r *Router, newcomer bool, then func()) {
			w.submit(r, Call{To: r.Map().Start(w.inCell(0)()), Write: true, Patience: patience, Newcomer: newcomer}, then)
		}
		var next func(*Router)
		next = func(r *Router) { submit(r, false, func() { next(r) }) }
		w.run(ms, func(r *Router) {
			for range crowdMessages / 2 { // half a second of work
				next(r)
			}
		})
		overload := w.run(2*time.Second, func(r *Router) {
			for range 3 * crowdMessages / 1000 {
				submit(r, true, func() {})
			}
		})
		if slowestRefusal(overload) == 0 {
			t.Fatal("there was no overload")
		}
		w.run(3*time.Second, nil)
		if served, _, refused := summarize(t, w.run(2*time.Second, nil), nil); refused > 0 {
			t.Errorf("patience %d: %d were served, and %d refused", patience, served, refused)
		}
	}
}

func TestAWriteIsNotSentWithLessTimeThanWritesTake(t *testing.T) {
	w := newWorld(t, 1)
	w.queueing(300 * ms)
	w.offer(true, 1, 2*time.Second)
	w.run(time.Second)
	w.requests = nil
	var err error
	w.step(func() {
		w.router.Submit(Call{Write: true, Deadline: w.now + 250*ms, Body: []byte("body"), Done: func(r Result) { err = r.Err }})
	})
	if w.run(time.Second); !errors.Is(err, ErrOverloaded) || len(w.requests) > 0 {
		t.Errorf("it ended with %v after %d attempts", err, len(w.requests))
	}
}

// The write has the shorter hold, and waits behind the read.
func TestACallThatRunsOutOfTimeInLineIsRefusedForOverload(t *testing.T) {
	w := newWorld(t, 1)
	w.router.routes.cellOf(0).places.window = windowOfOne
	w.delay = time.Hour
	var err error
	w.step(func() {
		for range 5 {
			w.router.Submit(Call{AtLeader: true, Body: []byte("read"), Done: func(Result) {}})
		}
		w.router.Submit(Call{Write: true, Deadline: w.now + 500*ms, Body: []byte("write"), Done: func(r Result) { err = r.Err }})
	})
	if w.run(time.Second); !errors.Is(err, ErrOverloaded) {
		t.Errorf("it ended with %v", err)
	}
}

func TestLargeWritesWaitForTheirBytesAndHoldUpNoSmallOne(t *testing.T) {
	w := newCrowd(1, crowdMessages)
	w.gateways, w.path = 256, 20*ms
	r, smallTook, began := w.routers[0], time.Duration(0), w.now
	w.run(ms, func(*Router) {
		for shard := range cluster.ShardID(crowdNodes) {
			r.Submit(Call{To: r.Map().Start(2 * shard), Write: true, Body: make([]byte, 2*wire.LargeBytes), Done: func(Result) {}})
		}
		w.submit(r, Call{Write: true}, func() { smallTook = w.now - began })
	})
	inFlight := 0
	for _, p := range r.fleet.byID {
		inFlight += p.bytes
	}
	if w.run(time.Second, nil); inFlight > 256<<10 || smallTook == 0 || smallTook > 30*ms || len(r.calls) > 0 {
		t.Errorf("%d bytes were sent at once, a small write took %v, and %d calls are left", inFlight, smallTook, len(r.calls))
	}
}

func TestOneSlowShardLeavesRoomForOthersLargeWrites(t *testing.T) {
	w := newCrowd(1, crowdMessages)
	w.hotService = 50 * ms
	r, took, began := w.routers[0], time.Duration(0), w.now
	w.run(ms, func(*Router) {
		for range 12 {
			r.Submit(Call{Write: true, Body: make([]byte, wire.LargeBytes), Done: func(Result) {}})
		}
		r.Submit(Call{To: r.Map().Start(4), Write: true, Body: make([]byte, wire.LargeBytes), Done: func(Result) { took = w.now - began }})
	})
	if w.run(time.Second, nil); took == 0 || took > 20*ms {
		t.Errorf("another shard's write took %v", took)
	}
}
