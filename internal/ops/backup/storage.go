package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Storage is the place of one backup. Names use slashes. It is safe for concurrent use.
// A failure that may pass, such as throttling, is a passingError.
type Storage interface {
	// Put makes a file durable. It appears whole or not at all.
	Put(ctx context.Context, name string, content io.ReadSeeker) error
	// Create is Put, but fails with fs.ErrExist if there is such a file. An S3 server or a file system may not check that.
	Create(ctx context.Context, name string, content io.ReadSeeker) error
	// Open fails with fs.ErrNotExist if there is no such file.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the names at the top of the place. Those of folders end with a slash.
	List(ctx context.Context) ([]string, error)
	// Delete succeeds also if there is no such file.
	Delete(ctx context.Context, name string) error
	// Folder returns a place within this one.
	Folder(name string) Storage
	fmt.Stringer
}

type passingError struct{ error }

func (e passingError) Unwrap() error { return e.error }

var errPassing = errors.New("the place is unavailable for now")

func (passingError) Is(target error) bool { return target == errPassing }

func isPassing(err error) bool { return errors.Is(err, errPassing) }

// put writes a file, with patience.
func (o *Options) put(ctx context.Context, to Storage, name string, content io.ReadSeeker) error {
	return o.putBy(ctx, to.Put, name, content)
}

func (o *Options) putBy(ctx context.Context, put func(context.Context, string, io.ReadSeeker) error, name string, content io.ReadSeeker) error {
	return o.retry(ctx, isPassing, func() error {
		_, err := content.Seek(0, io.SeekStart)
		if err == nil {
			err = put(ctx, name, content)
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
		return nil
	})
}

// get hands a file to read, and with patience does so again if it breaks off.
func (o *Options) get(ctx context.Context, from Storage, name string, read func(io.Reader) error) error {
	return o.retry(ctx, isPassing, func() error {
		file, err := from.Open(ctx, name)
		if err == nil {
			defer file.Close()
			err = read(file)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		return nil
	})
}

func (o *Options) exists(ctx context.Context, in Storage, name string) (bool, error) {
	err := o.get(ctx, in, name, func(io.Reader) error { return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if errors.Is(err, errArchived) {
		return true, nil
	}
	return err == nil, err
}

func (o *Options) list(ctx context.Context, in Storage) (names []string, err error) {
	err = o.retry(ctx, isPassing, func() (err error) {
		if names, err = in.List(ctx); err != nil {
			return fmt.Errorf("list %s: %w", in, err)
		}
		return nil
	})
	return names, err
}

func (o *Options) remove(ctx context.Context, from Storage, name string) error {
	return o.retry(ctx, isPassing, func() error {
		if err := from.Delete(ctx, name); err != nil {
			return fmt.Errorf("delete %s: %w", name, err)
		}
		return nil
	})
}

// Dir is a directory as Storage. Only its owner can read what is put there.
type Dir string

func (d Dir) String() string { return string(d) }

// Open implements Storage.
func (d Dir) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(d), name))
}

// List implements Storage. A link to a folder counts as one.
func (d Dir) List(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Clean(string(d))) // as its files' names are
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		isFolder := entry.IsDir()
		if entry.Type() == fs.ModeSymlink {
			target, err := os.Stat(filepath.Join(string(d), entry.Name()))
			isFolder = err == nil && target.IsDir()
		}
		if names = append(names, entry.Name()); isFolder {
			names[len(names)-1] += "/"
		}
	}
	return names, err
}

// Delete implements Storage. It also takes an empty folder.
func (d Dir) Delete(_ context.Context, name string) error {
	if err := os.Remove(filepath.Join(string(d), name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Folder implements Storage.
func (d Dir) Folder(name string) Storage { return Dir(filepath.Join(string(d), name)) }

// Put implements Storage.
func (d Dir) Put(_ context.Context, name string, content io.ReadSeeker) error {
	return d.write(name, content, os.Rename)
}

// Create implements Storage. Like some S3 servers, a file system that has no way to check does without that.
func (d Dir) Create(_ context.Context, name string, content io.ReadSeeker) error {
	return d.write(name, content, func(from, to string) error {
		err := renameToNew(from, to)
		if errors.Is(err, errors.ErrUnsupported) {
			return os.Rename(from, to)
		}
		return err
	})
}

func (d Dir) write(name string, content io.Reader, rename func(from, to string) error) error {
	return writeWhole(filepath.Join(string(d), name), rename, func(draft *os.File) error {
		_, err := io.Copy(draft, content)
		return err
	})
}

// renameToNew is os.Rename, but fails with fs.ErrExist if the name is taken, or with errors.ErrUnsupported.
// NFS has only links for that, and SMB only such renames.
func renameToNew(from, to string) error { return renameToNewBy(os.Link, from, to) }

func renameToNewBy(link func(from, to string) error, from, to string) error {
	err := link(from, to)
	switch {
	case err == nil:
		return os.Remove(from)
	case errors.Is(err, syscall.EPERM), errors.Is(err, syscall.EACCES), errors.Is(err, errors.ErrUnsupported):
		return renameUnlessTaken(from, to)
	}
	return err
}

// writeWhole makes a durable file that appears whole or not at all, and that only its owner can read.
func writeWhole(path string, rename func(from, to string) error, fill func(draft *os.File) error) error {
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	draft, err := os.CreateTemp(dir, ".partial-")
	if err != nil {
		return err
	}
	if err = errors.Join(fill(draft), draft.Sync(), draft.Close()); err == nil {
		err = rename(draft.Name(), path)
	}
	if err != nil {
		_ = os.Remove(draft.Name())
		return err
	}
	return syncDir(dir)
}

// makeDir is os.MkdirAll, but durable.
func makeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || path == filepath.Dir(path) {
		return err
	}
	if err := makeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
