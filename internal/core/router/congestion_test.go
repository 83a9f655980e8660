package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router/admission"
)

func TestACellIsCongestedByOneZoneAndNotByOneNode(t *testing.T) {
	const nodes = 12
	for late, want := range map[int]bool{1: false, nodes / 3: true} {
		var d delays
		now := time.Second
		for i := range nodes {
			s := sample{node: cluster.NodeID(i + 1), at: now, trip: ms}
			if i < late {
				s.trip, s.queueing = ms+2*admission.TargetQueueing, 2*admission.TargetQueueing
			}
			d.samples[i] = s
		}
		if d.weigh(now); d.congested() != want {
			t.Errorf("with long queues to %d nodes of %d, congested is %t", late, nodes, !want)
		}
	}
}

func TestAnOvertakenCallKeepsItsPlaceWhileTheCellIsCongested(t *testing.T) {
	for queueing, wantSent := range map[time.Duration]bool{0: true, 2 * admission.TargetQueueing: false} {
		w := newWorld(t, 2)
		cell := w.router.routes.cellOf(0)
		cell.places.window = windowOfOne
		w.delay = time.Hour
		w.submit(0, true)
		w.submit(1, true)
		w.run(ms)
		cell.delays.asked, cell.delays.weighed, cell.delays.queueing = w.now, w.now, queueing // as a later question's answer leaves them
		w.run(2 * leastPlace)
		if sent := cell.places.queued == 0; sent != wantSent {
			t.Errorf("with queues of %v, that the waiting call was sent is %t", queueing, sent)
		}
	}
}

func TestNoHedgePassesCallsThatWait(t *testing.T) {
	for waiting, wantHedged := range []uint64{1, 0} {
		w := pollWorld(t)
		w.poll()
		w.router.routes.cellOf(0).places.window = windowOfOne
		w.dead[3], w.delay = true, time.Hour
		w.inFlight = nil
		for range 1 + waiting {
			w.step(func() { w.router.Submit(Call{Tag: 1, Body: []byte("body"), Done: func(Result) {}}) })
		}
		for i := range w.inFlight { // two voters answer, with no stamp that would widen the window
			w.inFlight[i].at, w.inFlight[i].frame.Replies[0].Stamp = w.now+ms, 0
		}
		w.run(leastSuspicionTimeout / 2)
		if hedged := w.router.Counts().Hedged; hedged != wantHedged {
			t.Errorf("with %d calls waiting, %d polls were hedged", waiting, hedged)
		}
		if w.run(leastSuspicionTimeout); w.router.Counts().Hedged == 0 {
			t.Errorf("with %d calls waiting, a poll is not even hedged beside a dead voter", waiting)
		}
	}
}
