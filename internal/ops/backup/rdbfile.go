package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"strings"
	"time"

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

// RDBFiles is one or more snapshots from Redis or Valkey that have been read once and found
// whole, such as one for each shard of a cluster. Offsets count through them in turn.
type RDBFiles struct {
	// Contents is what would be imported, with the keys that have expired.
	Contents
	// Skipped counts the keys that a cluster cannot hold.
	Skipped int64
	// Incomplete is an ErrShardMissing or an ErrResharded, or nil.
	Incomplete error
	// Held counts all the files' keys, whether they match and fit or not. The lifetimes of the Lapsed ones had ended when the files were opened.
	Held, Lapsed int64

	files []*rdbFile
	size  int64
	// oversized has the keys past a limit, by the offset of their value. That shows only
	// at their end, which for the import would be too late.
	oversized map[int64]bool
}

type rdbFile struct {
	*os.File
	start, size int64
	checksum    *uint64 // nil until the file has been read once
	// saved and ofServer are the rdb.Reader's.
	saved    int64
	ofServer bool
}

// OpenRDB checks all of each file, and that no two have a key in common. A key that a
// cluster cannot hold is an ErrUnsupported, unless there is a skip to tell of it.
func OpenRDB(ctx context.Context, paths []string, skip func(error), o Options) (*RDBFiles, error) {
	f := &RDBFiles{oversized: map[int64]bool{}}
	for _, path := range paths {
		if err := f.open(path); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	if err := f.check(ctx, skip, &o); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *RDBFiles) open(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil && strings.Contains(path, "://"):
		return errors.New("an import reads only local files: download the snapshot first")
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a directory: name an RDB file, or for a spotkv backup use restore", path)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is a pipe or a device, and an import reads its file twice: save it first", path)
	}
	if err := checkNotBase(path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err == nil {
		f.files = append(f.files, &rdbFile{File: file, start: f.size, size: info.Size()})
		f.size += info.Size()
	}
	return err
}

// Close releases the files.
func (f *RDBFiles) Close() (err error) {
	for _, file := range f.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// id names the files' contents, in their order.
func (f *RDBFiles) id() string {
	var sum uint64
	for _, file := range f.files {
		sum = bits.RotateLeft64(sum, 1) ^ *file.checksum
	}
	return fmt.Sprintf("RDB file %016x of %d bytes", sum, f.size)
}

type keyVisitor func(*rdbFile, *rdb.Reader, rdb.Key) error

// eachKey visits the keys that match.
func (f *RDBFiles) eachKey(ctx context.Context, o *Options, visit keyVisitor) error {
	for _, file := range f.files {
		if err := file.eachKey(ctx, o, visit); err != nil {
			return err
		}
	}
	return nil
}

func (f *rdbFile) eachKey(ctx context.Context, o *Options, visit keyVisitor) error {
	r, err := rdb.NewReader(io.NewSectionReader(f, 0, f.size), f.size, maxStringBytes)
	if err != nil {
		return fmt.Errorf("read %s: %w", f.Name(), err)
	}
	for ctx.Err() == nil {
		key, err := r.Next()
		switch {
		case errors.Is(err, io.EOF) && f.checksum != nil && *f.checksum != r.Checksum():
			return fmt.Errorf("%s changed while it was being imported", f.Name())
		case errors.Is(err, io.EOF):
			f.checksum, f.saved, f.ofServer = new(r.Checksum()), r.Saved, r.OfServer()
			return nil
		case errors.Is(err, rdb.ErrTruncated):
			return fmt.Errorf("read %s: %w, or a length in it is corrupt: it ends at byte %d, in the middle of a record", f.Name(), err, f.size)
		case err != nil:
			return fmt.Errorf("read %s, at byte %d of %d: %w", f.Name(), r.Offset(), f.size, err)
		case o.matches(key.Name):
			if err := visit(f, r, key); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (f *RDBFiles) check(ctx context.Context, skip func(error), o *Options) error {
	var first error
	var slots slotsUsed
	seen := &overlap{limit: cmp.Or(o.overlapKeys, overlapKeys)}
	defer seen.close()
	var owners slotOwners
	opened := time.Now().UnixMilli()
	err := f.eachKey(ctx, &Options{}, func(file *rdbFile, r *rdb.Reader, key rdb.Key) error {
		if key.What != rdb.Functions {
			if f.Held++; key.Expiry != 0 && key.Expiry <= opened {
				f.Lapsed++
			}
			slots.add(key.Name)
			if r.OfCluster {
				f.Incomplete = cmp.Or(f.Incomplete, owners.add(file, key.Name))
			}
		}
		if !o.matches(key.Name) {
			return nil
		}
		if len(f.files) > 1 && fits(key) {
			if err := seen.add(key); err != nil {
				return err
			}
		}
		at := file.start + r.Offset()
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
	if err == nil {
		err = f.checkApart(ctx, seen, o)
	}
	f.Incomplete = cmp.Or(f.Incomplete, slots.check())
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

// measure reads a key's members, and gives its size, or says why a cluster cannot hold it.
// If the file is damaged, the reader's Next will say that.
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
