// Package keyspace keeps a shard's keys in its rows. It has the layout of those rows, a request's
// access to them within its limits, the sweep, and the dividing of a shard. It knows no Redis
// command, does no I/O and reads no clock.
//
// A key is a [Head], which is one row, and perhaps a [Collection] of rows that the head owns.
// A request reads and writes both through its [Access]:
//
//	h, err := x.Load(key)
//	h.Kind, h.Payload = keyspace.StringKind, value
//	x.Save(&h)
//
//	err = x.With(key, keyspace.SetKind, func(c *keyspace.Collection) error {
//		_, err := c.Add(member)
//		return err
//	})
//
// The package calls back through three interfaces. An [Observer] sees each changed key. An [Image]
// stands for other shards in a transaction. A [Housekeeper] sweeps the hidden heads that have rules of their own.
package keyspace

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// Access is one request's use of a shard's rows, and buffers that outlive it. One goroutine may use it.
//
// Reads that cannot go on find nothing and return no error. So a caller asks Exceeded before it trusts what it has read.
type Access struct {
	*eval.Call
	// DB is the database of the keys that Load, Open, Create and With are given.
	DB DB
	// Observer must be set if any call has Notify.
	Observer Observer
	// CrossShard is nil outside a transaction across shards.
	CrossShard *CrossShard
	// Following is set while the request repeats another server's writes. No lifetime ends then.
	Following bool

	// Out is the reply so far. This package only counts it toward the limits, and cuts it back in Undo.
	Out []byte
	// Work is what the request has done, in rows. A caller adds what it does itself.
	Work int
	// Held is about the bytes that the running command keeps in memory, beside Out and Tx.
	Held int
	// kept is the same for what stays in memory until the request ends.
	kept int
	// Refused is the limit that the request has passed. Undo does not clear it.
	Refused error
	// Admitted means that the request finishes what has been confirmed already, so that no limit may refuse it.
	Admitted bool

	// Scratch is a buffer for a payload that is about to be saved. Commit overwrites it.
	Scratch []byte
	// Touches has the request's changes of heads, in order, while the call is Feeding.
	Touches []Touch

	// counter is the lane in whose row of counts the request adds its keys.
	counter eval.Lane
	// spills counts the collections that this request moved into rows of their own.
	spills uint32
	tether tether
	nodes  nodePool
	rowKey []byte
	inline []byte
}

// Begin starts a request, and keeps the buffers of the last.
func (x *Access) Begin(c *eval.Call) {
	x.Call, x.Out, x.Work, x.Held, x.spills, x.Refused, x.CrossShard = c, x.Out[:0], 0, 0, 0, nil, nil
	x.counter, x.Admitted = max(c.Lane, eval.Light), false
	x.nodes.recall(0)
	x.ForgetTouches(0)
	x.kept = 0
}

// Keep counts bytes that stay in memory until the request ends. The caller asks Exceeded before it makes many.
func (x *Access) Keep(bytes int) { x.kept += bytes }

// ForgetCosts is for a request that has run commands in a call of their own, and thrown that call away.
func (x *Access) ForgetCosts() {
	x.Work = 0
	x.Held = 0
	x.kept = 0
}

// Loan is the memory that a request held at some point.
type Loan struct{ held, nodes int }

// Borrowed returns the memory that the request holds now.
func (x *Access) Borrowed() Loan { return Loan{x.Held, x.nodes.lent} }

// GiveBack frees the memory that was taken since. No Collection that was used in that time may be used again.
func (x *Access) GiveBack(l Loan) {
	x.Held = l.held
	x.nodes.recall(l.nodes)
}

// NeedLane gives the request up for a later lane.
func (x *Access) NeedLane(lane eval.Lane) error {
	x.Defer(lane)
	return ErrDeferred
}

// Misroute gives a request up for a row of another shard. No script can catch that.
func Misroute(c *eval.Call) error {
	c.Unfinished, c.Misrouted = true, true
	return ErrDeferred
}

// Exceeded returns an error if the request must not go on. Every loop that is not short calls it.
func (x *Access) Exceeded() error {
	switch {
	case x.Unfinished:
		return ErrDeferred
	case x.Lane < eval.Large && (x.Work > LightWork || len(x.Out)+x.Tx.Size() > LightBytes || x.memory() > lightMemory):
		return x.NeedLane(eval.Large)
	}
	return x.OverLimit()
}

// memory is about the bytes that the request holds.
func (x *Access) memory() int { return x.Held + x.kept + len(x.Out) + x.Tx.Memory() }

// OverLimit says which limit on a whole request has been passed.
func (x *Access) OverLimit() error {
	switch {
	case x.Refused != nil || x.Admitted:
	case len(x.Out) > eval.MaxReplyBytes || (x.CrossShard != nil && x.CrossShard.overLimit(x.Out)):
		x.Refused = ErrReplySize
	case x.Work > MaxWork || len(x.Tx.Changes()) > MaxChanges || x.Tx.Size() > eval.MaxChangeBytes:
		x.Refused = ErrWork
	case x.CrossShard != nil && (len(x.CrossShard.Versions) > MaxLocks || x.CrossShard.headBytes > MaxLockBytes):
		x.Refused = ErrLocks
	case x.memory() > MaxMemory:
		x.Refused = ErrMemory
	}
	return x.Refused
}

// ForEach does something for some items, until that fails or the request must not go on.
func ForEach[T any](x *Access, items []T, do func(T) error) error {
	for _, item := range items {
		if err := cmp.Or(do(item), x.Exceeded()); err != nil {
			return err
		}
	}
	return nil
}

// Holding is Exceeded for a command that has gathered some bytes to reply with or store.
func (x *Access) Holding(size int) error {
	if size > LightBytes && x.Lane < eval.Large {
		return x.NeedLane(eval.Large)
	} else if size > eval.MaxChangeBytes {
		x.Refused = ErrWork
	}
	return x.Exceeded()
}

// Savepoint is a point that a request can go back to.
type Savepoint struct {
	// Changes and Out are how many rows had changed, and how long the reply was.
	Changes, Out int
	touches      int
	effects      eval.Effects
}

// Savepoint returns the point that the request has reached.
func (x *Access) Savepoint() Savepoint {
	return Savepoint{len(x.Tx.Changes()), len(x.Out), len(x.Touches), x.Effects}
}

// Undo takes back the changes, effects and reply that came after a savepoint.
func (x *Access) Undo(m Savepoint) {
	x.Tx.Rollback(m.Changes)
	x.ForgetTouches(m.touches)
	// An error, too, can reveal that a key has expired.
	m.effects.Expired = x.Expired
	x.Effects, x.Out = m.effects, x.Out[:m.Out]
}

// LapsedUntil is the time up to which lifetimes have ended. Only the source ends those of a follower's keys:
// a renewal may be on its way.
func (x *Access) LapsedUntil() cluster.Millis {
	if x.Following {
		return 0
	}
	return x.Now
}
