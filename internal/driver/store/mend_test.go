package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// alike has several stores checkpoint the same rows of shard 0.
func alike(stores []*filler, numbers []int, size int) {
	first := stores[0]
	first.write(1, numbers, size)
	layer := rows.NewLayer()
	for _, n := range numbers {
		c := rows.Change{Key: rowKey(0, n)}
		if size >= 0 {
			c.Value = []byte(first.want[string(c.Key)])
		}
		layer.Set(c)
	}
	for _, f := range stores[1:] {
		f.want, f.rowBytes = maps.Clone(first.want), maps.Clone(first.rowBytes)
		f.do(func(done func()) {
			f.Checkpoint(nil, []disk.ShardChanges{{Span: testMap.Span(0), RowBytes: f.rowBytes[0], Rows: layer}}, done)
		})
	}
}

func (o *opened) inspect() (m disk.Mend) {
	o.do(func(done func()) { o.Inspect(testMap.Span(0), func(found disk.Mend) { m = found; done() }) })
	return m
}

func (o *opened) finishMend(m disk.Mend, patches ...disk.Patch) (err error) {
	o.do(func(done func()) { m.Finish(patches, func(result error) { err = result; done() }) })
	return err
}

func (o *opened) patchFrom(source *filler, holes []rows.Span) *Staged {
	var stream bytes.Buffer
	out, patch := NewOutgoing(source.Snapshot(testMap.Span(0)), nil, 0, nil).Only(holes, true), o.Stage()
	must(o.t, errors.Join(out.Send(&stream, patch.Format()), out.Close()))
	must2(patch.Receive(&stream))
	return patch
}

func TestTwoDamagedReplicasMendEachOther(t *testing.T) {
	disks, options := []vfs.FS{vfs.NewMem(), vfs.NewMem()}, Options{segmentBytes: 2 * blockBytes}
	both := []*filler{newFiller(t, roomy{disks[0]}, options), newFiller(t, roomy{disks[1]}, options)}
	random := rand.New(rand.NewPCG(1, 1))
	alike(both, between(0, 2000), 1000)
	for i, f := range both {
		f.harm(0, func(size int64) int64 { return size * int64(1+i) / 3 })
		f.image()
		f.wantDamaged(0)
	}
	alike(both, random.Perm(2000)[:500], 900)
	mends := []disk.Mend{both[0].inspect(), both[1].inspect()}
	alike(both, random.Perm(2000)[:500], -1)
	patches := []*Staged{both[0].patchFrom(both[1], mends[0].Holes()), both[1].patchFrom(both[0], mends[1].Holes())}
	alike(both, random.Perm(2000)[:500], 800)
	for i, f := range both {
		if size := patches[i].content.Tables.Size(); size > 32<<10 {
			t.Errorf("the patch for one block has %d bytes", size)
		}
		must(t, f.finishMend(mends[i], patches[i]))
		if overhead := f.overhead(); overhead > 1.3 {
			t.Errorf("the files take %.2f times the rows", overhead)
		}
		f.wantDamaged()
		restarted := open(t, copyOf(t, disks[i]))
		found := restarted.image()
		if delete(found, stateKey(0)); !maps.Equal(found, f.want) || restarted.damage() != nil {
			t.Errorf("the rows are wrong after a restart: %v", restarted.damage())
		}
		restarted.close()
	}
}

func TestAMendDoesNotBringBackAReplicaThatHasGone(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, smallStore)
	f.write(1, between(0, 10), 100)
	m := f.inspect()
	f.drop(0)
	f.write(1, between(20, 30), 100)
	if err := f.finishMend(m); err == nil {
		t.Error("the mend is done")
	}
	f.overhead()
}

func TestAMendEmptiesASharedFileThatHadABadBlock(t *testing.T) {
	f, sound := newFiller(t, roomy{vfs.NewMem()}, smallStore), newFiller(t, roomy{vfs.NewMem()}, smallStore)
	f.write(4, between(0, 100), 1000) // in one file
	sound.write(1, between(0, 100), 1000)
	bad := fileOf(f.view.versions[0].tables[0]).path()
	f.harm(0, middle)
	m := f.inspect()
	must(t, f.finishMend(m, f.patchFrom(sound, m.Holes())))
	f.settle()
	if _, err := f.fs.Stat(bad); err == nil {
		t.Error("the other replicas stay in it")
	}
}

// The first replica has two bad blocks, and each of the others has one of them.
func TestAReplicaIsMendedFromSeveralThatShareItsDamage(t *testing.T) {
	var all []*filler
	for range 3 {
		all = append(all, newFiller(t, roomy{vfs.NewMem()}, Options{segmentBytes: 2 * blockBytes}))
	}
	f, random := all[0], rand.New(rand.NewPCG(1, 1))
	alike(all, between(0, 2000), 1000)
	for i, other := range all[1:] {
		at := func(size int64) int64 { return size * int64(1+i) / 3 }
		f.harm(0, at)
		other.harm(0, at)
	}
	f.image()
	m := f.inspect()
	wanted := m.Holes()
	var patches []disk.Patch
	for _, source := range all[1:] {
		alike(all, random.Perm(2000)[:500], -1)
		patch := f.patchFrom(source, wanted)
		wanted, patches = patch.Lacks(), append(patches, patch)
		alike(all, random.Perm(2000)[:500], 900)
	}
	if len(patches[0].Lacks()) != 1 || len(wanted) != 0 {
		t.Fatalf("the first source lacks %q, and both %q", patches[0].Lacks(), wanted)
	}
	must(t, f.finishMend(m, patches...))
	found := f.image()
	if delete(found, stateKey(0)); !maps.Equal(found, f.want) || f.damage() != nil {
		t.Errorf("the rows are wrong: %v", f.damage())
	}
}

func TestVerifyFindsABlockThatNothingHasRead(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, Options{segmentBytes: 2 * blockBytes})
	f.write(1, between(0, 2000), 1000)
	verify := func() { f.do(func(done func()) { f.Verify(testMap.Span(0), done) }) }
	verify()
	f.wantDamaged()
	f.harm(0, func(size int64) int64 { return size / 2 })
	f.wantDamaged()
	verify()
	f.wantDamaged(0)
}

func TestTheFilterOfABadBlockIsUnearthedWithTheOtherRows(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, Options{segmentBytes: 2 * blockBytes})
	f.write(1, between(0, 2000), 1000)
	changed := []int{3, 1000, 1997}
	f.write(1, changed, 100)
	f.harm(0, func(int64) int64 { return 20 })

	strata := f.Unearth([]rows.Span{testMap.Span(0)})
	if len(strata) != 2 || strata[0].Rows.Len() != 2000 || len(strata[0].Gaps) != 0 || len(strata[1].Gaps) != 1 {
		t.Fatalf("the strata are %+v", strata)
	}
	gap := strata[1].Gaps[0]
	for n := range 2000 {
		key := rowKey(0, n)
		if suspect := gap.Contains(key) && gap.MayHold(key); suspect != slices.Contains(changed, n) {
			t.Errorf("that row %d may be in the bad block is %v", n, suspect)
		}
	}
}
