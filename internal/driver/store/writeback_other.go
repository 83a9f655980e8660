//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// writebackFile leaves writeback to the kernel, which has no call to start it short of a full sync.
type writebackFile struct{ vfs.File }

func (writebackFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }
