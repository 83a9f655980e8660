package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/spotkv/spotkv/internal/driver/table"
)

// migrationSlack is free space beyond the tables: for both manifests, the rounding of files to blocks, and the first log segments.
const migrationSlack = 16 << 20

// Precheck says why Open could not migrate the directory, and reports false if there is nothing to migrate.
func (d *Dir) Precheck(log *slog.Logger) (migrates bool, err error) {
	if format, err := d.readFormat(); err != nil || format != pebbleFormat {
		return false, err
	}
	s := &Store{dir: d, fs: d.fs, options: Options{Log: log, migrationBytes: defaultMigrationBytes}}
	return true, s.precheck()
}

// precheck is a dry run of the migration from format 1. It reads every row, and says why the
// real one could not finish. The first release can still open the directory afterwards.
func (s *Store) precheck() error {
	// The first release empties this at each start too. It has the reserve for a full disk.
	if err := s.fs.RemoveAll(s.dir.data(stagingName)); err != nil || !s.hasPebble() {
		return err
	}
	needed := int64(migrationSlack)
	err := s.withPebble(true, func(db *pebble.DB, old *oldData) error {
		peak, err := s.migrationPeak(db, old)
		needed += peak
		return err
	})
	if err != nil {
		return err
	}
	// A file system that does not tell its free space gets the benefit of the doubt.
	if usage, err := s.fs.GetDiskUsage(s.dir.path); err == nil && usage.AvailBytes < uint64(needed) {
		return fmt.Errorf("it needs %d MiB of free space under %s, and there are %d. No data has changed, and the first release still opens it: "+
			"make room, or move the directory to a larger disk", needed>>20+1, s.dir.path, usage.AvailBytes>>20)
	}
	return nil
}

// migrationPeak returns the most by which moveRows would make the directory grow at any moment.
func (s *Store) migrationPeak(db *pebble.DB, old *oldData) (peak int64, err error) {
	files, err := s.pebbleFiles(db)
	if err != nil {
		return 0, err
	}
	var written, uncut, freed int64
	for _, shard := range old.shards() {
		span, w := old.owners.Span(shard), table.NewWriter(nowhere{Writer: io.Discard}, table.SharedPrefixes, nil)
		scanning := scanPebble(db, span, w.Add)
		if _, ending := w.End(nil); scanning != nil || ending != nil {
			return 0, errors.Join(scanning, ending)
		}
		written += w.Size() + 2*int64(len(old.states[shard])) // a manifest that is rewritten is there twice
		peak, uncut = max(peak, written-freed), uncut+w.Size()
		if uncut >= s.options.migrationBytes {
			uncut, freed = 0, files.freedBy(cutUpTo(span.Hi))
		}
	}
	return peak, nil
}

// nowhere is a table.File that keeps nothing, and must not be read.
type nowhere struct {
	io.Writer
	io.ReaderAt
}

// pebbleFiles has the database's files by name. Pebble may use only some pieces of one.
type pebbleFiles map[string]pebbleFile

type pebbleFile struct {
	size   int64
	pieces []pebble.TableInfo
}

func (s *Store) pebbleFiles(db *pebble.DB) (pebbleFiles, error) {
	levels, err := db.SSTables()
	if err != nil {
		return nil, damage(err)
	}
	files := pebbleFiles{}
	for _, level := range levels {
		for _, piece := range level {
			name := piece.BackingSSTNum.String() + ".sst"
			info, err := s.fs.Stat(s.dir.data(pebbleName, name))
			if err != nil {
				return nil, damage(err)
			}
			files[name] = pebbleFile{info.Size(), append(files[name].pieces, piece.TableInfo)}
		}
	}
	return files, nil
}

// freedBy returns the bytes that a cut gives back. A file goes only once the cut has all of its keys.
func (files pebbleFiles) freedBy(cut pebble.KeyRange) (freed int64) {
	for _, f := range files {
		stays := slices.ContainsFunc(f.pieces, func(piece pebble.TableInfo) bool {
			return bytes.Compare(piece.Smallest.UserKey, cut.Start) < 0 || bytes.Compare(piece.Largest.UserKey, cut.End) >= 0
		})
		if !stays {
			freed += f.size
		}
	}
	return freed
}
