package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/wire"
)

// Copies yield to a busy disk and busy processors here, and to a full link in
// package bulk. Rates are in bytes a second.

const (
	// yieldRound is how often the limit on copies is decided.
	yieldRound = 100 * time.Millisecond
	// Copies start at startRate, which doubles each round up to modestRate or their
	// need. They start again after restartAfter without one.
	startRate    = 1 << 20
	modestRate   = 8 << 20
	restartAfter = 5 * time.Second
	leastRate    = 64 << 10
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

// throttle limits copies by how long writes to the log take, as the node's
// thread sees it. Every write waits that long, for the disk and for processors.
type throttle struct {
	limit float64
	usual time.Duration
	// pace is the most that copies have needed since the node was last overloaded.
	// To follow the need down would drag the last copies out to the deadline.
	pace float64
	// starting means that the limit has met no strain yet, and grows faster.
	starting bool
}

func (t *throttle) start(need need) {
	t.limit, t.pace, t.starting = max(startRate, need.urgent), need.all, true
}

// learn takes in the mean wait of a round. The usual wait rises slowly however
// long that is, or the start of a wave would set it.
func (t *throttle) learn(wait, elapsed, memory time.Duration) {
	if t.usual == 0 {
		t.usual = wait
	}
	t.usual += time.Duration(float64(min(wait-t.usual, t.usual)) * min(float64(elapsed)/float64(memory), 1))
}

// adjust sets the limit after a round of copying, given the rate achieved.
func (t *throttle) adjust(wait time.Duration, achieved float64, need need) {
	overloaded, strained := wait > 2*t.usual+5*time.Millisecond, wait > t.usual*3/2+250*time.Microsecond
	t.starting, t.pace = t.starting && !strained, max(t.pace, need.all)
	// At a modest rate, what arrives in one round says little.
	inUse := min(t.limit, max(achieved, modestRate))
	switch {
	case overloaded:
		t.limit, t.pace = max(inUse/2, need.all*overloadedShare), need.all
	case strained:
		t.limit = max(inUse*0.7, min(t.limit*1.1, t.pace))
	case t.starting && t.limit < max(t.pace, modestRate):
		t.limit *= 2
	case t.limit < t.pace || (t.starting && inUse > t.limit/2):
		t.limit *= 1.2
	case inUse > t.limit*2/3:
		t.limit *= 1.1
	}
	t.limit = max(t.limit, need.urgent, leastRate)
}

// yielding is the throttle, and the counts at the start of its round.
type yielding struct {
	throttle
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
	first := (copying && (y.limit == 0 || now-y.copiedAt > restartAfter)) || (repairing && now-y.repairedAt > restartAfter)
	elapsed := now - y.began
	if elapsed < yieldRound && !first {
		return
	}
	waited, writes := n.host.LogWaits()
	var wait time.Duration
	if writes > y.writes {
		wait = (waited - y.waited) / time.Duration(writes-y.writes)
		if now-y.copiedAt < time.Second || copying {
			y.learn(wait, elapsed, copyingMemory)
		} else {
			y.learn(wait, elapsed, idleMemory)
		}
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
	n.env.Copier.Limit(y.limit)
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
