package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestNoWriteToADeletedFileIsDone(t *testing.T) {
	for _, toLog := range []bool{true, false} {
		for _, putBack := range []bool{false, true} {
			o, done := must2(tryOpen(t, vfs.Default, t.TempDir(), smallStore)), false
			path := o.dir.data(manifestName)
			if toLog {
				path = o.log.path(o.log.current.id)
			}
			content := must2(os.ReadFile(path))
			if must(t, os.Remove(path)); putBack {
				must(t, os.WriteFile(path, content, 0o600))
			}
			if toLog {
				o.Append(record(1, 10), func() { done = true })
			} else {
				o.SaveIdentity([]byte("identity"), func() { done = true })
			}
			for !done && o.Err() == nil {
				(<-o.posted)()
			}
			if o.close(); done {
				t.Errorf("a write to %s is done; put back: %t", filepath.Base(path), putBack)
			}
		}
	}
}

func TestNoWriteToADeletedDirectoryIsDone(t *testing.T) { synctest.Test(t, writeToADeletedDirectory) }

func writeToADeletedDirectory(t *testing.T) {
	for name, harm := range map[string]func(data string) error{
		"deleted": func(data string) error { return os.RemoveAll(data + ".old") },
		"put back from a copy": func(data string) error {
			must(t, os.CopyFS(data+".new", os.DirFS(data+".old"))) // out of the store's reach until it is whole
			return os.Rename(data+".new", data)
		},
	} {
		for queue, write := range map[string]func(o *opened, done func()){
			"log":      func(o *opened, done func()) { o.Append(record(1, 10), done) },
			"manifest": func(o *opened, done func()) { o.SaveIdentity([]byte("identity"), done) },
		} {
			options := smallStore
			options.newDirect = func() *directWriter { return nil } // the process's poller cannot wake a goroutine in a bubble
			o := must2(tryOpen(t, vfs.Default, t.TempDir(), options))
			synctest.Wait()                                       // or the making of the next segment would fail first
			must(t, os.Rename(o.dir.data(), o.dir.data()+".old")) // so that the store adds no file to it meanwhile
			must(t, harm(o.dir.data()))
			done := false
			for write(o, func() { done = true }); !done && o.Err() == nil; {
				(<-o.posted)()
			}
			if o.close(); done {
				t.Errorf("%s: a write to the %s is done", name, queue)
			}
		}
	}
}

func TestAnIdleStoreMissesItsFiles(t *testing.T) {
	fs := vfs.NewMem()
	o := open(t, fs)
	defer o.close()
	o.do(func(done func()) { o.Install(1, testMap.Span(1), nil, stage(o, 1, 5, []byte("row")), done) })
	o.do(func(done func()) { o.Install(2, testMap.Span(2), nil, stage(o, 2, 5, []byte("row")), done) })
	for i := range uint64(4) {
		o.do(func(done func()) { o.Append(record(i+1, 6000), done) })
	}
	must(t, o.lookForFiles())
	must(t, fs.Remove(fileOf(o.view.versions[0].tables[0]).path()))
	if must(t, o.lookForFiles()); !slices.Equal(o.damagedShards(), []cluster.ShardID{1}) {
		t.Errorf("without a table of shard 1, damaged are %v", o.damagedShards())
	}
	for _, path := range []string{o.dir.data(formatName), o.dir.data(manifestName), o.log.path(o.log.segments.needed()[0].id)} {
		must(t, fs.Rename(path, path+".away"))
		if o.lookForFiles() == nil {
			t.Errorf("%s is not missed", filepath.Base(path))
		}
		must(t, fs.Rename(path+".away", path))
	}
}
