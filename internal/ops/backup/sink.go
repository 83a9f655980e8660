package backup

import (
	"bufio"
	"cmp"
	"io"
	"slices"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// lookupCache is for the keys that are read row by row, such as lists.
const lookupCache = 8 << 20

// received takes a shard as nodes send it to each other, and is then a reader of its tables.
type received struct {
	file   spool
	tables table.Stack
	state  replica.State
	// newer lies above the tables, the newest first, where a node reads its own replica.
	newer []*rows.Layer
	// rest is called each time that some bytes have been read. Its error ends the reading.
	rest func(bytes int) error
	// err is the first failure to read the file.
	err error
}

func (*received) Format() table.Format { return table.Newest }

func (c *received) Receive(r io.Reader) (state []byte, err error) {
	if err := c.file.reset(); err != nil {
		return nil, local(err)
	}
	file := tableFile{c.file, bufio.NewWriterSize(c.file, 256<<10)}
	snapshot, err := table.NewWriter(file, c.Format(), table.NewCache(lookupCache)).Receive(r)
	if err != nil {
		return nil, err
	}
	c.tables = snapshot.Tables
	return snapshot.State, local(file.buffer.Flush())
}

// rows returns all of the shard's.
func (c *received) rows() (all rows.Reader) {
	all = c
	for _, layer := range slices.Backward(c.newer) {
		all = &rows.Overlay{Top: layer, Base: all}
	}
	return all
}

func (c *received) Get(key []byte) ([]byte, bool) {
	value, err := c.tables.Get(key)
	c.err = cmp.Or(c.err, err)
	return value, value != nil
}

// Scan reads far ahead from the first row on, which suits one pass over the whole shard.
func (c *received) Scan(span rows.Span, visit func(key, value []byte) bool) {
	_, err := c.tables.Within([]rows.Span{span}, func(key, value []byte) error {
		if value == nil || visit(key, value) {
			return nil
		}
		return io.EOF
	})
	c.err = cmp.Or(c.err, err)
}

type tableFile struct {
	io.ReaderAt
	buffer *bufio.Writer
}

func (f tableFile) Write(b []byte) (int, error) {
	n, err := f.buffer.Write(b)
	return n, local(err)
}
