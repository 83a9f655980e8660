package store

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAScarceResourceIsLowAndThenAShortage(t *testing.T) {
	var left atomic.Uint64
	left.Store(2000)
	options := smallStore
	options.stocks = func(string) []stock { return []stock{{"unlimited", 0, 0}, {"inodes", left.Load(), 2000}} }
	o := must2(tryOpen(t, vfs.NewMem(), testDir, options))
	o.close() // so that only the test counts
	for _, step := range []struct {
		left       uint64
		low, short bool
	}{{500, false, false}, {150, true, false}, {10, true, true}, {150, true, true}, {500, false, false}} {
		left.Store(step.left)
		o.countResources()
		if low, err := o.Stats().ResourceLow, o.Shortage(); low != step.low || (err != nil) != step.short || (err != nil && !strings.Contains(err.Error(), "inodes")) {
			t.Errorf("with %d left: low %t, and %v", step.left, low, err)
		}
	}
}

func TestTheLastOfAFewIsAShortage(t *testing.T) {
	if !(stock{left: 0, total: 26}).exhausted() {
		t.Error("none of 26 is left, and that is not exhausted")
	}
}

func TestDescriptorsAreCounted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("they are counted in /proc")
	}
	const opened = 100
	before := systemStocks(t.TempDir())[1]
	for range opened {
		defer must2(os.Open(os.DevNull)).Close()
	}
	// Other tests may close a few meanwhile.
	if after := systemStocks(t.TempDir())[1]; after.total == 0 || after.left > before.left-opened/2 {
		t.Errorf("%+v, and then %+v", before, after)
	}
}

func TestAShortageIsReportedAndWaitedOut(t *testing.T) {
	opens := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir}
	for name, c := range map[string]struct {
		errno syscall.Errno
		kinds []errorfs.OpKind
	}{
		"inodes":              {syscall.ENOSPC, opens[:1]},
		"descriptors":         {syscall.EMFILE, opens},
		"the last descriptor": {syscall.ENFILE, opens[2:]},
		"read-only":           {syscall.EROFS, []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpRemove, errorfs.OpRename}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var short atomic.Bool
			o := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if short.Load() && slices.Contains(c.kinds, op.Kind) {
					return c.errno
				}
				return nil
			})))
			defer o.close()
			short.Store(true)
			finished := false
			o.Checkpoint(record(1, 10), oneRowEach(), func() { finished = true })
			awaitShortage := func(want error) {
				for start := time.Now(); !errors.Is(o.Shortage(), want); time.Sleep(time.Millisecond) {
					if o.Err() != nil || time.Since(start) > time.Minute {
						t.Fatalf("the shortage is %v, want %v; the store says %v", o.Shortage(), want, o.Err())
					}
				}
			}
			awaitShortage(c.errno)
			short.Store(false)
			o.until(func() bool { return finished })
			awaitShortage(nil)
		})
	}
}
