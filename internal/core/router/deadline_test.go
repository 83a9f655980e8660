package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Its client may go on through another gateway, which knows of no fence.
func TestAWritesDeadlineHasPassedWhenItEndsAsUnknown(t *testing.T) {
	for _, script := range [][]wire.Status{{lost}, {wire.Uncertain, wire.Locked}} {
		w := newWorld(t, 1)
		w.script(script...)
		w.call(true).want(t, ErrUnknown, DefaultHold)
		for _, q := range w.sent("body") {
			if left := q.Deadline.Sub(w.clock().Wall); left >= 0 {
				t.Fatalf("after %v, an attempt could be applied for another %v", script, left)
			}
		}
	}
}

func TestACallIsNotSentOrTriedAfterItsDeadline(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Minute)
	w.script(wire.Busy)
	for _, age := range []time.Duration{DefaultHold, DefaultHold / 2} {
		e, start := &ended{}, w.now
		w.step(func() {
			w.router.Submit(Call{Write: true, Deadline: start - age + DefaultHold, Body: []byte("old"), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
		})
		w.run(DefaultHold)
		if e.want(t, ErrNotApplied, DefaultHold-age); age == DefaultHold && len(w.sent("old")) > 0 {
			t.Error("a write was sent after its hold")
		}
	}
}

func TestAReadThatIsGivenUpEndsAtOnce(t *testing.T) {
	w := pollWorld(t)
	w.mute = true
	w.script(lost)
	for _, after := range []time.Duration{0, 10 * ms, time.Second} {
		read, ticket := w.on(ownTag, false, "read")
		w.run(after)
		w.step(func() { w.router.GiveUp(ticket) })
		read.want(t, ErrNotApplied, after)
	}
}

func TestTheLongestHoldWorks(t *testing.T) {
	w := newWorld(t, 1)
	w.router.options = New(Options{Session: session, Hold: never}, w, nil).options
	w.call(true).want(t, nil, ms)
}

func TestACallWithLittleTimeLeftEndsBeforeOlderOnes(t *testing.T) {
	w := newWorld(t, 1)
	w.script(wire.Busy)
	older, hasty, start := w.submit(0, true), &ended{}, w.now
	w.step(func() {
		w.router.Submit(Call{Write: true, Deadline: start + time.Second, Body: []byte("body"), Done: func(r Result) { *hasty = ended{r, true, w.now - start} }})
	})
	w.run(DefaultHold)
	hasty.want(t, ErrNotApplied, time.Second)
	if older.want(t, ErrNotApplied, DefaultHold); older.took < DefaultHold {
		t.Errorf("the other ended after %v", older.took)
	}
}

func TestAFenceIsSavedBeforeItsShardParks(t *testing.T) {
	w := pollWorld(t)
	w.script(wire.Uncertain)
	unknown, _ := w.on(ownTag, true, "old")
	w.run(2 * DefaultHold)
	unknown.want(t, ErrUnknown, DefaultHold)
	w.script(wire.OK)
	w.run(DefaultHold)
	w.script(wire.Parked)
	read, _ := w.on(ownTag, false, "read")
	w.run(DefaultHold)
	read.want(t, nil, time.Second)
}

func TestAParkedShardIsNotPolledForAFenceForLong(t *testing.T) {
	w := pollWorld(t)
	w.script(wire.Uncertain, wire.Parked)
	w.on(ownTag, true, "old")
	w.run(2 * eagerFor)
	w.requests = nil
	if w.run(eagerFor); len(w.requests) > 0 {
		t.Errorf("%d requests were sent", len(w.requests))
	}
}
