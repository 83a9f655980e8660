package stat

import (
	"math/rand/v2"
	"testing"
	"time"
)

// play makes calls whose tries each take a drawn time, and returns the share of the last half that got a second try.
func play(p *Patience, share float64, draw func() time.Duration) float64 {
	const calls = 20000
	retried := 0
	for i := range calls {
		took, wait := draw(), p.Wait(0)
		if took > wait {
			took = min(took, wait+draw())
			retried += i / (calls / 2)
		}
		p.Observe(took, share)
	}
	return float64(retried) / (calls / 2)
}

func TestPausesDoNotLengthenTheWait(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var p Patience
	play(&p, CheapTries, func() time.Duration {
		if random.Float64() < 0.4 {
			return 200 * time.Millisecond
		}
		return time.Millisecond + time.Duration(random.Int64N(int64(200*time.Microsecond)))
	})
	if p.Wait(0) > 4*time.Millisecond {
		t.Errorf("calls of 1 ms wait %v for a second try", p.Wait(0))
	}
}

func TestSecondTriesKeepToTheirShare(t *testing.T) {
	for _, share := range []float64{CheapTries, CostlyTries} {
		random := rand.New(rand.NewPCG(1, 1))
		var p Patience
		// A few calls find no queue, and the others a long one.
		retried := play(&p, share, func() time.Duration {
			if random.Float64() < 0.15 {
				return time.Millisecond
			}
			return time.Duration(random.Int64N(int64(time.Second)))
		})
		if retried > share+0.03 {
			t.Errorf("%.2f of calls got a second try, with a share of %.2f", retried, share)
		}
	}
}

func TestPatienceFollowsALongWayAndBack(t *testing.T) {
	var p Patience
	for _, trip := range []time.Duration{time.Millisecond, 50 * time.Millisecond, time.Millisecond} {
		retried := play(&p, CheapTries, func() time.Duration { return trip })
		if retried > 0 || p.Wait(0) > 4*trip {
			t.Errorf("with trips of %v the wait is %v, and %.2f of calls got a second try", trip, p.Wait(0), retried)
		}
	}
}
