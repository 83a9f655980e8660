package provider

import (
	"testing"
	"time"
)

func TestTheMachinesOfABoxStallTogether(t *testing.T) {
	s, start := Slowness{Stall: 60 * time.Millisecond, CPU: 0.25}, time.Unix(1e9, 0)
	var stopped time.Duration
	_, now := s.cycleAt(start, 0)
	stalls, shared := 0, 0
	for ; now.Sub(start) < 10*time.Minute; stalls++ {
		wakes, stops := s.cycleAt(now, 0)
		if late, _ := s.cycleAt(stops.Add(-1), 0); !late.Equal(wakes) {
			t.Fatalf("one machine wakes at %v, and one that looks later at %v", wakes, late)
		}
		if elsewhere, _ := s.cycleAt(now, 1); elsewhere.Equal(wakes) {
			shared++
		}
		stopped, now = stopped+wakes.Sub(now), stops
	}
	mean, share := stopped/time.Duration(stalls), stopped.Seconds()/now.Sub(start).Seconds()
	if (mean-s.Stall).Abs() > s.Stall/10 || share < 0.72 || share > 0.78 || shared > stalls/50 {
		t.Errorf("%d stalls of %v take %.2f of the time, and another box shares %d", stalls, mean, share, shared)
	}
}
