package provider

import (
	"context"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// The disks have settled once they have not changed in size for quietFor.
	quietFor     = 2 * time.Second
	settleWithin = time.Minute
)

// Settle waits until the nodes under a directory have finished the compactions
// that loading data leaves behind. All share one disk here, which real machines do not.
func Settle(ctx context.Context, dir string) {
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for before := int64(-1); ctx.Err() == nil; {
		syscall.Sync()
		files, _ := filesUnder(filepath.Join(dir, disksDir)) // a file may vanish meanwhile
		size := int64(0)
		for _, f := range files {
			size += f.size
		}
		if size == before {
			return
		}
		before = size
		select {
		case <-ctx.Done():
		case <-time.After(quietFor):
		}
	}
}
