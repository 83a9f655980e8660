package scheduler

import (
	"math"
	"slices"
	"time"
)

// Routine moves and backups go as fast as this node's requests allow. While none runs, the node learns how long its
// slowest requests usually wait. While they run, their rate rises as long as no more requests than
// usual are much slower than that, and falls otherwise. Both ends of a snapshot do so. See journal/spare-rate.md.

const (
	// SpareRate is the least that snapshots without a deadline get each way, or spareLink of what requests leave of the link if that is less.
	// They get at most mostLink of that, and spareLead times what they last carried. So a slow disk bounds the rate too.
	SpareRate = 16 << 20
	spareLink = 0.5
	mostLink  = 0.85
	spareLead = 2

	// RequestRound is how often the node reports its requests' waits.
	RequestRound = 500 * time.Millisecond
	// The rate settles where slowShare of the requests wait over slowFactor times as long as that share did in the calm.
	slowShare  = 0.02
	slowFactor = 1.2
	// In a round with no slow request the rate gains spareStep. It loses half at most.
	spareStep = 0.1
	// The calm is the last calmSamples waits, from times when no routine move had run for calmAfter.
	calmSamples = 4096
	calmAfter   = 10 * time.Second
)

// spareRate is the rate that snapshots may take without a deadline.
type spareRate struct {
	// gain multiplies the least rate. RoundBegan is when it was last set.
	gain       float64
	roundBegan time.Duration
	// busyUntil is calmAfter past the last chunk of a routine move.
	busyUntil time.Duration
	// calm has the usual waits, oldest first. Slow is worked out from them when moves begin.
	calm []time.Duration
	slow time.Duration
}

func (s *spareRate) noteMove(now time.Duration) {
	// A node that has seen no calm takes every wait for slow, so only an idle one speeds up.
	if now >= s.busyUntil && len(s.calm) > 0 {
		usual := slices.Sorted(slices.Values(s.calm))[int(float64(len(s.calm))*(1-slowShare))]
		s.slow = time.Duration(float64(usual) * slowFactor)
	}
	s.busyUntil = now + calmAfter
}

// endRound takes the waits of a round's requests, and the most gain that is of use.
func (s *spareRate) endRound(now time.Duration, waits []time.Duration, most float64) {
	if now >= s.busyUntil {
		s.calm = append(s.calm, waits...)
		s.gain, s.calm = 1, s.calm[max(len(s.calm)-calmSamples, 0):]
		return
	}
	share := 0.0
	for _, wait := range waits {
		if wait > s.slow {
			share += 1 / float64(len(waits))
		}
	}
	s.gain *= max(math.Exp(spareStep*(1-share/slowShare)), 0.5)
	s.gain = max(min(s.gain, most), 1)
}

// TimeRequests takes a sample of how long requests have waited in the last RequestRound, which may be empty.
func (s *Scheduler) TimeRequests(now time.Duration, waits []time.Duration) {
	s.advance(now)
	round := max(now-s.spare.roundBegan, RequestRound)
	s.spare.roundBegan = now
	s.spare.endRound(now, waits, max(s.in.endRound(round), s.out.endRound(round)))
}

// Spare returns the rate that snapshots without a deadline may send at.
func (s *Scheduler) Spare() float64 { return s.out.spare.Rate }
