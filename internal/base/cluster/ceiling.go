package cluster

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// BelievedJump is how far most clocks may jump and be believed at once.
	BelievedJump = time.Second
	// The ceiling moves by a millisecond in creepEvery. That is 500 ppm, several times an oscillator's error.
	creepEvery = 2 * time.Second
	// mostOwed is how late frames may be. A clock that is further ahead of its peers' is wrong.
	mostOwed = 10 * time.Second
)

// ceiling keeps keys from expiring by a jump of most clocks. From inside, a bad time source
// looks just like a correction, so only an operator can say which it is: see Trust.
//
// It is a time that runs on by the hardware's count, and keeps to BelievedJump above the agreed
// time, as far as creeping allows. That count can miss time, as in a paused virtual machine, but
// gains none. So the highest ceiling in a cell is the best, and every node that hears of it takes it.
// Only an operator lowers it at once.
type ceiling struct {
	// offset is the ceiling less Now.elapsed. Until it is known, it is only a time that has surely come.
	offset Millis
	known  bool
	// trusts counts the times that an operator has set it. A ceiling with a higher count replaces any other.
	trusts uint32
	// owed is the offset of our own wall clock when the clocks were trusted, until the agreed time has come up
	// to it. Late frames hold that time back, and its return is no jump.
	owed      Millis
	owedUntil time.Duration
	// blind are the peers that knew none either.
	blind   []NodeID
	creptAt time.Duration
	// held is how far most clocks had last jumped, either way.
	held time.Duration
	// back means that they had gone back.
	back bool
	// peak is the latest time by which keys are known to have expired. A shard's own time may stand there.
	peak Millis
}

// Ceiling is what nodes tell each other of theirs.
type Ceiling struct {
	// At is the latest time by which the node would expire keys now, or zero if it does not know yet.
	At     Millis
	Trusts uint32
	// Peak is the latest time by which it knows keys to have expired. Older releases leave it zero.
	Peak Millis
}

// elapsed is the hardware's count, with the time that the machine knows it was suspended.
func (n Now) elapsed() time.Duration { return n.steady() + n.Slept }

func (c *ceiling) raise(now Now, to Millis) { c.offset = max(c.offset, to.Add(-now.elapsed())) }

// learn takes a time that another's ceiling has reached. Rounding and creeping must not add up as it goes round the cell.
func (c *ceiling) learn(now Now, at Millis) {
	if offset := (at - 1).Add(-now.elapsed()); offset > c.offset {
		c.offset, c.creptAt = offset, now.Mono
	}
}

// Expiry returns the time by which a node expires keys. It is Reached, unless most clocks have jumped ahead.
func (c *Clock) Expiry(now Now) Millis {
	reached, top := c.Reached(now), &c.ceiling
	if !top.known && len(top.blind) >= c.cell/2 {
		c.believe(now) // most of the cell has just started, and nothing but the clocks can tell how long it was down
	}
	top.settleOwed(now, reached)
	steps := Millis((now.Mono - top.creptAt) / creepEvery)
	top.creptAt += time.Duration(steps) * creepEvery
	if top.known && c.settled {
		top.offset += min(max(reached.Add(BelievedJump-now.elapsed())-top.offset, -steps), steps)
	}
	at := top.offset.Add(now.elapsed())
	back := at.Sub(reached) - BelievedJump
	if top.back = back > BelievedJump; top.known {
		if top.held = max(reached.Sub(at), 0); top.back && c.settled {
			top.held = back
		}
	}
	top.peak = max(top.peak, min(reached, at))
	return min(reached, at)
}

// settleOwed lets the ceiling follow an agreed time that is coming up to our own clock. That is one clock,
// so it counts only for as much as late frames explain, and only while it has not gone back itself.
func (c *ceiling) settleOwed(now Now, reached Millis) {
	if c.owed == 0 {
		return
	}
	c.owed = min(c.owed, now.Wall.Add(-now.elapsed()))
	left := c.owed.Add(now.elapsed()).Sub(reached)
	if left > mostOwed || left < -BelievedJump || now.Mono > c.owedUntil {
		c.owed = 0
		return
	}
	if c.raise(now, min(reached, reached.Add(left)).Add(BelievedJump)); left <= clockSlack {
		c.owed = 0
	}
}

// Unstepped returns bounds on the time as it ran before, if the last Expiry found that most clocks have gone back, and otherwise zeros.
// They may be mended at any moment, and expiry then follows them up to the ceiling. So deadlines
// go by the earlier time, and lifetimes start at the later.
func (c *Clock) Unstepped(now Now) (earliest, latest Millis) {
	if !c.ceiling.back {
		return 0, 0
	}
	latest = c.ceiling.offset.Add(now.elapsed())
	return latest.Add(-BelievedJump), latest
}

// Held returns how much longer new lifetimes last as of the last Expiry, because most clocks have jumped ahead or back.
func (c *Clock) Held() time.Duration { return c.ceiling.held }

// Trust takes an operator's word that the cell's clocks are right. A shard's time never goes back, so after a step back
// it refuses until they have made that up. Neither deadlines nor lifetimes would pass meanwhile.
func (c *Clock) Trust(now Now) error {
	switch behind := c.ceiling.peak.Sub(c.Reached(now)); {
	case !c.settled:
		return errors.New("its planner has heard no majority of the clocks")
	case !c.mostHaveReached(now, c.Reached(now).Add(-BelievedJump)):
		return errors.New("too few of its clocks agree: bring back its silent machines, or mend the clocks that differ")
	case behind > BelievedJump:
		return fmt.Errorf("its clocks have gone back, and its shards' time cannot: try again in %v", behind.Round(time.Second))
	}
	c.ceiling.offset = 0
	c.ceiling.trusts++
	c.believe(now)
	return nil
}

// believe raises the ceiling to the cell's clocks, once a majority of them has been heard.
func (c *Clock) believe(now Now) {
	if reached, top := c.Reached(now), &c.ceiling; c.settled {
		top.raise(now, reached.Add(BelievedJump))
		top.known, top.blind = true, nil
		top.owed, top.owedUntil = now.Wall.Add(-now.elapsed()), now.Mono+holdover
	}
}

// Ceiling returns this node's ceiling.
func (c *Clock) Ceiling(now Now) Ceiling {
	if !c.ceiling.known {
		return Ceiling{}
	}
	return Ceiling{c.ceiling.offset.Add(now.elapsed()), c.ceiling.trusts, c.ceiling.peak}
}

// LearnCeiling takes what Ceiling returned on a peer.
func (c *Clock) LearnCeiling(now Now, peer NodeID, theirs Ceiling) {
	c.ceiling.peak = max(c.ceiling.peak, theirs.Peak)
	switch top := &c.ceiling; {
	case theirs.At == 0:
		if !top.known && !slices.Contains(top.blind, peer) {
			top.blind = append(top.blind, peer)
		}
	case theirs.Trusts >= top.trusts:
		if theirs.Trusts > top.trusts {
			top.offset, top.trusts = 0, theirs.Trusts
		}
		top.learn(now, theirs.At)
		top.known, top.blind = true, nil
	}
}
