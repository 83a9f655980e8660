package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

const (
	// backlogCheckpoints is how many checkpoints' worth of log may await one before writes are refused.
	backlogCheckpoints = 3
	// leastBacklog leaves room for the largest writes however small checkpoints are.
	leastBacklog = 24 << 20
	// keptCheckpoints is how many checkpoints' worth of log a node keeps for followers that lag.
	keptCheckpoints = 6
)

// journal batches the replicas' records into the node's one log, and frees that
// log with checkpoints.
type journal struct {
	host *Host
	// open is the number of the batch being gathered. Those up to synced are durable.
	open, synced uint64
	records      []disk.LogRecord
	writers      []*Replica
	// unsynced has the batches in between, oldest first.
	unsynced      []batch
	unsyncedBytes int
	// waited sums the time that the durable batches took.
	waited time.Duration

	// bytes counts the log since the last checkpoint began.
	bytes, openBytes int
	checkpointing    bool
	// unborn replicas start once a checkpoint has made their state durable.
	unborn []*Replica
}

type batch struct {
	writers []*Replica
	bytes   int
	issued  time.Duration
}

func (j *journal) add(r *Replica, rec disk.LogRecord) {
	j.records = append(j.records, rec)
	j.openBytes += entryOverhead + entryBytes(rec.Entries)
	if r.lastBatch != j.open {
		r.lastBatch = j.open
		j.writers = append(j.writers, r)
	}
}

// Followers bear more backlog than leaders, so that overload shows as refusals.
const (
	asLeader   = 1
	asFollower = 2
)

// overloaded reports whether the disk is a number of times too far behind.
func (j *journal) overloaded(times int) bool {
	return max(j.bytes, j.unsyncedBytes)+j.openBytes > times*max(backlogCheckpoints*j.host.CheckpointBytes, leastBacklog)
}

// DiskWait returns how long the oldest write to the log has been waiting.
func (h *Host) DiskWait() time.Duration {
	if len(h.journal.unsynced) == 0 {
		return 0
	}
	return h.now - h.journal.unsynced[0].issued
}

// LogWaits returns how long all the writes to the log have taken, and their number.
func (h *Host) LogWaits() (time.Duration, uint64) { return h.journal.waited, h.journal.synced }

func (j *journal) flush() {
	if len(j.records) > 0 {
		j.unsynced = append(j.unsynced, batch{j.writers, j.openBytes, j.host.now})
		j.bytes += j.openBytes
		j.unsyncedBytes += j.openBytes
		j.host.Disk.Append(j.records, j.onSynced)
		j.records, j.writers, j.openBytes = nil, nil, 0
		j.open++
	}
	if !j.checkpointing && (j.bytes >= j.host.CheckpointBytes || len(j.unborn) > 0) {
		j.checkpoint()
	}
}

func (j *journal) onSynced() {
	done := j.unsynced[0]
	j.unsynced = dropFront(j.unsynced, 1)
	j.unsyncedBytes -= done.bytes
	j.synced++
	j.waited += j.host.now - done.issued
	for _, r := range done.writers {
		r.keepPromises()
	}
}

// checkpoint writes every changed replica's rows and state. Entries that are
// not applied yet are carried past the cut, so a quiet shard pins no old log.
func (j *journal) checkpoint() {
	var carry []disk.LogRecord
	var shards []disk.ShardChanges
	var written []*Replica
	var applied []uint64
	for _, r := range j.host.ordered {
		if tail := r.log.after(r.Applied()); len(tail) > 0 {
			carry = append(carry, r.record(tail))
		}
		if r.changed {
			r.changed = false
			r.frozen.Top, r.recent.Top = r.recent.Top, nil
			shards = append(shards, disk.ShardChanges{Shard: r.shard, State: codec.Marshal(&r.state), Rows: r.frozen.Top})
			written, applied = append(written, r), append(applied, r.Applied())
		}
	}
	unborn := j.unborn
	j.unborn, j.bytes, j.checkpointing = nil, 0, true
	j.host.Disk.Checkpoint(carry, shards, func() {
		j.checkpointing = false
		j.trimLogs()
		for i, r := range written {
			r.cache.refresh(r.frozen.Top)
			r.frozen.Top, r.stored = nil, applied[i]
		}
		j.shedLogs()
		for _, r := range unborn {
			j.host.startIfCurrent(r)
		}
	})
}

// trimLogs frees the entries from before the previous checkpoint. The rest lets
// a new leader catch its followers up, and a leader keeps more while it is wanted.
func (j *journal) trimLogs() {
	total, budget := j.logBytes()
	for _, r := range j.host.ordered {
		upTo := r.stored
		if r.leader != nil {
			lagging, copying := r.leader.wantedFrom()
			if total <= budget {
				upTo = min(upTo, lagging)
			}
			// Cutting the log under a copy wastes it, and the next would fare no better.
			if total <= budget+max(budget, leastBacklog) {
				upTo = min(upTo, copying)
			}
		}
		before := r.log.bytes
		r.log.trim(upTo)
		total -= before - r.log.bytes
	}
}

// shedLogs has followers free all that is stored, if the logs are over their
// budget. Checkpoints are large then, and one more of them would not fit in memory.
func (j *journal) shedLogs() {
	if total, budget := j.logBytes(); total > max(budget, leastBacklog) {
		for _, r := range j.host.ordered {
			if r.leader == nil {
				r.log.trim(r.stored)
			}
		}
	}
}

func (j *journal) logBytes() (total, budget int) {
	for _, r := range j.host.ordered {
		total += r.log.bytes
	}
	return total, keptCheckpoints * j.host.CheckpointBytes
}
