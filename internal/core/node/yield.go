package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Copies yield to a busy disk and busy processors here, and to a full link in
// package bulk. Rates are in bytes a second.

// RoutineCost is how many times the bytes of a routine copy count against a limit.
const RoutineCost = 4

const (
	// yieldRound is how often the limit on copies is decided.
	yieldRound = 100 * time.Millisecond
	// Copies start at startRate, which doubles each round up to modestRate or their
	// need. They start again after restartAfter without one. Only overload takes them
	// below modestRate, since lesser strain at such a rate is mostly noise.
	startRate    = 1 << 20
	modestRate   = 8 << 20
	restartAfter = 5 * time.Second
	// leastRate ends a repair even if the overload is not its doing, and lasts.
	leastRate = 512 << 10
	// Routine copies are too few to overload a cell, and restore its spread over zones.
	routineRate = 16 << 20
	// The usual wait follows the log over these times. It must move during copies
	// too, or a lasting rise in load would hold them back for good.
	idleMemory, copyingMemory = 3 * time.Second, time.Minute

	// Copies aim to end deadlineMargin early, which is before their shards would park.
	deadlineMargin = 5 * time.Second
	// repairTime stands in for a deadline where there is none.
	repairTime = 30 * time.Second
	// When the node is overloaded, copies that are not urgent keep this share of their need.
	overloadedShare = 1.0 / 32
)

// need is the rate at which copies would end in time.
type need struct{ all, urgent float64 }

// add counts some bytes at twice their even pace, which leaves room for a node
// that gets more than its share.
func (n *need) add(bytes int64, u wire.Urgency, now cluster.Millis) {
	left, urgent := repairTime, u.Safe <= cluster.SavePools
	switch {
	case u.Deadline != 0 && urgent:
		left = max(u.Deadline.Sub(now)-deadlineMargin, yieldRound)
	case u.Deadline != 0:
		left = max(u.Deadline.Sub(now)-deadlineMargin, deadlineMargin) // being late costs it only a source
	case u.Safe < cluster.SavePools:
		left = yieldRound // its shard refuses writes until then
	}
	rate := 2 * float64(bytes) / left.Seconds()
	if n.all += rate; urgent {
		n.urgent += rate
	}
}

// copyLimit sets the rate of copies by how long writes to the log take, as the
// node's thread sees it. Every write waits that long, for the disk and for processors.
type copyLimit struct {
	rate  float64
	usual time.Duration
	// pace is the most that copies have needed since the node was last overloaded.
	// To follow the need down would drag the last copies out to the deadline.
	pace float64
	// starting means that the limit has met no strain yet, and grows faster.
	starting bool
}

func (c *copyLimit) start(need need) {
	c.rate, c.pace, c.starting = max(startRate, need.urgent), need.all, true
}

// learn takes in the mean wait of a round. The usual wait rises slowly however
// long that is, or the start of a wave would set it.
func (c *copyLimit) learn(wait, elapsed time.Duration, copying bool) {
	if c.usual == 0 {
		c.usual = wait
	}
	memory := idleMemory
	if copying {
		memory = copyingMemory
	}
	c.usual += time.Duration(float64(min(wait-c.usual, c.usual)) * min(float64(elapsed)/float64(memory), 1))
}

// adjust sets the limit after a round of copying, given the rate achieved.
func (c *copyLimit) adjust(wait time.Duration, achieved float64, need need) {
	overloaded, strained := wait > 2*c.usual+5*time.Millisecond, wait > c.usual*3/2+250*time.Microsecond
	c.starting, c.pace = c.starting && !strained, max(c.pace, need.all)
	// At a modest rate, what arrives in one round says little.
	inUse := min(c.rate, max(achieved, modestRate))
	switch {
	case overloaded:
		c.rate, c.pace = max(inUse/2, need.all*overloadedShare), need.all
	case strained:
		c.rate = max(inUse*0.7, min(c.rate*1.1, max(c.pace, modestRate)))
	case c.starting && c.rate < max(c.pace, modestRate):
		c.rate *= 2
	case c.rate < c.pace || (c.starting && inUse > c.rate/2):
		c.rate *= 1.2
	case inUse > c.rate*2/3:
		c.rate *= 1.1
	}
	c.rate = max(c.rate, need.urgent, leastRate)
}

// limit returns the rate for the Copier. Routine copies pay in full only above
// routineRate, and never move more bytes than a repair would in their place.
func (c *copyLimit) limit(repairing bool) float64 {
	if repairing {
		return c.rate
	}
	return max(c.rate, min(RoutineCost*c.rate, routineRate))
}

// yielding is the limit, and the counts at the start of its round.
type yielding struct {
	copyLimit
	began, waited time.Duration
	writes        uint64
	arrived       int64
	// These are when the node last had any copy to receive, and one that was not routine.
	copiedAt, repairedAt time.Duration
}

// tickYield ends a round if it is due. It asks for no step of its own.
func (n *Node) tickYield() {
	y, queue, now := &n.fetches.yielding, n.fetches.queue, n.now.Mono
	copying, repairing := len(queue) > 0, slices.ContainsFunc(queue, func(f *fetch) bool { return !f.Urgency.Routine() })
	first := (copying && (y.rate == 0 || now-y.copiedAt > restartAfter)) || (repairing && now-y.repairedAt > restartAfter)
	elapsed := now - y.began
	if elapsed < yieldRound && !first {
		return
	}
	waited, writes := n.host.LogWaits()
	var wait time.Duration
	if writes > y.writes {
		wait = (waited - y.waited) / time.Duration(writes-y.writes)
		y.learn(wait, elapsed, copying || now-y.copiedAt < time.Second)
	}
	y.began, y.waited, y.writes = now, waited, writes
	if !copying {
		return
	}
	arrived := n.env.Copier.Arrived()
	if need := n.need(); first {
		y.start(need)
	} else {
		y.adjust(max(wait, n.host.DiskWait()), float64(arrived-y.arrived)/elapsed.Seconds(), need)
	}
	if y.copiedAt, y.arrived = now, arrived; repairing {
		y.repairedAt = now
	}
	n.env.Copier.Limit(y.limit(repairing))
}

// need is the greater of what the node's queue needs and its share of what the cell does.
func (n *Node) need() need {
	var queued, share need
	for _, f := range n.fetches.queue {
		queued.add(f.Bytes, f.Urgency, n.time)
	}
	n.host.Shortfall(func(bytes int64, u wire.Urgency) { share.add(bytes, u, n.time) })
	return need{max(queued.all, share.all), max(queued.urgent, share.urgent)}
}
