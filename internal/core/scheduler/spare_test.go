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
	const link, most = 200 * mib, 200 * mib * linkShare * mostLink
	idle := func(float64) []time.Duration { return nil }
	for name, c := range map[string]struct {
		machine
		least, most float64
	}{
		"no requests":           {machine{link: link, waits: idle}, 0.9 * most, most},
		"a faster link":         {machine{link: 1.5 * link, waits: idle}, 1.3 * most, 1.5 * most},
		"never felt":            {machine{link: link, waits: feeling(link)}, 0.6 * most, most},
		"felt above 40 MiB/s":   {machine{link: link, waits: feeling(40 * mib)}, 36 * mib, 1.3 * 40 * mib},
		"felt at any rate":      {machine{link: link, waits: feeling(mib)}, 0.9 * SpareRate, SpareRate},
		"a link that is filled": {machine{link: link, requests: link / 2, waits: idle}, 0.4 * most, 0.5 * most},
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
	const most = 8
	s, now := spareRate{gain: 1}, time.Duration(0)
	play := func(moving bool, wait time.Duration) float64 {
		for range 2 * calmSamples {
			if now += RequestRound; moving {
				s.noteMove(now)
			}
			s.endRound(now, []time.Duration{wait}, most)
		}
		return s.gain
	}
	for i, step := range []struct {
		moving bool
		wait   time.Duration
		want   float64
	}{
		{true, 1, 1}, {false, 10, 1}, {true, 11, most}, {true, 13, 1},
		{false, 13, 1}, {true, 13, most}, {false, 13, 1},
	} {
		if got := play(step.moving, step.wait*time.Millisecond); got != step.want {
			t.Errorf("step %d: a gain of %.1f, want %.1f", i, got, step.want)
		}
	}
}

func TestBackupsSpeedUpToo(t *testing.T) {
	m := machine{link: 200 * mib, waits: feeling(200 * mib)}
	if rate := m.run(snapshot(Send, wire.Backup)).rates[0]; rate < 4*SpareRate {
		t.Errorf("it has %.0f MiB/s", rate/mib)
	}
}

// A rate far above what the disk carries would take many rounds to yield.
func TestTheRateStaysNearWhatIsCarried(t *testing.T) {
	const disk = 40 * mib
	s, job := New(0), &Job{Work: Send, Class: wire.RoutineMove}
	for now := RequestRound; now < time.Minute; now += RequestRound {
		s.Ask(now, job, 1)
		s.Withdraw(job)
		s.chargePace(job, disk*RequestRound.Seconds())
		s.TimeRequests(now, nil)
	}
	if s.Spare() < disk || s.Spare() > 2*disk {
		t.Errorf("it allows %.0f MiB/s", s.Spare()/mib)
	}
}
