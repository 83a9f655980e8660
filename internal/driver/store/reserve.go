package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	reserveName  = "reserve"
	reserveBytes = 64 << 20
	// With less than tightBelow free, a node is full or soon will be. The store then takes
	// the reserve, and frees space as soon as it can.
	tightBelow = 512 << 20
)

// reserve is a file whose space is given up when a drop meets a full disk. A drop
// needs room itself, and so do the jobs ahead of it.
type reserve struct {
	fs   vfs.FS
	path string
	// drops counts those that are not done, and needed says that the disk was full while they waited.
	drops  atomic.Int64
	needed atomic.Bool

	mu   sync.Mutex
	held bool
}

// refill takes the reserve if the disk is getting full and can spare it.
func (r *reserve) refill(free uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held || r.drops.Load() > 0 || free >= tightBelow || free < 2*reserveBytes {
		return
	}
	if f, err := r.fs.Create(r.path, vfs.WriteCategoryUnspecified); err == nil {
		r.held = errors.Join(f.Preallocate(0, reserveBytes), f.Close()) == nil
	}
}

// onFull is told of each write that fails for a shortage.
func (r *reserve) onFull() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.drops.Load() > 0 {
		r.needed.Store(true)
		r.held = r.held && r.fs.Remove(r.path) != nil
	}
}

func (r *reserve) dropped() {
	if r.drops.Add(-1) == 0 {
		r.needed.Store(false)
	}
}
