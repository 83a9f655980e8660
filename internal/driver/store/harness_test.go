package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

const testDir = "/node"

var testSpec = cluster.Spec{ID: 1, Shards: 64, Cells: 1}

var testMap = testSpec.FoundingMap()

// opened is a store whose node's thread is the test's.
type opened struct {
	*Store
	t        testing.TB
	contents disk.Contents
	posted   chan func()
}

func tryOpen(t testing.TB, fs vfs.FS, path string, options Options) (*opened, error) {
	dir, err := Lock(fs, path)
	if err != nil {
		return nil, err
	}
	o := &opened{t: t, posted: make(chan func(), 1<<14)}
	options.Post, options.Log = func(f func()) { o.posted <- f }, slog.New(slog.DiscardHandler)
	if options.newDirect == nil && fs != vfs.Default {
		options.newDirect = func() *directWriter { return nil } // closing a real one takes the kernel 50 ms
	}
	if o.Store, o.contents, err = dir.Open(options); err != nil {
		_ = dir.Close()
		return nil, err
	}
	o.SetFormat(cluster.Format8)
	return o, nil
}

var smallStore = Options{CacheBytes: 1 << 20, segmentBytes: 2 * blockBytes}

func open(t testing.TB, fs vfs.FS) *opened {
	t.Helper()
	o, err := tryOpen(t, fs, testDir, smallStore)
	must(t, err)
	return o
}

func (o *opened) close() {
	o.t.Helper()
	o.Close()
	must(o.t, o.dir.Close())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (o *opened) until(happened func() bool) {
	o.t.Helper()
	timeout := time.After(time.Minute)
	for !happened() {
		select {
		case f := <-o.posted:
			f()
			must(o.t, o.Err())
		case <-timeout:
			o.t.Fatal("the store did not finish")
		}
	}
}

func (o *opened) do(start func(done func())) {
	o.t.Helper()
	finished := false
	start(func() { finished = true })
	o.until(func() bool { return finished })
}

// settle waits until no merge is due or under way, and what was let go is deleted.
func (o *opened) settle() {
	o.t.Helper()
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		o.catalog.mu.Lock()
		o.review()
		due := o.survey().merges
		idle := len(due[0])+len(due[1])+len(o.busy) == 0
		o.catalog.mu.Unlock()
		for len(o.posted) > 0 {
			(<-o.posted)()
		}
		if must(o.t, o.Err()); idle {
			break
		}
		if time.Since(start) > time.Minute {
			o.t.Fatal("the merges did not end")
		}
	}
	o.do(func(done func()) { o.chores.push(func() { o.posted <- done }) })
}

// roomy is a file system with plenty of space.
type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func record(index uint64, size int) []disk.LogRecord {
	term := uint64(2)
	return []disk.LogRecord{{
		Shard: 3, Life: 9, Hard: disk.HardState{Term: term, Vote: 4, Commit: index}, PrevTerm: 1,
		Entries: []*raftpb.Entry{{Index: &index, Term: &term, Data: bytes.Repeat([]byte{byte(index)}, size)}},
	}}
}

func rowKey(shard cluster.ShardID, n int) []byte {
	return fmt.Appendf(cluster.AppendRowPrefix(nil, testMap.Range(shard).First), "%06d", n)
}

// stage has a shard arrive, with its first row newer than its table.
func stage(o *opened, shard cluster.ShardID, count int, value []byte) *Staged {
	var stored storedBytes
	w, newer := table.NewWriter(&stored, table.Newest, nil), rows.NewLayer()
	for i := range count {
		if i == 0 {
			newer.Set(rows.Change{Key: rowKey(shard, i), Value: value})
		} else {
			must(o.t, w.Add(rowKey(shard, i), value))
		}
	}
	var stream bytes.Buffer
	snapshot := table.Snapshot{RowBytes: int64(count * (len(rowKey(shard, 0)) + len(value))), Newer: []*rows.Layer{newer}, Tables: must2(w.End(nil))}
	staged := o.Stage()
	must(o.t, errors.Join(snapshot.Send(&stream, staged.Format())))
	must2(staged.Receive(&stream))
	return staged
}

type storedBytes struct{ bytes.Buffer }

func (s *storedBytes) ReadAt(b []byte, at int64) (int, error) {
	return bytes.NewReader(s.Bytes()).ReadAt(b, at)
}

// image is all that a store holds but its log, as one map.
type image map[string]string

const identityKey = "identity"

func stateKey(shard cluster.ShardID) string { return fmt.Sprint("state ", shard) }

func (o *opened) get(shard cluster.ShardID, n int) ([]byte, bool) {
	snapshot := o.Snapshot(testMap.Span(shard))
	defer snapshot.Close()
	return snapshot.Get(rowKey(shard, n))
}

func (o *opened) image() image {
	found := image{}
	for shard := range cluster.ShardID(testSpec.Shards) {
		snapshot := o.Snapshot(testMap.Span(shard))
		snapshot.Scan(testMap.Span(shard), func(key, value []byte) bool {
			found[string(key)] = string(value)
			return true
		})
		_ = snapshot.Close() // see damage
	}
	for shard, state := range o.contents.States {
		found[stateKey(shard)] = string(state)
	}
	if o.contents.Identity != nil {
		found[identityKey] = string(o.contents.Identity)
	}
	return found
}

