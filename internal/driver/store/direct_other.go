//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func bypassCache(vfs.File, bool) error { return errors.ErrUnsupported }

type directWriter struct{}

func newDirectWriter() *directWriter { return nil }

func (*directWriter) takes(vfs.File) bool { return false }

func (*directWriter) write(vfs.File, []byte, int64) (bool, error) { return false, nil }

func (*directWriter) close() {}
