package router

import (
	"cmp"
	"slices"
	"time"
)

// holdSlack is how far a call may outlast its caller's time. Nearly all calls then end in the order in which they began.
const holdSlack = 100 * time.Millisecond

// hastyCall is one with less than a whole hold. It may have ended.
type hastyCall struct {
	seq     uint64
	expires time.Duration
}

// HoldOf returns how long a write or a read is tried at most. Any goroutine may call it.
func (r *Router) HoldOf(write bool) time.Duration { return r.holdOf(write) }

// timeFor returns how long a new call may be tried.
func (r *Router) timeFor(c *Call) time.Duration {
	hold := r.holdOf(c.Write)
	if c.Deadline == 0 {
		return hold
	}
	left := c.Deadline - r.now.Mono
	if left > hold-min(holdSlack, hold/8) {
		return hold
	}
	return left
}

func (r *Router) noteHaste(c *call) {
	at, _ := slices.BinarySearchFunc(r.hasty, c.expires+1, func(h hastyCall, t time.Duration) int { return cmp.Compare(h.expires, t) })
	r.hasty = slices.Insert(r.hasty, at, hastyCall{c.seq, c.expires})
}

func (r *Router) expireHasty() {
	for ; len(r.hasty) > 0; r.hasty = r.hasty[1:] {
		if c := r.calls[r.hasty[0].seq]; c != nil && c.expires > r.now.Mono {
			return
		} else if c != nil {
			r.expire(c)
		}
	}
}
