// Package latency counts durations in histograms that can be merged.
package latency

import (
	"math"
	"math/bits"
	"time"
)

// Each doubling of a duration in microseconds has 1<<precision buckets, so a
// quantile is at most 1.6% too high. Saved reports depend on it.
const precision = 6

// Histogram counts durations. The zero value is empty, and ready for use.
type Histogram struct {
	// First is the number of the bucket that Counts starts at.
	First  int           `json:"first,omitempty"`
	Counts []uint64      `json:"counts,omitempty"`
	Total  uint64        `json:"total,omitempty"`
	Max    time.Duration `json:"max_ns,omitempty"`
}

func bucketOf(d time.Duration) int {
	micros := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(micros)-precision-1, 0)
	return shift<<precision + int(micros>>shift)
}

// ceiling returns a duration above all those in a bucket.
func ceiling(bucket int) time.Duration {
	shift := max(bucket>>precision-1, 0)
	return time.Duration(bucket-shift<<precision+1) << shift * time.Microsecond
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	h.count(bucketOf(d), 1)
	h.Max = max(h.Max, d)
}

// Merge counts everything in another histogram.
func (h *Histogram) Merge(other *Histogram) {
	for i, n := range other.Counts {
		h.count(other.First+i, n)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) count(bucket int, n uint64) {
	if len(h.Counts) == 0 {
		h.First = bucket
	}
	if bucket < h.First {
		h.Counts = append(make([]uint64, h.First-bucket), h.Counts...)
		h.First = bucket
	}
	if short := bucket - h.First + 1 - len(h.Counts); short > 0 {
		h.Counts = append(h.Counts, make([]uint64, short)...)
	}
	h.Counts[bucket-h.First] += n
	h.Total += n
}

// Quantile returns a duration that a share q of those counted did not exceed.
// It rounds up, and is zero for an empty histogram.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank := uint64(math.Ceil(q * float64(h.Total)))
	var seen uint64
	for i, n := range h.Counts {
		if seen += n; seen >= rank {
			return min(ceiling(h.First+i), h.Max)
		}
	}
	return h.Max
}

// Over counts the durations in the buckets from that of d on.
func (h *Histogram) Over(d time.Duration) (count uint64) {
	for i, n := range h.Counts {
		if h.First+i >= bucketOf(d) {
			count += n
		}
	}
	return count
}

// Summary is a histogram's usual figures, in milliseconds.
type Summary struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Summary returns the usual figures.
func (h *Histogram) Summary() Summary {
	return Summary{h.Total, Millis(h.Quantile(0.5)), Millis(h.Quantile(0.99)), Millis(h.Quantile(0.999)), Millis(h.Max)}
}

// Millis returns a duration in milliseconds, to the microsecond.
func Millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
