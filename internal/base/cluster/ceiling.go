package cluster

import (
	"slices"
	"time"
)

const (
	// believedJump is how far most clocks may jump ahead and be believed at once.
	believedJump = time.Second
	// The ceiling moves by a millisecond in creepEvery. That is 500 ppm, several times an oscillator's error.
	creepEvery = 2 * time.Second
)

// ceiling keeps keys from expiring by a jump of most clocks. From inside, a bad time source
// looks just like a correction, so only an operator can say which it is: see Trust.
//
// It is a time that runs on by the hardware's count, and keeps to believedJump above the agreed
// time, as far as creeping allows. That count can miss time, as in a paused virtual machine, but
// gains none. So the highest ceiling in a cell is the best, and every node that hears of it takes it.
type ceiling struct {
	// offset is the ceiling less Now.elapsed. Until it is known, it is only a time that has surely come.
	offset Millis
	known  bool
	// owed is the offset of our own wall clock when the clocks were trusted, until the agreed time has come up
	// to it. Late frames hold that time back, and its return is no jump.
	owed Millis
	// blind are the peers that knew none either.
	blind   []NodeID
	creptAt time.Duration
	// held is how far the ceiling was last below the agreed time.
	held time.Duration
}

// elapsed is the hardware's count, with the time that the machine knows it was suspended.
func (n Now) elapsed() time.Duration { return n.steady() + n.Slept }

func (c *ceiling) raise(now Now, to Millis) { c.offset = max(c.offset, to.Add(-now.elapsed())) }

// Expiry returns the time by which a node expires keys. It is Reached, unless most clocks have jumped ahead.
func (c *Clock) Expiry(now Now) Millis {
	reached, top := c.Reached(now), &c.ceiling
	if !top.known && len(top.blind) >= c.cell/2 {
		c.Trust(now) // most of the cell has just started, and nothing but the clocks can tell how long it was down
	}
	if owed := top.owed.Add(now.elapsed()); top.owed != 0 {
		if top.raise(now, min(reached, owed).Add(believedJump)); owed.Sub(reached) <= clockSlack {
			top.owed = 0
		}
	}
	steps := Millis((now.Mono - top.creptAt) / creepEvery)
	top.creptAt += time.Duration(steps) * creepEvery
	if top.known && c.settled {
		top.offset += min(max(reached.Add(believedJump-now.elapsed())-top.offset, -steps), steps)
	}
	expiry := min(reached, top.offset.Add(now.elapsed()))
	if top.known {
		top.held = reached.Sub(expiry)
	}
	return expiry
}

// Held returns how far the last Expiry was behind the cell's clocks, because they have jumped.
func (c *Clock) Held() time.Duration { return c.ceiling.held }

// Trust takes the cell's clocks to be right. It reports false if no majority of them has been heard.
func (c *Clock) Trust(now Now) bool {
	if reached := c.Reached(now); c.settled {
		c.ceiling.raise(now, reached.Add(believedJump))
		c.ceiling.known, c.ceiling.blind, c.ceiling.owed = true, nil, now.Wall.Add(-now.elapsed())
	}
	return c.settled
}

// Ceiling returns the latest time by which this node would expire keys now, or zero if it does not know yet.
func (c *Clock) Ceiling(now Now) Millis {
	if !c.ceiling.known {
		return 0
	}
	return c.ceiling.offset.Add(now.elapsed())
}

// LearnCeiling takes what Ceiling returned on a peer.
func (c *Clock) LearnCeiling(now Now, peer NodeID, theirs Millis) {
	if top := &c.ceiling; theirs != 0 {
		top.raise(now, theirs)
		top.known, top.blind = true, nil
	} else if !top.known && !slices.Contains(top.blind, peer) {
		top.blind = append(top.blind, peer)
	}
}
