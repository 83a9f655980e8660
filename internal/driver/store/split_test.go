package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

var oneRoot = cluster.Spec{Shards: 1, Cells: 1}

// family is the shards that one root has become, and the rows that they should hold.
type family struct {
	*opened
	depths map[cluster.ShardID]cluster.Depth
	want   map[string]string
}

func (f *family) span(shard cluster.ShardID) rows.Span {
	return oneRoot.Hashes(shard, f.depths[shard]).Span()
}

func (f *family) split(shard cluster.ShardID) {
	f.depths[oneRoot.Child(shard, f.depths[shard])] = f.depths[shard] + 1
	f.depths[shard]++
}

func (f *family) wanted(shard cluster.ShardID) (own map[string]string, size int64) {
	own, span := map[string]string{}, f.span(shard)
	for key, value := range f.want {
		if span.Contains([]byte(key)) {
			own[key], size = value, size+int64(len(key)+len(value))
		}
	}
	return own, size
}

// checkpoint stores some random writes and deletions.
func (f *family) checkpoint(random *rand.Rand, writes int) {
	changes := rows.NewLayer()
	for range writes {
		c := rows.Change{Key: cluster.AppendRowPrefix(nil, random.Uint64N(512)<<55)}
		if delete(f.want, string(c.Key)); random.IntN(3) > 0 {
			c.Value = fmt.Appendf(nil, "%900d", random.Int())
			f.want[string(c.Key)] = string(c.Value)
		}
		changes.Set(c)
	}
	var shards []disk.ShardChanges
	for shard := range f.depths {
		_, size := f.wanted(shard)
		shards = append(shards, disk.ShardChanges{Shard: shard, Span: f.span(shard), RowBytes: size, Rows: changes.Within(f.span(shard))})
	}
	slices.SortFunc(shards, func(a, b disk.ShardChanges) int { return bytes.Compare(a.Span.Lo, b.Span.Lo) })
	f.do(func(done func()) { f.Checkpoint(nil, shards, done) })
}

// check reads each shard, and a copy of it, which must have no other row.
func (f *family) check() {
	f.t.Helper()
	for shard := range f.depths {
		read, copied := map[string]string{}, map[string]string{}
		into := func(found map[string]string) func(key, value []byte) bool {
			return func(key, value []byte) bool { found[string(key)] = string(value); return true }
		}
		var stream bytes.Buffer
		out, staged := NewOutgoing(f.Snapshot(f.span(shard)), nil, 0, nil).Only(nil, false), f.Stage()
		out.Scan(f.span(shard), into(read))
		must(f.t, errors.Join(out.Send(&stream, table.Newest), out.Close()))
		must2(staged.Receive(&stream))
		must(f.t, staged.content.Tables.Scan(cluster.AllHashes.Span(), into(copied)))
		staged.Discard()
		if want, _ := f.wanted(shard); !maps.Equal(read, want) || !maps.Equal(copied, want) {
			f.t.Fatalf("shard %d reads %d rows and copies %d, which are not its %d", shard, len(read), len(copied), len(want))
		}
	}
}

func newFamily(t *testing.T, fs vfs.FS) *family {
	f := &family{open(t, fs), map[cluster.ShardID]cluster.Depth{0: 0}, map[string]string{}}
	t.Cleanup(func() { f.close() })
	return f
}

func TestHalvesKeepTheirOwnRowsThroughMergesAndRestarts(t *testing.T) {
	fs, random := roomy{vfs.NewMem()}, rand.New(rand.NewPCG(1, 1))
	f := newFamily(t, fs)
	for round := range 40 {
		for range random.IntN(5) / 2 {
			f.split(slices.MinFunc(slices.Sorted(maps.Keys(f.depths)), func(a, b cluster.ShardID) int { return cmp.Compare(f.depths[a], f.depths[b]) }))
			f.check()
		}
		f.checkpoint(random, 300)
		if round%7 == 0 {
			f.close()
			f.opened = open(t, fs)
		}
		f.check()
	}
}

func TestASplitSharesTablesUntilEachHalfIsMerged(t *testing.T) {
	f, random := newFamily(t, roomy{vfs.NewMem()}), rand.New(rand.NewPCG(1, 1))
	f.checkpoint(random, 2000)
	_, size := f.wanted(0)
	whole := f.view.versions[0].tables[0]
	f.split(0)
	f.checkpoint(random, 0)
	for _, v := range f.view.versions {
		if len(v.tables) != 1 || v.tables[0].File != whole.File {
			t.Fatalf("shard %d has %d tables, and not just its parent's", v.shard, len(v.tables))
		}
	}
	f.settle()
	lower, upper := f.view.versions[0], f.view.versions[1]
	if held := lower.tables.RowBytes() + upper.tables.RowBytes(); held != size || lower.clipped || upper.clipped || fileOf(whole).refs.Load() != 0 {
		t.Errorf("the halves hold %d bytes of rows for %d, and the old file has %d users", held, size, fileOf(whole).refs.Load())
	}
	f.check()
}

func TestAMergeOfTheOldestTablesLeavesTheNewerOnesClipped(t *testing.T) {
	f, random := newFamily(t, roomy{vfs.NewMem()}), rand.New(rand.NewPCG(1, 1))
	f.checkpoint(random, 12) // too little for any merge to be due
	f.checkpoint(random, 12)
	f.split(0)
	f.checkpoint(random, 0)
	lower, out := f.view.versions[0], output{store: f.Store, fs: f.fs}
	must(t, f.runMerges([]merge{{of: lower, tables: lower.tables[1:]}}, &f.compactors[0], &out))
	out.release()
	f.until(func() bool { return f.view.versions[0] != lower })
	f.check()
}

