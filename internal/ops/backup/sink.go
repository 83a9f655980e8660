package backup

import (
	"bufio"
	"io"

	"github.com/spotkv/spotkv/internal/driver/table"
)

// sink takes a shard as nodes send it to each other, and gives its rows in order to add.
// Merging the tables here, in a temporary file, spares the node that serves requests.
type sink struct {
	add func(key, value []byte) error
}

func (sink) Format() table.Format { return table.Newest }

func (s sink) Receive(r io.Reader) (state []byte, err error) {
	temporary, err := newSpool()
	if err != nil {
		return nil, localError{err}
	}
	defer temporary.Close()
	file := tableFile{temporary, bufio.NewWriterSize(temporary, 256<<10)}
	snapshot, err := table.NewWriter(file, s.Format(), nil).Receive(r)
	if err != nil {
		return nil, err
	}
	if err := file.buffer.Flush(); err != nil {
		return nil, local(err)
	}
	adding, reading := snapshot.Tables.All(func(key, value []byte) error {
		if value == nil {
			return nil
		}
		return s.add(key, value)
	})
	if adding != nil {
		return nil, adding
	}
	return snapshot.State, local(reading)
}

type tableFile struct {
	io.ReaderAt
	buffer *bufio.Writer
}

func (f tableFile) Write(b []byte) (int, error) {
	n, err := f.buffer.Write(b)
	return n, local(err)
}
