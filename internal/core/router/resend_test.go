package router

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (w *world) submitWrite(size int) *ended {
	e, start := &ended{}, w.now
	w.step(func() {
		w.router.Submit(Call{Write: true, Body: make([]byte, size), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
	})
	return e
}

// attempts leaves out the inquiries.
func (w *world) attempts() []wire.Request {
	return slices.DeleteFunc(slices.Clone(w.requests), func(q wire.Request) bool { return q.Inquiry })
}

// hear delivers a frame from a node at once.
func (w *world) hear(from cluster.NodeID, f wire.Frame) {
	f.Header = wire.Header{Cluster: w.spec.ID, From: from, To: session, Wall: w.clock().Wall}
	w.step(func() { w.router.Receive(&f) })
}

func TestALargeRequestIsSentAgainOnlyOnceKnownLost(t *testing.T) {
	w := newWorld(t, 4)
	w.script(lost)
	e := w.submitWrite(1 << 20)
	w.run(2 * time.Second)
	if n := len(w.attempts()); n != 1 || len(w.requests) < 5 {
		t.Fatalf("%d attempts among %d requests", n, len(w.requests))
	}
	w.script(wire.NotHeld, wire.Unsafe)
	w.run(DefaultHold)
	// The first attempt was never refused.
	if e.want(t, ErrUnknown, DefaultHold); len(w.attempts()) < 2 {
		t.Fatal("it was not sent again")
	}
}

func TestAnArrivingReplyIsASignOfLifeAndIsNotAskedForAgain(t *testing.T) {
	w := newWorld(t, 4)
	w.dead[1] = true // its pongs are behind the reply
	e := w.submit(0, false)
	for range 100 {
		w.run(20 * ms)
		w.hear(1, wire.Frame{Arriving: true})
	}
	w.hear(1, wire.Frame{Replies: []wire.Reply{{Seq: 1, Attempt: 1, Term: 1}}})
	if e.want(t, nil, 2*time.Second); len(w.attempts()) != 1 {
		t.Fatalf("attempts: %+v", w.attempts())
	}
}

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	w := newWorld(t, 4)
	w.script(lost, lost, wire.OK)
	w.submitWrite(12 << 20)
	w.submitWrite(12 << 20)
	w.call(false).want(t, nil, ms)
}

func TestAReplyThatWasPassedOnNamesItsLeader(t *testing.T) {
	w := newWorld(t, 4)
	w.machines[3].Fenced = true
	w.run(time.Second)
	w.script(lost)
	e := w.submit(0, true)
	if w.hear(2, wire.Frame{Replies: []wire.Reply{{Seq: 1, Attempt: 1, Term: 2, From: 4}}}); e.done {
		t.Fatal("took a fenced node's reply")
	}
	w.hear(2, wire.Frame{Replies: []wire.Reply{{Seq: 1, Attempt: 1, Term: 2, From: 3}}})
	if e.want(t, nil, 0); w.router.routes.shards[0].leader != 3 {
		t.Fatalf("the leader is taken to be %v", w.router.routes.shards[0].leader)
	}
}

func TestNodesThatDiedTogetherAreNotBlamedOnACall(t *testing.T) {
	w := newWorld(t, 4)
	w.dead[1], w.dead[2], w.dead[3], w.dead[4] = true, true, true, true
	w.call(true).want(t, nil, time.Second)
	if slices.ContainsFunc(w.requests, func(q wire.Request) bool { return q.Casualties[1] != 0 }) {
		t.Fatalf("attempts: %+v", w.requests)
	}
}

func TestAWritesLargeReplyIsReleasedAtOnce(t *testing.T) {
	w := newWorld(t, 4)
	w.submitWrite(budget.SmallBytes + 1) // the model echoes it
	w.run(time.Second)
	if len(w.requests) != 2 || w.requests[1].Floor != 2 || len(w.requests[1].Body) != 0 {
		t.Fatalf("%d requests", len(w.requests))
	}
}

// refuseLarge has the leader answer as one does that has no room for large calls.
func (w *world) refuseLarge(isLarge func(*wire.Request) bool) {
	w.answer = func(q *wire.Request) *wire.Reply {
		switch {
		case isLarge(q):
			return &wire.Reply{Status: wire.Busy, Term: w.term}
		case q.Offer > 0:
			return &wire.Reply{Status: wire.Wanted, Term: w.term}
		}
		return &wire.Reply{Term: w.term}
	}
}

func (w *world) bodiesSent() (bytes int) {
	for _, q := range w.requests {
		bytes += len(q.Body)
	}
	return bytes
}

func TestARefusedLargeWriteIsSentAgainOnlyOnceWanted(t *testing.T) {
	const size = 1 << 20
	w := newWorld(t, 4)
	full := w.now + time.Second
	w.refuseLarge(func(*wire.Request) bool { return w.now < full })
	e := w.submitWrite(size)
	w.run(2 * time.Second)
	if !e.done || e.Err != nil || w.bodiesSent() != 2*size {
		t.Fatalf("%+v, after %d bytes", e, w.bodiesSent())
	}
}

func TestAnUnansweredOfferLeavesAWriteNotApplied(t *testing.T) {
	for _, dead := range []bool{false, true} {
		w := newWorld(t, 4)
		w.script(wire.Busy, lost)
		e := w.submitWrite(1 << 20)
		w.dead[1] = dead
		w.run(DefaultHold)
		e.want(t, ErrNotApplied, DefaultHold)
	}
}

func TestSmallCallsDoNotQueueBehindRefusedLargeOnes(t *testing.T) {
	const large = 200
	for _, write := range []bool{false, true} {
		w := newWorld(t, 4)
		w.refuseLarge(func(q *wire.Request) bool { return q.Seq <= large })
		for range large {
			if write {
				w.submitWrite(budget.SmallBytes + 1)
			} else {
				w.submit(0, false)
			}
		}
		w.run(100 * ms)
		w.call(write).want(t, nil, ms)
	}
}

// A large write that goes round its leader crosses one more link, so a small one must find out that the way is open again.
func TestGoingRoundALeaderChecksOnIt(t *testing.T) {
	for phase := time.Duration(0); phase < minRecheck; phase += 10 * ms {
		w := newWorld(t, 1)
		w.call(true)
		w.dead[1] = true
		w.router.fleet.markSilent(w.router.fleet.byID[1])
		w.step(func() {})
		w.run(time.Second + phase)
		w.dead[1] = false
		w.run(w.router.fleet.pingAfter(w.router.fleet.byID[1]))
		w.submit(0, true)
		w.run(2 * ms)
		w.requests = nil
		if w.submitWrite(1 << 20); len(w.requests) != 1 || w.requests[0].Suspect != 0 {
			t.Fatalf("after an outage of %v, the large write does not go straight to its leader", time.Second+phase)
		}
	}
}

// A node that only seemed to have failed may take the write until its deadline, unless a fence is saved.
func TestAHarmfulWriteIsNotUnknownWhileItCanLand(t *testing.T) {
	for _, fence := range []wire.Status{wire.OK, wire.Unsafe, lost} {
		for _, readHold := range []time.Duration{DefaultHold, time.Second} {
			w := newWorld(t, 1)
			w.router.options.Hold = readHold
			w.script(lost, wire.Harmful, fence)
			e := w.call(true)
			e.want(t, ErrUnknown, DefaultHold)
			first, last := w.requests[0], w.requests[len(w.requests)-1]
			fenced := fence == wire.OK && last.Floor > first.Seq && last.Deadline >= first.Deadline
			if !fenced && w.clock().Wall <= first.Deadline {
				t.Errorf("status %d: UNKNOWN came after %v", fence, e.took)
			}
			if n := len(w.sent("body")); n != 2 || (fence == wire.OK && readHold == DefaultHold && e.took > time.Second) {
				t.Errorf("status %d: %d attempts in %v", fence, n, e.took)
			}
		}
	}
}
