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
	// Slept is how long the machine knows that it was suspended, which Mono misses, from any fixed origin.
	Slept time.Duration
}

// steady returns the hardware's own count, which no time daemon speeds up.
func (n Now) steady() time.Duration { return n.Mono - n.Slewed }

const (
	// A peer's reading is fresh for readingLife.
	readingLife = 5 * time.Second
	// The sample keeps leastPeers readings however old they are. It takes no more than
	// mostPeers, or than the cell has machines.
	leastPeers, mostPeers = 4, 128
	// Readings trail by the delay of their frames, so a clock that is at most
	// clockSlack ahead of the others is believed.
	clockSlack = 50 * time.Millisecond
	// holdover is how long a time that the peers once bore out outweighs their later,
	// lower readings. A quartz oscillator is off by under 60 ms in that time.
	holdover = 10 * time.Minute
	// tallyEvery spaces the sorting of readings while none of them changes much.
	tallyEvery = 100 * time.Millisecond
)

// Clock estimates the agreed time: a time that has surely come, as long as most
// clocks are right.
//
// On a node (see SetCell) that time runs on by the hardware's count, and only fresh
// readings from a majority of the cell move it. A gateway expires no key, so it goes by
// its sample: the median of its own wall clock and those of the peers heard lately.
//
// Late frames drag either back, so the time does not fall behind what it once was
// plus the time since, unless our own clock does too. The zero value is a gateway's.
type Clock struct {
	// readings is in order of peer. All times below are offsets: a wall time less our steady count.
	readings []reading
	// sample has the offsets of all readings in rising order, and fresh those of the fresh ones.
	sample, fresh []Millis
	// tallyAt is when to sort them again.
	tallyAt time.Duration

	// cell is how many machines have a say, this one included. It is zero on a gateway.
	cell int
	// agreed is where a majority last put the time. Until one has settled it, it is only a lower bound.
	agreed  Millis
	settled bool
	// disputed means that the sample says otherwise.
	disputed bool

	// held is the highest that the time has been, which counts until heldUntil.
	held      Millis
	heldUntil time.Duration
	// unjumped is as much of held as is not owed to a jump. Clocks that are mended after one, all but ours, look just like late frames.
	unjumped Millis
	// own is our wall clock's last offset, and doubtedUntil a holdover after it last jumped ahead.
	own          Millis
	doubtedUntil time.Duration

	ceiling ceiling
}

// reading is what a peer's clock said.
type reading struct {
	peer   NodeID
	offset Millis
	heard  time.Duration
}

// SetCell makes this a node's clock, and says how many machines its cell has. Those
// that do not answer count too, or a few that are cut off would be a majority.
func (c *Clock) SetCell(machines int) { c.cell = max(machines, ReplicationFactor) }

func (c *Clock) find(peer NodeID) (at int, known bool) {
	return slices.BinarySearchFunc(c.readings, peer, func(r reading, id NodeID) int { return cmp.Compare(r.peer, id) })
}

// Observe notes the wall clock that a peer put on a frame.
func (c *Clock) Observe(now Now, peer NodeID, wall Millis) {
	r := reading{peer, wall.Add(-now.steady()), now.Mono}
	switch at, known := c.find(peer); {
	case known:
		if old := c.readings[at]; r.offset.Sub(old.offset).Abs() > clockSlack || now.Mono-old.heard > readingLife {
			c.tallyAt = 0
		}
		c.readings[at] = r
	case len(c.readings) < max(mostPeers, c.cell):
		c.readings, c.tallyAt = slices.Insert(c.readings, at, r), 0
	}
}

// Learn takes a time that Expiry once returned, here or on another node. A node
// that has yet to hear a majority runs on from the latest of them.
func (c *Clock) Learn(now Now, expiry Millis) {
	if !c.settled {
		c.agreed = max(c.agreed, expiry.Add(-now.steady()))
	}
	c.ceiling.learn(now, expiry)
	c.ceiling.peak = max(c.ceiling.peak, expiry)
}

// Settled reports whether a majority of the cell has ever been heard.
func (c *Clock) Settled() bool { return c.settled }

// InDoubt reports whether the node should ask its cell for readings. In a large or
// idle cell it hears no majority otherwise.
func (c *Clock) InDoubt() bool { return !c.settled || c.disputed }

// NeedsAnswers reports whether readings will not do: peers must say by which time they expire keys.
func (c *Clock) NeedsAnswers() bool { return !c.settled || !c.ceiling.known || c.ceiling.held > 0 }

// Lacks reports whether a peer has no reading that will still be fresh when others answer.
func (c *Clock) Lacks(now Now, peer NodeID) bool {
	at, known := c.find(peer)
	return !known || now.Mono-c.readings[at].heard > readingLife/2
}

