package conn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"
)

// mostExact is how many digests are remembered one by one, and how many slots stand in for the rest.
const mostExact = 1 << 16

// abandoned has the digests of the volleys and writes that may be sent again: see resends.go. It is safe for concurrent use.
//
// It forgets none early, since that would let a write apply twice. Beyond mostExact it remembers only a digest's slot.
// Another write of that slot is then taken for a resend too, and gets UNKNOWN.
type abandoned struct {
	// until is when the last is forgotten.
	until atomic.Int64

	mu sync.Mutex
	// ends has when each one with a digest is forgotten, and order has them all as they came.
	ends  map[uint64][]time.Duration
	order deque.Deque[leftDigest]
	// slots has when each slot is forgotten. It is nil until it is needed.
	slots []time.Duration
}

type leftDigest struct {
	digest uint64
	until  time.Duration
}

func (a *abandoned) add(digest uint64, now, life time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.order.Len() > 0 && now >= a.order.Front().until {
		old := a.order.PopFront()
		a.remove(old.digest, slices.Index(a.ends[old.digest], old.until))
	}
	until := now + life
	a.until.Store(max(a.until.Load(), int64(until)))
	if a.order.Len() >= mostExact {
		a.addToSlot(digest, until)
		return
	}
	if a.ends == nil {
		a.ends = map[uint64][]time.Duration{}
	}
	a.ends[digest] = append(a.ends[digest], until)
	a.order.PushBack(leftDigest{digest, until})
}

func (a *abandoned) addToSlot(digest uint64, until time.Duration) {
	if a.slots == nil {
		a.slots = make([]time.Duration, mostExact)
	}
	a.slots[digest%mostExact] = max(a.slots[digest%mostExact], until)
}

// remove forgets one of those with a digest, unless its place is negative.
func (a *abandoned) remove(digest uint64, at int) {
	if at < 0 {
		return
	}
	a.ends[digest] = slices.Delete(a.ends[digest], at, at+1)
	if len(a.ends[digest]) == 0 {
		delete(a.ends, digest)
	}
}

// find reports whether one with a digest was left just now, and may forget that one.
func (a *abandoned) find(digest uint64, now time.Duration, forget bool) bool {
	if int64(now) >= a.until.Load() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.IndexFunc(a.ends[digest], func(until time.Duration) bool { return now < until })
	if forget {
		a.remove(digest, at)
	}
	return at >= 0 || (a.slots != nil && now < a.slots[digest%mostExact])
}
