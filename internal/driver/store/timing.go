package store

import (
	"slices"
	"sync"
	"time"
)

// endedCounts is how long a call that has returned still counts, so that the node's thread gets to see it.
const endedCounts = 50 * time.Millisecond

// callTimer times single calls to the disk. Work that makes many of them takes long on a sound disk too.
type callTimer struct {
	mu sync.Mutex
	// begun has the starts of those under way, in order.
	begun []time.Time
	// took and ended are of the longest that has returned lately.
	took  time.Duration
	ended time.Time
	// total adds up all that have returned.
	total time.Duration
}

func (t *callTimer) begin() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun = append(t.begun, time.Now())
	return t.begun[len(t.begun)-1]
}

func (t *callTimer) end(begun time.Time) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.IndexFunc(t.begun, begun.Equal)
	t.begun = slices.Delete(t.begun, at, at+1)
	t.total += now.Sub(begun)
	if took := now.Sub(begun); took > t.took || now.Sub(t.ended) > endedCounts {
		t.took, t.ended = took, now
	}
}

func (t *callTimer) sum() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.total
}

func (t *callTimer) longest() (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.ended) <= endedCounts {
		longest = t.took
	}
	if len(t.begun) > 0 {
		longest = max(longest, time.Since(t.begun[0]))
	}
	return longest
}

// LongestRead is for node.Env.
func (s *Store) LongestRead() time.Duration { return s.reads.longest() }

// LongestLogWrite is for node.Env.
func (s *Store) LongestLogWrite() time.Duration { return s.logWrites.longest() }

// LongestTableWrite is for node.Env.
func (s *Store) LongestTableWrite() time.Duration { return s.tableWrites.longest() }
