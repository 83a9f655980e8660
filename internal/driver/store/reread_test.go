package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// written returns the disk of a store with three replicas and three records, and the segments in which its log ends and would go on.
func written(t *testing.T) (fs vfs.FS, current, spare string) {
	fs = vfs.NewMem()
	o := open(t, fs)
	o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
	for i := range uint64(3) {
		o.do(func(done func()) { o.Append(record(i+1, 100), done) })
	}
	o.close()
	return fs, o.log.path(o.log.current.id), o.log.path(o.log.spare.id)
}

func failingReads(fs vfs.FS, fails func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && fails(op) {
			return syscall.EIO
		}
		return nil
	}))
}

func rereading(d time.Duration) Options {
	options := smallStore
	options.rereadFor = d
	return options
}

func TestReadsThatFailAtAStartCostNothing(t *testing.T) {
	for _, from := range []string{formatName, manifestName, ".seg"} {
		fs, _, _ := written(t)
		var failed atomic.Int32
		failFor := func(reads int32) vfs.FS {
			failed.Store(0)
			return failingReads(fs, func(op errorfs.Op) bool {
				return (failed.Load() > 0 || strings.HasSuffix(op.Path, from)) && failed.Add(1) <= reads
			})
		}
		if _, err := tryOpen(t, failFor(1<<30), testDir, rereading(time.Millisecond)); err == nil || errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("reads that all fail from %s on give %v", from, err)
		}
		o, err := tryOpen(t, failFor(2), testDir, rereading(time.Hour))
		if must(t, err); o.contents.LogDamaged || len(o.contents.Log) != 3 || len(o.image()) != 6 {
			t.Errorf("after two failed reads from %s on: %+v", from, o.contents)
		}
		o.close()
	}
}

func TestABadSectorInTheLogCostsOnlyWhatItMayHold(t *testing.T) {
	for name, c := range map[string]struct {
		inSpare bool
		offset  int64
		damaged bool
		records int
	}{
		"under records":          {false, 0, true, 0},
		"behind records":         {false, blockBytes, true, 3},
		"where the log goes on":  {true, 0, true, 3},
		"in an unwritten sector": {true, blockBytes, false, 3},
	} {
		fs, bad, spare := written(t)
		if c.inSpare {
			bad = spare
		}
		o, err := tryOpen(t, failingReads(fs, func(op errorfs.Op) bool {
			return op.Path == bad && (op.Kind == errorfs.OpFileRead || op.Offset == c.offset)
		}), testDir, rereading(time.Millisecond))
		must(t, err)
		o.close()
		again := open(t, fs) // the sector reads again
		for _, o := range []*opened{o, again} {
			if o.contents.LogDamaged != c.damaged || len(o.contents.Log) != c.records || len(o.contents.States) != 3 {
				t.Errorf("%s: %+v", name, o.contents)
			}
		}
		again.close()
	}
}

func TestAnEmptyNodeDoesNotReplaceWhatWasSetAside(t *testing.T) {
	fs, _, _ := written(t)
	var kept []string
	for i := range 3 {
		dir := must2(Lock(fs, testDir))
		must2(dir.SetAside())
		must(t, dir.Close())
		if now := filesUnder(t, fs, fs.PathJoin(testDir, asideName)); i == 0 {
			kept = now
		} else if slices.ContainsFunc(kept, func(path string) bool { return !slices.Contains(now, path) }) {
			t.Fatalf("set aside were %v, and now are %v", kept, now)
		}
		open(t, fs).close()
	}
}

func TestNewParentsOfTheDirectoryOutliveAPowerCut(t *testing.T) {
	const path = "/disk/spotkv/data/"
	fs := vfs.NewCrashableMem()
	o := must2(tryOpen(t, fs, path, smallStore))
	o.do(func(done func()) { o.Append(record(1, 10), done) })
	o.close()
	o = must2(tryOpen(t, fs.CrashClone(vfs.CrashCloneCfg{}), path, smallStore))
	if o.close(); len(o.contents.Log) != 1 {
		t.Errorf("the log has %d records", len(o.contents.Log))
	}
}

func TestAMergeWaitsOutABriefShortage(t *testing.T) {
	var refused atomic.Bool
	f := newFiller(t, errorfs.Wrap(roomy{vfs.NewMem()}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The two checkpoints make the first two files.
		if strings.HasSuffix(op.Path, "3.tables") && op.Kind == errorfs.OpCreate && !refused.Swap(true) {
			return syscall.EMFILE
		}
		return nil
	})), smallStore)
	f.write(1, between(0, 1000), 1000)
	f.write(1, between(0, 500), 1000)
	if overhead := f.overhead(); overhead > 1.05 || !refused.Load() {
		t.Errorf("the files take %.2f times the rows; refused: %t", overhead, refused.Load())
	}
}

// The kernel's cache may serve the small files, or some blocks, of a disk that fails every read.
func TestALogThatCannotBeReadIsNeverOverwritten(t *testing.T) {
	fs, current, _ := written(t)
	before := must2(readFile(fs, current))
	_, err := tryOpen(t, failingReads(fs, func(op errorfs.Op) bool { return strings.HasSuffix(op.Path, ".seg") }), testDir, rereading(time.Millisecond))
	if !errors.Is(err, errUnreadable) || errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("with no block of the log readable, the start gives %v", err)
	}
	o := open(t, copyOf(t, fs))
	if o.close(); o.contents.LogDamaged || len(o.contents.Log) != 3 {
		t.Errorf("once reads work: %+v", o.contents)
	}
	must2(tryOpen(t, failingReads(fs, func(op errorfs.Op) bool { return op.Path == current && op.Offset == 0 }), testDir, rereading(time.Millisecond))).close()
	if kept, err := readFile(fs, current+".unread"); !slices.Equal(kept, before) {
		t.Errorf("a segment with one unreadable block is not kept: %v", err)
	}
}
