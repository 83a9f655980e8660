package roster

import (
	"slices"
	"testing"
	"time"
)

func TestAPauseOfTheDiskCountsAtItsFullLength(t *testing.T) {
	const ms, pause = time.Millisecond, 100 * time.Millisecond
	for caught, want := range map[time.Duration][]time.Duration{40 * ms: {pause, pause}, 10 * ms: {10 * ms, pause}} {
		c := newCell()
		for _, waited := range []time.Duration{caught, pause} {
			c.Advance(c.now + waited)
			c.TimeDisk(waited)
			c.endInterval()
		}
		var got []time.Duration
		for _, f := range c.lag.series[disk] {
			got = append(got, f.wait)
		}
		if !slices.Equal(got, want) {
			t.Errorf("an interval ended %v into the pause, and the figures are %v", caught, got)
		}
	}
}
