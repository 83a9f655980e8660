package store

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

func TestRealFilesMatchTheModel(t *testing.T) {
	path, w := t.TempDir(), newWorkload(1)
	for range 3 {
		o, err := tryOpen(t, vfs.Default, path, smallStore)
		must(t, err)
		must(t, w.explain(o, w.progress))
		if o.contents.LogDamaged || o.Free() <= 0 {
			t.Fatalf("damaged %v, free %d", o.contents.LogDamaged, o.Free())
		}
		for range 8 {
			w.run(o, 6, unguarded)
			want := w.images[w.jobsDone]
			for i := range 20 {
				key := rowKey(cluster.ShardID(i/5), i%5)
				if value, ok := o.get(cluster.ShardID(i/5), i%5); string(value) != want[string(key)] || ok != (len(value) > 0) {
					t.Fatalf("%q is %q, want %q", key, value, want[string(key)])
				}
			}
		}
		o.close()
	}
}

func TestSnapshotOutlivesItsShard(t *testing.T) {
	o := open(t, vfs.NewMem())
	defer o.close()
	span := testMap.Span(1)
	for _, size := range []int{0, ownFileBytes} {
		o.do(func(done func()) { o.Install(1, span, nil, stage(o, 1, 10, noise(size)), done) })
		snapshot := o.Snapshot(span)
		o.do(func(done func()) { o.Drop(1, span, done) })
		o.settle()
		seen := 0
		snapshot.Scan(span, func(key, value []byte) bool {
			if again, ok := snapshot.Get(key); ok && value != nil && again != nil && len(again) == size {
				seen++
			}
			return true
		})
		if must(t, snapshot.Close()); seen != 10 || len(o.image()) != 0 {
			t.Fatalf("the snapshot has %d rows and the store %d", seen, len(o.image()))
		}
	}
}

func TestLogStaysSmall(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	defer o.close()
	for i := range uint64(200) {
		o.do(func(done func()) { o.Append(record(i, 4000), done) })
		if i > 100 && i%4 == 0 {
			o.do(func(done func()) { o.Checkpoint(nil, nil, done) })
		}
	}
	if files := filesUnder(t, fs, o.dir.data(logName)); len(files) > 10 {
		t.Fatalf("%d segments", len(files))
	}
}

func TestManyShardsInOneWave(t *testing.T) {
	o := open(t, vfs.NewMem())
	defer o.close()
	want, left := image{}, 0
	for wave := range 3 {
		tables := map[cluster.ShardID]disk.Staged{}
		for shard := range cluster.ShardID(64) {
			delete(want, string(rowKey(shard, 0)))
			if (int(shard)/3+wave)%2 == 0 {
				tables[shard], want[string(rowKey(shard, 0))] = stage(o, shard, 1, []byte{byte(wave)}), string(rune(wave))
			}
		}
		for shard := range cluster.ShardID(64) {
			if left++; tables[shard] != nil {
				o.Install(shard, testMap.Span(shard), nil, tables[shard], func() { left-- })
			} else {
				o.Drop(shard, testMap.Span(shard), func() { left-- })
			}
		}
		if o.until(func() bool { return left == 0 }); !maps.Equal(o.image(), want) {
			t.Fatalf("wave %d left %q", wave, o.image())
		}
	}
}

func TestRefusals(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	if _, err := Lock(fs, testDir); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Errorf("a second lock: %v", err)
	}
	o.close()
	must(t, writeFile(fs, o.dir.data(formatName), formatText(Format+1)))
	if _, err := tryOpen(t, fs, testDir, smallStore); err == nil || errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "run the release") {
		t.Errorf("another format: %v", err)
	}
}

func TestDropThatIsPutOffGoesBeforeLaterWork(t *testing.T) {
	o := open(t, vfs.NewMem())
	defer o.close()
	o.free.Store(tightBelow)
	o.do(func(done func()) { o.Install(1, testMap.Span(1), nil, stage(o, 1, 1, []byte("old")), done) })
	o.Drop(1, testMap.Span(1), nil)
	o.do(func(done func()) { o.SaveIdentity([]byte("me"), done) })
	if value, ok := o.get(1, 0); ok {
		t.Errorf("the dropped shard still has %q", value)
	}
}

func TestDropThatIsPutOffSparesTheShardsNextCopy(t *testing.T) {
	mem, span := vfs.NewCrashableMem(), testMap.Span(1)
	o := open(t, mem)
	defer o.close()
	afterCrash := func() image {
		crashed := open(t, mem.CrashClone(vfs.CrashCloneCfg{}))
		defer crashed.close()
		return crashed.image()
	}
	o.free.Store(tightBelow)
	o.do(func(done func()) { o.Install(1, span, []byte("old"), stage(o, 1, 2, []byte("old")), done) })
	whole := afterCrash()
	o.Drop(1, span, nil)
	if got := afterCrash(); len(got) > 0 && !maps.Equal(got, whole) {
		t.Errorf("a crash while the drop waited left %q", got)
	}
	o.do(func(done func()) { o.Install(1, span, []byte("new"), stage(o, 1, 1, []byte("new")), done) })
	if got, want := afterCrash(), (image{stateKey(1): "new", string(rowKey(1, 0)): "new"}); !maps.Equal(got, want) {
		t.Errorf("the next copy is %q", got)
	}
}

func TestALimitedSnapshotLoadsNoLargeRow(t *testing.T) {
	const size = 100_000
	o := open(t, vfs.NewMem())
	defer o.close()
	span := testMap.Span(1)
	o.do(func(done func()) { o.Install(1, span, nil, stage(o, 1, 3, noise(size)), done) })
	for limit, want := range map[int]int{size / 2: 0, 2 * size: 4 * size} {
		snapshot, loaded, met := o.Snapshot(span), 0, 0
		snapshot.Limit(limit, func() { met++ })
		value, _ := snapshot.Get(rowKey(1, 1))
		snapshot.Scan(span, func(_, value []byte) bool {
			loaded += len(value)
			return true
		})
		if must(t, snapshot.Close()); loaded+len(value) != want || (met == 2) != (want == 0) {
			t.Errorf("with a limit of %d it loaded %d bytes, and met %d", limit, loaded+len(value), met)
		}
	}
}
