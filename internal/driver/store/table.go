package store

import (
	"bufio"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// Table is a sorted file of rows, written for Pebble to ingest.
type Table struct {
	fs   vfs.FS
	path string
	// writer is opened at the first row, so an empty table has no file.
	writer  *sstable.Writer
	options *sstable.WriterOptions
	exists  bool
	chores  *queue[func()]
}

// Stage starts a table for a copy that is arriving. It fails if the disk is full.
func (s *Store) Stage() *Table { return s.newTable(s.dir.fs) }

func (s *Store) newTable(fs vfs.FS) *Table {
	return &Table{fs: fs, chores: &s.chores, options: &s.tables, path: s.dir.data(stagingName, fmt.Sprintf("%d.sst", s.tableCount.Add(1)))}
}

func (t *Table) write(add func(*sstable.Writer) error) error {
	if t.writer == nil {
		file, err := t.fs.Create(t.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
		buffer := tableBuffers.Get().(*bufio.Writer)
		buffer.Reset(file)
		t.writer, t.exists = sstable.NewWriter(&tableFile{file, buffer}, *t.options), true
	}
	return add(t.writer)
}

// Add appends a row. Keys must ascend. It keeps neither slice.
func (t *Table) Add(key, value []byte) error {
	return t.write(func(w *sstable.Writer) error { return w.Set(key, value) })
}

func (t *Table) change(key, value []byte, deleted bool) error {
	if deleted {
		return t.write(func(w *sstable.Writer) error { return w.Delete(key) })
	}
	return t.Add(key, value)
}

// Finish makes the table durable and ready for Install.
func (t *Table) Finish() error {
	w := t.writer
	if w == nil {
		return nil
	}
	t.writer = nil
	return w.Close()
}

var _ disk.Staged = (*Table)(nil)

// Discard implements disk.Staged. What it fails to delete goes at the next Open.
func (t *Table) Discard() {
	if _ = t.Finish(); t.exists {
		t.exists = false
		t.chores.push(func() { _ = t.fs.Remove(t.path) })
	}
}

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

// tableFile is Pebble's objstorage.Writable, with fewer system calls than its own.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
}

func (f *tableFile) Write(b []byte) error {
	_, err := f.buffer.Write(b)
	return err
}

func (f *tableFile) Finish() error {
	err := f.buffer.Flush()
	tableBuffers.Put(f.buffer)
	return errors.Join(err, f.file.Sync(), f.file.Close())
}

func (f *tableFile) Abort() { _ = f.file.Close() }
