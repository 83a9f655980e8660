package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node measures how long it keeps others waiting, and sends no packet to do so. For its
// network, each header has the sender's clock, and echoes how late the receiver's own frames
// looked by that clock. The two add up to a round trip, in which the clocks' difference cancels.

const (
	// lagInterval is the time for which a figure is taken.
	lagInterval = 100 * time.Millisecond
	// A series keeps so many figures, for so long.
	lagFigures = 10
	lagMemory  = 3 * time.Second
	// ownRank makes a machine go by its fourth worst figure, which one pause cannot reach.
	ownRank = 4
	// A machine remembers the highest that this has been for one to two peakSpans.
	peakSpan = 15 * time.Second
	// slowestLink, in bytes a second, stands in for a rate that is not stated.
	slowestLink = 1_500_000
	// echoFor is how long a frame's transit is worth echoing.
	echoFor = time.Second
)

// part is what a machine can be slow in.
type part int

const (
	network part = iota
	processor
	disk
	parts
)

func (p part) of(lag *wire.Lag) *time.Duration {
	return [parts]*time.Duration{&lag.Network, &lag.Processor, &lag.Disk}[p]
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

// transit is what is known of the way to a peer and back.
type transit struct {
	// latest is this node's clock when the peer's last frame came, at a time, less the peer's on sending.
	latest cluster.Millis
	at     time.Duration
	// trip is the shortest round trip in the interval of the last one, which a lost packet does not lengthen.
	trip, tripAt time.Duration
	// cellTrip is the slow trip as it was when Peer.trip was measured.
	cellTrip time.Duration
	notice   notice
}

// Time measures a frame from a peer, by this node's wall clock.
func (r *Roster) Time(p *Peer, f *wire.Frame, wall cluster.Millis) {
	if large := r.count(f); large || p == nil {
		return
	}
	t := &p.transit
	t.latest, t.at = wall-f.Wall, r.now
	r.ReadClock(p, f.Wall)
	// A longer one spans an outage, or a step of either clock.
	if out, ok := f.Echo.Transit(); ok && !p.Silent() && t.latest+out < cluster.Millis(mostSuspicionTimeout.Milliseconds()) {
		trip := time.Duration(max(t.latest+out, 1)) * time.Millisecond
		if t.tripAt <= r.lag.since || trip < t.trip {
			t.trip = trip
		}
		t.tripAt = r.now
		r.noteTrip(p, trip)
		r.noteFrame(p, trip)
		r.lag.watchful = r.lag.watchful || trip >= margins[network]
	}
}

// count notes a frame's bytes, and reports whether it is large. Other work queues beside
// a large one, on the link and at the disk, which is no fault of the machine's.
func (r *Roster) count(f *wire.Frame) (large bool) {
	l, size := &r.lag, f.Size()
	if l.bytes += int64(size); size < wire.LargeBytes && !f.Arriving {
		return false
	}
	takes := time.Duration(size) * time.Second / time.Duration(cmp.Or(r.self.LinkRate, slowestLink))
	l.filledUntil = min(max(l.filledUntil, r.now)+takes, r.now+mostSuspicionTimeout)
	return true
}

// Echo fills in the header of a frame that is about to leave.
func (r *Roster) Echo(f *wire.Frame) {
	r.count(f)
	if p := r.byID[f.To]; p != nil && p.transit.at != 0 && r.now-p.transit.at <= echoFor {
		f.Echo = wire.EchoOf(p.transit.latest)
	}
}

// TimeDisk takes in how long the oldest read or write has waited for the disk, or zero.
func (r *Roster) TimeDisk(wait time.Duration) {
	if wait > 0 {
		r.lag.diskBusy = r.now
		r.noteWait(wait, disk)
		r.lag.series[disk].complete(r.now-wait, wait, margins[disk])
	}
}

// timeWaking takes in how late a timer was. An odd one that was on time shows nothing.
func (r *Roster) timeWaking(late time.Duration) {
	if r.measuring() || late >= margins[processor] {
		r.noteWait(max(late, time.Microsecond), processor)
	}
}

func (r *Roster) noteWait(wait time.Duration, of part) {
	l := &r.lag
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
	return nthLongest(waits, n)
}

func nthLongest(waits []time.Duration, n int) time.Duration {
	if n > len(waits) {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)-n]
}

