package store

import (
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

// nearlyFull is a file system with little room left.
type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: tightBelow / 2}, nil
}

// oneRowEach is a checkpoint's changes to shards 0, 1 and 2.
func oneRowEach() (shards []disk.ShardChanges) {
	for shard := range cluster.ShardID(3) {
		layer := rows.NewLayer()
		layer.Set(rows.Change{Key: rowKey(shard, 0), Value: []byte("value")})
		shards = append(shards, disk.ShardChanges{Shard: shard, Span: testMap.Span(shard), State: []byte("state"), Rows: layer})
	}
	return shards
}

func TestDropGoesThroughOnAFullDisk(t *testing.T) {
	var full atomic.Bool
	refused := make(chan struct{})
	o := open(t, nearlyFull{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, reserveName) {
			full.Store(false)
		} else if full.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) {
			signal(refused)
			return syscall.ENOSPC
		}
		return nil
	}))})
	defer o.close()
	full.Store(true)
	o.Checkpoint(nil, oneRowEach(), nil)
	<-refused
	<-refused // so a checkpoint alone does not get the reserve
	o.do(func(done func()) { o.Drop(1, testMap.Span(1), done) })
	if found := o.image(); len(found) != 2 || found[string(rowKey(1, 0))] != "" {
		t.Fatalf("the rows are %q", found)
	}
	o.measureFree()
	_, err := o.fs.Stat(o.reserve.path)
	must(t, err)
}

func TestAStoreWithManyRowsTakesTheReserveOnAnEmptyDisk(t *testing.T) {
	o := open(t, roomy{vfs.NewMem()})
	defer o.close()
	for _, rowBytes := range []int64{reserveBytes, rowsPerReserve * reserveBytes} {
		shards := oneRowEach()
		shards[0].RowBytes = rowBytes
		o.do(func(done func()) { o.Checkpoint(nil, shards, done) })
		o.catalog.mu.Lock()
		o.review()
		o.catalog.mu.Unlock()
		o.measureFree()
		if _, err := o.fs.Stat(o.reserve.path); (err == nil) != (rowBytes > reserveBytes) {
			t.Errorf("with %d bytes of rows, looking for the reserve gives %v", rowBytes, err)
		}
	}
}

// If the node's thread waits for the disk, this test never ends.
func TestHungDiskHoldsUpOnlyReads(t *testing.T) {
	var hung, installing atomic.Bool
	stuck, resume := make(chan struct{}), make(chan struct{})
	noteStuck := sync.OnceFunc(func() { close(stuck) })
	o := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if installing.Load() && strings.Contains(op.Path, manifestName) {
			hung.Store(true)
			noteStuck()
		}
		if hung.Load() {
			<-resume
		}
		return nil
	})))
	defer o.close()
	o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
	o.do(func(done func()) { o.Install(5, testMap.Span(5), nil, stage(o, 5, 1, []byte("copy")), done) })
	last := o.Snapshot(testMap.Span(5)) // to hold its file
	o.do(func(done func()) { o.Drop(5, testMap.Span(5), done) })
	unwanted, installed := stage(o, 1, 1, []byte("copy")), false
	installing.Store(true)
	o.Install(1, testMap.Span(1), []byte("state"), stage(o, 1, 1, []byte("copy")), func() { installed = true })
	<-stuck

	snapshot := o.Snapshot(testMap.Span(0))
	must(t, last.Close())
	o.Free()
	o.WriteRate()
	unwanted.Discard()
	o.Append(record(1, 10), nil)

	close(resume)
	o.until(func() bool { return installed })
	if value, _ := snapshot.Get(rowKey(0, 0)); string(value) != "value" {
		t.Errorf("the snapshot has %q", value)
	}
	must(t, snapshot.Close())
}
