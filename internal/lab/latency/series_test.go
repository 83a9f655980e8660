package latency

import (
	"testing"
	"time"
)

func TestWorstWindowShowsWhatTheWholeRunHides(t *testing.T) {
	var s Series
	for i := range 6000 {
		took := time.Millisecond
		if i >= 2990 && i < 3010 { // 2% of a window across two seconds, and 0.3% of the run
			took = 80 * time.Millisecond
		}
		s.Add(time.Duration(i)*10*time.Millisecond, took)
	}
	if got := s.Worst(0).P99; got != 80 {
		t.Errorf("the worst p99 is %v ms, not 80", got)
	}
}
