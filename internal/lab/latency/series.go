package latency

import "time"

// Window is the number of seconds over which the worst percentiles are taken.
const Window = 10

// Series has a histogram for each second.
type Series []Histogram

// Add counts a request that fell due some time after the series began.
func (s *Series) Add(due, took time.Duration) {
	second := int(due / time.Second)
	for len(*s) <= second {
		*s = append(*s, Histogram{})
	}
	(*s)[second].Add(took)
}

// Worst is the highest percentiles of any window, in milliseconds.
type Worst struct {
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	// From is the first second of the window with the highest p99.
	From int `json:"p99_from_second"`
}

// Worst slides a window over the seconds from first. Fewer than a window make one.
func (s Series) Worst(first int) (worst Worst) {
	for from := first; from <= max(len(s)-Window, first); from++ {
		var sum Histogram
		for i := from; i < min(from+Window, len(s)); i++ {
			sum.Merge(&s[i])
		}
		window := sum.Summary()
		if window.P99 > worst.P99 {
			worst.P99, worst.From = window.P99, from
		}
		worst.P999 = max(worst.P999, window.P999)
	}
	return worst
}
