package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// Format 1 kept rows, states, the identity and the log's mark in a Pebble database.
// They are moved in place, so that a disk need not have room for both:
//
//  1. A dry run shows that the rest can finish (precheck.go).
//  2. An empty manifest is written, and then the format rises. From then on the
//     old release refuses the directory.
//  3. Shards are committed to the catalog in order, and then cut out of the database.
//  4. The identity and the mark are committed, and the database is deleted.
//
// A start that finds the database goes on from the first shard that the catalog lacks,
// or with the deletion if it has a mark. The log stays as it is: readRecords knows both forms.
const (
	pebbleName  = "rows"
	stagingName = "staging"
	// defaultMigrationBytes is how much is moved between two cuts, in whole shards. The disk needs room for that.
	defaultMigrationBytes = 4 << 20
)

// oldData is the store's own rows in format 1, whose keys start with a zero.
type oldData struct {
	identity []byte
	mark     logMark
	states   map[cluster.ShardID][]byte
	owners   cluster.Map
}

// shards lists those to move, in order. Format 1 also had one outside the spec, with a copy of the map of cells.
func (old *oldData) shards() []cluster.ShardID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(old.states)), func(shard cluster.ShardID) bool { return !old.owners.Has(shard) })
}

// beginMigration takes the first two steps.
func (s *Store) beginMigration() error {
	s.options.Log.Info("checking that the data can be migrated", "format", Format)
	if err := s.precheck(); err != nil {
		return err
	}
	if err := writeEmptyManifest(s.fs, s.dir.data(manifestName)); err != nil {
		return err
	}
	return s.dir.raiseFormat()
}

func (s *Store) hasPebble() bool {
	_, err := s.fs.Stat(s.dir.data(pebbleName))
	return !errors.Is(err, os.ErrNotExist)
}

// finishMigration takes the steps that are left, if any.
func (s *Store) finishMigration() error {
	if !s.hasPebble() {
		return nil
	}
	if s.catalog.mark == (logMark{}) {
		s.options.Log.Info("migrating the data; the node starts when that is done", "format", Format)
		if err := s.withPebble(false, s.moveRows); err != nil {
			return err
		}
	}
	return s.fs.RemoveAll(s.dir.data(pebbleName))
}

func (s *Store) moveRows(db *pebble.DB, old *oldData) error {
	shards := slices.DeleteFunc(old.shards(), func(shard cluster.ShardID) bool { return s.catalog.shards[shard] != nil })
	for len(shards) > 0 {
		moved, err := s.moveShards(db, old, shards)
		if err != nil {
			return err
		}
		if err := db.Excise(context.Background(), cutUpTo(old.owners.Span(shards[moved-1]).Hi)); err != nil {
			return damage(err)
		}
		shards = shards[moved:]
	}
	return s.commit(false, func(c *change) { c.identity, c.mark = old.identity, &old.mark }, func() {})
}

// cutUpTo returns the rows below a key, but for the store's own.
func cutUpTo(end []byte) pebble.KeyRange { return pebble.KeyRange{Start: []byte{1}, End: end} }

// moveShards commits the first few shards, and returns how many.
func (s *Store) moveShards(db *pebble.DB, old *oldData, shards []cluster.ShardID) (int, error) {
	out := output{store: s, fs: s.fs}
	defer out.release()
	moved := map[cluster.ShardID]*version{}
	for size := int64(0); size < s.options.migrationBytes && len(moved) < len(shards); {
		shard := shards[len(moved)]
		v := &version{shard: shard, span: old.owners.Span(shard), state: old.states[shard], life: new(life)}
		estimate, err := db.EstimateDiskUsage(v.span.Lo, v.span.Hi)
		if err != nil {
			return 0, damage(err)
		}
		if v.tables, err = out.write(int64(estimate), func(w *table.Writer) error { return scanPebble(db, v.span, w.Add) }); err != nil {
			return 0, err
		}
		v.rowBytes, moved[shard] = v.tables.RowBytes(), v
		size += v.tables.Size()
	}
	if err := out.finish(); err != nil {
		return 0, err
	}
	return len(moved), s.commit(true, func(c *change) { c.shards = moved }, func() {})
}

func scanPebble(db *pebble.DB, span rows.Span, visit func(key, value []byte) error) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: span.Lo, UpperBound: span.Hi})
	if err != nil {
		return damage(err)
	}
	for more := it.First(); more && err == nil; more = it.Next() {
		value, reading := it.ValueAndErr()
		switch {
		case reading != nil:
			err = damage(reading)
		case value == nil:
			err = visit(it.Key(), []byte{}) // nil would be a deletion
		default:
			err = visit(it.Key(), value)
		}
	}
	if reading := it.Close(); reading != nil {
		return damage(reading)
	}
	return err
}

func readOldData(db *pebble.DB) (*oldData, error) {
	old := &oldData{states: map[cluster.ShardID][]byte{}}
	err := scanPebble(db, rows.Span{Lo: []byte{0}, Hi: []byte{1}}, func(key, value []byte) error {
		switch shard, isState := bytes.CutPrefix(key, []byte("\x00state")); {
		case isState && len(shard) == 4:
			old.states[cluster.ShardID(binary.BigEndian.Uint32(shard))] = bytes.Clone(value)
		case string(key) == "\x00identity":
			old.identity = bytes.Clone(value)
		case string(key) == "\x00log" && len(value) == 16:
			old.mark = logMark{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}
		default:
			return unknown(fmt.Errorf("the row %q", key))
		}
		return nil
	})
	if err != nil || len(old.states) == 0 {
		return old, err
	}
	var identity struct{ Spec cluster.Spec }
	if old.identity != nil {
		if err := codec.Unmarshal(old.identity, &identity); err != nil {
			return nil, unknown(err)
		}
	}
	if identity.Spec.Validate() != nil {
		return nil, fmt.Errorf("%w: replicas of no cluster", disk.ErrDamaged)
	}
	old.owners = identity.Spec.FoundingMap()
	return old, nil
}

// withPebble opens the database for the length of a call.
func (s *Store) withPebble(readOnly bool, use func(*pebble.DB, *oldData) error) error {
	result := make(chan error, 2)
	go func() {
		db, err := pebble.Open(s.dir.data(pebbleName), &pebble.Options{
			FS: pebbleFS{s.fs}, Logger: pebbleLogger{s, result}, ReadOnly: readOnly,
			FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, DisableAutomaticCompactions: true,
			L0StopWritesThreshold: math.MaxInt32,
			EventListener:         &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read fails too
		})
		switch {
		case errors.Is(err, pebble.ErrDBDoesNotExist): // the first start ever was cut short
			result <- nil
		case err != nil:
			result <- damage(err)
		default:
			old, err := readOldData(db)
			if err == nil {
				err = use(db, old)
			}
			result <- errors.Join(err, db.Close())
		}
	}()
	return <-result
}

type pebbleFS struct{ vfs.FS }

// Create makes a new manifest's name durable at once. Pebble syncs it together with
// the marker that points to it, so a power loss could keep the marker alone.
func (p pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := p.FS.Create(name, category)
	if err == nil && strings.HasPrefix(p.PathBase(name), "MANIFEST-") {
		if err := syncDir(p.FS, p.PathDir(name)); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, err
}

type pebbleLogger struct {
	store *Store
	fatal chan<- error
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.store.options.Log.Warn("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return. It parks its caller, and the node stops with the error.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.fatal <- fmt.Errorf(format, args...)
	select {}
}
