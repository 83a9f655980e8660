package txn

import (
	"slices"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Waiters for one key submit their pops one after another, without waiting for the replies, and the yard keeps those in order.
// But a slow job gives up its place there, so that other work on its keys can go on. The pops behind it would then take its
// element. So they end without running, and their callers go back to waiting for their turns.

// OutOfTurn is the reply to such a request. It has had no effect.
var OutOfTurn = resp.AppendError(nil, resp.Error("NOTAPPLIED an earlier waiter has yet to be served"))

// Burst is requests that are to take effect in the order of their Turns.
type Burst struct {
	turns uint64
	// displaced is the first turn that has lost its place in the yard without a result, or zero.
	displaced atomic.Uint64
}

// Turn is a request's place in a Burst. The zero Turn is in none.
type Turn struct {
	burst  *Burst
	number uint64
}

// Next returns the turn after the last. It is not safe for concurrent use.
func (b *Burst) Next() Turn {
	b.turns++
	return Turn{b, b.turns}
}

func (t Turn) isBehindDisplaced() bool {
	if t.burst == nil {
		return false
	}
	first := t.burst.displaced.Load()
	return first != 0 && first < t.number
}

func (t Turn) displace() {
	for t.burst != nil {
		first := t.burst.displaced.Load()
		if (first != 0 && first <= t.number) || t.burst.displaced.CompareAndSwap(first, t.number) {
			return
		}
	}
}

// displace is for a job that is about to wait outside the yard.
func (j *job) displace() {
	for _, it := range j.items {
		if !it.ended {
			it.Turn.displace()
		}
	}
}

func (j *job) isOutOfTurn() bool {
	return slices.ContainsFunc(j.items, func(it *item) bool { return it.Turn.isBehindDisplaced() })
}

// awaitsTurn reports whether a job on one shard must go through the yard all the same.
func (j *job) awaitsTurn() bool {
	return j.items[0].InTurn && (j.stream.c.yard.holdsAny(j) || j.isOutOfTurn())
}

// sendBack ends a job that is out of turn, or dissolves a carrier with such a member.
func (j *job) sendBack() {
	s := j.stream
	s.c.options.After(0, func() { // since this may be within Run
		s.enter(func() {
			if !j.isCarrier() {
				j.items[0].answer(OutOfTurn)
			}
			s.finish(j.run)
		})
	})
}
