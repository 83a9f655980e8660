package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADropPassesACheckpointThatTheReserveCannotHold(t *testing.T) {
	var full atomic.Bool
	refused := make(chan struct{}, 1)
	o := open(t, nearlyFull{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".tables") {
			signal(refused)
			return syscall.ENOSPC
		}
		return nil
	}))})
	defer o.close()
	stored := func() bool {
		o.catalog.mu.Lock()
		defer o.catalog.mu.Unlock()
		return o.catalog.shards[1] != nil
	}
	o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
	full.Store(true)
	o.do(func(done func()) {
		o.Checkpoint(nil, oneRowEach(), func() {
			if found := o.image(); len(found) != 2 {
				t.Errorf("the checkpoint has stored the dropped shard again: %q", found)
			}
		})
		<-refused
		o.Drop(1, testMap.Span(1), done)
		for tries := 0; stored(); tries++ {
			if <-refused; tries == 300 {
				t.Fatal("the shard's rows wait for the checkpoint, which waits for their space")
			}
		}
		full.Store(false)
	})
}

// grabbedFS is a disk on which, once it is full, others take every free byte at once. A file can grow only into room that it owns.
type grabbedFS struct {
	vfs.FS
	full *atomic.Bool
	// refused is signalled when a write of the manifest finds no room.
	refused chan struct{}
}

type grabbedFile struct {
	vfs.File
	fs          grabbedFS
	size, owned int64
}

func (fs grabbedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.Contains(name, manifestName) {
		return f, err
	}
	return &grabbedFile{File: f, fs: fs}, nil
}

func (f *grabbedFile) Preallocate(offset, length int64) error {
	f.owned = offset + length
	return nil
}

func (f *grabbedFile) Write(b []byte) (int, error) {
	if f.fs.full.Load() && f.size+int64(len(b)) > f.owned {
		signal(f.fs.refused)
		return 0, syscall.ENOSPC
	}
	f.size += int64(len(b))
	return f.File.Write(b)
}

func TestADropNeedsNoFreeSpace(t *testing.T) {
	fs := grabbedFS{vfs.NewMem(), new(atomic.Bool), make(chan struct{}, 1)}
	o := open(t, nearlyFull{fs})
	defer o.close()
	o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
	fs.full.Store(true)
	go func() {
		select {
		case <-fs.refused:
			fs.full.Store(false)
		case <-t.Context().Done():
		}
	}()
	o.do(func(done func()) { o.Drop(1, testMap.Span(1), done) })
	if !fs.full.Load() {
		t.Error("the drop has waited for space, which only it can free")
	}
}
