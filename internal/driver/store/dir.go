package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// Format is the version of everything in a data directory.
const Format = 1

const (
	dataName    = "replicas"
	asideName   = "replicas.aside"
	formatName  = "FORMAT"
	logName     = "log"
	rowsName    = "rows"
	stagingName = "staging"

	formatLine = "spotkv data format %d check %08x\n"
)

// Dir is a node's directory, locked against other processes.
type Dir struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

// Lock creates a node's directory if need be, and locks it.
func Lock(fs vfs.FS, path string) (*Dir, error) {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(path, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another node using it?): %w", path, err)
	}
	return &Dir{fs, path, lock}, nil
}

// Close unlocks the directory.
func (d *Dir) Close() error { return d.lock.Close() }

// SetAside moves the data, which must not be open, out of the way, in place of
// what was last set aside. It returns the new path. The next Open finds an empty disk.
func (d *Dir) SetAside() (string, error) {
	aside := d.fs.PathJoin(d.path, asideName)
	if err := d.fs.RemoveAll(aside); err != nil {
		return "", fmt.Errorf("delete what was set aside before: %w", err)
	}
	if err := d.fs.Rename(d.data(), aside); err != nil {
		return "", fmt.Errorf("set the data aside: %w", err)
	}
	return aside, syncDir(d.fs, d.path)
}

// data returns the path of something in the node's data.
func (d *Dir) data(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path, dataName}, names...)...)
}

// prepare checks the format and lays out the subdirectories.
func (d *Dir) prepare() error {
	if _, err := d.fs.Stat(d.data()); errors.Is(err, os.ErrNotExist) {
		if err := d.create(); err != nil {
			return fmt.Errorf("create %s: %w", d.data(), err)
		}
	}
	if err := d.checkFormat(); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.data(stagingName)); err != nil {
		return fmt.Errorf("delete unfinished copies: %w", err)
	}
	for _, name := range []string{logName, rowsName, stagingName} {
		if err := d.fs.MkdirAll(d.data(name), 0o700); err != nil {
			return fmt.Errorf("lay out the data: %w", err)
		}
	}
	return errors.Join(syncDir(d.fs, d.data()), syncDir(d.fs, d.path), syncDir(d.fs, d.fs.PathDir(d.fs.PathJoin(d.path))))
}

// create makes the data's directory appear with its format already inside.
func (d *Dir) create() error {
	draft := d.data() + ".new"
	if err := d.fs.MkdirAll(draft, 0o700); err != nil {
		return err
	}
	if err := writeFile(d.fs, d.fs.PathJoin(draft, formatName), formatText(Format)); err != nil {
		return err
	}
	return d.fs.Rename(draft, d.data())
}

// formatText has a checksum so that a flipped bit is not taken for another version.
func formatText(version int) []byte {
	return fmt.Appendf(nil, formatLine, version, crc32.Checksum(fmt.Append(nil, version), castagnoli))
}

func (d *Dir) checkFormat() error {
	text, err := readFile(d.fs, d.data(formatName))
	if err != nil {
		return fmt.Errorf("read the data's format: %w", damage(err))
	}
	var version, check int
	if _, err := fmt.Sscanf(string(text), formatLine, &version, &check); err != nil || string(text) != string(formatText(version)) {
		return fmt.Errorf("%w: %s is garbled", disk.ErrDamaged, d.data(formatName))
	}
	if version != Format {
		return fmt.Errorf("%s holds data in format %d and this release reads format %d: run the release that wrote it, "+
			"or start with an empty directory and the node will join as a new one", d.path, version, Format)
	}
	return nil
}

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

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return fmt.Errorf("sync %s: %w", path, err)
	}
	return errors.Join(dir.Sync(), dir.Close())
}
