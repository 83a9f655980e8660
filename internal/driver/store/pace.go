package store

import (
	"math"
	"sync/atomic"
)

const (
	// From throttledDepth on, new writes are held to mostWriteRate, and to less with
	// each further table. The rate thus settles where compaction keeps up. At
	// stallDepth checkpoints wait for it.
	throttledDepth = compactDepth + 8
	stallDepth     = 48
	mostWriteRate  = 128 << 20
)

func writeRate(depth int32) int64 {
	if depth < throttledDepth {
		return 0
	}
	return int64(mostWriteRate / math.Pow(1+float64(min(depth, stallDepth)-throttledDepth)/2, 1.6))
}

// WriteRate implements disk.Disk.
func (s *Store) WriteRate() int64 { return writeRate(s.depth.Load()) }

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) Load() float64   { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) Store(v float64) { f.bits.Store(math.Float64bits(v)) }
