package table

import (
	"bufio"
	"hash/crc32"
	"io"
	"sync"
)

// Both ends of a copy check every block. The sender's check finds a bad disk, and the
// receiver's keeps a bad block from spreading to every replica, move after move.

// sendAhead is how much a sender reads at a time. Each read wakes Go's monitor thread.
const sendAhead = 512 << 10

var (
	senders   = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, sendAhead) }}
	receivers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 4*blockBytes) }}
)

// send writes the table's bytes as they are. It stops short of the end of a corrupt block.
func (t *Table) send(w io.Writer) (writeErr, readErr error) {
	r := senders.Get().(*bufio.Reader)
	defer senders.Put(r)
	r.Reset(io.NewSectionReader(t.File, t.Offset, t.Size()))
	err := t.pass(r, nil, func(b []byte) error {
		_, writeErr = w.Write(b)
		return writeErr
	})
	if writeErr != nil {
		return writeErr, nil
	}
	return nil, err
}

// receiveTable appends what send wrote.
func (w *Writer) receiveTable(layout Layout, r *bufio.Reader) (*Table, error) {
	if err := layout.Check(); err != nil {
		return nil, err
	}
	t := &Table{Layout: layout, File: w.file, Offset: w.size, Cache: w.cache}
	return t, layout.pass(r, t.keepIndex, w.write)
}

// pass hands a table's bytes to write, checking each block. It gives onIndex, unless
// that is nil, each index to keep.
func (l *Layout) pass(r *bufio.Reader, onIndex func(part int, x index) error, write func([]byte) error) error {
	at := int64(0)
	for part, p := range l.Parts {
		for at < p.Index {
			size, err := passBlock(r, at, p.Index, write)
			if err != nil {
				return err
			}
			at += size
		}
		block := make([]byte, 0, min(p.End-at, readAhead))
		size, err := passBlock(r, at, p.End, func(b []byte) error {
			block = append(block, b...)
			return write(b)
		})
		switch {
		case err != nil:
		case at+size != p.End:
			err = badBlock(at)
		case onIndex != nil:
			err = onIndex(part, block[lengthBytes:len(block)-crc32.Size])
		}
		if err != nil {
			return err
		}
		at = p.End
	}
	return nil
}

// passBlock passes on the block at an offset, which must end by a limit. However large
// it is, no more of it is in memory than the reader holds.
func passBlock(r *bufio.Reader, at, limit int64, write func([]byte) error) (size int64, err error) {
	length, err := r.Peek(lengthBytes)
	if err != nil {
		return 0, err
	}
	if size = int64(le.Uint32(length)) + frameBytes; at+size > limit {
		return 0, badBlock(at)
	}
	sum := uint32(0)
	for left := size - crc32.Size; left > 0; {
		if _, err := r.Peek(1); err != nil {
			return 0, err
		}
		piece, _ := r.Peek(int(min(left, int64(r.Buffered()))))
		if err := write(piece); err != nil {
			return 0, err
		}
		sum, left = crc32.Update(sum, castagnoli, piece), left-int64(len(piece))
		_, _ = r.Discard(len(piece)) // it is buffered
	}
	check, err := r.Peek(crc32.Size)
	if err != nil {
		return 0, err
	}
	if le.Uint32(check) != sum {
		return 0, badBlock(at)
	}
	err = write(check)
	_, _ = r.Discard(crc32.Size)
	return size, err
}
