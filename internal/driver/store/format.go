package store

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// The directory's format says which tables it may hold, whether they are written here or arrive.
// It rises on the disk before the first such table does, so a release that cannot read them
// refuses the whole directory and never takes them for damage.

// UseFormat tells the store what every machine of the cluster reads. The directory's format
// follows in the second queue, and never falls.
func (s *Store) UseFormat(format cluster.Format) {
	if format >= cluster.Format2 && s.format.Load() < Format {
		s.jobs.push(&job{raiseFormat: true})
	}
}

func (s *Store) raiseFormat() error {
	if s.format.Load() == Format {
		return nil
	}
	if err := replaceFile(s.fs, s.dir.data(formatName), formatText(Format)); err != nil {
		return fmt.Errorf("raise the data's format: %w", err)
	}
	s.format.Store(Format)
	return nil
}

// tableFormat returns the newest that the directory may hold. Any goroutine may call it.
func (s *Store) tableFormat() table.Format {
	if s.format.Load() < Format {
		return table.WholeKeys
	}
	return table.Newest
}
