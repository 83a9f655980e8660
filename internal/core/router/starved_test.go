package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// It runs for only a moment between stalls, and each time finds the requests that have come meanwhile.
func TestAStarvedGatewayRefusesNothingAndAccusesNobody(t *testing.T) {
	w := newCrowd(1, crowdMessages)
	w.gateways = 256
	r := w.routers[0]
	w.run(2*time.Second, w.openLoop(100, w.inCell(0)))
	for range 200 {
		w.submit(r, Call{To: r.Map().Start(w.inCell(0)()), Patience: Impatient}, func() {})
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

func TestLateNodesDoNotPutOffTheVerdictOnAPool(t *testing.T) {
	w := newCrowd(1, crowdMessages)
	r, load := w.routers[0], w.openLoop(500, w.inCell(0))
	w.late = map[cluster.NodeID]time.Duration{3: 400 * ms, 4: 400 * ms}
	w.run(3*time.Second, load)
	pool := []cluster.NodeID{2, 7, 12, 17}
	for _, id := range pool {
		w.late[id] = time.Hour
	}
	wrong := r.Sent().FalseVerdicts.Load()
	w.run(300*ms, load)
	for _, id := range pool {
		if !r.fleet.byID[id].silent {
			t.Errorf("it still waits for node %d", id)
		}
	}
	if w.run(time.Second, load); r.Sent().FalseVerdicts.Load() > wrong {
		t.Error("it took a late node for dead")
	}
}