// progress counts the work of each queue that was asked for and that was done.
type progress struct{ jobsAsked, jobsDone, recordsAsked, recordsDone int }

// workload drives a store at random, and knows what it holds after each job.
type workload struct {
	random *rand.Rand
	progress
	images []image
	// cuts has, for each image, how many records its last checkpoint let go.
	cuts []int
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 0)), images: []image{{}}, cuts: []int{0}}
}

func (w *workload) nextRecord() []disk.LogRecord {
	w.recordsAsked++
	return record(uint64(w.recordsAsked), w.random.IntN(6000))
}

// plan returns the next piece of work, having noted it as asked for.
func (w *workload) plan(o *opened, finish func(func())) func() {
	if w.random.IntN(2) == 0 {
		records, n := w.nextRecord(), w.recordsAsked
		return func() { o.Append(records, func() { finish(func() { w.recordsDone = n }) }) }
	}
	next, cut := maps.Clone(w.images[w.jobsAsked]), w.cuts[w.jobsAsked]
	w.jobsAsked++
	done := func() { finish(func() { w.jobsDone++ }) }
	shard := cluster.ShardID(w.random.IntN(4))
	span, stamp := testMap.Span(shard), fmt.Sprint("job ", w.jobsAsked)
	empty := func() { maps.DeleteFunc(next, func(key, _ string) bool { return span.Contains([]byte(key)) }) }
	var start func()
	switch w.random.IntN(7) {
	case 0:
		next[identityKey] = stamp
		start = func() { o.SaveIdentity([]byte(stamp), done) }
	case 1:
		empty()
		delete(next, stateKey(shard))
		start = func() { o.Drop(shard, span, done) }
	case 2, 3, 4:
		empty()
		next[stateKey(shard)] = stamp
		count := w.random.IntN(5)
		for i := range count {
			next[string(rowKey(shard, i))] = stamp
		}
		start = func() { o.Install(shard, span, []byte(stamp), stage(o, shard, count, []byte(stamp)), done) }
	default:
		var shards []disk.ShardChanges
		for s := shard; s < 4; s++ {
			layer := rows.NewLayer()
			set, gone := rowKey(s, w.random.IntN(4)), rowKey(s, 4-w.random.IntN(2)*4)
			// The long key makes enough garbage for merges to run amid the other work.
			layer.Set(rows.Change{Key: append(rowKey(s, 9), make([]byte, leastGarbageBytes/2)...)})
			layer.Set(rows.Change{Key: gone})
			layer.Set(rows.Change{Key: set, Value: []byte(stamp)})
			delete(next, string(gone))
			next[string(set)], next[stateKey(s)] = stamp, stamp
			shards = append(shards, disk.ShardChanges{Shard: s, Span: testMap.Span(s), State: []byte(stamp), Rows: layer})
		}
		cut = w.recordsAsked
		carry := w.nextRecord()
		start = func() { o.Checkpoint(carry, shards, done) }
	}
	w.images, w.cuts = append(w.images, next), append(w.cuts, cut)
	return start
}

// run does steps of work in bursts. Each change to progress goes through guard.
func (w *workload) run(o *opened, steps int, guard func(func())) {
	for i := range steps {
		var start func()
		guard(func() { start = w.plan(o, guard) })
		if start(); i%6 == 5 || i == steps-1 {
			o.do(func(done func()) { o.Append(nil, done) })
			o.until(func() bool { return w.jobsDone == w.jobsAsked })
		}
	}
}

func unguarded(f func()) { f() }

// explain says why a store holds no state that a crash at some point could leave.
func (w *workload) explain(o *opened, at progress) error { return w.explainBut(nil, o, at) }

// explainUndamaged leaves out the rows of the shards that the store calls damaged. It serves the rest.
func (w *workload) explainUndamaged(o *opened, at progress) error {
	o.image() // which finds the damage
	return w.explainBut(o.damagedShards(), o, at)
}

func (im image) without(shards []cluster.ShardID) image {
	rest := maps.Clone(im)
	for _, shard := range shards {
		maps.DeleteFunc(rest, func(key, _ string) bool { return testMap.Span(shard).Contains([]byte(key)) })
	}
	return rest
}

func (w *workload) explainBut(damaged []cluster.ShardID, o *opened, at progress) error {
	found, job := o.image().without(damaged), at.jobsDone
	for job <= at.jobsAsked && !maps.Equal(found, w.images[job].without(damaged)) {
		job++
	}
	if job > at.jobsAsked {
		return fmt.Errorf("the rows match no job from %d to %d: %q", at.jobsDone, at.jobsAsked, found)
	}
	first, last := w.cuts[job]+1, w.cuts[job]
	for i, r := range o.contents.Log {
		index := int(r.Entries[0].GetIndex())
		if i == 0 {
			first = index
		} else if index != last+1 {
			return fmt.Errorf("record %d follows %d", index, last)
		}
		last = index
		if want := record(uint64(index), len(r.Entries[0].Data)); !bytes.Equal(appendRecord(nil, &r), appendRecord(nil, &want[0])) {
			return fmt.Errorf("record %d changed", index)
		}
	}
	if first > w.cuts[job]+1 || last > at.recordsAsked || (last < at.recordsDone && !o.contents.LogDamaged) {
		return fmt.Errorf("the log has records %d to %d, cut after %d, at %+v", first, last, w.cuts[job], at)
	}
	return nil
}
