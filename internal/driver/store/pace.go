package store

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// gentleRate is the bytes a second that compaction writes while nothing is urgent.
	// At full speed it fills the disk's queue, and the log's syncs wait behind it.
	gentleRate = 16 << 20
	// FullUrgency is the urgency from which compaction should not be held back at all.
	FullUrgency = 5
	// leastPause keeps the pauses few, since each wakes a thread.
	leastPause = 4 * time.Millisecond

	// From throttledDepth on, new writes are held to mostWriteRate, and to less with
	// each further table. The rate thus settles where compaction keeps up. At
	// stallDepth checkpoints wait for it.
	hurriedDepth   = compactDepth + FullUrgency
	throttledDepth = hurriedDepth + 3
	stallDepth     = 48
	mostWriteRate  = 128 << 20
	// A node's leaders take fillTime to write its free space, at least. About five nodes'
	// leaders write to each disk, and must hear that it is full before it has run out.
	fillTime       = 32 * time.Second
	leastWriteRate = 1 << 20
)

// compactionTime returns how long compaction should take to write some bytes.
func compactionTime(bytes int, urgency float64) time.Duration {
	if urgency >= FullUrgency {
		return 0
	}
	return time.Duration(float64(bytes) / gentleRate / math.Exp2(urgency) * float64(time.Second))
}

// pacer spreads compaction out, where the node has no scheduler of its own.
type pacer struct {
	mu sync.Mutex
	// due is when the bytes so far should have been written.
	due time.Time
}

func (p *pacer) wait(stopped <-chan struct{}, bytes int, urgency float64) {
	p.mu.Lock()
	if time.Since(p.due) > leastPause {
		p.due = time.Now() // time that was lost must not come back as a burst
	}
	p.due = p.due.Add(compactionTime(bytes, urgency))
	early := time.Until(p.due)
	p.mu.Unlock()
	if early >= leastPause && urgency < FullUrgency {
		pause(stopped, early)
	}
}

func (s *Store) pace(bytes int, urgency float64) { s.options.Pace(s.stopped, bytes, urgency) }

func writeRate(depth int32) int64 {
	if depth < throttledDepth {
		return 0
	}
	return int64(mostWriteRate / math.Pow(1+float64(min(depth, stallDepth)-throttledDepth)/2, 1.6))
}

// WriteRate implements disk.Disk.
func (s *Store) WriteRate() int64 {
	forDepth, forSpace := writeRate(s.depth.Load()), max(s.Free()/int64(fillTime.Seconds()), leastWriteRate)
	if forSpace >= mostWriteRate || (forDepth != 0 && forDepth < forSpace) {
		return forDepth
	}
	return forSpace
}

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) Load() float64   { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) Store(v float64) { f.bits.Store(math.Float64bits(v)) }