func TestHeirsKeepTheRowsOfAShardThatIsReplacedOrDropped(t *testing.T) {
	for _, state := range [][]byte{nil, []byte("later")} {
		mem := vfs.NewCrashableMem()
		f := newFamily(t, roomy{mem})
		f.checkpoint(rand.New(rand.NewPCG(1, 1)), 500)
		f.split(0)
		f.split(0)
		var heirs []disk.ShardChanges
		for shard := range oneRoot.Children(0, 0, 2) {
			unstored, span := rows.NewLayer(), f.span(shard)
			unstored.Set(rows.Change{Key: span.Lo, Value: []byte("new")})
			f.want[string(span.Lo)] = "new"
			_, size := f.wanted(shard)
			heirs = append(heirs, disk.ShardChanges{Shard: shard, Span: span, RowBytes: size, Rows: unstored})
		}
		f.do(func(done func()) { f.Bequeath(0, f.span(0), state, nil, heirs, done) })
		maps.DeleteFunc(f.want, func(key, _ string) bool { return f.span(0).Contains([]byte(key)) })
		if state == nil {
			delete(f.depths, 0)
		}
		f.check()
		synced := mem.CrashClone(vfs.CrashCloneCfg{})
		f.close()
		f.opened = open(t, roomy{synced})
		f.check()
	}
}

func TestAnHeirIsDamagedOnlyByABadBlockOfItsOwn(t *testing.T) {
	for _, own := range []bool{false, true} {
		f := newFamily(t, roomy{vfs.NewMem()})
		f.checkpoint(rand.New(rand.NewPCG(1, 1)), 500)
		verify := func(shard cluster.ShardID) bool {
			f.do(func(done func()) { f.Verify(f.span(shard), done) })
			return f.Damaged(f.span(shard))
		}
		f.harm(0, func(size int64) int64 { return map[bool]int64{false: size / 4, true: size * 3 / 4}[own] })
		if !verify(0) {
			t.Fatal("the parent is sound")
		}
		f.split(0)
		_, size := f.wanted(1)
		heirs := []disk.ShardChanges{{Shard: 1, Span: f.span(1), RowBytes: size, Rows: rows.NewLayer()}}
		f.do(func(done func()) { f.Bequeath(0, f.span(0), nil, nil, heirs, done) })
		if delete(f.depths, 0); verify(1) != own {
			t.Errorf("with the block in its own half: %t, the heir is damaged: %t", own, !own)
		} else if !own {
			f.check()
		}
	}
}

func TestASnapshotLeavesOutASpanOfDeletedRowsThatFillsItsTables(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, Options{})
	f.write(1, between(0, 100), 100_000)
	kept := rowKey(0, 0)
	for n := range 100 {
		kept = slices.MinFunc([][]byte{kept, rowKey(0, n)}, bytes.Compare)
	}
	span := testMap.Span(0)
	deleted := rows.Span{Lo: append(bytes.Clone(kept), 0), Hi: span.Hi}
	var stream bytes.Buffer
	out, staged := NewOutgoing(f.Snapshot(span), nil, 100_000, nil).Without(deleted), f.Stage()
	must(t, errors.Join(out.Send(&stream, table.Newest), out.Close()))
	sent := stream.Len()
	must2(staged.Receive(&stream))
	defer staged.Discard()
	if value := must2(staged.content.Tables.Get(kept)); sent > 200_000 || string(value) != f.want[string(kept)] {
		t.Errorf("it sends %d bytes, and the row that is left has %d", sent, len(value))
	}
}

func TestASmallSnapshotLeavesOutDeletedRowsUnlessTheyAreNegligible(t *testing.T) {
	const count, size = 100, 10_000
	f := newFiller(t, roomy{vfs.NewMem()}, Options{})
	f.write(1, between(0, count), size)
	var keys [][]byte
	for n := range count {
		keys = append(keys, rowKey(0, n))
	}
	slices.SortFunc(keys, bytes.Compare)
	for deleted, wanted := range map[int]int{2: count, 30: count - 30} {
		unstored := rows.NewLayer()
		for _, key := range keys[:deleted] {
			unstored.Set(rows.Change{Key: key})
		}
		older := rows.NewLayer()
		older.Set(rows.Change{Key: keys[1], Value: noise(size / 4)})
		older.Set(rows.Change{Key: keys[count-1], Value: []byte("new")})

		var stream bytes.Buffer
		out := NewOutgoing(f.Snapshot(testMap.Span(0)), nil, 0, []*rows.Layer{unstored, older}).Without(rows.Span{Lo: keys[0], Hi: keys[deleted]})
		must(t, errors.Join(out.Send(&stream, table.Newest), out.Close()))
		if sent := stream.Len(); sent > wanted*size+size || sent < (wanted-1)*size {
			t.Errorf("with %d rows deleted it sends %d bytes, and not those of %d rows", deleted, sent, wanted)
		}
		staged := f.Stage()
		must2(staged.Receive(&stream))
		for i, key := range keys {
			want := f.want[string(key)]
			if i < deleted {
				want = ""
			} else if i == count-1 {
				want = "new"
			}
			if got := must2(staged.content.Tables.Get(key)); string(got) != want {
				t.Errorf("with %d rows deleted, row %d has %d bytes, and not %d", deleted, i, len(got), len(want))
			}
		}
		staged.Discard()
	}
}
