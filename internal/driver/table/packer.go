package table

import (
	"bufio"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Some of a snapshot travels as rows: what no checkpoint has stored, and tables that also hold another shard's rows.
// The planner and the scheduler count a shard at its stored size, so those rows must be as small on the link as in a table.

// packerWindow bounds the memory at both ends of a stream.
const packerWindow = 128 << 10

var (
	packers = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, // the options are valid
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(packerWindow), zstd.WithLowerEncoderMem(true))
		return &packer{Encoder: encoder}
	}}
	unpackers = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(packerWindow))
		return &unpacker{decoder: decoder, rows: bufio.NewReaderSize(decoder, 4*blockBytes)}
	}}
)

// packer compresses rows on their way to a link. Close ends the stream.
type packer struct {
	*zstd.Encoder
	link io.Writer
}

func newPacker(link io.Writer) *packer {
	p := packers.Get().(*packer)
	p.Reset(link)
	p.link = link
	return p
}

// Write also gives the link a sign of life, since very many rows may pack into less than one message.
func (p *packer) Write(b []byte) (int, error) {
	_, err := p.link.Write(nil)
	if err != nil {
		return 0, err
	}
	return p.Encoder.Write(b)
}

func (p *packer) release() {
	p.Reset(nil)
	p.link = nil
	packers.Put(p)
}

// unpacker reads what a packer wrote.
type unpacker struct {
	decoder *zstd.Decoder
	rows    *bufio.Reader
}

func newUnpacker(link io.Reader) (*unpacker, error) {
	u := unpackers.Get().(*unpacker)
	u.rows.Reset(u.decoder)
	return u, u.decoder.Reset(link)
}

func (u *unpacker) release() {
	_ = u.decoder.Reset(nil) // only lets go of the link
	unpackers.Put(u)
}
