package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// zipWindow is small, since a node reads a shard's file and all its bases side by side.
const zipWindow = 1 << 20

var zippers = sync.Pool{New: func() any {
	zip, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zipWindow)) // the options are valid
	return zip
}}

// filing says how one shard is to be stored.
type filing struct {
	Shard cluster.ShardID
	// Bases may lend it records.
	Bases []Base
	// run returns a directory in which nobody has been told to put this shard. A node
	// that was given up may yet finish its upload, and must not replace a later one.
	run func() string
}

// store puts the entries that fill gives in a shard's file.
func (o *Options) store(ctx context.Context, to Storage, f filing, fill func(encoder) (Copied, error)) (ShardFile, error) {
	lenders, err := o.readDigests(ctx, to, f.Shard, f.Bases)
	if err != nil {
		return ShardFile{}, localError{err}
	}
	s, err := newSpoolIn(o.scratch)
	if err != nil {
		return ShardFile{}, err
	}
	defer s.Close()
	w := &shardWriter{spool: s, zip: zippers.Get().(*zstd.Encoder), sum: sha256.New(), lenders: lenders, inSeries: o.Incremental}
	defer zippers.Put(w.zip)
	copied, undecided := fill(w)
	if undecided != nil && !copied.Undecided {
		return ShardFile{}, undecided
	}
	file, err := w.finish()
	if err != nil {
		return ShardFile{}, local(err)
	}
	file.Copied, file.Run = copied, f.run()
	if err := o.put(ctx, to, fileName(file.Run, f.Shard), io.NewSectionReader(s, 0, file.Size)); err != nil {
		return ShardFile{}, localError{err}
	}
	return file, undecided
}

// shardWriter writes a shard's file into a spool.
type shardWriter struct {
	spool
	zip            *zstd.Encoder
	sum            hash.Hash
	prefix, record []byte

	inSeries bool
	lenders  *lenders
	// pending is not written yet, since the next record may lengthen it.
	pending loan
	// digests has those of the first records that it has written.
	digests []byte
	// holds is Stored.Holds.
	holds int64
}

func (w *shardWriter) begin() error {
	if err := w.reset(); err != nil {
		return err
	}
	w.pending, w.digests, w.holds = loan{}, nil, 0
	w.lenders.rewind()
	w.sum.Reset()
	w.zip.Reset(io.MultiWriter(w.spool, w.sum))
	_, err := io.WriteString(w.zip, shardHeader)
	return err
}

func (w *shardWriter) add(e *command.Entry) error {
	if w.record = e.Append(w.record[:0]); w.inSeries {
		d := recordDigest(w.record)
		if next, lent := w.lenders.lend(d, len(w.record)); lent && w.pending.count > 0 && next.base == w.pending.base && next.skip == 0 {
			w.pending.count++
			return nil
		} else if lent {
			return w.replaceLoan(next)
		}
		if len(w.digests) < maxDigests*digestBytes {
			w.digests = append(w.digests, d[:]...)
		}
	}
	if err := w.replaceLoan(loan{}); err != nil {
		return err
	}
	if err := w.writeNumbers(uint64(len(w.record))); err != nil {
		return err
	}
	w.holds += int64(len(w.record))
	_, err := w.zip.Write(w.record)
	return err
}

func (w *shardWriter) replaceLoan(next loan) error {
	l := w.pending
	if w.pending = next; l.count == 0 {
		return nil
	}
	return w.writeNumbers(0, l.base, l.skip, l.count)
}

func (w *shardWriter) writeNumbers(numbers ...uint64) error {
	w.prefix = codec.AppendUints(w.prefix[:0], numbers...)
	_, err := w.zip.Write(w.prefix)
	return err
}

// finish describes the file, but for its contents and directory.
func (w *shardWriter) finish() (ShardFile, error) {
	if err := w.replaceLoan(loan{}); err != nil {
		return ShardFile{}, err
	}
	if err := w.zip.Close(); err != nil {
		return ShardFile{}, err
	}
	file := ShardFile{Bases: w.lenders.used()}
	if len(w.digests) > 0 {
		file.Digests, file.Holds = int64(len(w.digests)/digestBytes), w.holds
		if err := writeDigests(io.MultiWriter(w.spool, w.sum), w.digests); err != nil {
			return ShardFile{}, err
		}
	}
	size, err := w.Seek(0, io.SeekCurrent)
	file.Size, file.SHA256 = size, hex.EncodeToString(w.sum.Sum(nil))
	return file, err
}
