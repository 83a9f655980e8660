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
	// With rowsPerReserve times its size in rows it takes it in any case, since another program may fill a disk in one step.
	rowsPerReserve = 8
)

// reserve is a file whose space is given up when a drop meets a full disk. A drop
// needs room itself, and so do the jobs ahead of it. The node may also ask for it.
type reserve struct {
	fs   vfs.FS
	path string
	// drops counts those that are not done, and needed says that the disk was full while they waited.
	drops  atomic.Int64
	needed atomic.Bool
	// blocked is signalled each time that it is.
	blocked chan struct{}
	// asked says that the node wants the space, and minor that the file would be small beside the rows.
	asked, minor atomic.Bool

	mu   sync.Mutex
	held bool
}

// refill takes the reserve if the disk can spare it. A store with few rows waits until the disk is getting full.
func (r *reserve) refill(free uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held || r.drops.Load() > 0 || (free >= tightBelow && !r.minor.Load()) || free < 2*reserveBytes {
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
		r.giveUp()
		signal(r.blocked)
	}
}

// SpendReserve is for node.Env. The space shows in Free within a second.
func (s *Store) SpendReserve() { s.reserve.asked.Store(true) }

func (r *reserve) spendIfAsked() {
	if r.asked.Swap(false) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.giveUp()
	}
}

func (r *reserve) giveUp() { r.held = r.held && r.fs.Remove(r.path) != nil }

func (r *reserve) dropped() {
	if r.drops.Add(-1) == 0 {
		r.needed.Store(false)
	}
}
