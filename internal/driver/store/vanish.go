package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file that is deleted while it is open takes writes and syncs as before, and is gone at the next
// start. So a write counts only if its file still has its name, and the other files are looked for in turn.

// watchInterval is how long the loss of a file that is not being written may go unnoticed.
const watchInterval = 5 * time.Second

var errVanished = errors.New("was deleted or replaced while the node ran")

// fileEntry is the name of an open file.
type fileEntry struct {
	path  string
	inode uint64
}

// inodeOf returns zero on a file system that has none.
func inodeOf(info vfs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

func entryOf(path string, f vfs.File) (fileEntry, error) {
	info, err := f.Stat()
	if err != nil {
		return fileEntry{}, err
	}
	return fileEntry{path, inodeOf(info)}, nil
}

// check fails unless the name still leads to the file.
func (e fileEntry) check(fs vfs.FS) error {
	if e.inode != 0 && rawInode(e.path) == e.inode {
		return nil
	}
	info, err := fs.Stat(e.path)
	if errors.Is(err, os.ErrNotExist) || (err == nil && inodeOf(info) != e.inode) {
		return fmt.Errorf("%s %w", e.path, errVanished)
	}
	return err
}

func (s *Store) watchFiles() {
	for pause(s.stopped, watchInterval) {
		if err := s.lookForFiles(); err != nil {
			s.fail(err)
			return
		}
	}
}

// lookForFiles blames a replica for a table that is gone, and returns an error for any other file.
func (s *Store) lookForFiles() error {
	gone := func(path string) bool {
		_, err := s.fs.Stat(path)
		return errors.Is(err, os.ErrNotExist)
	}
	for _, name := range []string{formatName, manifestName} {
		if gone(s.dir.data(name)) {
			return fmt.Errorf("%s %w", s.dir.data(name), errVanished)
		}
	}
	for _, segment := range s.log.segments.needed() {
		// A checkpoint may have let it go meanwhile.
		if path := s.log.path(segment.id); gone(path) && slices.Contains(s.log.segments.needed(), segment) {
			return fmt.Errorf("%s %w", path, errVanished)
		}
	}
	s.catalog.mu.Lock()
	defer s.catalog.mu.Unlock()
	names, err := s.fs.List(s.dir.data(tablesName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil //nolint:nilerr // out of descriptors, say, which proves nothing
	}
	present := map[fileID]bool{}
	for _, name := range names {
		if id, ok := numbered[fileID](name, fileName); ok {
			present[id] = true
		}
	}
	for _, v := range s.catalog.shards {
		for _, t := range v.tables {
			if f := fileOf(t); !present[f.id] {
				_ = s.failRead(v, fmt.Errorf("%s %w", f.path(), errVanished))
			}
		}
	}
	return nil
}
