package slowness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/stat"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A node measures how long it keeps others waiting, from the frames that come anyway.

const (
	// lagInterval is the time for which a figure is taken.
	lagInterval = 100 * time.Millisecond
	// A series keeps so many figures, for so long.
	lagFigures = 10
	lagMemory  = 3 * time.Second
	// ownRank makes a machine go by its fourth worst figure, which one pause cannot reach.
	ownRank = 4
	// The network's figure takes round trips to leastTrips machines.
	leastTrips = 2
	// A machine remembers the highest that this has been for one to two peakSpans.
	peakSpan = 15 * time.Second
	// slowestLink, in bytes a second, stands in for a rate that is not stated.
	slowestLink = 1_500_000
)

// part is what a machine can be slow in.
type part int

const (
	network part = iota
	disk
	parts
)

func (p part) of(lag *wire.Lag) *time.Duration {
	return [parts]*time.Duration{&lag.Network, &lag.Disk}[p]
}

// lag is a node's figures of itself.
type lag struct {
	// These are of the interval that began at since.
	since, until time.Duration
	waits        [parts]time.Duration
	bytes        int64
	// watchful means that it must end on time.
	watchful bool

	// spread is the state of between.
	spread uint32
	// filledUntil is how long large messages may fill the link.
	filledUntil time.Duration
	// diskBusy is when the disk was last seen at work.
	diskBusy time.Duration
	series   [parts]series
	packets  packets
	// peaks are of the peakSpan that began at peaksSince, and of the one before.
	peaks      [2][parts]time.Duration
	peaksSince time.Duration
	// rate is the bytes a second of frames, in and out, smoothed.
	rate int64
	// rates are its latest values. A verdict ranks them as it does waits: a machine takes in less while it is starved.
	rates [lagFigures]int64
}

// NoteTrip takes in a round trip that a frame from a machine has shown.
func (j *Judge) NoteTrip(id cluster.NodeID, trip time.Duration) {
	trip = max(trip-2*j.Excused, min(trip, time.Microsecond))
	p := j.peer(id)
	if p.tripAt <= j.lag.since || trip < p.trip {
		p.trip = trip
	}
	p.tripAt, j.lag.watchful = j.now, j.lag.watchful || trip >= margins[network]
}

// Count notes the bytes of a frame that comes or goes, and reports whether it is large. Other work queues beside
// a large one, on the link and at the disk, which is no fault of the machine's.
func (j *Judge) Count(f *wire.Frame) (large bool) {
	l, size := &j.lag, f.Size()
	if l.bytes += int64(size); size < wire.LargeBytes && !f.Arriving {
		return false
	}
	takes := time.Duration(size) * time.Second / time.Duration(cmp.Or(j.self.LinkRate, slowestLink))
	l.filledUntil = min(max(l.filledUntil, j.now)+takes, j.now+roster.MostSuspicionTimeout)
	return true
}

// TimeDisk takes in how long the oldest read or write has waited for the disk, or zero.
func (j *Judge) TimeDisk(wait time.Duration) {
	if wait > 0 {
		wait = max(wait-j.stalls.within(wait, j.now), time.Microsecond)
		j.lag.diskBusy = j.now
		j.noteWait(wait, disk)
		j.lag.series[disk].complete(j.now-wait, wait, margins[disk])
	}
}

func (j *Judge) noteWait(wait time.Duration, of part) {
	l := &j.lag
	l.waits[of], l.watchful = max(l.waits[of], wait), l.watchful || wait >= margins[of]
}

// series is the latest figures of one part, oldest first.
type series []figure

type figure struct{ at, wait time.Duration }

func (s *series) add(now, wait time.Duration) {
	if wait > 0 {
		*s = append(*s, figure{now, wait})
	}
	for len(*s) > lagFigures || (len(*s) > 0 && now-(*s)[0].at > lagMemory) {
		*s = slices.Delete(*s, 0, 1)
	}
}

// complete gives the full length of a wait that began at a time to the figures that caught only its start.
// Those under the margin stay, so that a pause spoils no more figures than it was felt in.
func (s series) complete(began, wait, margin time.Duration) {
	for i := len(s) - 1; i >= 0 && s[i].at-began >= margin; i-- {
		s[i].wait = max(s[i].wait, wait)
	}
}

