package store

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// From throttledDepth on, new writes are held to mostWriteRate, and to less with
	// each further table. The rate thus settles where compaction keeps up. At
	// stallDepth checkpoints wait for it.
	throttledDepth = compactDepth + 8
	stallDepth     = 48
	mostWriteRate  = 128 << 20
	// A node's leaders take fillTime to write its free space, at least. About five nodes'
	// leaders write to each disk, and must hear that it is full before it has run out.
	fillTime       = 32 * time.Second
	leastWriteRate = 1 << 20
)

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
