package router

import (
	"testing"
	"time"
)

// It runs for only a moment between stalls, and each time finds the requests that have come meanwhile.
func TestAStarvedGatewayRefusesNothingAndAccusesNobody(t *testing.T) {
	w := newCrowd(1, crowdMessages)
	w.gateways = 256
	r := w.routers[0]
	w.run(2*time.Second, w.openLoop(100, w.inCell(0)))
	for range 200 {
		w.submit(r, Call{To: r.Map().Start(w.inCell(0)()), Patience: Impatient, Newcomer: true}, func() {})
	}
	for range 5 {
		w.run(2*ms, nil)
		for end := w.now + 200*ms; w.now < end; w.now += ms {
			w.arriving[end] = append(w.arriving[end], w.arriving[w.now]...)
		}
	}
	w.run(time.Second, nil)
	if refused, verdicts := r.Counts().Refused, r.Sent().Verdicts.Load(); refused+verdicts > 0 {
		t.Errorf("%d refusals and %d verdicts", refused, verdicts)
	}
	if timeout := r.fleet.cells[0].delays.suspicionTimeout(w.now); timeout > 200*ms {
		t.Errorf("its own stalls have stretched the timeout to %v", timeout)
	}
}
