package store

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// storeValues checkpoints the same 500 rows of a shard, and returns their bytes.
func storeValues(o *opened, shard cluster.ShardID, f loadgen.Format) (rowBytes int64) {
	layer := rows.NewLayer()
	for i := range 500 {
		c := rows.Change{Key: rowKey(shard, i), Value: f.Append(nil, uint64(i), 1, 1024)}
		layer.Set(c)
		rowBytes += int64(len(c.Key) + len(c.Value))
	}
	changes := []disk.ShardChanges{{Shard: shard, Span: testMap.Span(shard), State: []byte{1}, RowBytes: rowBytes, Rows: layer}}
	o.do(func(done func()) { o.Checkpoint(nil, changes, done) })
	return rowBytes
}

func TestNothingIsCompressedBeforeTheClusterReadsIt(t *testing.T) {
	o := open(t, roomy{vfs.NewMem()})
	defer o.close()
	o.compresses.Store(false)
	for shard, format := range []cluster.Format{cluster.Format7, cluster.Format8} {
		o.SetFormat(format)
		storeValues(o, cluster.ShardID(shard), loadgen.Cart)
		layout, want := o.view.versions[shard].tables[0].Layout, format == cluster.Format8
		if layout.Compressed != want || (layout.SavedBytes > 0) != want || (o.Stage().Format() >= table.Compressed) != want {
			t.Errorf("in format %d a table is %+v, and snapshots are taken in %d", format, layout, o.Stage().Format())
		}
	}
}

func TestAShardIsSaidToTakeWhatItsLiveRowsDo(t *testing.T) {
	o := open(t, roomy{vfs.NewMem()})
	defer o.close()
	span := testMap.Span(0)
	rowBytes := storeValues(o, 0, loadgen.Cart)
	said, size := rowBytes-o.Packing(span).Saved(rowBytes), o.view.versions[0].tables.Size()
	if said > size*21/20 || said < size*19/20 || size > rowBytes/2 {
		t.Errorf("carts of %d bytes take %d, and are said to take %d", rowBytes, size, said)
	}
	if grown := 2*rowBytes - o.Packing(span).Saved(2*rowBytes); grown != said+rowBytes {
		t.Errorf("with as much again that is not stored yet, they are said to take %d", grown)
	}
	storeValues(o, 0, loadgen.Noise)
	if saved := o.Packing(span).Saved(rowBytes); saved != 0 {
		t.Errorf("noise that has replaced the carts is said to save %d", saved)
	}
}

// Or on a full disk the merge that would free most space is never begun.
func TestAMergeOfCompressedGarbageNeedsRoomForItsLiveRows(t *testing.T) {
	quarter := func() *table.Table {
		return &table.Table{Layout: table.Layout{RowBytes: 4000, SavedBytes: 3000, Parts: []table.Part{{End: 1000}}}, File: new(file)}
	}
	v := &version{rowBytes: 4000, tables: table.Stack{quarter(), quarter(), quarter()}}
	if size := (&merge{of: v, tables: v.tables}).size(); size != 1000 || v.garbage() != 2000 {
		t.Errorf("it is expected to write %d bytes, and to free %d", size, v.garbage())
	}
}

// stacked returns a version with tables of some raw and stored bytes, the newest first.
func stacked(liveBytes int64, sizes ...[2]int64) *version {
	v := &version{rowBytes: liveBytes, life: new(life)}
	for _, size := range sizes {
		raw, stored := size[0], size[1]
		layout := table.Layout{RowBytes: raw, SavedBytes: raw - stored, Parts: []table.Part{{End: stored}}}
		v.tables = append(v.tables, &table.Table{Layout: layout, File: &file{size: stored, used: stored}})
	}
	return v
}

func mergesWhole(s surveyor, v *version) bool {
	found := s.survey([]*version{v})
	return slices.ContainsFunc(slices.Concat(found.merges[:]...), func(m merge) bool { return m.whole() })
}

var (
	deletions   = [2]int64{1 << 10, 1 << 10}
	noiseTable  = [2]int64{40 * mib, 40 * mib}
	paddedTable = [2]int64{200 * mib, mib}
	mixedTable  = [2]int64{240 * mib, 41 * mib}
)

func TestRemovedNoiseBesideCompressedRowsIsMergedAway(t *testing.T) {
	roomy := surveyor{free: 100 << 30}
	if !mergesWhole(roomy, stacked(200*mib, deletions, noiseTable, paddedTable)) {
		t.Error("no merge is due, though a table of noise may be all garbage")
	}
	mixed := stacked(200*mib, deletions, mixedTable)
	if mergesWhole(roomy, mixed) {
		t.Error("with room to spare, a merge is due for a fifth of garbage")
	}
	if !mergesWhole(surveyor{free: 100 << 30, full: true}, mixed) {
		t.Error("no merge is due on a full node, though nearly all of a table's space may be garbage")
	}
	if mergesWhole(surveyor{free: 100 << 30, full: true}, stacked(240*mib, deletions, mixedTable)) {
		t.Error("a full node merges a shard from which next to nothing was removed")
	}
}

func TestOldNoiseCountsInFullWhenNewerCompressedRowsAreRemoved(t *testing.T) {
	v := stacked(200*mib, deletions, paddedTable, noiseTable)
	counted := packedBytes(v.tables, v.rowBytes)
	planned := (&merge{of: v, tables: v.tables}).size()
	if counted < 40*mib || planned < 40*mib {
		t.Errorf("a shard that may have 40 MiB of noise counts %d bytes, and its merge %d", counted, planned)
	}
}

func TestTheLargerHalfOfAnUnevenSplitIsMergedToo(t *testing.T) {
	v := stacked(200*mib, paddedTable)
	v.clipped = true
	if !mergesWhole(surveyor{free: 100 << 30}, v) {
		t.Error("no merge is due, so it would never travel as its tables")
	}
}

func TestAStoreWithCompressedTablesCompressesFromItsStart(t *testing.T) {
	fs := roomy{vfs.NewMem()}
	o := open(t, fs)
	storeValues(o, 0, loadgen.Cart)
	o.close()
	dir, err := Lock(fs, testDir)
	must(t, err)
	defer dir.Close()
	s, _, err := dir.Open(Options{Post: func(func()) {}, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer s.Close()
	if s.tableFormat() < table.Compressed {
		t.Error("until the node tells its format, a merge would write its shard uncompressed")
	}
}

// noise is for the tests that count on a value's taking its size.
func noise(size int) []byte { return loadgen.AppendValue(nil, rand.Uint64(), rand.Uint64(), size) }
