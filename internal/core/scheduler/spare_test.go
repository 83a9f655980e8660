package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// feeling returns requests whose waits stretch in proportion to the snapshots' rate, once that is above some figure.
func feeling(above float64) func(float64) []time.Duration {
	rnd := rand.New(rand.NewPCG(1, 1))
	return func(rate float64) (waits []time.Duration) {
		for range 50 {
			waits = append(waits, time.Duration((1+rnd.ExpFloat64())*max(rate/above, 1)*float64(time.Millisecond)))
		}
		return waits
	}
}

func TestRoutineMovesGoAsFastAsRequestsAllow(t *testing.T) {
	const link, half = 200 * mib, 200 * mib * linkShare * spareLink
	idle := func(float64) []time.Duration { return nil }
	for name, c := range map[string]struct {
		machine
		least, most float64
	}{
		"no requests":           {machine{link: link, waits: idle}, 0.9 * half, half},
		"link not told":         {machine{waits: idle}, 0.9 * mostSpare, mostSpare},
		"never felt":            {machine{link: link, waits: feeling(link)}, 0.6 * half, half},
		"felt above 40 MiB/s":   {machine{link: link, waits: feeling(40 * mib)}, 36 * mib, 1.3 * 40 * mib},
		"felt at any rate":      {machine{link: link, waits: feeling(mib)}, 0.9 * SpareRate, SpareRate},
		"a link that is filled": {machine{link: link, requests: link / 2, waits: idle}, 0.4 * half, 0.5 * half},
	} {
		for _, work := range []Work{Receive, Send} {
			if rate := c.run(snapshot(work, wire.RoutineMove)).rates[0]; rate < c.least || rate > 1.01*c.most {
				t.Errorf("%s, work %d: %.0f MiB/s, want %.0f to %.0f", name, work, rate/mib, c.least/mib, c.most/mib)
			}
		}
	}
}

func TestARepairTakesARaisedSpareRateFirst(t *testing.T) {
	m := machine{link: 200 * mib, pace: 20 * mib, waits: feeling(200 * mib)}
	if rates := m.run(snapshot(Receive, wire.Repair), snapshot(Receive, wire.RoutineMove)).rates; rates[1] > rates[0]/10 {
		t.Errorf("the repair has %.0f MiB/s, and the routine move %.0f", rates[0]/mib, rates[1]/mib)
	}
}

// A rate that learnt from the waits which it causes would rise without end.
func TestOnlyTheCalmSetsWhatIsSlow(t *testing.T) {
	s, now := spareRate{rate: SpareRate}, time.Duration(0)
	play := func(moving bool, wait time.Duration) float64 {
		for range 2 * calmSamples {
			if now += RequestRound; moving {
				s.noteMove(now)
			}
			s.endRound(now, []time.Duration{wait}, mostSpare)
		}
		return s.rate
	}
	for i, step := range []struct {
		moving bool
		wait   time.Duration
		want   float64
	}{
		{true, 1, SpareRate}, {false, 10, SpareRate}, {true, 11, mostSpare}, {true, 13, SpareRate},
		{false, 13, SpareRate}, {true, 13, mostSpare}, {false, 13, SpareRate},
	} {
		if got := play(step.moving, step.wait*time.Millisecond); got != step.want {
			t.Errorf("step %d: %.0f MiB/s, want %.0f", i, got/mib, step.want/mib)
		}
	}
}
