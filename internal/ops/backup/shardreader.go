package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/klauspost/compress/zstd"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// part is one shard of a backup. Its Run is set.
type part struct {
	Shard cluster.ShardID
	ShardFile
}

// read visits a part's entries, once all its files have passed their checksums. The visit may keep them.
func (o *Options) read(ctx context.Context, from Storage, p *part, visit func(command.Entry) error) error {
	own, err := o.fetch(ctx, from, p.Shard, p.Stored)
	if err != nil {
		return err
	}
	defer own.close()
	r := &partReader{own: own, bases: map[uint64]*fileReader{}}
	for _, base := range p.Bases {
		file, err := o.fetch(ctx, from, p.Shard, base.Stored)
		if err != nil {
			return err
		}
		defer file.close()
		r.bases[base.Number] = file
	}
	var found Contents
	for name := fileName(p.Run, p.Shard); ; {
		e, err := r.next()
		switch {
		case errors.Is(err, io.EOF) && found == p.Contents:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: %s holds %+v, and the manifest says %+v", ErrDamaged, name, found, p.Contents)
		case err != nil:
			return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
		}
		found.add(contentsOf(&e))
		if err := visit(e); err != nil {
			return err
		}
	}
}

func (o *Options) verify(ctx context.Context, from Storage, p *part) error {
	return o.read(ctx, from, p, func(command.Entry) error { return ctx.Err() })
}

// fetch copies a file to a spool, and fails with ErrDamaged unless it is as it was written.
func (o *Options) fetch(ctx context.Context, from Storage, shard cluster.ShardID, want Stored) (_ *fileReader, err error) {
	s, err := newSpoolIn(o.scratch)
	if err != nil {
		return nil, err
	}
	f := &fileReader{spool: s}
	defer func() {
		if err != nil {
			f.close()
		}
	}()
	name := fileName(want.Run, shard)
	size, sum, err := o.download(ctx, from, name, want.Size+1, s)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, name)
	case err != nil:
		return nil, err
	case size < want.Size:
		return nil, fmt.Errorf("%w: %s is cut short, at %d of %d bytes", ErrDamaged, name, size, want.Size)
	case sum != want.SHA256:
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
	}
	if f.unzip, err = zstd.NewReader(io.NewSectionReader(s, 0, want.Size), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxRecordBytes)); err != nil {
		return nil, err
	}
	f.stream = bufio.NewReader(f.unzip)
	if header, _ := f.stream.ReadSlice('\n'); string(header) != shardHeader {
		return nil, fmt.Errorf("%w: %s is not a shard's file", ErrDamaged, name)
	}
	return f, nil
}

func (o *Options) download(ctx context.Context, from Storage, name string, limit int64, s spool) (size int64, sum string, err error) {
	h := sha256.New()
	err = o.get(ctx, from, name, func(file io.Reader) (err error) {
		h.Reset()
		if err = s.reset(); err == nil {
			size, err = io.Copy(io.MultiWriter(s, h), io.LimitReader(file, limit))
		}
		return err
	})
	return size, hex.EncodeToString(h.Sum(nil)), err
}

// fileReader reads one file.
type fileReader struct {
	spool  spool
	unzip  *zstd.Decoder
	stream *bufio.Reader
}

func (f *fileReader) close() {
	if f.unzip != nil {
		f.unzip.Close()
	}
	_ = f.spool.Close()
}

// next returns a record, or else a loan. It returns io.EOF only between those.
func (f *fileReader) next() (record []byte, l loan, err error) {
	length, err := binary.ReadUvarint(f.stream)
	switch {
	case err != nil:
		return nil, l, err
	case length > maxRecordBytes:
		return nil, l, codec.ErrMalformed
	case length > 0:
		record = make([]byte, length)
		_, err = io.ReadFull(f.stream, record)
	default:
		for _, number := range []*uint64{&l.base, &l.skip, &l.count} {
			if *number, err = binary.ReadUvarint(f.stream); err != nil {
				break
			}
		}
	}
	if err != nil {
		return nil, l, io.ErrUnexpectedEOF
	}
	return record, l, nil
}

// partReader reads a shard's file with its loans filled in.
type partReader struct {
	own   *fileReader
	bases map[uint64]*fileReader
	// due is what is left of the last loan.
	due loan
}

var errBadLoan = errors.New("it needs records that the earlier backup's file lacks")

func (r *partReader) next() (command.Entry, error) {
	for r.due.count == 0 {
		record, l, err := r.own.next()
		if r.due = l; err != nil {
			return command.Entry{}, err
		} else if record != nil {
			return command.DecodeEntry(record)
		}
	}
	for base := r.bases[r.due.base]; base != nil; {
		switch record, _, err := base.next(); {
		case err != nil:
			return command.Entry{}, errBadLoan
		case record == nil: // a base lends only its own records
		case r.due.skip > 0:
			r.due.skip--
		default:
			r.due.count--
			return command.DecodeEntry(record)
		}
	}
	return command.Entry{}, errBadLoan
}
