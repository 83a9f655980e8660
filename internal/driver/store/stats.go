package store

import (
	"sync/atomic"
	"time"
)

// Stats is a store's work in figures, for monitoring.
type Stats struct {
	// BlockingLogWrites are those of LogWrites that took a thread, at more cost in CPU,
	// because the kernel would not do them in the background.
	LogWrites, BlockingLogWrites int64
	// LogWriteTime is how long all LogWrites took.
	LogWriteTime time.Duration
	// CompactedBytes is what merges have written.
	CompactedBytes int64
	// GarbageBytes is the rows on disk that were overwritten or deleted.
	GarbageBytes int64
	// ScrubbedBytes is what the scrub has checked, and ScrubPasses how often it has been through all tables.
	ScrubbedBytes, ScrubPasses int64
	// DamagedReplicas counts those that were found with rows that cannot be read.
	DamagedReplicas int64
	// ResourceLow means that inodes or file descriptors are running out.
	ResourceLow bool
}

type counters struct{ logWrites, blockingLogWrites, compacted, tables, garbage, scrubbed, scrubPasses, damaged atomic.Int64 }

// Stats never waits.
func (s *Store) Stats() Stats {
	c := &s.counters
	return Stats{c.logWrites.Load(), c.blockingLogWrites.Load(), s.logWrites.sum(), c.compacted.Load(), c.garbage.Load(), c.scrubbed.Load(), c.scrubPasses.Load(), c.damaged.Load(), s.resources.low.Load()}
}
