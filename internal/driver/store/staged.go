package store

import (
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// Staged is a snapshot that is arriving. Its tables are written to the one file in
// which they will stay, so installing it moves no byte.
type Staged struct {
	file   *file
	writer *table.Writer

	tables   table.Stack
	rowBytes int64
}

var _ disk.Staged = (*Staged)(nil)

// Stage may be called from any goroutine. Writing fails if the disk is full.
func (s *Store) Stage() *Staged {
	f := s.newFile(s.dir.fs)
	return &Staged{file: f, writer: table.NewWriter(f, s.cache)}
}

// Add appends a row. Keys must ascend. It keeps neither slice.
func (s *Staged) Add(key, value []byte) error {
	if value == nil {
		value = []byte{} // nil would be a deletion
	}
	return s.writer.Add(key, value)
}

// Finish makes the rows durable, and ready for Install.
func (s *Staged) Finish() (err error) {
	if s.tables, err = s.writer.End(nil); err != nil {
		return err
	}
	s.rowBytes = s.tables.RowBytes()
	return s.file.finish()
}

// Discard implements disk.Staged.
func (s *Staged) Discard() {
	for _, t := range s.tables {
		t.Forget()
	}
	s.file.release()
}
