package eval

import (
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Micros is a cluster.Millis in microseconds.
type Micros int64

// MicrosOf returns the first microsecond of a millisecond.
func MicrosOf(t cluster.Millis) Micros { return Micros(t) * 1000 }

// Clock gives a shard's requests times that only rise, since scripts name things
// after the time. The shard's own time has only milliseconds, so the digits below
// count readings. Workers share the Clock of their replica.
//
// Writes to one row read it in the order of the log: one that a worker evaluated
// too early runs again, and reads it again.
type Clock struct{ last atomic.Int64 }

// Read returns a time no earlier than now, and later than all that it has returned.
func (c *Clock) Read(now cluster.Millis) Micros {
	for {
		last := c.last.Load()
		if next := max(last+1, int64(MicrosOf(now))); c.last.CompareAndSwap(last, next) {
			return Micros(next)
		}
	}
}

// Ahead returns the last reading if a Clock that skips a millisecond could give it again, and otherwise zero.
func (c *Clock) Ahead(of cluster.Millis) Micros {
	if last := Micros(c.last.Load()); last > MicrosOf(of+1) {
		return last
	}
	return 0
}

// Pass makes all later readings later than a time that another Clock has given.
func (c *Clock) Pass(t Micros) {
	for last := c.last.Load(); last < int64(t) && !c.last.CompareAndSwap(last, int64(t)); {
		last = c.last.Load()
	}
}

// Skip gives up the rest of a millisecond, in which an earlier leader may have read its own Clock.
func (c *Clock) Skip(used cluster.Millis) { c.Read(used + 1) }
