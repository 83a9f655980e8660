package store

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

func unpaced(options Options) Options {
	return options
}

// filler writes rows through checkpoints, and knows what the store should hold.
type filler struct {
	*opened
	want     image
	rowBytes map[cluster.ShardID]int64
	written  int64
}

func newFiller(t *testing.T, fs vfs.FS, options Options) *filler {
	o := must2(tryOpen(t, fs, testDir, options))
	t.Cleanup(o.close)
	return &filler{opened: o, want: image{}, rowBytes: map[cluster.ShardID]int64{}}
}

// write checkpoints some rows of each of the first shards. A negative size deletes them.
func (f *filler) write(shards cluster.ShardID, numbers []int, size int) {
	var all []disk.ShardChanges
	for shard := range shards {
		layer := rows.NewLayer()
		for _, n := range numbers {
			c := rows.Change{Key: rowKey(shard, n)}
			if old, ok := f.want[string(c.Key)]; ok {
				f.rowBytes[shard] -= int64(len(c.Key) + len(old))
				delete(f.want, string(c.Key))
			}
			if size >= 0 {
				c.Value = noise(size)
				f.want[string(c.Key)] = string(c.Value)
				f.rowBytes[shard] += int64(c.Size())
			}
			f.written += int64(c.Size())
			layer.Set(c)
		}
		all = append(all, disk.ShardChanges{Shard: shard, Span: testMap.Span(shard), RowBytes: f.rowBytes[shard], Rows: layer})
	}
	f.do(func(done func()) { f.Checkpoint(nil, all, done) })
}

func (f *filler) drop(shard cluster.ShardID) {
	f.do(func(done func()) { f.Drop(shard, testMap.Span(shard), done) })
	maps.DeleteFunc(f.want, func(key, _ string) bool { return testMap.Span(shard).Contains([]byte(key)) })
	delete(f.rowBytes, shard)
}

// overhead checks the rows once merges have ended, and returns the files' size as a multiple of theirs.
func (f *filler) overhead() float64 {
	f.t.Helper()
	if f.settle(); !maps.Equal(f.image(), f.want) {
		f.t.Fatal("the rows are not those that were written")
	}
	var files, rowBytes int64
	for _, path := range filesUnder(f.t.(*testing.T), f.fs, f.dir.data(tablesName)) {
		files += must2(f.fs.Stat(path)).Size()
	}
	for _, n := range f.rowBytes {
		rowBytes += n
	}
	return float64(files) / float64(max(rowBytes, 1))
}

func between(from, to int) (numbers []int) {
	for n := from; n < to; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

func TestOverwritesLeaveFewTablesAndLittleGarbage(t *testing.T) {
	const keys = 4000
	f, random := newFiller(t, roomy{vfs.NewMem()}, unpaced(smallStore)), rand.New(rand.NewPCG(1, 1))
	f.write(3, between(0, keys), 1000)
	for range 150 {
		f.write(3, random.Perm(keys)[:64], 1000)
		f.settle()
		if tables := len(f.view.versions[0].tables); tables > 2*compactDepth {
			t.Fatalf("a shard has %d tables", tables)
		}
	}
	if overhead, times := f.overhead(), float64(f.Stats().CompactedBytes)/float64(f.written); overhead > 1.35 || times > 5 {
		t.Errorf("the files take %.2f times the rows, and each byte was merged %.1f times", overhead, times)
	}
}

func TestDeletesAndDropsFreeTheirSpaceOnATightDisk(t *testing.T) {
	for name, size := range map[string]int{"shared files": 300, "own files": 6000} {
		f := newFiller(t, nearlyFull{vfs.NewMem()}, unpaced(smallStore))
		for i := range 4 {
			f.write(8, between(i*200, i*200+200), size)
		}
		f.write(8, between(0, 80), -1)
		afterDeletes := f.overhead()
		for shard := cluster.ShardID(1); shard < 8; shard += 2 {
			f.drop(shard)
		}
		if afterDrops := f.overhead(); afterDeletes > 1.05 || afterDrops > 1.05 {
			t.Errorf("%s take %.2f times the rows after deletes, and %.2f after drops", name, afterDeletes, afterDrops)
		}
	}
}

func TestMovesRewriteNothing(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, unpaced(smallStore))
	f.write(4, between(0, 2000), 1000)
	f.drop(1)
	f.drop(2)
	f.do(func(done func()) {
		f.Install(2, testMap.Span(2), nil, stage(f.opened, 2, 2000, noise(1000)), done)
	})
	f.drop(2)
	if overhead := f.overhead(); overhead > 1.02 || f.Stats().CompactedBytes != 0 {
		t.Errorf("the files take %.2f times the rows, after merges of %d bytes", overhead, f.Stats().CompactedBytes)
	}
}

