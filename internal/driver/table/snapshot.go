package table

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Snapshot is a shard as of one log index, on its way between machines. Below the format AllTables (stream.go),
// it is sent as a header, the tables as they are, and then the rows that no checkpoint has stored yet.
type Snapshot struct {
	State []byte
	// RowBytes sums the keys and values that a reader would find.
	RowBytes int64
	// Newer lies above Tables, the newest first. It arrives as more tables.
	Newer  []*rows.Layer
	Tables Stack
	// Only, unless it is empty, has the spans whose rows are wanted, in order. Others may be sent too.
	Only []rows.Span
	// Partly lets the sender leave out the parts of Only that it cannot read. They arrive as Lacks.
	Partly bool
	Lacks  []rows.Span

	// Skip, unless it is zero, is the start of the body that the receiver has already. It must pass Continues.
	Skip Prefix
	// Earlier, unless it is nil, is a snapshot of the same shard whose body this one's begins with.
	Earlier *Snapshot
	// Measured has it tell its receiver how large it is, which costs one more pass over Newer.
	Measured bool
}

// Start is what a receiver learns before any rows.
type Start struct {
	State []byte
	// The body has about Least bytes or more, of which the sender leaves out the first Skipped.
	Least, Skipped int64
}

// maxHeaderBytes has room for a state with many remembered replies.
const maxHeaderBytes = 1 << 30

// header is sent in CBOR, behind its length. A field may be added under a new number, and
// takes a new Format unless a receiver can safely ignore it.
type header struct {
	// Format is that of the rows in Newer. No table has a later one.
	Format   Format   `cbor:"1,keyasint"`
	State    []byte   `cbor:"2,keyasint"`
	RowBytes int64    `cbor:"3,keyasint"`
	Tables   []Layout `cbor:"4,keyasint"`
	// Newer counts the rows of each layer. A layer's rows are sent as they would be in one block.
	Newer []int `cbor:"5,keyasint"`
	// Lacks goes only to a receiver that has asked for it.
	Lacks []rows.Span `cbor:"6,keyasint,omitempty"`
	// Skipped counts the bytes that are left out at the start of the body, since the receiver has them.
	Skipped int64 `cbor:"7,keyasint,omitempty"`
	// Least is the bytes of the whole body, or a low guess at them.
	Least int64 `cbor:"8,keyasint,omitempty"`
}

// Send writes the snapshot, or less of it after an error, for a receiver that takes formats up
// to some newest. If a table is too new for it, all the tables go as one more layer of rows.
// Those must first be counted, and meanwhile it makes empty writes, as a sign of life.
func (s *Snapshot) Send(w io.Writer, newest Format) (writeErr, readErr error) {
	h := header{Format: min(max(newest, WholeKeys), Newest), State: s.State, RowBytes: s.RowBytes}
	if s.Partly && len(s.Only) > 0 {
		h.Lacks = s.Tables.Holes(s.Only, func(int) bool {
			_, writeErr = w.Write(nil)
			return writeErr == nil
		})
		if writeErr != nil {
			return writeErr, nil
		}
	}
	if h.Format >= AllTables {
		return s.sendTables(w, &h)
	}
	for _, layer := range s.Newer {
		h.Newer = append(h.Newer, layer.Len())
	}
	_, sound := rows.Part(s.Only, h.Lacks)
	asTheyAre, asRows := s.Tables, Stack(nil)
	stored := func(visit func(key, value []byte) error) (visitErr, readErr error) {
		if len(s.Only) > 0 {
			return asRows.Within(sound, visit)
		}
		return asRows.All(visit)
	}
	if len(s.Only) > 0 || slices.ContainsFunc(s.Tables, func(t *Table) bool { return t.format() > h.Format }) {
		asTheyAre, asRows = nil, s.Tables
		count := 0
		writeErr, readErr = stored(func(_, _ []byte) error {
			count++
			_, err := w.Write(nil)
			return err
		})
		if writeErr != nil || readErr != nil {
			return writeErr, readErr
		}
		h.Newer = append(h.Newer, count)
	}
	for _, t := range asTheyAre {
		h.Tables = append(h.Tables, t.Layout)
	}
	_, writeErr = w.Write(codec.AppendBytes(nil, codec.Marshal(&h)))
	for i := 0; i < len(asTheyAre) && writeErr == nil && readErr == nil; i++ {
		writeErr, readErr = asTheyAre[i].send(w)
	}
	for i := 0; i < len(s.Newer) && writeErr == nil && readErr == nil; i++ {
		send := rowSender(w, h.Format)
		s.Newer[i].All(func(c rows.Change) bool {
			writeErr = send(c.Key, c.Value)
			return writeErr == nil
		})
	}
	if writeErr != nil || readErr != nil {
		return writeErr, readErr
	}
	return stored(rowSender(w, h.Format))
}

