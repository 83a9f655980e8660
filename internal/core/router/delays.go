package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/stat"
	"github.com/spotkv/spotkv/internal/core/router/admission"
)

// A router's one measure of a cell is the round trips to its nodes, less the time that they worked
// on the request (wire.Stamp). The window, the hedges and the suspicion timeout all follow it.

const (
	// The medians are over a round's latest trip to each of up to sampledNodes. Each node counts
	// once, so that a hot shard or a slow machine does not pass for the cell.
	sampledNodes = 15
	sampleLife   = time.Second
	// A round ends after half as many answers as nodes have answered within sampleLife, or after longestRound.
	longestRound = admission.LongestRound

	// A path may really have lengthened, so the least trip to a node rises by one part in
	// pathDrift of the time that passes, up to longestDrift.
	pathDrift    = 4000
	longestDrift = 100 * time.Millisecond

	leastSuspicionTimeout = 80 * time.Millisecond
	mostSuspicionTimeout  = 600 * time.Millisecond
	// Between those it is suspicionTrips of the median round trip, or twice the longest of late.
	suspicionTrips = 10
	// A stretched suspicion timeout shrinks by one part in suspicionDecay of the time that passes.
	suspicionDecay = 16
)

// delays follows how promptly a cell's nodes answer.
type delays struct {
	samples [sampledNodes]sample
	// trip is the median round trip, and queueing the upper quartile of what trips took beyond their node's least.
	// A full link to one zone delays only a third of them.
	trip, queueing time.Duration
	// round is the same for the window. It leaves out the trips that were silenced, unless all were.
	round admission.Round
	// The medians date from weighed, and wait for so many more samples.
	weighed time.Duration
	awaited int
	// slowest are the two nodes whose late answers call for the longest suspicion timeouts.
	slowest [2]stretch
	// asked is when the latest question was sent that has been answered.
	asked time.Duration
}

type sample struct {
	node               cluster.NodeID
	at, trip, queueing time.Duration
	// silenced means that it was spent mostly in a silence of all nodes: see stalls.go.
	silenced bool
}

// stretch is a suspicion timeout that will have shrunk to nothing at a time.
type stretch struct {
	node  cluster.NodeID
	until time.Duration
}

// path is the least round trip to a node, as of a time.
type path struct{ least, at time.Duration }

// queueing takes in a trip, and returns how much of it was spent in queues.
func (p *path) queueing(trip, now time.Duration) time.Duration {
	if p.at == 0 {
		p.least = trip
	}
	drifted := max(p.least, min(p.least+(now-p.at)/pathDrift, longestDrift))
	p.least, p.at = min(trip, drifted), now
	return trip - p.least
}

// advance forgets medians that no sample supports any longer.
func (d *delays) advance(now time.Duration) {
	if now-d.weighed >= sampleLife {
		d.trip, d.queueing = 0, 0
	}
}

// observe takes in a round trip, and reports whether the medians are new.
func (d *delays) observe(s sample) bool {
	now, trip := s.at, s.trip
	d.noteTail(s.node, trip, now)
	place := 0
	for i := range d.samples {
		if d.samples[i].node == s.node {
			place = i
			break
		} else if d.samples[i].at < d.samples[place].at {
			place = i
		}
	}
	d.samples[place] = s
	// Only a later question shows the effect of what was done about the last medians.
	if now-trip >= d.weighed {
		d.awaited--
	}
	if since := now - d.weighed; since < time.Millisecond || (d.awaited > 0 && since < longestRound) {
		return false
	}
	d.weigh(now)
	return true
}

func (d *delays) weigh(now time.Duration) {
	trips, queueing := make([]time.Duration, 0, sampledNodes), make([]time.Duration, 0, sampledNodes)
	answering := 0
	heard := make([]time.Duration, 0, sampledNodes)
	for _, s := range d.samples {
		if s.node != 0 && now-s.at < sampleLife {
			answering++
		}
		if s.at > max(d.weighed, now-longestRound) {
			trips, queueing = append(trips, s.trip), append(queueing, s.queueing)
			if !s.silenced {
				heard = append(heard, s.queueing)
			}
		}
	}
	silenced := 2*len(heard) <= len(queueing)
	if len(heard) == 0 {
		heard = append(heard, queueing...)
	}
	slices.Sort(heard)
	d.round = admission.Round{Delay: heard[(len(heard)-1)*3/4], Silenced: silenced}
	slices.Sort(trips)
	slices.Sort(queueing)
	middle, upper := (len(trips)-1)/2, (len(trips)-1)*3/4
	d.trip, d.queueing, d.weighed, d.awaited = trips[middle], queueing[upper], now, (answering+1)/2
}

// noteTail stretches the suspicion timeout to cover a trip with room to spare. A trip that no
// timeout would have covered was an outage, and says nothing of the load.
func (d *delays) noteTail(node cluster.NodeID, trip, now time.Duration) {
	if trip > 2*mostSuspicionTimeout {
		return
	}
	late := stretch{node, now + suspicionDecay*min(2*trip, mostSuspicionTimeout)}
	switch first, second := &d.slowest[0], &d.slowest[1]; {
	case node == first.node:
		first.until = max(first.until, late.until)
	case late.until > first.until:
		*first, *second = late, *first
	case late.until > second.until:
		*second = late
	}
}

// suspicionTimeout is how long a node that owes an answer may send nothing. It takes two
// slow nodes to stretch it, since one may just have been paused.
func (d *delays) suspicionTimeout(now time.Duration) time.Duration {
	return max(leastSuspicionTimeout, min(suspicionTrips*d.trip, mostSuspicionTimeout), d.tail(now))
}

// tail is twice the longest round trip that two nodes have taken of late.
func (d *delays) tail(now time.Duration) time.Duration {
	return (d.slowest[1].until - now) / suspicionDecay
}

// secondTryAfter returns how long a call waits before a hedge or a roll call. Queues at only a quarter of the
// nodes do not move the median, but a second try would lengthen those very queues. So the call gets time for them too.
func (d *delays) secondTryAfter(p *stat.Patience) time.Duration {
	const queuesInCall = 4
	return p.Wait(d.trip) + queuesInCall*d.queueing
}

// congested reports whether the cell has more work than it can do promptly.
func (d *delays) congested() bool { return d.queueing > admission.TargetQueueing }
