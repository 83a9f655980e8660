package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/stat"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// offer submits so many calls every 10 ms for a time, and returns them.
func (w *world) offer(write bool, each int, d time.Duration) (calls []*ended) {
	for range d / (10 * ms) {
		w.step(func() {
			for range each {
				e, start := &ended{}, w.now
				calls = append(calls, e)
				w.router.Submit(Call{Write: write, Body: []byte("body"), Done: func(r Result) { *e = ended{r, true, w.now - start} }})
			}
		})
		w.run(10 * ms)
	}
	return calls
}

// queueing has the leader answer a call only so long after its first attempt, while it answers pings at once.
func (w *world) queueing(wait time.Duration) {
	w.answer = func(q *wire.Request) *wire.Reply {
		if q.Attempt == 1 {
			frame := &wire.Frame{Header: wire.Header{Cluster: w.spec.ID, From: w.leader, To: session, Wall: w.clock().Wall}}
			frame.Replies = []wire.Reply{{Seq: q.Seq, Attempt: 1, Term: w.term}}
			w.inFlight = append(w.inFlight, delivery{w.now + wait, frame})
		}
		return nil
	}
}

func TestQueuedWritesAreNotSentAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.queueing(time.Second)
	w.offer(true, 5, 3*time.Second)
	w.requests = nil
	if calls := w.offer(true, 5, time.Second); len(w.requests) > len(calls) {
		t.Errorf("%d attempts for %d writes", len(w.requests), len(calls))
	}
}

func TestSecondTriesKeepToTheirBudget(t *testing.T) {
	for name, write := range map[string]bool{"resends": true, "hedges": false} {
		w := pollWorld(t)
		w.script(lost)
		w.mute = true
		calls := len(w.offer(write, 50, time.Second))
		// A resend may take two requests, with a hop by way of another voter.
		tries, allowed := len(w.requests)-calls, 2*(baseReactions+reactionsPerSecond)
		if !write {
			tries, allowed = int(w.router.Counts().Hedged), baseReactions+reactionsPerSecond
		}
		if tries <= 0 || tries > allowed {
			t.Errorf("%s: %d for %d calls, want up to %d", name, tries, calls, allowed)
		}
	}
}

func TestTheCallsOfABrokenConnectionAreAllSentAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.script(lost)
	calls := w.offer(true, 10_000, 10*ms)
	w.script(wire.OK)
	w.run(time.Second)
	for _, e := range calls {
		e.want(t, nil, time.Second)
	}
}

func TestSaturatedNodesAreReadAtTheirLeadersUntilTheyRecover(t *testing.T) {
	w := pollWorld(t)
	polledShare := func() float64 {
		before := w.router.Counts().Unpolled
		calls := w.offer(false, 6, time.Second)
		return 1 - float64(w.router.Counts().Unpolled-before)/float64(len(calls))
	}
	w.delay = 70 * ms
	polledShare()
	if share := polledShare(); share == 0 || share > 0.25 {
		t.Errorf("%.2f of the reads were polled under saturation", share)
	}
	w.machines[0].Slow = true
	w.run(2 * time.Second)
	if share := polledShare(); share < 1 {
		t.Errorf("%.2f of the reads were polled beside a slow leader", share)
	}
	w.machines[0].Slow, w.delay = false, ms
	w.run(2 * time.Second)
	polledShare()
	if share := polledShare(); share < 1 {
		t.Errorf("%.2f of the reads were polled afterwards", share)
	}
}

func TestTheLeaderGetsHalfOfAReadsHold(t *testing.T) {
	for _, spent := range []float64{0, 100 * baseReactions} {
		w := pollWorld(t)
		w.mute = true
		w.router.fleet.cells[0].polls.patience.Observe(time.Second, stat.CheapTries)
		w.router.fleet.cells[0].reactions.spend(spent)
		_, e := w.poll()
		e.want(t, nil, DefaultHold/2+10*ms)
	}
}

func TestManySlowPollsMeanQueuesButEitherAloneDoesNot(t *testing.T) {
	for name, c := range map[string]struct {
		typical       time.Duration
		reads, polled int
	}{
		"a burst":    {ms, 2000, 2000},
		"a long way": {5 * ms, 100, 100},
		"queues":     {5 * ms, 2000, 128},
	} {
		w := pollWorld(t)
		w.router.fleet.cells[0].polls.typical.Observe(c.typical)
		w.offer(false, c.reads, 10*ms)
		if polled := c.reads - int(w.router.Counts().Unpolled); polled != c.polled {
			t.Errorf("%s: %d of %d reads were polled, want %d", name, polled, c.reads, c.polled)
		}
	}
}