// SharedWith returns the time that both our own wall clock and a peer's have reached, or zero if the peer has not been heard.
func (c *Clock) SharedWith(now Now, peer NodeID) Millis {
	at, known := c.find(peer)
	if !known {
		return 0
	}
	return min(now.Wall, c.readings[at].offset.Add(now.steady()))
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
	c.sample, c.fresh = c.sample[:0], c.fresh[:0]
	for _, r := range c.readings {
		c.sample = append(c.sample, r.offset)
		if now.Mono-r.heard <= readingLife {
			c.fresh = append(c.fresh, r.offset)
		}
	}
	slices.Sort(c.sample)
	slices.Sort(c.fresh)
}

// ranked returns the offset that has so many below it, among ours and the sorted others.
func ranked(others []Millis, own Millis, below int) Millis {
	switch at, _ := slices.BinarySearch(others, own); {
	case below < at:
		return others[below]
	case below > at:
		return others[below-1]
	}
	return own
}

// median returns the highest offset that most of the sample has reached, ours included.
// Until leastPeers have been heard, those missing count as behind.
func (c *Clock) median(own Millis) Millis {
	return ranked(c.sample, own, max(len(c.sample)-max(len(c.sample)+1, leastPeers)/2, 0))
}

// followMajority moves the time up to what a majority of the cell has reached, or down
// to what a majority has not passed. Any majority has a right clock in it, so
// neither move goes beyond the right clocks.
func (c *Clock) followMajority(own Millis) {
	if heard, majority := len(c.fresh)+1, c.cell/2+1; heard >= majority {
		reached, notPassed := ranked(c.fresh, own, heard-majority), ranked(c.fresh, own, majority-1)
		c.agreed, c.settled = min(max(c.agreed, reached), notPassed), true
	}
}

// mostHaveReached reports whether fresh readings of a majority of the cell show a time. The agreed time may rest on older ones.
func (c *Clock) mostHaveReached(now Now, t Millis) bool {
	spare := len(c.fresh) - c.cell/2
	return spare >= 0 && ranked(c.fresh, now.Wall.Add(-now.steady()), spare).Add(now.steady()) >= t
}

// Time returns the agreed time. On a node that has yet to hear a majority it is only the sample's, and after a mended
// jump it may be our own clock's. That will do to act on a deadline, but not for expiry or to outlive a notice: see Reached.
func (c *Clock) Time(now Now) Millis {
	agreed, unjumped := c.estimate(now)
	if c.cell == 0 {
		return unjumped // lifetimes start at a gateway's
	}
	return agreed
}

// estimate returns the time as held and unjumped each hold it up.
func (c *Clock) estimate(now Now) (agreed, unjumped Millis) {
	if now.Mono >= c.tallyAt {
		c.tally(now)
	}
	own := now.Wall.Add(-now.steady())
	heard, borneOut := c.median(own), len(c.sample) >= leastPeers
	if c.cell > 0 {
		c.followMajority(own)
		c.disputed = heard.Sub(c.agreed).Abs() > clockSlack
		if borneOut = c.settled; c.settled {
			heard = c.agreed
		}
	}
	if own.Sub(heard) <= clockSlack {
		heard = max(own, heard)
	}
	if c.own != 0 && own.Sub(c.own) > clockSlack {
		c.doubtedUntil = now.Mono + holdover
	}
	c.own, agreed, unjumped = own, heard, heard
	if now.Mono < c.heldUntil {
		agreed = max(heard, min(own, c.held))
		if c.ceiling.known || c.unjumped.Sub(heard) <= mostOwed {
			unjumped = max(heard, min(agreed, c.unjumped))
		}
	}
	if borneOut && agreed.Sub(heard) <= clockSlack {
		c.held, c.unjumped, c.heldUntil = agreed, c.withoutJumps(now, agreed), now.Mono+holdover
	}
	return agreed.Add(now.steady()), unjumped.Add(now.steady())
}

// withoutJumps returns as much of an offset as is not owed to a jump. Without a ceiling, only our own clock tells of one.
func (c *Clock) withoutJumps(now Now, offset Millis) Millis {
	switch top := c.ceiling.offset.Add(now.Slept); {
	case c.ceiling.known && offset > top:
		return top.Add(-BelievedJump)
	case c.ceiling.known:
		return offset
	case now.Mono < c.doubtedUntil, c.own.Sub(offset) > clockSlack: // a clock that is ahead vouches for nothing
		return min(offset, c.unjumped)
	}
	return min(offset, c.own) // the others may have jumped first
}

// Reached returns the time by which a node judges the deadlines of reads. No minority of its cell's
// clocks can make it early. It is Time, once a majority has been heard, but for a mended jump.
func (c *Clock) Reached(now Now) Millis {
	_, t := c.estimate(now)
	if !c.settled {
		return min(t, c.agreed.Add(now.steady()))
	}
	return t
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
