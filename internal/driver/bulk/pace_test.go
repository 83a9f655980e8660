package bulk

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// settle returns the bytes a second that a copy gets on a path whose delay is not its doing.
func settle(u wire.Urgency, delay time.Duration, ceiling float64) float64 {
	const base = 200 * time.Microsecond
	var p path
	now := time.Second
	p.resume(now)
	p.observe(now, base, base, minChunkBytes, u, ceiling)
	rate := func() float64 { return p.rate / float64(costOf(1, u)) }
	for end := now + 10*time.Second; now < end; {
		chunk := chunkFor(p.rate)
		now += time.Duration(float64(chunk) / rate() * float64(time.Second))
		p.observe(now, base+delay, base, chunk, u, ceiling)
	}
	return rate()
}

func TestAMoreUrgentCopyNeverGetsASlowerPath(t *testing.T) {
	for _, ceiling := range []float64{1 << 20, 100 << 20, 1.25 * unknownRate} {
		for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 6 * time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond} {
			last := 0.0
			for safe := cluster.Copies; safe >= 1; safe-- {
				rate := settle(wire.Urgency{Safe: safe}, delay, ceiling)
				if rate < last {
					t.Errorf("under %.0f with a delay of %v, %d safe copies get %.0f bytes a second, and %d get %.0f", ceiling, delay, safe, rate, safe+1, last)
				}
				last = rate
			}
		}
	}
}

func TestAStandingDelayDoesNotStopACopy(t *testing.T) {
	for safe := 1; safe <= cluster.Copies; safe++ {
		if rate := settle(wire.Urgency{Safe: safe}, 10*time.Millisecond, unknownRate); rate < blindRate {
			t.Errorf("%d safe copies get %.0f bytes a second, want %d", safe, rate, blindRate)
		}
	}
}
