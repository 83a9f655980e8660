package replica

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// diskImage is what a machine holds durably of a story's one shard.
type diskImage struct {
	disk.Contents
	rows *rows.Layer
	// rotten means that no stored row can be read, and scrubbed that the disk knows it.
	rotten, scrubbed bool
}

func emptyDisk() *diskImage {
	return &diskImage{Contents: disk.Contents{States: map[cluster.ShardID][]byte{}}, rows: rows.NewLayer()}
}

func (d *diskImage) clone() *diskImage {
	c := &diskImage{d.Contents, d.rows.Clone(), d.rotten, d.scrubbed}
	c.States, c.Log = maps.Clone(d.States), slices.Clone(d.Log)
	return c
}

// holds reports whether a text is in the log or in a row.
func (d *diskImage) holds(text []byte) (found bool) {
	d.rows.All(func(c rows.Change) bool {
		found = bytes.Contains(c.Value, text)
		return !found
	})
	return found || slices.ContainsFunc(d.Log, func(rec disk.LogRecord) bool {
		return slices.ContainsFunc(rec.Entries, func(e *raftpb.Entry) bool { return bytes.Contains(e.Data, text) })
	})
}

// rowView serves as a snapshot, and as the rows of one that has arrived.
type rowView struct {
	rows.Overlay
	largest int
	met     func()
	// rotten is the disk that it failed to read, if any.
	rotten *diskImage
}

func (v *rowView) Limit(rowBytes int, met func()) { v.largest, v.met = rowBytes, met }

func (v *rowView) Get(key []byte) ([]byte, bool) {
	value, ok := v.Overlay.Get(key)
	if v.met != nil && len(value) > v.largest {
		v.met()
		return nil, false
	}
	return value, ok
}

func (v *rowView) Close() error {
	if v.rotten == nil {
		return nil
	}
	v.rotten.scrubbed = true
	return disk.ErrDamaged
}

func (v *rowView) Clone() disk.Snapshot { return new(*v) }

func (*rowView) Discard() {}

// The kinds of work that a process does off its event loop. A story can stall each.
const (
	logWork      = "log"
	rowWork      = "rows"
	spoolWork    = "spool"
	workerWork   = "workers"
	snapshotWork = "snapshots"
)

var kindsOfWork = []string{logWork, rowWork, spoolWork, workerWork, snapshotWork}

// devices implements disk.Disk, disk.Spool, eval.Pool and wal.MarkStore for one process.
// Each piece of work is done in the process's next step.
type devices struct {
	eval.Evaluator
	disk    *diskImage
	mark    []byte
	queues  map[string][]func()
	stalled map[string]bool
	// appended and discarded count the log's records, since the start of the log as it was opened.
	appended, discarded int
	writeRate           int64
	jobs, spoolReads    int
	// finishJob, unless it is nil, is handed the end of each job that has been evaluated.
	finishJob func(done func())
}

func (d *devices) later(kind string, work func()) { d.queues[kind] = append(d.queues[kind], work) }

func (d *devices) finishWork() {
	for _, kind := range kindsOfWork {
		// A checkpoint waits for the log before it.
		if due := d.queues[kind]; !d.stalled[kind] && (kind != rowWork || !d.stalled[logWork]) {
			d.queues[kind] = nil
			for _, work := range due {
				work()
			}
		}
	}
}

func (d *devices) Append(records []disk.LogRecord, done func()) {
	records = slices.Clone(records)
	d.appended += len(records)
	d.later(logWork, func() {
		d.disk.Log = append(d.disk.Log, records...)
		done()
	})
}

func (d *devices) Checkpoint(carry []disk.LogRecord, shards []disk.ShardChanges, done func()) {
	cut := d.appended
	d.Append(carry, func() {})
	d.later(rowWork, func() {
		for _, s := range shards {
			d.disk.States[s.Shard] = s.State
			s.Rows.All(func(c rows.Change) bool {
				d.disk.rows.Set(c)
				return true
			})
		}
		d.disk.Log, d.disk.LogDamaged, d.discarded = d.disk.Log[cut-d.discarded:], false, cut
		done()
	})
}

func (d *devices) Install(shard cluster.ShardID, _ rows.Span, state []byte, staged disk.Staged, done func()) {
	d.later(rowWork, func() {
		d.disk.States[shard], d.disk.rows = state, staged.(*rowView).Top
		d.disk.rotten, d.disk.scrubbed = false, false
		done()
	})
}

func (d *devices) Drop(shard cluster.ShardID, _ rows.Span, _ func()) {
	d.later(rowWork, func() {
		delete(d.disk.States, shard)
		d.disk.rows, d.disk.rotten, d.disk.scrubbed = rows.NewLayer(), false, false
	})
}

func (d *devices) Snapshot(rows.Span) disk.Snapshot {
	if d.disk.rotten {
		return &rowView{Overlay: rows.Overlay{Base: rows.Empty{}}, rotten: d.disk}
	}
	return &rowView{Overlay: rows.Overlay{Top: d.disk.rows.Clone(), Base: rows.Empty{}}}
}

func (*devices) SaveIdentity([]byte, func()) { panic("a host has no identity") }
func (d *devices) Damaged(rows.Span) bool    { return d.disk.scrubbed }
func (*devices) Shortage() error             { return nil }
func (*devices) Free() int64                 { return 1 << 40 }
func (d *devices) WriteRate() int64          { return d.writeRate }
func (d *devices) Load() []byte              { return d.mark }
func (d *devices) Store(mark []byte)         { d.mark = slices.Clone(mark) }

func (d *devices) Go(_ eval.Lane, work func(eval.Evaluator), done func()) {
	d.jobs++
	d.later(workerWork, func() {
		work(d.Evaluator)
		if d.finishJob != nil {
			d.finishJob(done)
		} else {
			done()
		}
	})
}

func (d *devices) Spill(entries []*raftpb.Entry, done func()) disk.Spilled {
	d.later(spoolWork, done)
	return &spoolFile{d, entries}
}

type spoolFile struct {
	devices *devices
	entries []*raftpb.Entry
}

func (f *spoolFile) Load(done func([]*raftpb.Entry)) {
	f.devices.spoolReads++
	f.devices.later(spoolWork, func() { done(f.entries) })
}

func (f *spoolFile) Discard() { f.entries = nil }

func (*devices) Bequeath(cluster.ShardID, rows.Span, []byte, disk.Staged, []disk.ShardChanges, func()) {
	panic("a story has one shard")
}
