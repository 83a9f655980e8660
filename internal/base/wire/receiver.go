package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/spotkv/spotkv/internal/base/codec"
)

const (
	// trustedBytes is the most that is allocated for a frame before any of it has arrived.
	trustedBytes = 256 << 10
	// freeBytes is the size up to which a frame that is not in pieces needs no Room.
	freeBytes = 2 << 20
	// A frame of up to shortBytes seldom has a body, so it is read into a buffer that is reused.
	shortBytes = 64
	// maxUnfinished bounds the frames that are arriving in pieces on one connection.
	maxUnfinished = 1 << 12
)

// ErrNoRoom reports a frame that gets no Room and is not in pieces, so that it cannot be skipped.
var ErrNoRoom = errors.New("too many large frames are arriving at once")

// Room is the memory for the large frames that are arriving.
type Room interface {
	// Take reserves bytes, or reports that there are none to spare.
	Take(bytes int) bool
	Give(bytes int)
}

// Source is where packets come from.
type Source interface {
	io.Reader
	io.ByteReader
}

// Receiver reads what a Sender wrote.
type Receiver struct {
	// Room must be set. A message in pieces that gets none is lost, as if on the network.
	Room Room

	stream     Stream
	unfinished map[uint64]*incoming
	prefix     []byte
	short      [shortBytes]byte
}

type incoming struct {
	size, arrived int
	body          []byte
	skipped       bool
}

// Next reads one packet. It returns the frame that this completes, or else one that is
// only Arriving. Bad input gives codec.ErrMalformed. After any error, call Close.
func (r *Receiver) Next(in Source) (*Frame, error) {
	var head, id, size uint64
	head, err := readUint(in, nil)
	if head&1 != 0 {
		id, err = readUint(in, err)
		size, err = readUint(in, err)
		r.prefix = codec.AppendUints(r.prefix[:0], head, id, size)
	} else {
		size, r.prefix = head>>1, codec.AppendUints(r.prefix[:0], head)
	}
	switch {
	case err != nil:
		return nil, err
	case size > MaxFrameBytes || head>>1 > size:
		return nil, fmt.Errorf("%w: a frame of %d bytes is over the limit of %d", codec.ErrMalformed, max(size, head>>1), MaxFrameBytes)
	case head&1 != 0 && id == compressedID:
		return r.readCompressed(in, int(size), int(head>>1))
	case head&1 != 0:
		return r.readPiece(in, id, int(size), int(head>>1))
	case size <= shortBytes:
		body, err := r.readBody(in, r.short[:0], int(size), int(size))
		if err != nil {
			return nil, err
		}
		return r.stream.DecodeCopy(body)
	case size > freeBytes:
		if !r.Room.Take(int(size)) {
			return nil, ErrNoRoom
		}
		defer r.Room.Give(int(size))
	}
	body, err := r.readBody(in, nil, int(size), int(size))
	if err != nil {
		return nil, err
	}
	return r.stream.Decode(body)
}

// readUint reads a varint, unless an earlier read failed.
func readUint(in Source, earlier error) (n uint64, err error) {
	for shift := 0; earlier == nil; shift += 7 {
		b, err := in.ReadByte()
		if n |= uint64(b&0x7f) << shift; err != nil || b < 0x80 {
			return n, err
		}
		if shift == 63 {
			earlier = fmt.Errorf("%w: a number never ends", codec.ErrMalformed)
		}
	}
	return 0, earlier
}

func (r *Receiver) readCompressed(in Source, size, n int) (*Frame, error) {
	if size > maxCompressed {
		return nil, fmt.Errorf("%w: a compressed frame of %d bytes is over the limit of %d", codec.ErrMalformed, size, maxCompressed)
	}
	body, err := r.readBody(in, nil, n, n)
	if err == nil {
		body, err = expand(body, size)
	}
	if err != nil {
		return nil, err
	}
	return r.stream.Decode(body)
}

func (r *Receiver) readPiece(in Source, id uint64, size, n int) (*Frame, error) {
	f := r.unfinished[id]
	if f == nil {
		if r.unfinished == nil {
			r.unfinished = map[uint64]*incoming{}
		}
		f = &incoming{size: size, skipped: size > LargeBytes && !r.Room.Take(size)}
		r.unfinished[id] = f
	}
	if size != f.size || n > min(PieceBytes, size-f.arrived) || len(r.unfinished) > maxUnfinished {
		return nil, fmt.Errorf("%w: a piece does not fit its frame", codec.ErrMalformed)
	}
	if f.skipped {
		f.body, size = f.body[:0], PieceBytes
	}
	var err error
	if f.body, err = r.readBody(in, f.body, n, size); err != nil {
		return nil, err
	}
	if f.arrived += n; f.arrived == f.size {
		if r.forget(id); !f.skipped {
			return Decode(f.body)
		}
	}
	return &Frame{Header: r.stream.last, Arriving: true}, nil
}

// readBody checks a packet's n bytes and appends them to body, which grows in step with
// what arrives, up to size.
func (r *Receiver) readBody(in Source, body []byte, n, size int) ([]byte, error) {
	sum, start := crc32.Checksum(r.prefix, castagnoli), len(body)
	r.prefix = append(r.prefix[:0], 0, 0, 0, 0)
	if _, err := io.ReadFull(in, r.prefix); err != nil {
		return nil, err
	}
	for len(body) < start+n {
		if len(body) == cap(body) {
			body = append(make([]byte, 0, min(size, max(trustedBytes, 4*len(body)))), body...)
		}
		end := min(start+n, cap(body))
		if _, err := io.ReadFull(in, body[len(body):end]); err != nil {
			return nil, err
		}
		body = body[:end]
	}
	if crc32.Update(sum, castagnoli, body[start:]) != binary.LittleEndian.Uint32(r.prefix) {
		return nil, fmt.Errorf("%w: wrong checksum", codec.ErrMalformed)
	}
	return body, nil
}

func (r *Receiver) forget(id uint64) {
	if f := r.unfinished[id]; f.size > LargeBytes && !f.skipped {
		r.Room.Give(f.size)
	}
	delete(r.unfinished, id)
}

// Unfinished reports whether some frame has begun to arrive in pieces.
func (r *Receiver) Unfinished() bool { return len(r.unfinished) > 0 }

// Close gives back the room of the frames that will never be whole.
func (r *Receiver) Close() {
	for id := range r.unfinished {
		r.forget(id)
	}
}
