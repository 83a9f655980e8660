package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/spotkv/spotkv/internal/base/disk"
)

func TestPowerLossAtEveryFileOperation(t *testing.T) {
	for seed := range uint64(2) {
		if stats := losePowerAtEveryFileOperation(t, seed, smallStore); stats.CompactedBytes == 0 {
			t.Errorf("seed %d: no tables were merged", seed)
		}
	}
}

func losePowerAtEveryFileOperation(t *testing.T, seed uint64, options Options) Stats {
	type crash struct {
		fs *vfs.MemFS
		at progress
		op errorfs.Op
	}
	var mu sync.Mutex
	var crashes []crash
	mem, w, random := vfs.NewCrashableMem(), newWorkload(seed), rand.New(rand.NewPCG(seed, 1))
	guard := func(f func()) { mu.Lock(); defer mu.Unlock(); f() }
	o, err := tryOpen(t, errorfs.Wrap(roomy{mem}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			guard(func() {
				kept := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
				crashes = append(crashes, crash{mem.CrashClone(kept), w.progress, op})
			})
		}
		return nil
	})), testDir, options)
	must(t, err)
	for range 4 {
		w.run(o, 30, guard)
		o.settle()
	}
	o.close()
	for i, c := range crashes {
		o, err := tryOpen(t, c.fs, testDir, smallStore)
		if err != nil {
			t.Fatalf("seed %d, crash %d before %+v: %v", seed, i, c.op, err)
		}
		if err := w.explain(o, c.at); err != nil || o.contents.LogDamaged {
			t.Fatalf("seed %d, crash %d before %+v: damaged %v, %v", seed, i, c.op, o.contents.LogDamaged, err)
		}
		o.close()
	}
	t.Logf("seed %d: %d crashes", seed, len(crashes))
	return o.Stats()
}

func TestPowerLossWhileRecovering(t *testing.T) {
	mem, w := vfs.NewCrashableMem(), newWorkload(5)
	o := open(t, mem)
	w.run(o, 30, unguarded)
	o.close()
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	}))).close()
	for i, fs := range crashes {
		o := open(t, fs)
		if err := w.explain(o, w.progress); err != nil || o.contents.LogDamaged {
			t.Fatalf("crash %d: damaged %v, %v", i, o.contents.LogDamaged, err)
		}
		o.close()
	}
}

