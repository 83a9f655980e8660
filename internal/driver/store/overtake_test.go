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
