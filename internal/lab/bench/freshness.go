package bench

import (
	"sync/atomic"
	"time"
)

const (
	ringBits = 22
	timeBits = 40 // of microseconds: twelve days
)

// freshness catches stale reads in constant time. A read is stale if its value
// was acknowledged before another write to the key began, and that write was
// acknowledged before the read began. This is weaker than package check: it
// misses reads that disagree on a write still in flight, and it forgets a write
// after four million more.
type freshness struct {
	// floors has, for each key, the latest start of any acknowledged write.
	floors []atomic.Uint64
	// acks is a ring by value id: the id's high bits, and when it was acknowledged.
	acks []atomic.Uint64
}

func newFreshness(keys int) *freshness {
	return &freshness{make([]atomic.Uint64, keys), make([]atomic.Uint64, 1<<ringBits)}
}

func lap(id uint64) uint64 { return id>>ringBits + 1 }

func (f *freshness) acknowledge(op *Op, sent, ended time.Duration) {
	f.acks[op.ID%(1<<ringBits)].Store(lap(op.ID)<<timeBits | uint64(ended.Microseconds()+1))
	floor, start := &f.floors[op.rank], uint64(sent.Microseconds())
	for old := floor.Load(); old < start && !floor.CompareAndSwap(old, start); {
		old = floor.Load()
	}
}

// stale takes the key's floor as it was before the read was sent.
func (f *freshness) stale(id, floor uint64) bool {
	if id == 0 {
		return floor > 0
	}
	ack := f.acks[id%(1<<ringBits)].Load()
	return ack>>timeBits == lap(id) && ack%(1<<timeBits) < floor
}
