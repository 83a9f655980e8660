package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A shard's file is a Zstandard stream of a header line and then records, each
// behind its length. A record is an encoded command.Entry.
const (
	shardHeader = "spotkv shard format 1\n"
	// maxRecordBytes has room for the largest hash of format 1.
	maxRecordBytes = 32 << 20
)

// spool is a temporary file that has no name, so that no crash leaves it behind.
// A shard's file passes through one, since it must be whole before it is used.
type spool struct{ *os.File }

func newSpool() (spool, error) {
	file, err := os.CreateTemp("", "spotkv-backup-")
	if err != nil {
		return spool{}, fmt.Errorf("create a temporary file (TMPDIR says where): %w", err)
	}
	return spool{file}, os.Remove(file.Name())
}

func (s spool) reset() error {
	_, err := s.Seek(0, io.SeekStart)
	return errors.Join(err, s.Truncate(0))
}

// shardWriter writes one shard's file after another into a spool.
type shardWriter struct {
	spool
	zip            *zstd.Encoder
	sum            hash.Hash
	length, record []byte
}

func newShardWriter(s spool) (*shardWriter, error) {
	zip, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return &shardWriter{spool: s, zip: zip, sum: sha256.New()}, err
}

func (w *shardWriter) begin() error {
	if err := w.reset(); err != nil {
		return err
	}
	w.sum.Reset()
	w.zip.Reset(io.MultiWriter(w.File, w.sum))
	_, err := io.WriteString(w.zip, shardHeader)
	return err
}

func (w *shardWriter) add(e *command.Entry) error {
	w.record = e.Append(w.record[:0])
	w.length = codec.AppendUints(w.length[:0], uint64(len(w.record)))
	if _, err := w.zip.Write(w.length); err != nil {
		return err
	}
	_, err := w.zip.Write(w.record)
	return err
}

// finish gives the file's size and checksum, and returns a reader of it.
func (w *shardWriter) finish() (ShardFile, io.ReadSeeker, error) {
	if err := w.zip.Close(); err != nil {
		return ShardFile{}, nil, err
	}
	size, err := w.Seek(0, io.SeekCurrent)
	return ShardFile{Size: size, SHA256: hex.EncodeToString(w.sum.Sum(nil))}, io.NewSectionReader(w, 0, size), err
}

func contentsOf(e *command.Entry) Contents {
	if e.Kind == command.ScriptEntry {
		return Contents{Scripts: 1, Bytes: int64(e.Size())}
	}
	if e.Kind == command.TokenEntry {
		return Contents{Tokens: 1}
	}
	if e.Offset > 0 {
		return Contents{Bytes: int64(e.Size() - len(e.Name))}
	}
	if e.Kind == command.StreamEntry {
		return Contents{Keys: 1, Streams: 1, Bytes: int64(e.Size())}
	}
	return Contents{Keys: 1, Bytes: int64(e.Size())}
}

// fetchShard copies a shard's file to a spool, and fails with ErrDamaged unless it is as it was written.
func (m *Manifest) fetchShard(ctx context.Context, from Storage, shard cluster.ShardID, s spool, o *Options) error {
	name, want := m.fileName(shard), &m.Shards[shard]
	size, sum, err := o.download(ctx, from, name, want.Size+1, s)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s is missing", ErrDamaged, name)
	case err != nil:
		return err
	case size < want.Size:
		return fmt.Errorf("%w: %s is cut short, at %d of %d bytes", ErrDamaged, name, size, want.Size)
	case sum != want.SHA256:
		return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
	}
	return nil
}

// readShard visits a shard's entries, once its whole file has passed its checksum.
// The visit may keep them.
func (m *Manifest) readShard(ctx context.Context, from Storage, shard cluster.ShardID, s spool, o *Options, visit func(command.Entry) error) error {
	name, want := m.fileName(shard), &m.Shards[shard]
	if !want.saved() {
		return errLeftOut
	}
	if err := m.fetchShard(ctx, from, shard, s, o); err != nil {
		return err
	}
	unzip, err := zstd.NewReader(io.NewSectionReader(s, 0, want.Size), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxRecordBytes))
	if err != nil {
		return err
	}
	defer unzip.Close()
	r := bufio.NewReader(unzip)
	if header, _ := r.ReadSlice('\n'); string(header) != shardHeader {
		return fmt.Errorf("%w: %s is not a shard's file", ErrDamaged, name)
	}
	var found Contents
	for {
		e, err := readEntry(r)
		switch {
		case errors.Is(err, io.EOF) && found == want.Contents:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: %s holds %+v, and the manifest says %+v", ErrDamaged, name, found, want.Contents)
		case err != nil:
			return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
		}
		found.add(contentsOf(&e))
		if err := visit(e); err != nil {
			return err
		}
	}
}

func (o *Options) download(ctx context.Context, from Storage, name string, limit int64, s spool) (size int64, sum string, err error) {
	h := sha256.New()
	err = o.get(ctx, from, name, func(file io.Reader) (err error) {
		h.Reset()
		if err = s.reset(); err == nil {
			size, err = io.Copy(io.MultiWriter(s.File, h), io.LimitReader(file, limit))
		}
		return err
	})
	return size, hex.EncodeToString(h.Sum(nil)), err
}

// readEntry returns io.EOF only between records.
func readEntry(stream *bufio.Reader) (command.Entry, error) {
	length, err := binary.ReadUvarint(stream)
	if err != nil {
		return command.Entry{}, err
	}
	if length > maxRecordBytes {
		return command.Entry{}, codec.ErrMalformed
	}
	record := make([]byte, length)
	if _, err := io.ReadFull(stream, record); err != nil {
		return command.Entry{}, io.ErrUnexpectedEOF
	}
	return command.DecodeEntry(record)
}
