package cluster

import (
	"cmp"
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
	// Slewed is how far a time daemon has moved Mono ahead of the hardware's count,
	// from any fixed origin. A process that decides no expiry leaves it zero.
	Slewed time.Duration
}

// steady returns the hardware's own count, which no time daemon speeds up.
func (n Now) steady() time.Duration { return n.Mono - n.Slewed }

const (
	// A peer's reading has a say for readingLife, unless that would leave fewer than
	// leastPeers. Readings from more than mostPeers add nothing but work.
	readingLife           = 5 * time.Second
	leastPeers, mostPeers = 4, 128
	// Readings trail by the delay of their frames, so a clock that is at most
	// clockSlack ahead of their median is believed.
	clockSlack = 50 * time.Millisecond
	// holdover is how long a time that the peers once bore out is carried forward
	// without them. A quartz oscillator is off by under 60 ms in that time.
	holdover = 10 * time.Minute
	// tallyEvery spaces the sorting of readings while none of them changes much.
	tallyEvery = 100 * time.Millisecond
)

// Clock estimates the agreed time: a time that has surely come, as long as most
// clocks are right. It is the median of this machine's wall clock and the latest
// readings of its peers'. Late frames drag that median back, so it does not fall
// behind what it once was plus the time since, unless our own clock does too.
// The zero value is ready for use.
type Clock struct {
	// readings is in order of peer, and offsets has their offsets in rising order.
	readings []reading
	offsets  []Millis
	// tallyAt is when to sort them again.
	tallyAt time.Duration
	// held is the highest offset of the agreed time, which counts until heldUntil.
	held      Millis
	heldUntil time.Duration
}

// reading is what a peer's clock said. An offset is a wall time less our steady count.
type reading struct {
	peer   NodeID
	offset Millis
	heard  time.Duration
}

// Observe notes the wall clock that a peer put on a frame.
func (c *Clock) Observe(now Now, peer NodeID, wall Millis) {
	r := reading{peer, wall.Add(-now.steady()), now.Mono}
	at, known := slices.BinarySearchFunc(c.readings, peer, func(r reading, id NodeID) int { return cmp.Compare(r.peer, id) })
	switch {
	case known:
		if r.offset.Sub(c.readings[at].offset).Abs() > clockSlack {
			c.tallyAt = 0
		}
		c.readings[at] = r
	case len(c.readings) < mostPeers:
		c.readings, c.tallyAt = slices.Insert(c.readings, at, r), 0
	}
}

// tally forgets the peers that have fallen silent, and sorts the rest.
func (c *Clock) tally(now Now) {
	c.tallyAt = now.Mono + tallyEvery
	for len(c.readings) > leastPeers {
		stalest := slices.MinFunc(c.readings, func(a, b reading) int { return cmp.Compare(a.heard, b.heard) })
		if now.Mono-stalest.heard <= readingLife {
			break
		}
		c.readings = slices.DeleteFunc(c.readings, func(r reading) bool { return r.peer == stalest.peer })
	}
	c.offsets = c.offsets[:0]
	for _, r := range c.readings {
		c.offsets = append(c.offsets, r.offset)
	}
	slices.Sort(c.offsets)
}

// median returns the highest offset that most clocks have reached, ours among them.
// Until leastPeers have been heard, those missing count as behind.
func (c *Clock) median(own Millis) Millis {
	rank := max(len(c.offsets)-max(len(c.offsets)+1, leastPeers)/2, 0)
	switch at, _ := slices.BinarySearch(c.offsets, own); {
	case rank < at:
		return c.offsets[rank]
	case rank > at:
		return c.offsets[rank-1]
	}
	return own
}

// Time returns the agreed time.
func (c *Clock) Time(now Now) Millis {
	if now.Mono >= c.tallyAt {
		c.tally(now)
	}
	own := now.Wall.Add(-now.steady())
	heard := c.median(own)
	if own.Sub(heard) <= clockSlack {
		heard = max(own, heard)
	}
	agreed := heard
	if now.Mono < c.heldUntil {
		agreed = max(heard, min(own, c.held))
	}
	if len(c.offsets) >= leastPeers && agreed.Sub(heard) <= clockSlack {
		c.held, c.heldUntil = agreed, now.Mono+holdover
	}
	return agreed.Add(now.steady())
}

// LifetimeStart returns a time that is not before a client sent a write, for a
// lifetime to count from. The agreed time will not do: a machine that wakes from
// a suspend has only old readings. It takes the gateway's agreed time, or the time
// that the gateway's wall clock and ours have both reached, so that no one clock
// lengthens a lifetime either.
func LifetimeStart(gatewayAgreed, gatewayWall, ownWall Millis) Millis {
	return max(gatewayAgreed, min(gatewayWall, ownWall))
}

// Earliest returns the earlier of two times, where zero is never.
func Earliest(a, b Millis) Millis {
	if a == 0 || (b != 0 && b < a) {
		return b
	}
	return a
}