// worst returns the nth longest wait, or zero if there are too few.
func (s series) worst(n int) time.Duration {
	waits := make([]time.Duration, 0, lagFigures)
	for _, f := range s {
		waits = append(waits, f.wait)
	}
	return stat.NthLongest(waits, n)
}

// tripsSince returns a round trip to each machine that is not known to be at fault.
func (j *Judge) tripsSince(since time.Duration, suspect cluster.NodeID) []time.Duration {
	trips := make([]time.Duration, 0, len(j.roster.Peers()))
	for _, p := range j.roster.Peers() {
		if t := j.known[p.ID]; t != nil && t.tripAt > max(since, 0) && !p.Slow && p.ID != suspect {
			trips = append(trips, t.trip)
		}
	}
	return trips
}

// endInterval adds a figure to each series, and returns them. The network's is the round
// trip that most machines had to wait, and two at least, so that it is no one peer's fault.
func (j *Judge) endInterval() (latest wire.Lag) {
	l := &j.lag
	trips := j.tripsSince(l.since, 0)
	l.waits[network] = stat.NthLongest(trips, max(len(trips)/2+1, leastTrips))
	if l.filledUntil > l.since {
		clear(l.waits[:])
	}
	if j.now-l.peaksSince >= peakSpan {
		l.peaks, l.peaksSince = [2][parts]time.Duration{1: l.peaks[0]}, j.now
		maps.DeleteFunc(j.known, func(id cluster.NodeID, _ *peer) bool { return j.roster.Get(id) == nil })
	}
	for p := range parts {
		*p.of(&latest) = l.waits[p]
		l.series[p].add(j.now, l.waits[p])
		l.peaks[0][p] = max(l.peaks[0][p], l.series[p].worst(ownRank))
	}
	l.rate += (int64(float64(l.bytes)/(j.now-l.since).Seconds()) - l.rate) / 2
	copy(l.rates[1:], l.rates[:])
	l.rates[0] = l.rate
	l.since, l.waits, l.bytes, l.watchful = j.now, [parts]time.Duration{}, 0, false
	l.until = j.now + j.between(lagInterval*3/4, lagInterval*5/4)
	return latest
}

// between varies a time, so that measuring does not fall in step with a pause that repeats.
func (j *Judge) between(least, most time.Duration) time.Duration {
	j.lag.spread += 0x9e3779b9 // the golden ratio, which spreads evenly
	return least + (most-least)*time.Duration(j.lag.spread)>>32
}

// Lag returns this node's figures as it is judged by them.
func (j *Judge) Lag() wire.Lag {
	l := &j.lag
	// The neighbours' counts may be an interval old, so it leaves out its latest.
	sent, lost := l.packets[:max(len(l.packets)-1, 0)].ownFault()
	if l.packets.lossyIntervals() < ownRank {
		lost = 0 // a single burst
	}
	own := wire.Lag{Rate: l.rate, Sent: sent, Lost: lost, Stalled: j.stalls.own(j.now)}
	for p := range parts {
		*p.of(&own) = l.series[p].worst(ownRank)
	}
	return own
}

// lagFor returns the figures that a neighbour is to be judged by. They err on the high side, so that
// a trouble which all share shows in them first.
func (j *Judge) lagFor(asker cluster.NodeID) wire.Lag {
	l := &j.lag
	lag := wire.Lag{Rate: l.rate}
	lag.Sent, lag.Lost = l.packets.sinceFirstLoss().apartFrom(asker)
	// Even an idle machine has round trips from its last watch.
	trips := j.tripsSince(j.now-roster.WatchInterval-lagInterval/2, asker)
	lag.Network = stat.NthLongest(trips, len(trips)/4+1)
	for p := range parts {
		// An idle machine starts to measure when asked, which is after the asker's first bad figure.
		const least = ownRank - 1
		if s := l.series[p]; p != network && len(s) >= least && j.now-s[len(s)-least].at <= 2*least*lagInterval {
			*p.of(&lag) = s[max(len(s)-ownRank, 0):].worst(1)
		}
	}
	return lag
}

// withPeaks raises figures to the worst that they have lately been, so that a trouble which goes round is remembered.
func (j *Judge) withPeaks(lag wire.Lag) wire.Lag {
	for p := range parts {
		if wait := p.of(&lag); *wait != 0 {
			*wait = max(*wait, j.lag.peaks[0][p], j.lag.peaks[1][p])
		}
	}
	return lag
}
