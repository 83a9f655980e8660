package scheduler

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// A path's rate starts at firstRate, and is never below leastRate.
	firstRate = 256 << 10
	leastRate = 16 << 10
	// A round has at least roundSamples, since one hiccup delays several. It lasts
	// two round trips, so that it sees the effect of the last, from minRound to maxRound.
	roundSamples = 4
	minRound     = 10 * time.Millisecond
	maxRound     = 200 * time.Millisecond
	// The rate grows to headroom times what is used. Chunks grow with it, and large ones cost less.
	headroom = 4
	// Copies that share a link trim each other's rates. Only a burst of other traffic divides one by deepFall, and then leaves no queue.
	deepFall = 4
	// After calmTime without a queue, the last one says little.
	calmTime = 500 * time.Millisecond
	// After idleTime without use, what was learnt of a path is stale.
	idleTime = 5 * time.Second
	// maxDetour is how much further off than its zone's nearest a source may be.
	// That is distance, not a queue, and slowing down would never shorten it.
	maxDetour = 4 * time.Millisecond
	// baseTime is how long the shortest round trip is remembered, at least.
	baseTime = time.Minute
)

// tolerances is the queueing delay that each standing puts up with. Where machines share
// a link, the work that bears more delay crowds out the rest, which is triage across nodes.
var tolerances = [...]time.Duration{
	wire.Requests:     15 * time.Millisecond,
	wire.UrgentRepair: 7500 * time.Microsecond,
	wire.Repair:       3 * time.Millisecond,
	wire.Compaction:   1500 * time.Microsecond,
}

// path finds the capacity of the way in from one zone from its queueing delay. The rate
// rises while round trips stay near the shortest seen, and falls when even the best of
// a round is late: a queue that stands, as opposed to a burst.
type path struct {
	budget.Bucket
	// From probeAt on it grows fast: it has met no queue yet, or not for long.
	probeAt time.Duration
	// base is the shortest round trip, and nextBase the shortest since baseSince.
	base, nextBase, baseSince time.Duration
	// It has been in use from since to heard. LastBest is the best of the last round.
	since, heard, lastBest time.Duration
	// proven is the most that it has carried in a round without a queue, since it last rebounded.
	proven float64
	jitter jitter
	round
	// first is the most urgent job that had a chunk arrive, at firstAt, while the path had a queue.
	first   *Job
	firstAt time.Duration
}

// round is the samples from which the rate takes one step.
type round struct {
	began, best, worst time.Duration
	samples            int
	// bytes were granted, to work that bears tolerance at most. Late means that some of it is, and pressed that a repair is.
	bytes         float64
	tolerance     time.Duration
	late, pressed bool
}

// resume starts afresh after a long time without a sample.
func (p *path) resume(now time.Duration) {
	if p.Rate == 0 || now-p.heard > idleTime {
		*p = path{Bucket: budget.Bucket{Rate: firstRate, Filled: now}, proven: 2 * firstRate, since: now, heard: now, round: round{began: now}}
	}
}

// bear notes who is using the path in this round.
func (p *path) bear(j *Job, tolerance time.Duration, late bool) {
	p.pressed = p.pressed || (late && j.Class <= wire.Repair)
	p.tolerance, p.late = max(p.tolerance, tolerance), p.late || late
}

// yieldFor returns how long a job must keep off the path. While the rate is too high, chunks queue
// in the network, which keeps no order. So lesser jobs stay out of a queue that a greater one is in.
func (p *path) yieldFor(now time.Duration, j *Job) time.Duration {
	if p.first == nil || p.first.rank(j) >= 0 {
		return 0
	}
	return max(p.firstAt+min(max(2*p.lastBest, minRound), maxRound)-now, 0)
}

// observe takes in a job's round trip. Shortest is the least from the same source,
// and excused is how much of the trip may have another cause than the network.
func (p *path) observe(now time.Duration, j *Job, trip, shortest, excused time.Duration) {
	trip = max(trip, 1)
	if p.base == 0 {
		p.base, p.nextBase, p.baseSince = trip, trip, now
	} else if now-p.baseSince > baseTime {
		p.base, p.nextBase, p.baseSince = p.nextBase, trip, now
	}
	p.base, p.nextBase, p.heard = min(p.base, trip), min(p.nextBase, trip), now
	trip -= min(max(shortest-p.base, 0), maxDetour) + excused
	p.jitter.observe(now, trip-p.base)
	if trip-p.base > tolerances[wire.Compaction] && p.yieldFor(now, j) == 0 {
		p.first, p.firstAt = j, now
	}
	if p.samples == 0 || trip < p.best {
		p.best = trip
	}
	p.samples, p.worst = p.samples+1, max(p.worst, trip)
	if p.samples >= roundSamples && now-p.began >= min(max(2*p.best, minRound), maxRound) {
		p.endRound(now)
	}
}

func (p *path) endRound(now time.Duration) {
	elapsed, delay := now-p.began, p.best-p.base
	achieved, probing := p.bytes/elapsed.Seconds(), now >= p.probeAt
	free := p.worst-p.base <= p.tolerance/2
	if free {
		p.proven = max(p.proven, achieved)
	}
	switch {
	case free && p.pressed && p.Rate < p.proven/deepFall:
		// Rounds are long at a low rate, so the next burst would come before it had grown back. A wrong guess halves the next.
		p.proven /= 2
		p.Rate, p.probeAt = p.proven, now
	case delay > p.tolerance && p.best < p.lastBest:
		// The queue is draining already.
	case delay > p.tolerance && p.Rate == leastRate && p.late:
		// Slowing down did not shorten it, so the queue is not this node's, and to yield more helps nobody.
		p.base, p.Rate, p.probeAt = p.best, firstRate, now
	case delay > p.tolerance:
		excess := float64(delay-p.tolerance) / float64(delay)
		p.Rate, p.probeAt = min(p.Rate, max(achieved, p.Rate*0.8))*(0.95-0.25*excess), now+calmTime
	case achieved < p.Rate/headroom && p.Rate >= firstRate, delay > p.tolerance/2 && !probing:
		// Something else is the limit, or a queue is forming.
	case probing:
		p.Rate *= 1.2 // in a wave every receiver starts at once, and all overshoot together
	default:
		// A slow one gains more in proportion, so that paths which share a link even out.
		p.Rate += 50 * math.Pow(p.Rate, 0.75) * min(elapsed, 4*minRound).Seconds()
	}
	p.Rate, p.lastBest, p.round = min(max(p.Rate, leastRate), unknownRate), p.best, round{began: now}
}
