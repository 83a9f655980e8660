package table

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A block of rows is stored as one Zstandard frame if that makes it clearly smaller. Its checksum covers the stored
// bytes, so a copy and the scrub check it without unpacking it. journal/compression.md has the options.

const (
	// compressedBit is set in the length of such a block.
	compressedBit = 1 << 31
	// Rows of under leastCompressed bytes have too little to gain. Over mostCompressed they would need too much memory a second time.
	leastCompressed = 256
	mostCompressed  = 1 << 20
	// A block must shrink by one byte in leastGain to be worth unpacking at every read.
	leastGain = 8
	// decoderSlack is the room beyond its output with which the decoder takes its quickest path.
	decoderSlack = 16
)

// compressor has the memory that compressing a block takes.
type compressor struct {
	encoder        *zstd.Encoder
	joined, packed []byte
}

var (
	compressors = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, // the options are valid
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithSingleSegment(true), zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true))
		return &compressor{encoder: encoder}
	}}
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostCompressed))
		return decoder
	}}
)

// mayShrink reports whether a content in two pieces is worth the attempt, which costs more than all else that is done to a block.
func mayShrink(head, tail []byte) bool {
	size := len(head) + len(tail)
	if size < leastCompressed || size > mostCompressed {
		return false
	}
	if len(tail) > len(head) {
		return !looksRandom(tail)
	}
	return !looksRandom(head)
}

// looksRandom counts the different values among 128 bytes from all over b. Noise has about 101, and text under 60.
func looksRandom(b []byte) bool {
	const runs, runBytes, mostValues = 16, 8, 78
	var seen [256]byte
	stride := (len(b) - runBytes) / (runs - 1)
	for run := range runs {
		for _, value := range (*[runBytes]byte)(b[run*stride:]) {
			seen[value] = 1
		}
	}
	values := 0
	for at := 0; at < len(seen); at += 8 {
		values += bits.OnesCount64(le.Uint64(seen[at:]))
	}
	return values > mostValues
}

// compress returns the frame for a content in two pieces, or nil if that gains too little. It is valid until the next call.
func (c *compressor) compress(head, tail []byte) []byte {
	content := head
	if len(tail) > 0 {
		c.joined = append(append(c.joined[:0], head...), tail...)
		content = c.joined
	}
	c.packed = c.encoder.EncodeAll(content, c.packed[:0])
	if len(c.packed) > len(content)-len(content)/leastGain {
		return nil
	}
	return c.packed
}

// decompress returns the rows in the frame of the block at an offset, in a buffer if that is large enough.
// It returns ErrLarge if they have over so many bytes, unless that limit is zero.
func decompress(buffer, frame []byte, at, largest int64) ([]byte, error) {
	var header zstd.Header
	err := header.Decode(frame)
	size := int64(header.FrameContentSize)
	if err != nil || size <= 0 || size > mostCompressed {
		return nil, badBlock(at)
	}
	if largest != 0 && size > largest {
		return nil, ErrLarge
	}
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	content, err := decoder.DecodeAll(frame, slices.Grow(buffer[:0], int(size)+decoderSlack))
	if err != nil || int64(len(content)) != size {
		return nil, badBlock(at)
	}
	return content, nil
}
