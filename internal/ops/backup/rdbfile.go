package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// maxStringBytes bounds one value in a file, or one collection that is packed into a string.
	maxStringBytes = command.MaxCollectionBytes
	// reportKeys is how many keys pass between two reports of progress.
	reportKeys = 4096
)

// ErrUnsupported means that a file has a key that a cluster cannot hold.
var ErrUnsupported = errors.New("cannot be imported")

// RDBFile is a snapshot from Redis or Valkey that has been read once and found whole.
type RDBFile struct {
	// Contents is what would be imported, with the keys that have expired.
	Contents
	// Skipped counts the keys that a cluster cannot hold.
	Skipped int64

	file     *os.File
	size     int64
	checksum uint64
	// oversized has the keys past a limit, by the offset of their value. That shows only
	// at their end, which for the import would be too late.
	oversized map[int64]bool
}

// OpenRDB checks all of a file. A key that a cluster cannot hold is an ErrUnsupported,
// unless there is a skip to tell of it.
func OpenRDB(ctx context.Context, path string, skip func(error), o Options) (*RDBFile, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fmt.Errorf("%s is a directory: name an RDB file, or for a spotkv backup use restore", path)
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is a pipe or a device, and an import reads its file twice: save it first", path)
	}
	f := &RDBFile{size: info.Size(), oversized: map[int64]bool{}}
	if f.file, err = os.Open(path); err != nil {
		return nil, err
	}
	if err := f.check(ctx, skip, &o); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close releases the file.
func (f *RDBFile) Close() error { return f.file.Close() }

// eachKey visits the keys that match, and returns the file's checksum.
func (f *RDBFile) eachKey(ctx context.Context, o *Options, visit func(*rdb.Reader, rdb.Key) error) (uint64, error) {
	r, err := rdb.NewReader(io.NewSectionReader(f.file, 0, f.size), f.size, maxStringBytes)
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", f.file.Name(), err)
	}
	for ctx.Err() == nil {
		key, err := r.Next()
		switch {
		case errors.Is(err, io.EOF):
			return r.Checksum(), nil
		case errors.Is(err, rdb.ErrTruncated):
			return 0, fmt.Errorf("read %s: %w, or a length in it is corrupt: it ends at byte %d, in the middle of a record", f.file.Name(), err, f.size)
		case err != nil:
			return 0, fmt.Errorf("read %s, at byte %d of %d: %w", f.file.Name(), r.Offset(), f.size, err)
		case o.matches(key.Name):
			if err := visit(r, key); err != nil {
				return 0, err
			}
		}
	}
	return 0, ctx.Err()
}

func (f *RDBFile) check(ctx context.Context, skip func(error), o *Options) (err error) {
	var first error
	f.checksum, err = f.eachKey(ctx, o, func(r *rdb.Reader, key rdb.Key) error {
		at := r.Offset()
		size, problem := measure(r, key)
		if problem == "" {
			if f.add(Contents{Keys: 1, Bytes: size}); f.Keys%reportKeys == 1 {
				o.report(Progress{Pass: "verified", Offset: at, Size: f.size, Contents: f.Contents})
			}
			return nil
		}
		if f.Skipped++; fits(key) {
			f.oversized[at] = true
		}
		err := fmt.Errorf("%.128q in database %d %w: %s", key.Name, key.DB, ErrUnsupported, problem)
		if skip != nil {
			skip(err)
		} else if first == nil {
			first = err // reading goes on, since damage can look like this too
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case first != nil && f.Skipped > 1:
		return fmt.Errorf("%w. Nor can %d more", first, f.Skipped-1)
	}
	return first
}

// fits reports whether a cluster could hold a key, going by all but its members.
func fits(key rdb.Key) bool { return key.Type != rdb.Foreign && key.DB < command.Databases }

// measure reads a key's members, and says why a cluster cannot hold it, if so. If the
// file is damaged, the reader's Next will say that.
func measure(r *rdb.Reader, key rdb.Key) (size int64, problem string) {
	switch {
	case key.Type == rdb.Foreign:
		return 0, fmt.Sprintf("it is %s, which spotkv lacks", key.What)
	case !fits(key):
		return 0, fmt.Sprintf("spotkv has databases 0 to %d", command.Databases-1)
	case len(key.Name) > command.MaxKeyBytes:
		return 0, fmt.Sprintf("its name exceeds the limit of %d bytes", command.MaxKeyBytes)
	}
	var gauge command.Gauge
	var refusal resp.Error
	size = int64(len(key.Name))
	err := r.Members(func(m rdb.Member) error {
		if size += int64(len(m.Name) + len(m.Value)); refusal == "" {
			refusal, _ = errors.AsType[resp.Error](gauge.Add(key.Type, m))
		}
		return nil
	})
	switch {
	case errors.Is(err, rdb.ErrTooLong):
		return 0, fmt.Sprintf("a value in it exceeds the limit of %d bytes", command.MaxValueBytes)
	case refusal != "":
		return 0, string(refusal[len("ERR "):])
	}
	return size, ""
}
