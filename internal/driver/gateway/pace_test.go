package gateway

import (
	"testing"
	"time"
)

func TestTheDoorIsHeldOnlyInAStormWhileTheClusterHasEnoughWork(t *testing.T) {
	var p pace
	var abandoned int64
	var waits uint64
	now := time.Minute
	for _, phase := range []struct {
		name string
		// These come in each millisecond.
		abandoned int64
		waits     uint64
		// want is the openings in the phase's last 100 ms, if the door asks in each.
		want int
	}{
		{"calm", 0, 0, 100 * calmOpenings},
		{"an overload by patient clients", 0, 10, 100 * calmOpenings},
		{"a storm", 1, 10, 10 * heldOpenings},
		{"a storm that leaves the cluster idle", 1, 0, 100 * stormOpenings},
		{"calm again", 0, 10, 100 * calmOpenings},
	} {
		opened := 0
		for left := 2000; left > 0; left-- {
			now += time.Millisecond
			abandoned += phase.abandoned
			waits += phase.waits
			if n := p.openings(now, abandoned, waits); left <= 100 {
				opened += n
			}
		}
		if opened != phase.want {
			t.Errorf("%s: %d openings, want %d", phase.name, opened, phase.want)
		}
	}
}