func TestMergeThatIsOvertaken(t *testing.T) {
	for name, overtake := range map[string]func(*filler){
		"by a drop":       func(f *filler) { f.drop(0) },
		"by a checkpoint": func(f *filler) { f.write(1, between(0, 10), -1) },
		"by a new replica": func(f *filler) {
			f.drop(0)
			f.write(1, between(0, 1000), 1001)
		},
	} {
		t.Run(name, func(t *testing.T) {
			merging, resume := make(chan struct{}), make(chan struct{})
			options, begin := smallStore, sync.OnceFunc(func() { close(merging) })
			options.Pace = func(context.Context, int, float64) { begin(); <-resume }
			f := newFiller(t, roomy{vfs.NewMem()}, options)
			f.write(1, between(0, 1000), 1000)
			f.write(1, between(0, 500), 1000)
			<-merging
			overtake(f)
			close(resume)
			if overhead := f.overhead(); overhead > 1.05 {
				t.Errorf("the files take %.2f times the rows", overhead)
			}
		})
	}
}

func TestMergeGivesItsSpaceBackOnAFullDisk(t *testing.T) {
	var full atomic.Bool
	refused, options := make(chan struct{}, 1), smallStore
	options.Pace = func(context.Context, int, float64) { full.Store(len(refused) == 0) }
	f := newFiller(t, errorfs.Wrap(roomy{vfs.NewMem()}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, tablesName) {
			signal(refused)
			return syscall.ENOSPC
		}
		return nil
	})), options)
	f.write(1, between(0, 1000), 1000)
	f.write(1, between(0, 500), 1000)
	if overhead := f.overhead(); overhead > 1.05 || len(refused) == 0 {
		t.Errorf("the files take %.2f times the rows, after %d refusals", overhead, len(refused))
	}
}

func TestManifestStaysSmall(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
	for i := range 100 {
		o.do(func(done func()) { o.SaveIdentity(bytes.Repeat([]byte{byte(i)}, 100<<10), done) })
	}
	size := must2(fs.Stat(o.dir.data(manifestName))).Size()
	o.close()
	o = open(t, fs)
	defer o.close()
	if size > 2*leastManifestBytes || o.contents.Identity[0] != 99 || len(o.image()) != 7 {
		t.Errorf("a manifest of %d bytes has identity %d", size, o.contents.Identity[0])
	}
}

func TestDeletionsOutliveAMergeThatLeavesOlderTables(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, unpaced(smallStore))
	f.write(1, between(0, 2000), 1000)
	for n := range compactDepth {
		f.write(1, []int{n}, -1)
	}
	if f.overhead(); len(f.view.versions[0].tables) != 2 {
		t.Errorf("the shard has %d tables, and should have its first and one of deletions", len(f.view.versions[0].tables))
	}
}

func TestRandomWorkAmidMergesMatchesTheModel(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"roomy": roomy{vfs.NewMem()}, "tight": nearlyFull{vfs.NewMem()}} {
		f, random := newFiller(t, fs, unpaced(smallStore)), rand.New(rand.NewPCG(1, 2))
		for step := range 200 {
			count, size := []int{1, 1, 5, 5, 40, 40, 1500}[random.IntN(7)], []int{-1, 0, 100, 1000, 2000}[random.IntN(5)]
			if f.write(1+cluster.ShardID(random.IntN(3)), random.Perm(4000)[:count], size); random.IntN(60) == 0 {
				f.drop(cluster.ShardID(random.IntN(3)))
			}
			if step%10 == 0 && !maps.Equal(f.image(), f.want) {
				t.Fatalf("%s: the rows are wrong after step %d", name, step)
			}
		}
		f.overhead()
		restarted := open(t, copyOf(t, fs))
		found := restarted.image()
		maps.DeleteFunc(found, func(key, _ string) bool { return strings.HasPrefix(key, "state") })
		if restarted.close(); !maps.Equal(found, f.want) {
			t.Errorf("%s: the rows are wrong after a restart", name)
		}
	}
}

func TestDeletionsThatScansKeepPassingAreMergedAway(t *testing.T) {
	f, numbers := newFiller(t, roomy{vfs.NewMem()}, smallStore), rand.Perm(20_000)
	f.write(1, numbers, 10)
	f.write(1, numbers[:1000], -1) // too few for their space to matter
	scan := func() (deletions int) {
		snapshot := f.Snapshot(testMap.Span(0))
		defer snapshot.Close()
		rows.ScanAll(snapshot, testMap.Span(0), func(_, value []byte) bool {
			if value == nil {
				deletions++
			}
			return true
		})
		return deletions
	}
	if f.settle(); scan() != 1000 {
		t.Fatal("the deletions were merged away unread")
	}
	f.view.versions[0].skipped.Add(skippedTimes*smallMergeBytes - 1000*int64(len(rowKey(0, 0))) - 1) // as after many scans
	scan()
	if f.overhead(); scan() != 0 || f.view.versions[0].skipped.Load() != 0 {
		t.Error("scans go on passing the deletions")
	}
}
