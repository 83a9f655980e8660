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
	return t, layout.pass(r, t.keepGuides, w.write)
}

// keepGuides takes a part's index, and the content of the block before, which is nil unless it may be the filter.
func (t *Table) keepGuides(part int, x index, before []byte) error {
	if err := t.keepIndex(part, x); err != nil {
		return err
	}
	at, end := t.filterBlock(part, x)
	if before != nil && end-at == int64(len(before))+frameBytes {
		t.keepFilter(part, before)
	}
	return nil
}

// pass hands a table's bytes to write, checking each block. It calls keep, unless that is nil, at the end of each part.
func (l *Layout) pass(r *bufio.Reader, keep func(part int, x index, before []byte) error, write func([]byte) error) error {
	at := int64(0)
	for part, p := range l.Parts {
		var before, last []byte
		for at < p.End {
			size, err := peekSize(r)
			if err != nil {
				return err
			}
			end := at + size
			if (at < p.Index && end > p.Index) || (at == p.Index && end != p.End) {
				return badBlock(at)
			}
			mayBeFilter := end == p.Index && l.FilterBytes > 0 && size <= largestCached
			before, last = last, nil
			if keep != nil && (mayBeFilter || end == p.End) {
				last, err = passAndCopy(r, at, size, write)
			} else {
				err = passBlock(r, at, size, write)
			}
			if err != nil {
				return err
			}
			at = end
		}
		if keep != nil {
			if err := keep(part, last, before); err != nil {
				return err
			}
		}
	}
	return nil
}

// peekSize returns the bytes of the next block, with its frame.
func peekSize(r *bufio.Reader) (int64, error) {
	length, err := r.Peek(lengthBytes)
	if err != nil {
		return 0, err
	}
	return int64(le.Uint32(length)&^compressedBit) + frameBytes, nil
}

// passAndCopy is passBlock, and returns the block's content.
func passAndCopy(r *bufio.Reader, at, size int64, write func([]byte) error) ([]byte, error) {
	block := make([]byte, 0, min(size, readAhead))
	err := passBlock(r, at, size, func(b []byte) error {
		block = append(block, b...)
		return write(b)
	})
	if err != nil {
		return nil, err
	}
	return block[lengthBytes : size-crc32.Size], nil
}

// passBlock passes on the block at an offset. However large it is, no more of it is in memory than the reader holds.
func passBlock(r *bufio.Reader, at, size int64, write func([]byte) error) error {
	sum := uint32(0)
	for left := size - crc32.Size; left > 0; {
		if _, err := r.Peek(1); err != nil {
			return err
		}
		piece, _ := r.Peek(int(min(left, int64(r.Buffered()))))
		if err := write(piece); err != nil {
			return err
		}
		sum, left = crc32.Update(sum, castagnoli, piece), left-int64(len(piece))
		_, _ = r.Discard(len(piece)) // it is buffered
	}
	check, err := r.Peek(crc32.Size)
	if err != nil {
		return err
	}
	if le.Uint32(check) != sum {
		return badBlock(at)
	}
	err = write(check)
	_, _ = r.Discard(crc32.Size)
	return err
}