// rowSender returns a function that sends the next row of one layer.
func rowSender(w io.Writer, format Format) func(key, value []byte) error {
	var start, previous []byte
	return func(key, value []byte) error {
		start, previous = format.appendRowStart(start[:0], previous, key, value), append(previous[:0], key...)
		if _, err := w.Write(start); err != nil {
			return err
		}
		_, err := w.Write(value)
		return err
	}
}

// Receive writes the tables of a snapshot that is the whole of a stream. It refuses a format later than the writer's.
func (w *Writer) Receive(stream io.Reader) (*Snapshot, error) {
	return w.Resume(stream, func(Start) io.Reader { return bytes.NewReader(nil) })
}

// Resume is Receive for a receiver that has offered a Prefix. Kept returns its first bytes, as many as the sender has left out.
func (w *Writer) Resume(stream io.Reader, kept func(Start) io.Reader) (*Snapshot, error) {
	r := receivers.Get().(*bufio.Reader)
	defer receivers.Put(r)
	r.Reset(stream)
	h, err := readHeader(r, w.format)
	if err != nil {
		return nil, err
	}
	start := kept(Start{State: h.State, Least: h.Least, Skipped: h.Skipped})
	if h.Skipped > 0 {
		r = bufio.NewReaderSize(io.MultiReader(start, r), readAhead)
	}
	var stored, newer Stack
	for _, layout := range h.Tables {
		t, err := w.receiveTable(layout, r)
		if err != nil {
			return nil, err
		}
		stored = append(stored, t)
	}
	if h.Format >= AllTables {
		newer, err = w.receiveMade(r)
		if err != nil {
			return nil, err
		}
		slices.Reverse(newer)
		slices.Reverse(stored)
	}
	for _, count := range h.Newer {
		if err := w.receiveRows(h.Format, count, r); err != nil {
			return nil, err
		}
		if newer, err = w.End(newer); err != nil {
			return nil, err
		}
	}
	switch _, err := r.Peek(1); err { //nolint:errorlint // a reader returns io.EOF itself
	case io.EOF:
		return &Snapshot{State: h.State, RowBytes: h.RowBytes, Tables: append(newer, stored...), Lacks: h.Lacks}, nil
	case nil:
		return nil, fmt.Errorf("bytes after the end of a snapshot: %w", codec.ErrMalformed)
	default:
		return nil, err
	}
}

func readHeader(r *bufio.Reader, newest Format) (h header, err error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return h, err
	}
	encoded, err := readBytes(r, nil, size, maxHeaderBytes)
	if err == nil {
		err = codec.Unmarshal(encoded, &h)
	}
	switch {
	case err != nil:
	case h.Format > newest:
		err = fmt.Errorf("the peer sent tables in format %d, though asked for %d at most", h.Format, newest)
	case h.Format < WholeKeys || slices.ContainsFunc(h.Tables, func(l Layout) bool { return l.format() > h.Format }):
		err = fmt.Errorf("the formats in a snapshot's header: %w", codec.ErrMalformed)
	}
	return h, err
}

func (w *Writer) receiveRows(format Format, count int, r *bufio.Reader) error {
	var key []byte
	buffer := []byte{} // nil would be a deletion
	for range count {
		var lengths [3]uint64
		stored := lengths[:]
		if format == WholeKeys {
			stored = lengths[1:]
		}
		var err error
		for i := 0; i < len(stored) && err == nil; i++ {
			stored[i], err = binary.ReadUvarint(r)
		}
		shared, suffixLen, tag := lengths[0], lengths[1], lengths[2]
		if err != nil {
			return err
		} else if shared > uint64(len(key)) {
			return codec.ErrMalformed
		}
		if key, err = readBytes(r, key[:shared], suffixLen, eval.MaxChangeBytes-shared); err != nil {
			return err
		}
		var value []byte
		if tag != 0 {
			if buffer, err = readBytes(r, buffer[:0], tag-1, eval.MaxChangeBytes); err != nil {
				return err
			}
			value = buffer
		}
		if err := w.Add(key, value); err != nil {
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
