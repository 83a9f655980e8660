package bench

import (
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/lab/latency"
)

// window is the number of seconds over which the worst p99 is taken.
const window = 10

// seconds holds latencies by the second in which their requests fell due.
type seconds struct {
	mu   sync.Mutex
	each []latency.Histogram
}

func (s *seconds) add(due, took time.Duration) {
	second := int(due / time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.each) <= second {
		s.each = append(s.each, latency.Histogram{})
	}
	s.each[second].Add(took)
}

// worstP99 returns the highest p99 of any window, in milliseconds. A shorter run is one window.
func (s *seconds) worstP99() float64 {
	var worst time.Duration
	for end := min(window, len(s.each)); end <= len(s.each); end++ {
		var sum latency.Histogram
		for i := max(end-window, 0); i < end; i++ {
			sum.Merge(&s.each[i])
		}
		worst = max(worst, sum.Quantile(0.99))
	}
	return latency.Millis(worst)
}
