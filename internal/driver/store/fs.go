package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// draftSuffix marks something that is renamed into place once it is whole.
const draftSuffix = ".new"

func readFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	b := make([]byte, info.Size())
	_, err = io.ReadFull(f, b)
	return b, err
}

// writeFile makes a file durable, and its name too.
func writeFile(fs vfs.FS, path string, content []byte) error {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Write(content); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	return syncDir(fs, fs.PathDir(path))
}

// makeDir is MkdirAll, but durable.
func makeDir(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) || path == parent {
		return err
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return fmt.Errorf("sync %s: %w", path, err)
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// replaceFile is writeFile for a file that must be whole at every moment.
func replaceFile(fs vfs.FS, path string, content []byte) error {
	if err := writeFile(fs, path+draftSuffix, content); err != nil {
		return err
	}
	return publish(fs, path)
}

// publish durably renames a draft, which must have been synced.
func publish(fs vfs.FS, path string) error {
	if err := fs.Rename(path+draftSuffix, path); err != nil {
		return err
	}
	return syncDir(fs, fs.PathDir(path))
}

func syncFile(fs vfs.FS, path string) error {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.SyncData(), f.Close())
}

// numbered returns the number in a file's name, if the name is of a pattern.
func numbered[N ~uint32 | ~uint64](name, pattern string) (n N, ok bool) {
	_, err := fmt.Sscanf(name, strings.Replace(pattern, "%08d", "%d", 1), &n)
	return n, err == nil && name == fmt.Sprintf(pattern, n)
}
