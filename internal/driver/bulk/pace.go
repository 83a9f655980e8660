package bulk

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
)

// This file decides rates, in bytes a second. It reads no clock.

const (
	// chunkTime is how much of a link one chunk takes, and so the longest that a
	// request waits behind a copy. From 260 Mbit/s on, maxChunkBytes makes it less.
	// Each chunk wakes several threads, so smaller ones cost more than they save.
	chunkTime     = 4 * time.Millisecond
	minChunkBytes = 1400
	maxChunkBytes = 128 << 10

	// Copies and requests together get linkShare of a link. The rest is for
	// packet headers and bursts. Copies get leastShare whatever requests use.
	linkShare   = 0.91
	leastShare  = 0.25
	routineCost = node.RoutineCost

	leastRate   = 16 << 10
	unknownRate = 4 << 30
	firstRate   = 256 << 10
	// A delay that lasts down to thinnestLink is not the copy's doing: busy processors
	// cause it too. On a link of unknown rate, copies of any urgency then keep blindRate.
	thinnestLink = 64 << 10
	blindRate    = 2 << 20

	// round is the shortest time over which a path is judged.
	round = 10 * time.Millisecond
	// After idleTime without a copy, what was learnt of a path is stale.
	idleTime = 5 * time.Second
	// maxDetour is how much further off than its zone's nearest a source may be.
	// That is distance, not a queue, and slowing down would never shorten it.
	maxDetour = 4 * time.Millisecond
	// baseTime is how long the shortest round trip is remembered, at least.
	baseTime = time.Minute
)

func chunkFor(rate float64) int {
	return int(min(max(rate*chunkTime.Seconds(), minChunkBytes), maxChunkBytes))
}

func costOf(bytes int, u wire.Urgency) int {
	if u.Routine() {
		return bytes * routineCost
	}
	return bytes
}

// LinkRateFor returns the LinkRate at which routine copies alone reach a rate.
func LinkRateFor(routineRate float64) int64 { return int64(routineRate * routineCost / linkShare) }

// delayTarget is the queueing delay at which a copy yields. On a shared link
// the copies that bear more crowd out the rest, which is triage across nodes.
func delayTarget(u wire.Urgency) time.Duration {
	switch {
	case u.Routine():
		return 1500 * time.Microsecond
	case u.Safe < cluster.SavePools:
		return 8 * time.Millisecond
	case u.Safe == cluster.SavePools:
		return 4 * time.Millisecond
	}
	return 2 * time.Millisecond
}

// budget is the rate that copies may use in one direction of a machine's link.
type budget struct {
	link float64 // zero if unknown
	// used is the rate of all other traffic, from a count of its bytes.
	used    float64
	count   int64
	counted time.Duration
}

func (b *budget) rate(now time.Duration, count int64) float64 {
	if b.link == 0 {
		return unknownRate
	}
	if elapsed := now - b.counted; elapsed >= 2*round {
		weight := min(elapsed.Seconds()/0.1, 1)
		b.used += weight * (float64(count-b.count)/elapsed.Seconds() - b.used)
		b.count, b.counted = count, now
	}
	return max(b.link*linkShare-b.used, b.link*leastShare)
}

// path is a receiver's rate from one zone. It rises while round trips stay
// near the shortest seen, and falls when even the best of a round is late: a
// queue that stands, as opposed to a burst or a busy processor.
type path struct {
	rate float64
	// probing means that it has met no queue yet, and grows fast.
	probing bool
	// blind means that slowing down did not end its delay.
	blind bool

	base, nextBase time.Duration
	baseSince      time.Duration

	heard time.Duration
	// The current round.
	began, best   time.Duration
	target        time.Duration
	cost, samples int
}

// resume starts again from a low rate if the path has long been idle. A shorter
// pause between copies does not count against the rate achieved.
func (p *path) resume(now time.Duration) {
	if idle := now - p.heard; p.rate == 0 || idle > idleTime {
		*p = path{rate: firstRate, probing: true, base: p.base, nextBase: p.nextBase, baseSince: p.baseSince, heard: now, began: now}
	} else if idle > 2*round {
		p.began, p.heard = p.began+idle, now
	}
}

// observe takes in a chunk that came after a round trip, from a source whose
// shortest is given.
func (p *path) observe(now, trip, shortest time.Duration, bytes int, u wire.Urgency, ceiling float64) {
	trip = max(trip, 1)
	if p.base == 0 {
		p.base, p.nextBase, p.baseSince = trip, trip, now
	} else if now-p.baseSince > baseTime {
		p.base, p.nextBase, p.baseSince = p.nextBase, trip, now
	}
	p.base, p.nextBase, p.heard = min(p.base, trip), min(p.nextBase, trip), now
	trip -= min(max(shortest-p.base, 0), maxDetour)
	if p.samples == 0 || trip < p.best {
		p.best = trip
	}
	p.target = max(p.target, delayTarget(u))
	p.cost += costOf(bytes, u)
	p.samples++

	elapsed, delay := now-p.began, p.best-p.base
	// Chunks that arrive together show one hiccup, so a round needs a few.
	if elapsed < max(round, 2*p.best) || p.samples < 4 {
		return
	}
	achieved := float64(p.cost) / elapsed.Seconds()
	switch {
	case delay > p.target:
		excess := float64(delay-p.target) / float64(delay)
		p.rate = min(p.rate, max(achieved, p.rate*0.8)) * (0.95 - 0.25*excess)
		p.probing = false
	case achieved < p.rate/2 || (delay > p.target/2 && (!p.probing || p.rate >= blindRate)):
		// Something else is the limit, or a queue is forming. A delay that is there from the start says neither.
	case p.probing:
		p.rate *= 1.2 // in a wave every receiver starts at once, and all overshoot together
	default:
		// A slow path gains more in proportion, so paths that share a link even out.
		p.rate += 0.5 * math.Pow(p.rate, 0.75) * min(float64(elapsed)/float64(round), 4)
	}
	// A machine whose jitter never lets up must still get its copies.
	floor := float64(leastRate)
	if ceiling < unknownRate {
		floor = max(floor, ceiling/32)
	} else if p.blind = p.blind || p.rate < float64(costOf(thinnestLink, u)); p.blind {
		floor = float64(costOf(blindRate, u))
	}
	p.rate = max(min(p.rate, ceiling), floor)
	p.began, p.target, p.cost, p.samples = now, 0, 0, 0
}

// window bounds the bytes granted to one sender that have not yet arrived. Senders
// that were held up deliver all theirs at once, and that burst queues at the receiver.
func (p *path) window(rate float64) int {
	return chunkFor(rate) + int(rate*min(p.base, 200*time.Millisecond).Seconds())
}
