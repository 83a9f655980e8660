package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

func (o *opened) damagedShards() (shards []cluster.ShardID) {
	for shard := range cluster.ShardID(testSpec.Shards) {
		if o.Damaged(testMap.Span(shard)) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// damage returns whatever the store has reported, of itself or of any shard.
func (o *opened) damage() error {
	if shards := o.damagedShards(); shards != nil {
		return errors.Join(o.Err(), fmt.Errorf("%w: shards %v", disk.ErrDamaged, shards))
	}
	return o.Err()
}

// harm flips a bit so far into a shard's newest table.
func (o *opened) harm(shard cluster.ShardID, at func(size int64) int64) {
	t := o.view.versions[shard].tables[0]
	stored, b := must2(o.dir.fs.OpenReadWrite(fileOf(t).path(), "")), []byte{0}
	must2(stored.ReadAt(b, t.Offset+at(t.Size())))
	must2(stored.WriteAt([]byte{b[0] ^ 1}, t.Offset+at(t.Size())))
	must(o.t, stored.Close())
}

func middle(size int64) int64 { return size / 2 }

func (o *opened) wantDamaged(shards ...cluster.ShardID) {
	o.t.Helper()
	if got := o.damagedShards(); !slices.Equal(got, shards) || o.Err() != nil {
		o.t.Fatalf("shards %v are damaged and the store says %v, want %v and no error", got, o.Err(), shards)
	}
}

func TestABadBlockCostsOnlyItsReplica(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, smallStore)
	f.write(3, between(0, 100), 1000) // in one file
	f.harm(1, middle)
	for shard := range cluster.ShardID(3) {
		snapshot := f.Snapshot(testMap.Span(shard))
		snapshot.Scan(testMap.Span(shard), func(_, _ []byte) bool { return true })
		if err := snapshot.Close(); errors.Is(err, disk.ErrDamaged) != (shard == 1) {
			t.Errorf("shard %d: %v", shard, err)
		}
	}
	f.write(3, []int{0}, 10)
	f.wantDamaged(1)
	f.do(func(done func()) { f.Install(1, testMap.Span(1), nil, stage(f.opened, 1, 1, []byte("new")), done) })
	f.wantDamaged()
}

func TestMergesGoOnAroundADamagedReplica(t *testing.T) {
	f := newFiller(t, roomy{vfs.NewMem()}, smallStore)
	f.write(2, between(0, 100), 1000)
	f.harm(0, middle)
	for range stallDepth + 4 {
		f.write(2, between(0, 40), 1000)
	}
	f.settle()
	f.wantDamaged(0)
	if tables := len(f.view.versions[1].tables); tables >= compactDepth || f.WriteRate() != 0 {
		t.Errorf("the sound shard has %d tables, and writes are held to %d", tables, f.WriteRate())
	}
	if value, ok := f.get(0, 99); !ok || string(value) != f.want[string(rowKey(0, 99))] {
		t.Error("a failed merge lost a row beyond the bad block")
	}
}

func TestALostFileCostsOnlyItsReplica(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	install := func(shard cluster.ShardID) {
		o.do(func(done func()) { o.Install(shard, testMap.Span(shard), nil, stage(o, shard, 5, []byte("v")), done) })
	}
	install(0)
	install(1)
	lost := fileOf(o.view.versions[1].tables[0]).path()
	o.close()
	must(t, fs.Remove(lost))
	for range 2 { // the second time, a new file must not pass for the lost one
		o = open(t, fs)
		o.wantDamaged(1)
		if _, ok := o.get(0, 3); !ok {
			t.Error("the other shard lost a row")
		}
		install(2)
		o.close()
	}
}

func TestTheScrubFindsWhatNobodyReads(t *testing.T) {
	options := smallStore
	options.scrubRest = time.Millisecond
	f := newFiller(t, roomy{vfs.NewMem()}, options)
	awaitPass := func() {
		for start, want := time.Now(), f.Stats().ScrubPasses+2; f.Stats().ScrubPasses < want; time.Sleep(time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatal("the scrub makes no pass")
			}
		}
	}
	f.write(4, between(0, 20), 1000)
	f.image() // so that the cache has every block
	awaitPass()
	f.wantDamaged()
	f.harm(1, middle)
	f.harm(3, func(size int64) int64 { return size - 8 }) // in the index
	awaitPass()
	f.wantDamaged(1, 3)
	if stats := f.Stats(); stats.DamagedReplicas != 2 || stats.ScrubbedBytes < 4*20*1000 {
		t.Errorf("%+v", stats)
	}
}

func TestAWaitingScrubHoldsNoSpace(t *testing.T) {
	fs, options, waiting := vfs.NewMem(), smallStore, make(chan struct{}, 1)
	options.scrubRest, options.PaceScrub = time.Millisecond, func(ctx context.Context, _ int) {
		signal(waiting)
		<-ctx.Done()
	}
	f := newFiller(t, roomy{fs}, options)
	f.write(1, between(0, 20), 1000)
	<-waiting
	f.do(func(done func()) { f.Drop(0, testMap.Span(0), done) })
	f.settle()
	if left := filesUnder(t, fs, f.dir.data(tablesName)); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAFileSystemsOwnCheckCostsOnlyItsReplica(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EBADMSG, errStructure} {
		var broken atomic.Bool
		f := newFiller(t, roomy{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && op.Kind == errorfs.OpFileReadAt {
				return errno
			}
			return nil
		}))}, smallStore)
		f.write(2, between(0, 100), 1000)
		broken.Store(true)
		snapshot := f.Snapshot(testMap.Span(1))
		snapshot.Scan(testMap.Span(1), func(_, _ []byte) bool { return true })
		_ = snapshot.Close()
		f.wantDamaged(1)
	}
}
