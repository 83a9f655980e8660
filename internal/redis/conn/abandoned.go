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
	// ends has those with each digest, and order has them all as they came.
	ends  map[uint64][]leftOne
	order deque.Deque[leftDigest]
	// slots has when each slot is forgotten. It is nil until it is needed.
	slots []time.Duration
}

// leftOne is a volley or a write, and when it is forgotten.
type leftOne struct {
	until time.Duration
	// token is zero unless it is a write that has one.
	token sentToken
}

// leftTogether has the digests of the writes that one client has left in doubt.
type leftTogether struct{ digests []uint64 }

type leftDigest struct {
	digest uint64
	until  time.Duration
}

func (a *abandoned) add(digest uint64, token sentToken, now, life time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.insert(digest, token, now, life)
}

// renew has those of some writes that are still remembered begin their life again.
func (a *abandoned) renew(writes *leftTogether, now, life time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, digest := range writes.digests {
		at := slices.IndexFunc(a.ends[digest], func(one leftOne) bool { return one.token.with == writes && one.until < now+life })
		if at >= 0 {
			token := a.ends[digest][at].token
			a.remove(digest, at)
			a.insert(digest, token, now, life)
		}
	}
}

// insert is add for a caller that holds the lock.
func (a *abandoned) insert(digest uint64, token sentToken, now, life time.Duration) {
	for a.order.Len() > 0 && now >= a.order.Front().until {
		old := a.order.PopFront()
		a.remove(old.digest, slices.IndexFunc(a.ends[old.digest], func(one leftOne) bool { return one.until == old.until }))
	}
	until := now + life
	a.until.Store(max(a.until.Load(), int64(until)))
	if a.order.Len() >= mostExact {
		a.addToSlot(digest, until)
		return
	}
	if a.ends == nil {
		a.ends = map[uint64][]leftOne{}
	}
	a.ends[digest] = append(a.ends[digest], leftOne{until, token})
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
	_, found := a.findToken(digest, now, forget)
	return found
}

// findToken is find, and also returns that one's token. Equal writes can stand in for each other, so any one's will do.
func (a *abandoned) findToken(digest uint64, now time.Duration, forget bool) (token sentToken, found bool) {
	if int64(now) >= a.until.Load() {
		return token, false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.IndexFunc(a.ends[digest], func(one leftOne) bool { return now < one.until })
	if at >= 0 {
		token = a.ends[digest][at].token
	}
	if forget {
		a.remove(digest, at)
	}
	return token, at >= 0 || (a.slots != nil && now < a.slots[digest%mostExact])
}
