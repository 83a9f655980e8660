package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// A frame travels behind its length and its CRC-32C.
	prefixBytes = 8
	// trustedBytes is the most that is allocated before any of it has arrived.
	trustedBytes = 256 << 10
	// maxUnfinishedBytes bounds the frames over smallBytes that are arriving, on all
	// connections together. A connection that would pass it is closed.
	maxUnfinishedBytes = 2 * wire.MaxFrameBytes
	smallBytes         = 16 << 10
	// largeFrameTimeout frees what was allocated for a frame that never ends.
	largeFrameTimeout = time.Minute
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed frame")
	errNoRoom    = errors.New("too many large frames are arriving at once")
)

func appendFrame(dst []byte, out *wire.Stream, f *wire.Frame) ([]byte, error) {
	start, before := len(dst), *out
	dst = out.Append(append(dst, make([]byte, prefixBytes)...), f)
	body := dst[start+prefixBytes:]
	if len(body) > wire.MaxFrameBytes {
		*out = before
		return dst[:start], fmt.Errorf("a frame of %d bytes is over the limit of %d", len(body), wire.MaxFrameBytes)
	}
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(dst[start+4:], crc32.Checksum(body, castagnoli))
	return dst, nil
}

type deadliner interface{ SetReadDeadline(time.Time) error }

func readFrame(in *bufio.Reader, stream *wire.Stream, source deadliner, unfinished *atomic.Int64) (*wire.Frame, error) {
	prefix, err := in.Peek(prefixBytes)
	if err != nil {
		return nil, err
	}
	size, sum := binary.LittleEndian.Uint32(prefix), binary.LittleEndian.Uint32(prefix[4:])
	if size > wire.MaxFrameBytes {
		return nil, fmt.Errorf("%w: %d bytes is over the limit of %d", errMalformed, size, wire.MaxFrameBytes)
	}
	_, _ = in.Discard(prefixBytes) // cannot fail after Peek
	if size > smallBytes {
		defer unfinished.Add(-int64(size))
		if unfinished.Add(int64(size)) > maxUnfinishedBytes {
			return nil, errNoRoom
		}
	}
	if size > trustedBytes {
		// If these fail the socket is closed, and so the next read fails too.
		_ = source.SetReadDeadline(time.Now().Add(largeFrameTimeout))
		defer func() { _ = source.SetReadDeadline(time.Time{}) }()
	}
	body, err := readBody(in, int(size))
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(body, castagnoli) != sum {
		return nil, fmt.Errorf("%w: wrong checksum", errMalformed)
	}
	f, err := stream.Decode(body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return f, nil
}

// readBody returns a buffer of exactly size bytes, grown in step with what arrives.
func readBody(in io.Reader, size int) ([]byte, error) {
	var body []byte
	for len(body) < size {
		grown := make([]byte, min(size, max(trustedBytes, 4*len(body))))
		if _, err := io.ReadFull(in, grown[copy(grown, body):]); err != nil {
			return nil, err
		}
		body = grown
	}
	return body, nil
}
