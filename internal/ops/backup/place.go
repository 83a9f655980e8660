package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"strings"
)

var (
	// timeOfDay is the one use of a colon in the first name of a relative path that is not taken for an address.
	timeOfDay = regexp.MustCompile(`\d\d(:\d\d)+(\D|$)`)
	// schemeWithoutColon starts an address that lacks its colon.
	schemeWithoutColon = regexp.MustCompile(`(?i)^\s*(s3a?|gs|gcs|az|https?)//`)
)

// openPlace returns the bucket of an S3 address, or nil for a local path. It refuses whatever is meant to be another
// address, since a copy that silently stays on this machine is lost with it.
func openPlace(ctx context.Context, place string, options S3Options) (*bucket, error) {
	first, _, _ := strings.Cut(place, "/")
	switch scheme, path, isURL := strings.Cut(place, "://"); {
	case isURL && strings.EqualFold(scheme, "s3"):
		return openBucket(ctx, path, options)
	case isURL:
		return nil, fmt.Errorf("a place is a local path or s3://BUCKET/PREFIX, not a %q URL", scheme)
	case strings.HasPrefix(strings.ToLower(place), "s3:"):
		return nil, errors.New("an S3 address starts with s3://, with both slashes")
	case schemeWithoutColon.MatchString(place) || strings.Contains(timeOfDay.ReplaceAllString(first, ""), ":"):
		return nil, errors.New("that looks like an address, and the only one is s3://BUCKET/PREFIX. If it is a local path, start it with ./")
	case options != S3Options{}:
		return nil, fmt.Errorf("the S3 options need s3://BUCKET/PREFIX, and %s is a directory or file on this machine", place)
	}
	return nil, nil
}

// OpenStorage takes a directory, or s3://bucket/prefix. It touches neither yet.
func OpenStorage(ctx context.Context, place string, options S3Options) (Storage, error) {
	if place == "" {
		return nil, errors.New("name a directory or s3://BUCKET/PREFIX")
	}
	switch b, err := openPlace(ctx, place, options); {
	case err != nil:
		return nil, err
	case b != nil:
		return b, nil
	}
	return Dir(place), nil
}

// NewFile is the place of one file that must not exist yet.
type NewFile struct {
	path string
	// bucket is nil for a local file. Its prefix is the whole name.
	bucket *bucket
}

// OpenNewFile takes a local path, or s3://bucket/name. It touches neither yet.
func OpenNewFile(ctx context.Context, place string, options S3Options) (NewFile, error) {
	b, err := openPlace(ctx, place, options)
	if err == nil && (place == "" || strings.HasSuffix(place, "/") || (b != nil && b.prefix == "")) {
		err = errors.New("name a file: a local path, or s3://BUCKET/NAME")
	}
	return NewFile{place, b}, err
}

// write makes the file whole or not at all. One for a bucket is first made in a temporary file.
func (f NewFile) write(ctx context.Context, o *Options, fill func(draft *os.File) error) (err error) {
	if f.bucket != nil {
		err = f.upload(ctx, o, fill)
	} else if _, err = os.Lstat(f.path); err == nil {
		err = fs.ErrExist
	} else if errors.Is(err, fs.ErrNotExist) {
		err = writeWhole(f.path, renameIfFree, fill)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists already: name a new file", f.path)
	}
	return err
}

// renameIfFree is renameToNew. Where the file system cannot do that in one step, it looks first.
func renameIfFree(from, to string) error {
	err := renameToNew(from, to)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(from, to)
}

func (f NewFile) upload(ctx context.Context, o *Options, fill func(draft *os.File) error) error {
	if found, err := o.exists(ctx, f.bucket, ""); err != nil {
		return fmt.Errorf("look for %s: %w", f.bucket, err)
	} else if found {
		return fs.ErrExist
	}
	draft, err := newSpool()
	if err != nil {
		return err
	}
	defer draft.Close()
	if err := fill(draft.File); err != nil {
		return err
	}
	size, err := draft.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	content := io.NewSectionReader(draft, 0, size)
	err = o.putBy(ctx, f.bucket.Create, "", content)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An upload whose answer was lost is repeated, and then meets its own file.
	own, found := sha256.New(), sha256.New()
	if _, err := io.Copy(own, io.NewSectionReader(content, 0, size)); err != nil {
		return err
	}
	err = o.get(ctx, f.bucket, "", func(file io.Reader) error {
		found.Reset()
		_, err := io.Copy(found, file)
		return err
	})
	if err == nil && !bytes.Equal(own.Sum(nil), found.Sum(nil)) {
		return fs.ErrExist
	}
	return err
}
