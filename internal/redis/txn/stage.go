package txn

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	// An image of over slowImageBytes takes so long to move and to run on, that the shards are asked for imagePatience.
	slowImageBytes = 256 << 10
	imagePatience  = 2 * time.Second
	// clockLag is how long an attempt keeps its locks for a shard whose clock is behind another's.
	clockLag = 250 * time.Millisecond
)

// bePatient returns the call that asks for more time, if a large image needs that.
func (c *computation) bePatient() []ask {
	if c.image.size() <= slowImageBytes || c.patience >= imagePatience {
		return nil
	} else if c.patience = imagePatience; !c.held {
		return nil
	}
	return []ask{c.renew()}
}

// finish makes the result of a run final. One that changes nothing, and has locked nothing, ends as a read.
func (c *computation) finish() {
	c.noteStrays()
	switch r := c.result; {
	case c.meetsFence(), c.isBarred():
		c.turnBack()
	case r.Told != 0 && c.retime():
		c.lap()
	case !c.held && len(r.Changes) == 0 && (r.Told == 0 || !c.write):
		c.conclude(r.Replies, r)
	case c.held && r.Expired > r.Earliest:
		c.awaitExpiry(c.plan.parts, c.stream.c.mono()+clockLag)
	default:
		c.stage()
	}
}

// retime throws a run away whose TIME is from before some of its keys were fetched, and reports whether it has.
// It does so only once, since commands that name a key after the time come to another in each run.
func (c *computation) retime() bool {
	if c.retimed || !c.write {
		return false
	}
	if c.image.states, c.retimed = command.Retime(c.image.states, c.age()); c.retimed {
		c.result, c.timedRounds, c.cramped = nil, c.keyRounds, 0
	}
	return c.retimed
}

// timeIn returns a time of the commands on the scale of a part's shard.
func (a *attempt) timeIn(p *part, c *command.Computed, t cluster.Millis) cluster.Millis {
	return c.Shifts.At(a.plan.owners.Span(p.shard).Lo, t)
}

// awaitExpiry stages once some shards have logged the latest expiry that the commands relied on. Until then the key's
// own shard could bring it back. A new attempt would not do: it would meet the next expiry in the same way.
func (c *computation) awaitExpiry(parts []*part, until time.Duration) {
	var asks []ask
	var behind []*part
	for _, p := range parts {
		q := c.read(p, command.CheckBody(nil, c.timeIn(p, c.result, c.result.Expired), 0), func(reply []byte) {
			if v, _ := command.Reply(reply); v.Int != 1 {
				behind = append(behind, p)
			}
		})
		q.AtLeader = true
		asks = append(asks, q)
	}
	c.round(asks, func() {
		switch {
		case behind == nil:
			c.stage()
		case c.stream.c.mono() < until:
			c.awaitExpiry(behind, until)
		default:
			c.changed()
		}
	})
}

// stage sends each shard its changes, and concludes. Keys that are not held are locked now, if they are still as they were fetched.
func (c *computation) stage() {
	r, shares := c.result, make([]command.Share, len(c.plan.parts))
	for i, p := range c.plan.parts {
		if !c.held {
			shares[i].Require(c.visits[i].versions, c.timeIn(p, r, r.Expired), c.timeIn(p, r, r.Unexpired))
		}
	}
	c.claimTimes(shares)
	shifts := r.Shifts.ForTold(c.image.states, c.age())
	for _, changes := range r.Changes {
		shares[c.partAt(changes.Hash).index].Stage(changes.Changes, shifts.Told(changes.Hash, r.Told))
		c.patience += time.Duration(len(changes.Changes)>>10) * patiencePerKiB
	}
	var asks []ask
	c.locking = true
	for i, p := range c.plan.parts {
		asks = append(asks, c.call(wire.Try, p, &shares[i], func([][]byte) {}))
	}
	c.round(asks, func() { c.conclude(r.Replies, r) })
}

// claimTimes has each part's share claim the times that the run's scripts were told.
func (c *computation) claimTimes(shares []command.Share) {
	if c.result.Told == 0 || !c.write || c.stream.c.backend.Format() < cluster.Format9 {
		return
	}
	claims := command.TimeClaims(c.image.states, c.age(), c.result.Told)
	for i, p := range c.plan.parts {
		claim, needed := claims[c.plan.owners.Range(p.shard).First]
		if needed {
			shares[i].ClaimTime(claim, c.held)
		}
	}
}
