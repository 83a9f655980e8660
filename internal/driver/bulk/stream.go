package bulk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/node"
)

// The stream is the shard's state, then each row's key and value, all behind
// their lengths. Data messages cut it anywhere.

const maxStateBytes = 1 << 30

// writeStream returns how many rows it wrote.
func writeStream(w io.Writer, image node.Image) (count int64, err error) {
	var length []byte
	field := func(b []byte) bool {
		length = codec.AppendUints(length[:0], uint64(len(b)))
		if _, err = w.Write(length); err == nil {
			_, err = w.Write(b)
		}
		return err == nil
	}
	if field(image.State) {
		image.Rows.Scan(image.Span, func(key, value []byte) bool {
			count++
			return field(key) && field(value)
		})
	}
	return count, err
}

// readStream reads to the end, and adds rows that are in order and in the span.
func readStream(r *bufio.Reader, span rows.Span, table Sink) (state []byte, count int64, err error) {
	if state, err = readField(r, []byte{}, maxStateBytes); err != nil {
		return nil, 0, err
	}
	var key, previous, value []byte
	for ; ; count++ {
		if _, err := r.Peek(1); errors.Is(err, io.EOF) {
			return state, count, nil
		}
		key, previous = previous, key
		if key, err = readField(r, key[:0], eval.MaxChangeBytes); err != nil {
			return nil, 0, err
		}
		if value, err = readField(r, value[:0], eval.MaxChangeBytes); err != nil {
			return nil, 0, err
		}
		if !span.Contains(key) || bytes.Compare(previous, key) >= 0 {
			return nil, 0, errors.New("a row is out of order or outside the shard")
		}
		if err := table.Add(key, value); err != nil {
			return nil, 0, fmt.Errorf("stage a row: %w", err)
		}
	}
}

// readField grows dst only as bytes arrive, whatever length was announced.
func readField(r *bufio.Reader, dst []byte, limit uint64) ([]byte, error) {
	left, err := binary.ReadUvarint(r)
	if err == nil && left > limit {
		err = codec.ErrMalformed
	}
	for err == nil && left > 0 {
		at, n := len(dst), int(min(left, 1<<20))
		dst = slices.Grow(dst, n)[:at+n]
		_, err = io.ReadFull(r, dst[at:])
		left -= uint64(n)
	}
	return dst, err
}
