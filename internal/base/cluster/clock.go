package cluster

import (
	"slices"
	"time"
)

// Millis is a wall-clock time in milliseconds since 1970.
type Millis int64

// Add returns the time d after t.
func (t Millis) Add(d time.Duration) Millis { return t + Millis(d.Milliseconds()) }

// Sub returns the time from u to t.
func (t Millis) Sub(u Millis) time.Duration { return time.Duration(t-u) * time.Millisecond }

// Now is one reading of a process's two clocks. Drivers pass it to the state
// machines, which never read a clock themselves.
type Now struct {
	// Mono never goes back and is above zero. All timeouts use it.
	Mono time.Duration
	// Wall is the machine's own opinion, and may jump either way.
	Wall Millis
}

// clockPeers is how many peers have a say in the agreed time.
const clockPeers = 6

// Peers' readings trail by the delay of their frames, so a clock that is at most
// clockSlack ahead of the median is believed.
const (
	clockSlack = 50 * time.Millisecond
	// These bound how far a clock that drifts can lengthen a lifetime.
	vouchedFor, longestDelay = 10 * time.Minute, 30 * time.Second
	// leastVouchers keeps a pair of wrong clocks from vouching for each other.
	leastVouchers = 4
)

// Clock estimates the time that the cluster agrees on: the median of this
// machine's wall clock and those of a few peers. One clock that jumps therefore
// expires nothing. The zero value is ready for use.
type Clock struct {
	samples []clockSample
	// vouched is when our clock was last within clockSlack of the median.
	vouched Now
}

type clockSample struct {
	peer   NodeID
	offset Millis // the peer's wall clock less our monotonic one
	heard  time.Duration
}

// Observe notes the wall clock that a peer put on a frame.
func (c *Clock) Observe(now Now, peer NodeID, wall Millis) {
	sample := clockSample{peer, wall.Add(-now.Mono), now.Mono}
	stalest := 0
	for i, s := range c.samples {
		if s.peer == peer {
			c.samples[i] = sample
			return
		}
		if s.heard < c.samples[stalest].heard {
			stalest = i
		}
	}
	if len(c.samples) < clockPeers {
		c.samples = append(c.samples, sample)
	} else {
		c.samples[stalest] = sample
	}
}

// Time returns the agreed time. On a tie it takes the earlier reading, since
// late expiry does less harm than early expiry.
func (c *Clock) Time(now Now) Millis {
	readings := append(make([]Millis, 0, clockPeers+1), now.Wall)
	for _, s := range c.samples {
		readings = append(readings, s.offset.Add(now.Mono))
	}
	slices.Sort(readings)
	median := readings[(len(readings)-1)/2]
	if now.Wall.Sub(median).Abs() > clockSlack {
		return median
	}
	if len(c.samples) >= leastVouchers {
		c.vouched = now
	}
	return max(now.Wall, median)
}

// Start returns the time from which to count a lifetime, given the agreed time.
// Under overload that trails by more than clockSlack, and lifetimes would end
// early. So they start by our own clock if it agreed lately and has not jumped
// since. It may have drifted, which is why it never decides that one has ended.
func (c *Clock) Start(now Now, agreed Millis) Millis {
	if now.Wall.Sub(agreed) <= longestDelay && c.steady(now) {
		return max(now.Wall, agreed)
	}
	return agreed
}

// steady reports whether our clock has kept pace since peers vouched for it.
func (c *Clock) steady(now Now) bool {
	elapsed := now.Mono - c.vouched.Mono
	return c.vouched != Now{} && elapsed <= vouchedFor && now.Wall.Sub(c.vouched.Wall) <= elapsed+clockSlack
}

// Earliest returns the earlier of two times, where zero is never.
func Earliest(a, b Millis) Millis {
	if a == 0 || (b != 0 && b < a) {
		return b
	}
	return a
}
