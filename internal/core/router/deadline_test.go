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
		for _, q := range w.requests {
			if left := q.Deadline.Sub(w.clock().Wall); left >= 0 {
				t.Fatalf("after %v, an attempt could be applied for another %v", script, left)
			}
		}
	}
}

func TestAHoldCountsFromWhenTheCallWasSubmitted(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Minute)
	w.script(wire.Busy)
	for _, age := range []time.Duration{DefaultHold, DefaultHold / 2} {
		e, start := &ended{}, w.now
		w.step(func() {
			w.router.Submit(Call{Write: true, Submitted: start - age, Body: []byte("old"), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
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
