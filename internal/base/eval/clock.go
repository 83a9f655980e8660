package eval

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Micros is a cluster.Millis in microseconds.
type Micros int64

// MicrosOf returns the first microsecond of a millisecond.
func MicrosOf(t cluster.Millis) Micros { return Micros(t) * 1000 }

// A Clock remembers a Claim for claimLife, and mostClaims of them. An older one might be a repeat, and is refused.
const (
	claimLife  = Micros(10_000_000)
	mostClaims = 4096
)

// Clock gives a shard's requests times that only rise, since scripts name things
// after the time. The shard's own time has only milliseconds, so the digits below
// count readings. Workers share the Clock of their replica.
//
// Writes to one row read it in the order of the log: one that a worker evaluated
// too early runs again, and reads it again.
//
// Its readings are even. The odd times are for scripts across shards, which
// choose theirs elsewhere, and then Claim them in each shard.
type Clock struct {
	last atomic.Int64

	mu sync.Mutex
	// told is the last reading that a script has got.
	told Micros
	// claims are in the order in which they came. Any others were of times up to forgotten.
	claims    []Claim
	forgotten Micros
}

// Claim is the times that a transaction's scripts were told.
type Claim struct {
	Owner       string
	First, Last Micros
}

// Read returns a time no earlier than now, and later than all that it has returned.
func (c *Clock) Read(now cluster.Millis) Micros {
	for {
		last := c.last.Load()
		next := max((last|1)+1, int64(MicrosOf(now)))
		if c.last.CompareAndSwap(last, next) {
			return Micros(next)
		}
	}
}

// Tell is Read for a script's TIME.
func (c *Clock) Tell(now cluster.Millis) Micros {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.told = c.Read(now)
	return c.told
}

// Claim reports whether no other script of the shard has had one of some times, and then makes all later readings later.
// With latest, no other script may have had a later time either. An owner may repeat its claim.
func (c *Clock) Claim(claim Claim, latest bool, now cluster.Millis) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetClaims(MicrosOf(now) - claimLife)
	conflicts := func(other Claim) bool {
		return other.Owner != claim.Owner && other.Last >= claim.First && (latest || other.First <= claim.Last)
	}
	if claim.First <= c.forgotten || (latest && claim.First <= c.told) || slices.ContainsFunc(c.claims, conflicts) {
		return false
	}
	c.claims = append(c.claims, claim)
	c.Pass(claim.Last)
	return true
}

func (c *Clock) forgetClaims(before Micros) {
	for len(c.claims) >= mostClaims || (len(c.claims) > 0 && c.claims[0].Last < before) {
		c.forgotten = max(c.forgotten, c.claims[0].Last)
		c.claims = c.claims[1:]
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

// Skip gives up the times that an earlier leader may have given: the rest of a millisecond, and all up to the last that it has logged.
func (c *Clock) Skip(used cluster.Millis, logged Micros) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Pass(logged)
	c.forgotten = c.Read(used + 1)
	c.claims = nil
}
