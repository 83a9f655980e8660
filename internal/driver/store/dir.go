package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// A format is the version of everything in a data directory.
const (
	// pebbleFormat kept rows in a Pebble database. It is migrated at the start.
	pebbleFormat = 1
	// Format may have tables in table.SharedPrefixes. Format 2 had only table.WholeKeys, and is raised at the start.
	// It may also have table.Compressed, which the manifest tells: a release that lacks that refuses the field.
	Format = 3
)

const (
	dataName  = "replicas"
	asideName = "replicas.aside"
	// laterName is within that, for data that is likely to be worth less.
	laterName    = "later"
	formatName   = "FORMAT"
	logName      = "log"
	manifestName = "MANIFEST"
	tablesName   = "tables"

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
	if err := makeDir(fs, fs.PathJoin(path)); err != nil {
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
// what was last set aside. Data without a table, such as that of the node which followed the last,
// goes inside that instead. It returns the new path. The next Open finds an empty disk.
func (d *Dir) SetAside() (string, error) {
	aside := d.fs.PathJoin(d.path, asideName)
	_, err := d.fs.Stat(aside)
	if tables, _ := d.fs.List(d.data(tablesName)); len(tables) == 0 && !errors.Is(err, os.ErrNotExist) {
		aside = d.fs.PathJoin(aside, laterName)
	}
	if err := d.fs.RemoveAll(aside); err != nil {
		return "", fmt.Errorf("delete what was set aside before: %w", err)
	}
	if err := d.fs.Rename(d.data(), aside); err != nil {
		return "", fmt.Errorf("set the data aside: %w", err)
	}
	return aside, errors.Join(syncDir(d.fs, d.fs.PathDir(aside)), syncDir(d.fs, d.path))
}

// HasAside reports whether data has been set aside in a node's directory.
func HasAside(path string) bool {
	_, err := os.Stat(vfs.Default.PathJoin(path, asideName))
	return err == nil
}

// data returns the path of something in the node's data.
func (d *Dir) data(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path, dataName}, names...)...)
}

// prepare creates the data if there is none, and returns its format.
func (d *Dir) prepare() (format int, err error) {
	if _, err := d.fs.Stat(d.data()); errors.Is(err, os.ErrNotExist) {
		if err := d.create(); err != nil {
			return 0, fmt.Errorf("create %s: %w", d.data(), err)
		}
	}
	return d.readFormat()
}

// create makes the data's directory appear with its format and manifest already inside.
func (d *Dir) create() error {
	draft := d.data() + draftSuffix
	if err := d.fs.MkdirAll(draft, 0o700); err != nil {
		return err
	}
	if err := writeEmptyManifest(d.fs, d.fs.PathJoin(draft, manifestName)); err != nil {
		return err
	}
	if err := writeFile(d.fs, d.fs.PathJoin(draft, formatName), formatText(Format)); err != nil {
		return err
	}
	return publish(d.fs, d.data())
}

// layOut makes the subdirectories, and makes the way to them durable.
func (d *Dir) layOut() error {
	for _, name := range []string{logName, tablesName} {
		if err := d.fs.MkdirAll(d.data(name), 0o700); err != nil {
			return err
		}
	}
	return errors.Join(syncDir(d.fs, d.data()), syncDir(d.fs, d.path), syncDir(d.fs, d.fs.PathDir(d.fs.PathJoin(d.path))))
}

// raiseFormat comes before anything is written that an earlier release cannot read. That
// release then refuses the whole directory, and takes nothing for damage.
func (d *Dir) raiseFormat() error {
	if err := replaceFile(d.fs, d.data(formatName), formatText(Format)); err != nil {
		return fmt.Errorf("raise the data's format: %w", err)
	}
	return nil
}

// formatText has a checksum so that a flipped bit is not taken for another version.
func formatText(version int) []byte {
	return fmt.Appendf(nil, formatLine, version, crc32.Checksum(fmt.Append(nil, version), castagnoli))
}

func (d *Dir) readFormat() (int, error) {
	text, err := readFile(d.fs, d.data(formatName))
	if errors.Is(err, syscall.EIO) {
		return 0, fmt.Errorf("%w: %w", errUnreadable, err)
	} else if err != nil {
		return 0, fmt.Errorf("read the data's format: %w", damage(err))
	}
	var version, check int
	if _, err := fmt.Sscanf(string(text), formatLine, &version, &check); err != nil || string(text) != string(formatText(version)) {
		return 0, fmt.Errorf("%w: %s is garbled", disk.ErrDamaged, d.data(formatName))
	}
	if version < pebbleFormat || version > Format {
		return 0, unknown(fmt.Errorf("%s is in format %d, and the latest known is %d", d.path, version, Format))
	}
	return version, nil
}

// unknown is for what passed its checksum and makes no sense. That is not damage, which
// would have the data set aside: another release may read it.
func unknown(what error) error {
	return fmt.Errorf("the data has something that this release does not know (%w): run the release that wrote it, "+
		"or start with an empty directory and the node will join as a new one", what)
}
