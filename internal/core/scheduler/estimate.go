package scheduler

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// SteerInterval is how often the event loop samples the disk and the processors.
	SteerInterval = 25 * time.Millisecond
	// A round has at least roundSamples, since one hiccup delays several.
	roundSamples = 4
	// A round lasts two waits, so that it sees the effect of the last, but at most maxRound.
	maxRound = 200 * time.Millisecond
	// An estimate grows to headroom times what is used. Chunks grow with it, and large ones cost less.
	headroom = 4
	// After calmRounds without a queue, the last one says little.
	calmRounds = 50
	// After idleTime without use, what was learnt of a path is stale.
	idleTime = 5 * time.Second
	// maxDetour is how much further off than its zone's nearest a source may be.
	// That is distance, not a queue, and slowing down would never shorten it.
	maxDetour = 4 * time.Millisecond
	// baseTime is how long the shortest wait is remembered, at least.
	baseTime = time.Minute
)

// tuning is what differs between kinds of estimate.
type tuning struct {
	// An estimate starts at first, and is never below least.
	first, least float64
	round        time.Duration
	// tolerance is the queueing delay that routine work puts up with.
	tolerance time.Duration
}

var (
	pathTuning    = tuning{first: 256 << 10, least: 16 << 10, round: 10 * time.Millisecond, tolerance: 1500 * time.Microsecond}
	machineTuning = tuning{first: 64 << 20, least: 16 << 20, round: roundSamples * SteerInterval, tolerance: 3 * time.Millisecond}
)

// toleranceOf scales a tuning's. Where machines share a link, the work that bears
// more delay crowds out the rest, which is triage across nodes.
func toleranceOf(class wire.Class) time.Duration {
	switch {
	case class <= wire.UrgentRepair:
		return 5
	case class == wire.Repair:
		return 2
	}
	return 1
}

// estimate finds the capacity of a resource from its queueing delay. The rate rises
// while waits stay near the shortest seen, and falls when even the best of a round
// is late: a queue that stands, as opposed to a burst.
type estimate struct {
	bucket
	tuning *tuning
	// From probeAt on it grows fast: it has met no queue yet, or not for long.
	probeAt time.Duration

	base, nextBase, baseSince time.Duration
	heard, lastBest           time.Duration

	// The current round has had some samples and bytes, for work of a class at best.
	began, best time.Duration
	samples     int
	bytes       float64
	class       wire.Class
}

// newEstimate limits nothing until it is first resumed.
func newEstimate(t *tuning) estimate {
	return estimate{bucket: bucket{rate: unknownRate}, tuning: t, heard: -2 * idleTime}
}

// resume starts again from the first rate after a long time without a sample.
func (e *estimate) resume(now time.Duration) {
	if now-e.heard > idleTime {
		e.rate, e.probeAt, e.heard = e.tuning.first, now, now
		e.beginRound(now)
	}
}

func (e *estimate) beginRound(now time.Duration) {
	e.began, e.samples, e.bytes, e.class = now, 0, 0, wire.Classes
}

func (e *estimate) use(bytes float64, class wire.Class) {
	e.bytes, e.class = e.bytes+bytes, min(e.class, class)
}

// observe takes in a wait. Shortest, if known, is the least from the same source,
// and excused is how much of the wait may have another cause.
func (e *estimate) observe(now, wait, shortest, excused time.Duration) {
	e.resume(now)
	wait = max(wait, 1)
	if e.base == 0 {
		e.base, e.nextBase, e.baseSince = wait, wait, now
	} else if now-e.baseSince > baseTime {
		e.base, e.nextBase, e.baseSince = e.nextBase, wait, now
	}
	e.base, e.nextBase, e.heard = min(e.base, wait), min(e.nextBase, wait), now
	wait -= min(max(shortest-e.base, 0), maxDetour) + excused
	if e.samples++; e.samples == 1 || wait < e.best {
		e.best = wait
	}
	elapsed := now - e.began
	if elapsed < max(e.tuning.round, min(2*e.best, maxRound)) || e.samples < roundSamples {
		return
	}
	delay, tolerance := e.best-e.base, e.tuning.tolerance*toleranceOf(e.class)
	achieved, probing := e.bytes/elapsed.Seconds(), now >= e.probeAt
	switch {
	case delay > tolerance && e.best < e.lastBest:
		// The queue is draining already.
	case delay > tolerance:
		excess := float64(delay-tolerance) / float64(delay)
		e.rate, e.probeAt = min(e.rate, max(achieved, e.rate*0.8))*(0.95-0.25*excess), now+calmRounds*e.tuning.round
	case achieved < e.rate/headroom && e.rate >= e.tuning.first, delay > tolerance/2 && !probing:
		// Something else is the limit, or a queue is forming.
	case probing:
		e.rate *= 1.2 // in a wave every receiver starts at once, and all overshoot together
	default:
		// A slow one gains more in proportion, so that paths which share a link even out.
		e.rate += 50 * math.Pow(e.rate, 0.75) * min(elapsed, 4*e.tuning.round).Seconds()
	}
	e.rate, e.lastBest = min(max(e.rate, e.tuning.least), unknownRate), e.best
	e.beginRound(now)
}
