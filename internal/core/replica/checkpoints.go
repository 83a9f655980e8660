package replica

import (
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/fifo"
)

const (
	// rowOverhead is about what a recent row takes beyond its part of a log entry.
	rowOverhead = 96
	// skippedBytes makes a million deletions that scans step over worth a checkpoint of 32 MiB.
	skippedBytes = 32
	// thawWork is how many rows, or KiB of them, one step brings into the caches:
	// a fraction of a millisecond.
	thawWork = 1024
)

// checkpoints writes the replicas' applied rows to the disk, which frees the node's log.
type checkpoints struct {
	host *Host
	// bytes counts the log since the last checkpoint began, and rows the rows applied
	// since. Storing is the memory of both that the checkpoint under way will free.
	bytes, rows, storing int
	checkpointing        bool
	// waste is what it has cost since then that the disk does not know of deletions: the
	// bytes by which entries have shrunk their shards, and skippedBytes for each that a scan passed.
	waste int64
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

// fresh is the memory that the next checkpoint would free.
func (c *checkpoints) fresh() int { return c.bytes + c.rows*rowOverhead }

// backlog is the memory that only the disk can free.
func (c *checkpoints) backlog() int { return c.fresh() + c.storing + c.spool.spilling }

// takesAppends reports whether a follower has room for entries. It bears more
// backlog than a leader, so that overload shows as refusals and not as resends.
func (c *checkpoints) takesAppends() bool { return c.backlog() < int(c.host.Memory.Backlog)*4/3 }

// flush does what is due at the end of a step.
func (c *checkpoints) flush() {
	if len(c.thawing) > 0 {
		c.thaw()
	}
	c.host.loadRuns()
	memory := &c.host.Memory
	if !c.checkpointing && (max(c.bytes, int(c.waste)) >= memory.Checkpoint || c.fresh() >= int(memory.Backlog)*3/8 || len(c.unborn) > 0) {
		c.checkpoint()
	}
	if c.kept > 0 && c.kept+c.backlog() > memory.Log {
		c.trimLogs(true)
	}
}

// checkpoint writes every changed replica's rows and state. Entries that are
// not applied yet are carried past the cut, so a quiet shard pins no old log.
func (c *checkpoints) checkpoint() {
	carry := c.host.wal.Marks.Carry()
	var shards []disk.ShardChanges
	var written []*Replica
	var applied []uint64
	for _, r := range c.host.ordered {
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
	unborn := c.unborn
	c.storing = c.fresh()
	c.unborn, c.bytes, c.rows, c.waste, c.checkpointing = nil, 0, 0, 0, true
	c.host.Disk.Checkpoint(carry, shards, func() {
		for _, r := range c.host.ordered {
			r.storedBefore = r.stored
		}
		for i, r := range written {
			r.stored = applied[i]
		}
		c.thawing = written
		c.thaw()
		for _, r := range unborn {
			c.host.startIfCurrent(r)
		}
	})
}

// thaw takes the end of a checkpoint one step on.
func (c *checkpoints) thaw() {
	for work := thawWork; len(c.thawing) > 0; c.thawing = fifo.Drop(c.thawing, 1) {
		r := c.thawing[0]
		if c.thawFrom = r.cache.refresh(r.frozen.Top, c.thawFrom, &work); c.thawFrom != nil {
			return
		}
		r.frozen.Top = nil
	}
	c.storing, c.checkpointing = 0, false
	c.trimLogs(false)
}

// trimLogs frees the entries from before the previous checkpoint, but for those
// that a leader's followers lack. The rest lets a new leader catch its followers
// up. When memory is short, all that is stored goes. Either way the spool takes
// what a member is going to need.
func (c *checkpoints) trimLogs(short bool) {
	left := 0
	for _, r := range c.host.ordered {
		lagging, keep := r.wantedFrom()
		upTo := min(r.storedBefore, lagging)
		if short {
			upTo = r.stored
		}
		r.trimLog(upTo, keep)
		left += r.log.bytes
	}
	if c.kept = max(left-c.bytes, 0); short {
		c.kept = 0
	}
}
