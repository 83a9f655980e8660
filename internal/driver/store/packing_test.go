package store

import (
	"math/rand/v2"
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
		if layout.Compressed != want || (layout.SavedBytes > 0) != want || (o.Stage().Format() == table.Compressed) != want {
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

// noise is for the tests that count on a value's taking its size.
func noise(size int) []byte { return loadgen.AppendValue(nil, rand.Uint64(), rand.Uint64(), size) }
