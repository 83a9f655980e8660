package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node measures how long it keeps others waiting, from the frames that flow anyway.
// Each header has the sender's clock, and echoes how late the receiver's own frames looked
// by that clock. The two add up to a round trip, in which the clocks' difference cancels.
// It includes resent packets, and the time that a frame waits for either processor.

const (
	// lagInterval is the time for which a figure is taken.
	lagInterval = 100 * time.Millisecond
	// A series keeps so many figures, for so long.
	lagFigures = 10
	lagMemory  = 3 * time.Second
	// leastTrips is how many an interval needs to show that all was well.
	leastTrips = 24
	// slowestLink, in bytes a second, stands in for a rate that is not stated.
	slowestLink = 1_500_000
	// echoFor is how long a frame's transit is worth echoing.
	echoFor = time.Second
)

// transit is how late a peer's frames look: this node's clock on arrival, less the peer's on sending.
type transit struct {
	// worst is since the last echo. A lost packet holds up a run of frames, and the last is on time.
	latest, worst cluster.Millis
	at            time.Duration
	// trip is the longest round trip in this interval, or zero.
	trip time.Duration
}

// Time measures a frame from a peer, by this node's wall clock.
func (r *Roster) Time(p *Peer, f *wire.Frame, wall cluster.Millis) {
	if large := r.count(f); large || p == nil {
		return
	}
	t := &p.transit
	if t.latest = wall - f.Wall; t.latest > t.worst || r.now-t.at > echoFor {
		t.worst = t.latest
	}
	t.at = r.now
	// A longer one spans an outage, or a step of either clock.
	if out, ok := f.Echo.Transit(); ok && !p.Silent() && t.latest+out < cluster.Millis(mostPatience.Milliseconds()) {
		t.trip = max(t.trip, time.Duration(max(t.latest+out, 1))*time.Millisecond)
		r.lag.trips++
		r.lag.sinceProbe++
		r.noteWait(t.trip, network)
	}
}

// count notes a frame's bytes, and reports whether it is large. Other frames queue beside
// a large one, which is no fault of the machine's.
func (r *Roster) count(f *wire.Frame) (large bool) {
	l, size := &r.lag, f.Size()
	if l.bytes += int64(size); size < wire.LargeBytes && !f.Arriving {
		return false
	}
	takes := time.Duration(size) * time.Second / time.Duration(cmp.Or(r.self.LinkRate, slowestLink))
	l.filledUntil = min(max(l.filledUntil, r.now)+takes, r.now+mostPatience)
	return true
}

// Echo fills in the header of a frame that is about to leave.
func (r *Roster) Echo(f *wire.Frame) {
	r.count(f)
	if p := r.byID[f.To]; p != nil && p.transit.at != 0 && r.now-p.transit.at <= echoFor {
		f.Echo, p.transit.worst = wire.EchoOf(p.transit.worst), p.transit.latest
	}
}

// TimeDisk takes in how long the oldest read or write has waited for the disk, or zero.
func (r *Roster) TimeDisk(wait time.Duration) {
	if wait > 0 {
		r.lag.disk, r.lag.diskBusy = max(r.lag.disk, wait), r.now
	}
	r.noteWait(wait, disk)
}

// noteWait has an idle node wake to end an interval that may be a bad one.
func (r *Roster) noteWait(wait time.Duration, of part) {
	if wait >= margins[of] {
		r.lag.watchful = true
	}
}

// part is what a machine can be slow in. The network includes the processors.
type part int

const (
	network part = iota
	disk
	parts
)

// lag is a node's figures of itself.
type lag struct {
	// These are of the interval that began at since.
	since, until time.Duration
	disk         time.Duration
	bytes        int64
	trips        int
	// watchful means that it must end on time.
	watchful bool

	// spread is the state of about.
	spread uint32
	// filledUntil is how long large messages may fill the link.
	filledUntil time.Duration
	// diskBusy is when the disk was last seen at work.
	diskBusy time.Duration
	// sinceProbe counts the round trips since the last probe.
	sinceProbe int
	series     [parts]series
	packets    packets
	// rate is the bytes a second of frames, in and out, smoothed.
	rate int64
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

// endInterval adds a figure to each series, and returns them. The network's is a round
// trip that several machines had to wait, so that it is no one peer's fault, and one in this
// zone too, so that it is not the distance. The former alone is several.
func (r *Roster) endInterval() (latest wire.Lag, several time.Duration) {
	var home time.Duration
	trips := make([]time.Duration, 0, 64)
	for _, p := range r.peers {
		if p.Zone == r.self.Zone {
			home = max(home, p.transit.trip)
		}
		if p.transit.trip > 0 && !p.Slow {
			trips = append(trips, p.transit.trip)
		}
		p.transit.trip = 0
	}
	l := &r.lag
	several = nthLongest(trips, min(max(len(trips), 2), 3+len(trips)/32))
	if l.filledUntil > l.since {
		several = 0
	}
	l.rate += (int64(float64(l.bytes)/(r.now-l.since).Seconds()) - l.rate) / 2
	latest = wire.Lag{Network: min(several, home), Disk: l.disk, Rate: l.rate}
	if l.trips >= leastTrips || latest.Network >= margins[network] {
		l.series[network].add(r.now, latest.Network)
	} else {
		l.series[network].add(r.now, 0)
	}
	l.series[disk].add(r.now, latest.Disk)
	l.since, l.disk, l.bytes, l.trips, l.watchful = r.now, 0, 0, 0, false
	l.until = r.now + r.about(lagInterval)
	return latest, several
}

// about adds or takes up to a quarter, so that measuring does not fall in step with a pause that repeats.
func (r *Roster) about(d time.Duration) time.Duration {
	r.lag.spread += 0x9e3779b9 // the golden ratio, which spreads evenly
	return d*3/4 + d/2*time.Duration(r.lag.spread)>>32
}

// Lag returns this node's figures as it is judged by them.
func (r *Roster) Lag() wire.Lag {
	l := &r.lag
	// The neighbours' counts may be an interval old, and a trouble that all share must show in theirs first.
	sent, lost, intervals := l.packets[:max(len(l.packets)-1, 0)].total()
	if intervals < ownRank {
		lost = 0 // a single burst
	}
	return wire.Lag{Network: l.series[network].worst(ownRank), Disk: l.series[disk].worst(ownRank), Rate: l.rate, Sent: sent, Lost: lost}
}

// lagForNeighbour returns its figures as others are judged by them.
func (r *Roster) lagForNeighbour() wire.Lag {
	recent := func(s series) time.Duration {
		// An idle neighbour starts to measure when asked, which is after the first bad figure.
		const least = ownRank - 1
		if len(s) < least || r.now-s[len(s)-least].at > 2*least*lagInterval {
			return 0
		}
		return max(s.worst(neighbourRank), s[max(len(s)-ownRank, 0):].worst(1))
	}
	sent, lost, _ := r.lag.packets.sinceFirstLoss().total()
	return wire.Lag{Network: recent(r.lag.series[network]), Disk: recent(r.lag.series[disk]), Rate: r.lag.rate, Sent: sent, Lost: lost}
}
