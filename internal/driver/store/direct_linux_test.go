package store

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only a flag asks for the sync, so a kernel that writes whatever the flags say
// must not be used. gVisor is one.
func TestBackgroundWritesHeedTheirFlags(t *testing.T) {
	w := newDirectWriter()
	if w == nil {
		t.Skip("the log is written with blocking calls here")
	}
	defer w.close()
	path := filepath.Join(t.TempDir(), "segment")
	must(t, writeFile(vfs.Default, path, make([]byte, blockBytes)))
	f, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	if !bypassCache(f) {
		t.Skip("the file system has no direct I/O")
	}
	w.request.writeFlags |= noSuchFlag
	if done, _ := w.write(f, alignedBuffer(blockBytes), 0); done {
		t.Error("a write with an impossible flag counted as durable")
	}
}
