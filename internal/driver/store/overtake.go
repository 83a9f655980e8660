package store

import (
	"slices"
	"sync"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// On a full disk the jobs ahead of a drop may need more room than the reserve, and only the drop can make that. So its
// shard then goes at once, and their checkpoints leave it out. The drop itself is still done in its turn.

// backlog has the jobs that are not committed, in order. The catalog's lock comes before its own.
type backlog struct {
	mu   sync.Mutex
	jobs []*job
}

func (b *backlog) add(j *job) *job {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs = append(b.jobs, j)
	return j
}

// advance takes out the first so many. The catalog is locked for their commit.
func (b *backlog) advance(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs = slices.Delete(b.jobs, 0, n)
}

// gone returns the shards that have been dropped ahead of the first job.
func (b *backlog) gone() map[cluster.ShardID]bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	gone := map[cluster.ShardID]bool{}
	for _, j := range b.jobs {
		if j.overtook.Load() {
			gone[j.shard] = true
		}
	}
	return gone
}

// overtakers returns the drops that may go now. None passes a job that stores a new replica, which may inherit its rows.
func (b *backlog) overtakers(locked *catalog) (drops []*job) {
	gone := b.gone()
	isNew := func(c disk.ShardChanges) bool { return locked.shards[c.Shard] == nil && !gone[c.Shard] }
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, j := range b.jobs {
		switch {
		case j.next != nil, j.drop && len(j.shards) > 0, slices.ContainsFunc(j.shards, isNew):
			return drops
		case j.overtook.Load():
			delete(gone, j.shard)
		case j.drop:
			drops = append(drops, j)
		}
	}
	return drops
}

// overtake runs whenever the disk is full while a drop waits.
func (s *Store) overtake() {
	for s.wait(s.reserve.blocked) {
		s.catalog.mu.Lock()
		none := len(s.backlog.overtakers(&s.catalog)) == 0
		if s.catalog.mu.Unlock(); none {
			continue
		}
		_ = s.commit(false, func(c *change) { // a failure has stopped the store
			for _, j := range s.backlog.overtakers(&s.catalog) {
				c.shards[j.shard] = nil
				j.overtook.Store(true)
			}
		}, func() {})
	}
}
