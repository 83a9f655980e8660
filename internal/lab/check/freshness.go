package check

import (
	"sync/atomic"
	"time"
)

const (
	ringBits = 22
	timeBits = 40 // of microseconds: twelve days
)

// Freshness catches stale reads in constant time. A read is stale if its value
// was acknowledged before another write to the key began, and that write was
// acknowledged before the read began. It is for loads too heavy to record, and weaker than Key: it
// misses reads that disagree on a write still in flight, and it forgets a write
// after four million more. Every key starts with value 0. It is safe for concurrent use.
type Freshness struct {
	// floors has, for each key, the latest start of any acknowledged write.
	floors []atomic.Uint64
	// acks is a ring by value id: the id's high bits, and when it was acknowledged.
	acks []atomic.Uint64
}

// NewFreshness is for some keys, numbered from 0.
func NewFreshness(keys int) *Freshness {
	return &Freshness{make([]atomic.Uint64, keys), make([]atomic.Uint64, 1<<ringBits)}
}

func lap(id uint64) uint64 { return id>>ringBits + 1 }

// Acknowledge notes that a write succeeded. No two writes, to any keys, share an id.
func (f *Freshness) Acknowledge(key int, id uint64, sent, ended time.Duration) {
	f.acks[id%(1<<ringBits)].Store(lap(id)<<timeBits | uint64(ended.Microseconds()+1))
	floor, start := &f.floors[key], uint64(sent.Microseconds())
	for old := floor.Load(); old < start && !floor.CompareAndSwap(old, start); {
		old = floor.Load()
	}
}

// Floor is to be taken before a read of a key is sent.
func (f *Freshness) Floor(key int) uint64 { return f.floors[key].Load() }

// Stale judges the value that the read returned.
func (f *Freshness) Stale(id, floor uint64) bool {
	if id == 0 {
		return floor > 0
	}
	ack := f.acks[id%(1<<ringBits)].Load()
	return ack>>timeBits == lap(id) && ack%(1<<timeBits) < floor
}
