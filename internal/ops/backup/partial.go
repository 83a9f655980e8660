package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// This file recognizes sound RDB files that hold only part of a data set.

var baseName = regexp.MustCompile(`\.\d+\.base\.(rdb|aof)$`)

// checkNotBase refuses the base of an append-only log by its name, or by a manifest beside it that lists it.
// The file itself may not say so: a replica makes its base by renaming the snapshot of its last full sync.
func checkNotBase(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	dir, name := filepath.Split(target)
	if baseName.MatchString(path) || baseName.MatchString(name) || inManifest(os.DirFS(filepath.Clean(dir)), name) {
		return fmt.Errorf("read %s: %w", path, rdb.ErrLogBase)
	}
	return nil
}

// inManifest looks for a line such as "file NAME seq 2 type b". A manifest that cannot be read lists nothing.
func inManifest(dir fs.FS, name string) bool {
	listed := regexp.MustCompile(`(?m)^file "?` + regexp.QuoteMeta(strings.ToValidUTF8(name, "")) + `"? seq `)
	manifests, _ := fs.Glob(dir, "*.manifest") // fails only on a bad pattern
	return slices.ContainsFunc(manifests, func(manifest string) bool {
		text, _ := fs.ReadFile(dir, manifest)
		return listed.Match(text)
	})
}

const (
	slotCount = command.RedisSlots
	// Keys that differ only in a counter fall in clumps, so fewer slots in use than this prove nothing.
	leastSlotsUsed = 1000
	// leastSlotsMissed is how many slots of an empty range would be in use, if it were like the rest.
	leastSlotsMissed = 100
)

// ErrShardMissing means that the files are those of only some shards of a Redis or Valkey cluster.
var ErrShardMissing = errors.New("a shard's file seems to be missing")

// slotsUsed marks the hash slots of Redis Cluster in which keys fall. No file says which slots its
// server owned. But many keys spread over all of them, so a long empty range is a shard that was left out.
type slotsUsed [slotCount]bool

func (s *slotsUsed) add(key []byte) { s[command.RedisSlot(key)] = true }

func (s *slotsUsed) check() error {
	var used, empty, longest, last int
	for slot, inUse := range s {
		if inUse {
			used, empty = used+1, 0
		} else if empty++; empty > longest {
			longest, last = empty, slot
		}
	}
	if used < leastSlotsUsed || longest*used < leastSlotsMissed*(slotCount-longest) {
		return nil
	}
	return fmt.Errorf("%w: the keys are in %d of a cluster's hash slots, but in none from %d to %d", ErrShardMissing, used, last-longest+1, last)
}

// ErrResharded means that keys were moving between a cluster's shards while their files were made.
var ErrResharded = errors.New("the files were taken during a resharding, or after one that was given up")

// slotOwners has the file in which each of a cluster's slots was last seen.
type slotOwners [slotCount]*rdbFile

func (s *slotOwners) add(file *rdbFile, key []byte) (err error) {
	slot := command.RedisSlot(key)
	if other := s[slot]; other != nil && other != file {
		err = fmt.Errorf("%w: %s and %s both have keys of slot %d", ErrResharded, other.Name(), file.Name(), slot)
	}
	s[slot] = file
	return err
}

// ErrUncounted means that only the source's number of keys can show whether some files hold them all.
var ErrUncounted = errors.New("a server's files do not show whether they have all keys: a shard may be missing, keys may have moved meanwhile, or one may be the old base of a log")

// ErrCountBlurred means that the files pass their count only with keys that may have expired before it was made.
var ErrCountBlurred = errors.New("expired keys could hide missing ones")

// CheckWhole returns an error if the files differ from their source, or may. It takes the source's number of keys, or nil.
// That was counted after they were made, so it has all of their keys that still live, and any number of the others.
func (f *RDBFiles) CheckWhole(keys *int64) error {
	switch alive := f.Held - f.Lapsed; {
	case f.Incomplete != nil:
		return f.Incomplete
	case keys == nil && len(f.files) == 1 && !f.files[0].ofServer: // an export appears only when it is whole
	case keys == nil:
		return ErrUncounted
	case f.Held < *keys:
		return fmt.Errorf("the source has %d keys, and the files only %d", *keys, f.Held)
	case alive > *keys:
		return fmt.Errorf("the files have %d keys that have not expired, and the source only %d, so it has changed since", alive, *keys)
	case alive < *keys:
		return fmt.Errorf("%w: the source had %d keys, and the files have %d, of which %d have expired. So up to %d may be missing", ErrCountBlurred, *keys, f.Held, f.Lapsed, *keys-alive)
	}
	return nil
}

// Oldest returns when the first of the files was made, or the zero time if none tells.
func (f *RDBFiles) Oldest() (oldest time.Time) {
	for _, file := range f.files {
		if at := time.Unix(file.saved, 0); file.saved > 0 && (oldest.IsZero() || at.Before(oldest)) {
			oldest = at
		}
	}
	return oldest
}
