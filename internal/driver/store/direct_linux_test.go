package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Only a flag asks for the sync, so a kernel that writes whatever the flags say
// must not be used. gVisor is one.
func TestBackgroundWritesHeedTheirFlags(t *testing.T) {
	w := newDirectWriter()
	if w == nil {
		t.Skip("the log is written with blocking calls here")
	}
	defer w.close()
	path := filepath.Join(t.TempDir(), "segment")
	must(t, writeFile(vfs.Default, path, make([]byte, blockBytes)))
	f, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	if !w.takes(f) {
		t.Skip("the file system has no direct I/O")
	}
	w.request = aioRequest{writeFlags: noSuchFlag, opcode: aioWrite, size: blockBytes}
	if w.submit(&w.request, f, alignedBuffer(blockBytes)) && w.await(&w.result) == nil && w.result.written == blockBytes {
		t.Error("a write with an impossible flag was carried out")
	}
}

// playedKernel does what a request says and no more. Like Linux it may decline one,
// fail it for now, or write only part.
type playedKernel struct {
	random *rand.Rand
	// finish does the request, which may be at any time until its result is taken.
	finish func() int64
}

func (*playedKernel) takes(vfs.File) bool { return true }
func (*playedKernel) close()              {}

func (k *playedKernel) submit(r *aioRequest, f vfs.File, blocks []byte) bool {
	k.finish = func() int64 {
		size := []uint64{0, blockBytes, r.size, r.size, r.size, r.size}[k.random.IntN(6)]
		if size == 0 {
			return -int64([]unix.Errno{unix.EAGAIN, unix.EOPNOTSUPP, unix.ENOSPC}[k.random.IntN(3)])
		}
		n, err := f.WriteAt(blocks[:size], int64(r.offset))
		if err == nil && r.writeFlags&unix.RWF_DSYNC != 0 {
			err = f.SyncData()
		}
		if err != nil {
			return -int64(unix.EIO)
		}
		return int64(n)
	}
	return k.random.IntN(8) > 0
}

func (k *playedKernel) await(result *aioResult) error {
	result.written = k.finish()
	return nil
}

func withPlayedKernel(options Options) Options {
	options.newDirect = func() *directWriter {
		return &directWriter{kernel: &playedKernel{random: rand.New(rand.NewPCG(1, 2))}}
	}
	return options
}

func TestPowerLossAtEveryStepOfBackgroundWrites(t *testing.T) {
	stats := losePowerAtEveryFileOperation(t, 2, withPlayedKernel(smallStore))
	if stats.BlockingLogWrites == 0 || stats.BlockingLogWrites == stats.LogWrites {
		t.Errorf("the writes did not take both ways: %+v", stats)
	}
}

// After a failed sync the kernel may have dropped the pages, so a second try proves nothing.
func TestFailedBackgroundWriteIsNotTriedAgain(t *testing.T) {
	w := &directWriter{kernel: failingKernel{&playedKernel{}}}
	if done, err := w.write(nil, alignedBuffer(blockBytes), 0); done || !errors.Is(err, unix.EIO) {
		t.Errorf("done %v: %v", done, err)
	}
}

type failingKernel struct{ *playedKernel }

func (k failingKernel) submit(*aioRequest, vfs.File, []byte) bool {
	k.finish = func() int64 { return -int64(unix.EIO) }
	return true
}
