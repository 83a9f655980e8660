package store

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/driver/table"
)

type noRoomFS struct{ vfs.FS }

func (noRoomFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, syscall.ENOSPC }

// A batch goes on after an abandoned merge, which it must not do with a writer that has failed.
func TestAnAbandonedMergeHidesNoFailedWrite(t *testing.T) {
	o := open(t, vfs.NewMem())
	defer o.close()
	out := output{store: o.Store, fs: noRoomFS{}}
	defer out.release()
	_, err := out.write(1, func(w *table.Writer) error {
		must(t, w.Add(rowKey(0, 0), []byte("value")))
		return errAbandoned
	})
	if !isFull(err) {
		t.Errorf("got %v, want a full disk", err)
	}
}
