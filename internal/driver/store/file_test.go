package store

import (
	"bytes"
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
	if !isShortage(err) {
		t.Errorf("got %v, want a full disk", err)
	}
}

// scribblingFS changes what it is given to write, as vfs.File allows.
type scribblingFS struct{ vfs.FS }
type scribblingFile struct{ vfs.File }

func (s scribblingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(name, category)
	return scribblingFile{f}, err
}

func (s scribblingFile) Write(b []byte) (int, error) {
	defer clear(b)
	return s.File.Write(b)
}

func TestWritingATableLeavesItsRowsAlone(t *testing.T) {
	o := open(t, vfs.NewMem())
	defer o.close()
	out, value := output{store: o.Store, fs: scribblingFS{o.fs}}, bytes.Repeat([]byte{1}, 4*bytesPerSync)
	defer out.release()
	must2(out.write(1, func(w *table.Writer) error { return w.Add(rowKey(0, 0), value) }))
	if bytes.Contains(value, []byte{0}) {
		t.Error("the file system was handed a row that others are reading")
	}
}
