package table

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// From the format AllTables on, a snapshot is a header, a body and a trailer. The body is tables, the oldest first:
//
//  1. The shard's own tables, as they are. The header has their layouts.
//  2. Tables that the sender makes on the way: of tables that also hold another shard's rows, and of the rows that
//     no checkpoint has stored. Their layouts are known only afterwards, so the trailer has those.
//
// So every row is as small on the link as on a disk, which is what the planner counts. And the receiver's file is the
// body itself, so a receiver that is interrupted has the start of it (resume.go).

// endOfBody stands where the next block's length would. No block is empty.
var endOfBody [lengthBytes]byte

// rowSource visits rows and deletions in order, as Stack.All does.
type rowSource func(visit func(key, value []byte) error) (visitErr, readErr error)

// body returns the tables that go as they are, and the rows of each that is to be made. Both lists have the oldest first.
// Pulse gives a sign of life while rows are read and none is sent.
func (s *Snapshot) body(lacks []rows.Span, pulse func() error) (asTheyAre Stack, toMake []rowSource) {
	if s.Earlier != nil {
		asTheyAre, toMake = s.Earlier.body(nil, pulse)
		return asTheyAre, append(toMake, s.changesSince(s.Earlier, pulse))
	}
	if len(s.Only) == 0 {
		asTheyAre = slices.Clone(s.Tables)
		slices.Reverse(asTheyAre)
	} else {
		_, sound := rows.Part(s.Only, lacks)
		toMake = append(toMake, func(visit func(key, value []byte) error) (error, error) { return s.Tables.Within(sound, visit) })
	}
	for _, layer := range slices.Backward(s.Newer) {
		toMake = append(toMake, layerRows(layer, s.Only))
	}
	return asTheyAre, toMake
}

// layerRows leaves out the rows beyond some spans, unless there are none.
func layerRows(layer *rows.Layer, only []rows.Span) rowSource {
	return func(visit func(key, value []byte) error) (visitErr, readErr error) {
		left := only
		layer.All(func(c rows.Change) bool {
			for len(left) > 0 && bytes.Compare(left[0].Hi, c.Key) <= 0 {
				left = left[1:]
			}
			if len(only) == 0 || (len(left) > 0 && left[0].Contains(c.Key)) {
				visitErr = visit(c.Key, c.Value)
			}
			return visitErr == nil
		})
		return visitErr, nil
	}
}

// pulseOf returns a function that makes an empty write, as a sign of life.
func pulseOf(link io.Writer) func() error {
	return func() error {
		_, err := link.Write(nil)
		return err
	}
}

func (s *Snapshot) sendTables(link io.Writer, h *header) (writeErr, readErr error) {
	asTheyAre, toMake := s.body(h.Lacks, pulseOf(link))
	for _, t := range asTheyAre {
		h.Tables = append(h.Tables, t.Layout)
	}
	h.Skipped = s.Skip.Bytes
	if s.Measured {
		h.Least, writeErr = s.leastBody(link)
		if writeErr != nil {
			return writeErr, nil
		}
	}
	_, writeErr = link.Write(codec.AppendBytes(nil, codec.Marshal(h)))
	if writeErr != nil {
		return writeErr, nil
	}
	made, writeErr, readErr := writeBody(&skipper{link: link, left: h.Skipped}, asTheyAre, toMake)
	if writeErr != nil || readErr != nil {
		return writeErr, readErr
	}
	_, writeErr = link.Write(codec.AppendBytes(slices.Clone(endOfBody[:]), codec.Marshal(made)))
	return writeErr, nil
}

// writeBody gives the same bytes whenever it is called with the same rows. It returns the layouts of the tables that it has made.
func writeBody(to io.Writer, asTheyAre Stack, toMake []rowSource) (made []Layout, writeErr, readErr error) {
	for _, t := range asTheyAre {
		writeErr, readErr = t.send(to)
		if writeErr != nil || readErr != nil {
			return nil, writeErr, readErr
		}
	}
	w := NewWriter(unreadFile{to}, AllTables, nil)
	var tables Stack
	for _, source := range toMake {
		writeErr, readErr = source(w.Add)
		if writeErr == nil && readErr == nil {
			tables, writeErr = w.End(tables)
		}
		if writeErr != nil || readErr != nil {
			return nil, writeErr, readErr
		}
	}
	for _, t := range tables {
		made = append(made, t.Layout)
	}
	return made, nil, nil
}

// unreadFile takes tables that are only passed on.
type unreadFile struct{ io.Writer }

func (unreadFile) ReadAt([]byte, int64) (int, error) { return 0, io.EOF }

// skipper leaves out the first bytes that it is given. It makes an empty write in their place, as a sign of life.
type skipper struct {
	link io.Writer
	left int64
}

func (s *skipper) Write(b []byte) (int, error) {
	skipped := min(int64(len(b)), s.left)
	s.left -= skipped
	_, err := s.link.Write(b[skipped:])
	return len(b), err
}

// receiveMade appends the tables that the sender has made, and reads the trailer. It returns the oldest first.
func (w *Writer) receiveMade(r *bufio.Reader) (made Stack, err error) {
	offset := w.size
	for {
		size, err := peekSize(r)
		if err != nil {
			return nil, err
		}
		if size == frameBytes {
			break
		}
		err = passBlock(r, w.size-offset, size, w.write)
		if err != nil {
			return nil, err
		}
	}
	layouts, err := readTrailer(r)
	if err != nil {
		return nil, err
	}
	for _, layout := range layouts {
		err := layout.Check()
		if err != nil {
			return nil, err
		}
		made = append(made, &Table{Layout: layout, File: w.file, Offset: offset, Cache: w.cache})
		offset += layout.Size()
	}
	if offset != w.size {
		return nil, fmt.Errorf("the tables in a snapshot's trailer: %w", codec.ErrMalformed)
	}
	return made, nil
}

func readTrailer(r *bufio.Reader) (layouts []Layout, err error) {
	_, _ = r.Discard(len(endOfBody)) // it is buffered
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	encoded, err := readBytes(r, nil, size, maxHeaderBytes)
	if err != nil {
		return nil, err
	}
	err = codec.Unmarshal(encoded, &layouts)
	return layouts, err
}
