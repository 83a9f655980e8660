package table

import (
	"bufio"
	"io"
)

// Verify checks every block of a table with this layout, which starts at an offset of a file. It uses no cache.
func (l *Layout) Verify(file io.ReaderAt, offset int64) error {
	r := senders.Get().(*bufio.Reader)
	defer senders.Put(r)
	r.Reset(io.NewSectionReader(file, offset, l.Size()))
	return l.pass(r, nil, func([]byte) error { return nil })
}
