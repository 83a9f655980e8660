package report

import (
	"time"

	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// noticeable is a stall that a shard without a leader would cause, and one that serves would not.
const noticeable = time.Second

// statusLag returns the longest time in seconds for which the cluster gave no
// status or a wrong one. It is nil if nobody asked.
func (r *Report) statusLag() *float64 {
	var longest, since time.Duration
	asked, wrong := false, false
	for i, s := range r.Samples {
		if s.Answered == 0 {
			continue
		}
		right := r.rightStatus(s)
		if !wrong {
			since = s.At
			// It has been wrong since the event that it missed, if there is one.
			for _, e := range r.Events {
				if !right && i > 0 && e.At > r.Samples[i-1].At && e.At < since {
					since = e.At
				}
			}
		}
		if asked, wrong = true, !right; wrong {
			longest = max(longest, s.Answered-since)
		}
		longest = max(longest, s.Answered-s.At)
	}
	return when(asked, longest.Seconds())
}

// rightStatus compares a sample's status with what the provider and the clients saw.
func (r *Report) rightStatus(s Sample) bool {
	if s.Shards == nil || s.Staying != s.Machines["up"] {
		return false
	}
	seconds, at := r.Traffic.Seconds, int(max(s.At, 0)/time.Second)
	around := traffic.Sum(seconds[min(max(at-2, 0), len(seconds)):min(at+1, len(seconds))])
	return s.Shards.Parked+s.Shards.Unavailable == 0 || around.Errors > 0 || around.Stall >= noticeable
}
