//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

type directWriter struct{}

func newDirectWriter() *directWriter { return nil }

func (*directWriter) takes(vfs.File) bool { return false }

func (*directWriter) write(vfs.File, []byte, int64) (bool, error) { return false, nil }

func (*directWriter) close() {}
