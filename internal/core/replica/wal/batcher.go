// Package wal gathers all of a node's replicas' records into batches for its one log,
// so that one sync serves every shard, and says when a promise may leave.
package wal

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/fifo"
)

// Batch numbers a write to the log within one run of a node, from 1.
type Batch uint64

// Batcher gathers the records of writers of type W.
type Batcher[W any] struct {
	Marks Marks

	// issued is the last batch that was written. Those up to synced are durable.
	issued, synced Batch
	records        []disk.LogRecord
	writers        []W
	// unsynced has the batches in between, oldest first.
	unsynced []pending[W]
}

type pending[W any] struct {
	writers []W
	issued  time.Duration
}

// Add puts a record in the batch being gathered, and returns that batch. Last is
// the batch of the writer's previous record.
func (b *Batcher[W]) Add(writer W, last Batch, rec disk.LogRecord) Batch {
	if b.records = append(b.records, rec); last <= b.issued {
		b.writers = append(b.writers, writer)
	}
	return b.issued + 1
}

// Stamp makes sure that there is a batch to write.
func (b *Batcher[W]) Stamp() { b.records = append(b.records, b.Marks.Carry()...) }

// Close ends the batch being gathered and returns its records, or nil if it has none.
// Call Synced once they are durable.
func (b *Batcher[W]) Close(now time.Duration, wall cluster.Millis) []disk.LogRecord {
	if len(b.records) == 0 {
		return nil
	}
	records := b.records
	b.unsynced = append(b.unsynced, pending[W]{b.writers, now})
	b.records, b.writers = nil, nil
	b.issued++
	return append(records, b.Marks.next(wall))
}

// Synced takes in that the oldest batch is durable, and returns its writers.
func (b *Batcher[W]) Synced() []W {
	done := b.unsynced[0]
	b.unsynced = fifo.Drop(b.unsynced, 1)
	b.synced++
	b.Marks.onSynced()
	return done.writers
}

// Durable reports whether a batch is, so that the promises that rest on it may leave.
func (b *Batcher[W]) Durable(batch Batch) bool { return batch <= b.synced }

// Wait returns how long the oldest batch that is not durable has taken so far.
func (b *Batcher[W]) Wait(now time.Duration) time.Duration {
	if len(b.unsynced) == 0 {
		return 0
	}
	return now - b.unsynced[0].issued
}
