package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

const (
	// rowOverhead is about what a recent row takes beyond its part of a log entry.
	rowOverhead = 96
	// thawWork is how many rows, or KiB of them, one step brings into the caches:
	// a fraction of a millisecond.
	thawWork = 1024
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
	unsynced []batch
	// waited sums the time that the durable batches took.
	waited time.Duration

	// bytes counts the log since the last checkpoint began, and rows the rows applied
	// since. Storing is the memory of both that the checkpoint under way will free.
	bytes, rows, storing int
	checkpointing        bool
	// thawing has the replicas whose frozen rows are stored, but must go on hiding
	// their caches until those are refreshed. The first is done up to thawFrom.
	thawing  []*Replica
	thawFrom []byte
	spool    spool
	// kept is the memory of the stored entries that the last trim left.
	kept int
	// unborn replicas start once a checkpoint has made their state durable.
	unborn []*Replica
}

type batch struct {
	writers []*Replica
	issued  time.Duration
}

func (j *journal) add(r *Replica, rec disk.LogRecord) {
	j.records = append(j.records, rec)
	j.bytes += entryOverhead + entryBytes(rec.Entries)
	if r.lastBatch != j.open {
		r.lastBatch = j.open
		j.writers = append(j.writers, r)
	}
}

// fresh is the memory that the next checkpoint would free.
func (j *journal) fresh() int { return j.bytes + j.rows*rowOverhead }

// backlog is the memory that only the disk can free.
func (j *journal) backlog() int { return j.fresh() + j.storing + j.spool.spilling }

// takesAppends reports whether a follower has room for entries. It bears more
// backlog than a leader, so that overload shows as refusals and not as resends.
func (j *journal) takesAppends() bool { return j.backlog() < int(j.host.Memory.Backlog)*4/3 }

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
		j.unsynced = append(j.unsynced, batch{j.writers, j.host.now})
		j.host.Disk.Append(append(j.records, j.host.marks.next(j.host.time)), j.onSynced)
		j.records, j.writers = nil, nil
		j.open++
	}
	if len(j.thawing) > 0 {
		j.thaw()
	}
	j.host.loadRuns()
	memory := &j.host.Memory
	if !j.checkpointing && (j.bytes >= memory.Checkpoint || j.fresh() >= int(memory.Backlog)*3/8 || len(j.unborn) > 0) {
		j.checkpoint()
	}
	if j.kept > 0 && j.kept+j.backlog() > memory.Log {
		j.trimLogs(true)
	}
}

func (j *journal) onSynced() {
	done := j.unsynced[0]
	j.unsynced = dropFront(j.unsynced, 1)
	j.synced++
	j.host.marks.onSynced()
	j.waited += j.host.now - done.issued
	for _, r := range done.writers {
		r.keepPromises()
	}
}

// checkpoint writes every changed replica's rows and state. Entries that are
// not applied yet are carried past the cut, so a quiet shard pins no old log.
func (j *journal) checkpoint() {
	carry := j.host.marks.carry()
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
			shards = append(shards, disk.ShardChanges{
				Shard: r.shard, Span: r.span, State: codec.Marshal(&r.state), RowBytes: r.state.Ledger.Bytes, Rows: r.frozen.Top,
			})
			written, applied = append(written, r), append(applied, r.Applied())
		}
	}
	unborn := j.unborn
	j.storing = j.fresh()
	j.unborn, j.bytes, j.rows, j.checkpointing = nil, 0, 0, true
	j.host.Disk.Checkpoint(carry, shards, func() {
		for _, r := range j.host.ordered {
			r.storedBefore = r.stored
		}
		for i, r := range written {
			r.stored = applied[i]
		}
		j.thawing = written
		j.thaw()
		for _, r := range unborn {
			j.host.startIfCurrent(r)
		}
	})
}

// thaw takes the end of a checkpoint one step on.
func (j *journal) thaw() {
	for work := thawWork; len(j.thawing) > 0; j.thawing = dropFront(j.thawing, 1) {
		r := j.thawing[0]
		if j.thawFrom = r.cache.refresh(r.frozen.Top, j.thawFrom, &work); j.thawFrom != nil {
			return
		}
		r.frozen.Top = nil
	}
	j.storing, j.checkpointing = 0, false
	j.trimLogs(false)
}

// trimLogs frees the entries from before the previous checkpoint, but for those
// that a leader's followers lack. The rest lets a new leader catch its followers
// up. When memory is short, all that is stored goes. Either way the spool takes
// what a member is going to need.
func (j *journal) trimLogs(short bool) {
	left := 0
	for _, r := range j.host.ordered {
		lagging, keep := r.wantedFrom()
		upTo := min(r.storedBefore, lagging)
		if short {
			upTo = r.stored
		}
		r.trimLog(upTo, keep)
		left += r.log.bytes
	}
	if j.kept = max(left-j.bytes, 0); short {
		j.kept = 0
	}
}