// tripsSince returns a round trip to each machine that is not known to be at fault.
func (r *Roster) tripsSince(since time.Duration, suspect cluster.NodeID) []time.Duration {
	trips := make([]time.Duration, 0, len(r.peers))
	for _, p := range r.peers {
		if p.transit.tripAt > max(since, 0) && !p.Slow && p.ID != suspect {
			trips = append(trips, p.transit.trip)
		}
	}
	return trips
}

// endInterval adds a figure to each series, and returns them. The network's is the round
// trip that most machines had to wait, and two at least, so that it is no one peer's fault.
func (r *Roster) endInterval() (latest wire.Lag) {
	l := &r.lag
	trips := r.tripsSince(l.since, 0)
	l.waits[network] = nthLongest(trips, max(len(trips)/2+1, 2))
	if l.filledUntil > l.since {
		clear(l.waits[:])
	}
	if r.now-l.peaksSince >= peakSpan {
		l.peaks, l.peaksSince = [2][parts]time.Duration{1: l.peaks[0]}, r.now
	}
	for p := range parts {
		*p.of(&latest) = l.waits[p]
		l.series[p].add(r.now, l.waits[p])
		l.peaks[0][p] = max(l.peaks[0][p], l.series[p].worst(ownRank))
	}
	l.rate += (int64(float64(l.bytes)/(r.now-l.since).Seconds()) - l.rate) / 2
	copy(l.rates[1:], l.rates[:])
	l.rates[0] = l.rate
	l.since, l.waits, l.bytes, l.watchful = r.now, [parts]time.Duration{}, 0, false
	l.until = r.now + r.between(lagInterval*3/4, lagInterval*5/4)
	return latest
}

// between varies a time, so that measuring does not fall in step with a pause that repeats.
func (r *Roster) between(least, most time.Duration) time.Duration {
	r.lag.spread += 0x9e3779b9 // the golden ratio, which spreads evenly
	return least + (most-least)*time.Duration(r.lag.spread)>>32
}

// Lag returns this node's figures as it is judged by them.
func (r *Roster) Lag() wire.Lag {
	l := &r.lag
	// The neighbours' counts may be an interval old, so it leaves out its latest.
	sent, lost := l.packets[:max(len(l.packets)-1, 0)].ownFault()
	if l.packets.lossyIntervals() < ownRank {
		lost = 0 // a single burst
	}
	own := wire.Lag{Rate: l.rate, Sent: sent, Lost: lost}
	for p := range parts {
		*p.of(&own) = l.series[p].worst(ownRank)
	}
	return own
}

// lagFor returns the figures that a neighbour is to be judged by. They err on the high side, so that
// a trouble which all share shows in them first.
func (r *Roster) lagFor(asker cluster.NodeID) wire.Lag {
	l := &r.lag
	lag := wire.Lag{Rate: l.rate}
	lag.Sent, lag.Lost = l.packets.sinceFirstLoss().apartFrom(asker)
	// Even an idle machine has round trips from its last watch.
	trips := r.tripsSince(r.now-watchInterval-lagInterval/2, asker)
	lag.Network = nthLongest(trips, len(trips)/4+1)
	for p := range parts {
		// An idle machine starts to measure when asked, which is after the asker's first bad figure.
		const least = ownRank - 1
		if s := l.series[p]; p != network && len(s) >= least && r.now-s[len(s)-least].at <= 2*least*lagInterval {
			*p.of(&lag) = s[max(len(s)-ownRank, 0):].worst(1)
		}
	}
	return lag
}

// withPeaks raises figures to the worst that they have lately been, so that a trouble which goes round is remembered.
func (r *Roster) withPeaks(lag wire.Lag) wire.Lag {
	for p := range parts {
		if wait := p.of(&lag); *wait != 0 {
			*wait = max(*wait, r.lag.peaks[0][p], r.lag.peaks[1][p])
		}
	}
	return lag
}
