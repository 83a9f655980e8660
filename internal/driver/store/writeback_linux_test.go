package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// otherFS is a file system other than ext4, on which Pebble's SyncTo is a full sync. It counts those.
type otherFS struct {
	vfs.FS
	syncs int
}

type otherFile struct {
	vfs.File
	fs *otherFS
}

func (o *otherFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := o.FS.Create(name, category)
	return otherFile{f, o}, err
}

func (o otherFile) SyncTo(int64) (fullSync bool, err error) { return true, o.SyncData() }

func (o otherFile) SyncData() error {
	o.fs.syncs++
	return o.File.SyncData()
}

func TestAFileOfTablesIsSyncedOnlyAtItsEnd(t *testing.T) {
	o := must2(tryOpen(t, vfs.Default, t.TempDir(), smallStore))
	defer o.close()
	fs := &otherFS{FS: vfs.Default}
	f := o.newFile(fs)
	defer f.release()
	must2(f.Write(make([]byte, 16*bytesPerSync)))
	must(t, f.finish())
	if fs.syncs != 1 {
		t.Errorf("it was synced %d times", fs.syncs)
	}
}
