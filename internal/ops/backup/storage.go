package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// Storage is the place of one backup. Names use slashes. It is safe for concurrent use.
type Storage interface {
	// Put makes a file durable. It appears whole or not at all.
	Put(ctx context.Context, name string, content io.ReadSeeker) error
	// Open fails with fs.ErrNotExist if there is no such file.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	fmt.Stringer
}

// OpenStorage takes a directory, or s3://bucket/prefix. It touches neither yet.
func OpenStorage(ctx context.Context, place string, options S3Options) (Storage, error) {
	switch scheme, path, isURL := strings.Cut(place, "://"); {
	case place == "":
		return nil, errors.New("name a directory or s3://BUCKET/PREFIX")
	case isURL && strings.EqualFold(scheme, "s3"):
		return openBucket(ctx, path, options)
	case strings.HasPrefix(place, "s3:"):
		return nil, errors.New("an S3 address starts with s3://, with both slashes")
	case isURL:
		return nil, fmt.Errorf("a backup's place is a directory or s3://BUCKET/PREFIX, not a %q URL", scheme)
	case options != S3Options{}:
		return nil, fmt.Errorf("the S3 options need s3://BUCKET/PREFIX, and %s is a directory", place)
	}
	return Dir(place), nil
}

// Dir is a directory as Storage. Only its owner can read what is put there.
type Dir string

func (d Dir) String() string { return string(d) }

// Open implements Storage.
func (d Dir) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(d), name))
}

// Put implements Storage.
func (d Dir) Put(_ context.Context, name string, content io.ReadSeeker) error {
	path := filepath.Join(string(d), name)
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	draft, err := os.CreateTemp(dir, ".partial-")
	if err != nil {
		return err
	}
	_, err = io.Copy(draft, content)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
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
