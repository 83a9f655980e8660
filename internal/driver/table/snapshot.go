package table

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Snapshot is a shard as of one log index, on its way between machines. It is sent as
// a header, the tables as they are, and then the rows that no checkpoint has stored yet.
type Snapshot struct {
	State []byte
	// RowBytes sums the keys and values that a reader would find.
	RowBytes int64
	// Newer lies above Tables, the newest first. It arrives as more tables.
	Newer  []*rows.Layer
	Tables Stack
}

// format is the version of a table's bytes.
const format = 1

// maxHeaderBytes has room for a state with many remembered replies.
const maxHeaderBytes = 1 << 30

// header is sent in CBOR, behind its length. Fields may be added under new numbers.
type header struct {
	Format   int      `cbor:"1,keyasint"`
	State    []byte   `cbor:"2,keyasint"`
	RowBytes int64    `cbor:"3,keyasint"`
	Tables   []Layout `cbor:"4,keyasint"`
	// Newer counts the rows of each layer. A row is sent as it is in a block.
	Newer []int `cbor:"5,keyasint"`
}

// Send writes the snapshot, or less of it after an error.
func (s *Snapshot) Send(w io.Writer) (writeErr, readErr error) {
	h := header{Format: format, State: s.State, RowBytes: s.RowBytes}
	for _, t := range s.Tables {
		h.Tables = append(h.Tables, t.Layout)
	}
	for _, layer := range s.Newer {
		h.Newer = append(h.Newer, layer.Len())
	}
	_, writeErr = w.Write(codec.AppendBytes(nil, codec.Marshal(&h)))
	for i := 0; i < len(s.Tables) && writeErr == nil && readErr == nil; i++ {
		writeErr, readErr = s.Tables[i].send(w)
	}
	var start []byte
	for i := 0; i < len(s.Newer) && writeErr == nil && readErr == nil; i++ {
		s.Newer[i].All(func(c rows.Change) bool {
			start = appendRowStart(start[:0], c.Key, c.Value)
			if _, writeErr = w.Write(start); writeErr == nil {
				_, writeErr = w.Write(c.Value)
			}
			return writeErr == nil
		})
	}
	return writeErr, readErr
}

// Receive writes the tables of a snapshot that is the whole of a stream.
func (w *Writer) Receive(stream io.Reader) (*Snapshot, error) {
	r := receivers.Get().(*bufio.Reader)
	defer receivers.Put(r)
	r.Reset(stream)
	h, err := readHeader(r)
	if err != nil {
		return nil, err
	}
	var stored, newer Stack
	for _, layout := range h.Tables {
		t, err := w.receiveTable(layout, r)
		if err != nil {
			return nil, err
		}
		stored = append(stored, t)
	}
	for _, count := range h.Newer {
		if err := w.receiveRows(count, r); err != nil {
			return nil, err
		}
		if newer, err = w.End(newer); err != nil {
			return nil, err
		}
	}
	switch _, err := r.Peek(1); err { //nolint:errorlint // a reader returns io.EOF itself
	case io.EOF:
		return &Snapshot{State: h.State, RowBytes: h.RowBytes, Tables: append(newer, stored...)}, nil
	case nil:
		return nil, fmt.Errorf("bytes after the end of a snapshot: %w", codec.ErrMalformed)
	default:
		return nil, err
	}
}

func readHeader(r *bufio.Reader) (h header, err error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return h, err
	}
	encoded, err := readBytes(r, nil, size, maxHeaderBytes)
	if err == nil {
		err = codec.Unmarshal(encoded, &h)
	}
	if err == nil && h.Format != format {
		err = fmt.Errorf("the peer's tables are in format %d and this build reads %d: upgrade this one", h.Format, format)
	}
	return h, err
}

func (w *Writer) receiveRows(count int, r *bufio.Reader) error {
	row := []byte{}
	for range count {
		keyLen, err := binary.ReadUvarint(r)
		if err != nil {
			return err
		}
		tag, err := binary.ReadUvarint(r)
		if err != nil {
			return err
		}
		if row, err = readBytes(r, row[:0], keyLen, eval.MaxChangeBytes); err != nil {
			return err
		}
		var value []byte
		if tag != 0 {
			if row, err = readBytes(r, row, tag-1, eval.MaxChangeBytes); err != nil {
				return err
			}
			value = row[keyLen:]
		}
		if err := w.Add(row[:keyLen], value); err != nil {
			return err
		}
	}
	return nil
}

// readBytes grows dst only as bytes arrive, whatever length was announced.
func readBytes(r io.Reader, dst []byte, left, limit uint64) (_ []byte, err error) {
	if left > limit {
		return nil, codec.ErrMalformed
	}
	for err == nil && left > 0 {
		at, n := len(dst), int(min(left, 1<<20))
		dst = slices.Grow(dst, n)[:at+n]
		_, err = io.ReadFull(r, dst[at:])
		left -= uint64(n)
	}
	return dst, err
}