func filesUnder(t *testing.T, fs vfs.FS, dir string) (paths []string) {
	names, err := fs.List(dir)
	must(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		if errors.Is(err, os.ErrNotExist) {
			continue // a running store deleted it
		}
		if must(t, err); info.IsDir() {
			paths = append(paths, filesUnder(t, fs, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func copyOf(t *testing.T, fs vfs.FS) vfs.FS {
	clone := vfs.NewMem()
	_, err := vfs.Clone(fs, clone, testDir, testDir)
	must(t, err)
	return clone
}

// Any harm to one file leaves a state that the store once had, or is reported.
// Harm to the log is always reported if it costs any batch but the last.
func TestHarmToAnyFile(t *testing.T) {
	mem, w := vfs.NewMem(), newWorkload(3)
	o := open(t, mem)
	w.run(o, 40, unguarded)
	for range 8 {
		o.do(func(done func()) { o.Append(w.nextRecord(), done) })
	}
	o.do(func(done func()) { o.Append(nil, done) })
	o.close()
	outcomes := map[string]int{}
	for _, path := range filesUnder(t, mem, testDir+"/"+dataName) {
		for trial := range 12 {
			fs := copyOf(t, mem)
			content, err := readFile(fs, path)
			must(t, err)
			switch at := w.random.IntN(max(len(content), 1)); {
			case trial == 0 || len(content) == 0:
				must(t, fs.Remove(path))
			case trial < 4:
				must(t, writeFile(fs, path, content[:at]))
			default:
				content[at] ^= 1 << w.random.IntN(8)
				must(t, writeFile(fs, path, content))
			}
			at := progress{jobsAsked: w.jobsAsked, recordsAsked: w.recordsAsked}
			if !strings.Contains(path, "MANIFEST") {
				at.jobsDone, at.recordsDone = w.jobsAsked, w.recordsAsked
			}
			o, err := tryOpen(t, fs, testDir, smallStore)
			outcome := "damaged"
			if err == nil {
				wrong := w.explainUndamaged(o, at)
				if err = o.damage(); o.Err() == nil && wrong != nil {
					t.Fatalf("%s, trial %d: %v", path, trial, wrong)
				} else if err == nil {
					outcome = map[bool]string{false: "valid", true: "log damaged"}[o.contents.LogDamaged]
				}
				o.Close()
			}
			if err != nil && !errors.Is(err, disk.ErrDamaged) {
				t.Fatalf("%s, trial %d: %v", path, trial, err)
			}
			outcomes[outcome]++
		}
	}
	if t.Log(outcomes); len(outcomes) != 3 {
		t.Fatal("the trials missed an outcome")
	}
}

// flip changes a bit in the log, in the record with an index.
func flip(t *testing.T, fs vfs.FS, index byte) {
	for _, path := range filesUnder(t, fs, testDir+"/"+dataName+"/"+logName) {
		content, err := readFile(fs, path)
		must(t, err)
		if at := bytes.Index(content, bytes.Repeat([]byte{index}, 50)); at >= 0 {
			content[at+10] ^= 1
			must(t, writeFile(fs, path, content))
		}
	}
}

func TestTornTailIsNotDamageButAGapIs(t *testing.T) {
	for index, damaged := range map[byte]bool{2: true, 3: false} {
		fs := vfs.NewMem()
		o := open(t, fs)
		o.do(func(done func()) { o.Install(3, testMap.Span(3), []byte("state"), nil, done) })
		for i := range uint64(3) {
			o.do(func(done func()) { o.Append(record(i+1, 100), done) })
		}
		o.close()
		flip(t, fs, index)
		for range 2 { // a restart changes nothing
			o = open(t, fs)
			if o.contents.LogDamaged != damaged || len(o.contents.Log) != int(index)-1 {
				t.Fatalf("record %d flipped: damaged %v with %d records", index, o.contents.LogDamaged, len(o.contents.Log))
			}
			o.close()
		}
		o = open(t, fs)
		o.do(func(done func()) { o.Checkpoint(record(7, 10), nil, done) })
		o.close()
		if o = open(t, fs); o.contents.LogDamaged || len(o.contents.Log) != 1 {
			t.Fatalf("after a checkpoint: %+v", o.contents)
		}
		o.close()
	}
}

func TestCopyTakenWhileRunning(t *testing.T) {
	for seed := range uint64(30) {
		live, copied, w := vfs.NewMem(), vfs.NewMem(), newWorkload(seed)
		o := open(t, live)
		w.run(o, 20, unguarded)
		paths := filesUnder(t, live, testDir)
		w.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		for _, path := range paths {
			if w.random.IntN(8) == 0 {
				w.run(o, 2, unguarded)
			}
			if content, err := readFile(live, path); err == nil {
				must(t, copied.MkdirAll(copied.PathDir(path), 0o700))
				must(t, writeFile(copied, path, content))
			}
		}
		o.close()
		o, err := tryOpen(t, copied, testDir, smallStore)
		if errors.Is(err, disk.ErrDamaged) {
			continue
		}
		must(t, err)
		if err := w.explainUndamaged(o, progress{jobsAsked: w.jobsAsked, recordsAsked: w.recordsAsked}); err != nil && !errors.Is(o.Err(), disk.ErrDamaged) {
			t.Fatalf("seed %d: %v", seed, err)
		}
		o.Close()
	}
}

func TestFullDiskIsWaitedOut(t *testing.T) {
	for _, where := range []string{"/log/", "/tables/", "MANIFEST"} {
		var full atomic.Bool
		var refused atomic.Int64
		mem := vfs.NewMem()
		o := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, op.Kind)
			if full.Load() && needsSpace && strings.Contains(op.Path, where) {
				refused.Add(1)
				return syscall.ENOSPC
			}
			return nil
		})))
		full.Store(true)
		finished := false
		o.Checkpoint(record(1, 10), oneRowEach(), func() { finished = true })
		for refused.Load() < 2 && o.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if len(o.posted) > 0 {
			t.Fatalf("%s: done or failed on a full disk: %v", where, o.Err())
		}
		full.Store(false)
		o.until(func() bool { return finished })
		o.close()
		if o = open(t, mem); len(o.contents.Log) != 1 || o.contents.LogDamaged {
			t.Fatalf("%s: %+v", where, o.contents)
		}
		o.close()
	}
}

func TestFailedSyncStopsTheStore(t *testing.T) {
	for _, where := range []string{".seg", ".tables", "MANIFEST"} {
		var broken atomic.Bool
		o := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, where) {
				return syscall.EIO
			}
			return nil
		})))
		broken.Store(true)
		o.Checkpoint(record(1, 10), oneRowEach(), func() { t.Error("done without a sync") })
		for o.Err() == nil {
			(<-o.posted)()
		}
		o.Close()
	}
}

func FuzzSegment(f *testing.F) {
	body := appendRecord(nil, &record(1, 20)[0])
	s := segment{file: must2(vfs.NewMem().Create("f", "")), counters: new(counters)}
	must(f, s.write(batchHeader{salt: 7, seq: 1, size: uint32(len(body))}, body))
	f.Add(s.buffer[:s.end])
	f.Add(body)
	f.Fuzz(func(t *testing.T, input []byte) {
		scanBatches(input, 7, func(h batchHeader, body []byte, whole bool) {
			if whole && len(body) != int(h.size) {
				t.Fatal("a whole batch has the wrong size")
			}
		})
		records, err := readRecords(nil, input)
		if err != nil {
			return
		}
		var encoded []byte
		for i := range records {
			encoded = appendRecord(encoded, &records[i])
		}
		if again, err := readRecords(nil, encoded); err != nil || len(again) != len(records) {
			t.Fatalf("%d records came back as %d: %v", len(records), len(again), err)
		}
	})
}

func must2[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
