package store

import (
	"archive/zip"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

const releasedSample = "../../../scenarios/testdata/formats/0.1/nodes.zip"

// oldDisk returns a node's directory as the first release left it when it was killed.
func oldDisk(t *testing.T) *vfs.MemFS {
	archive, mem := must2(zip.OpenReader(releasedSample)), vfs.NewCrashableMem()
	defer archive.Close()
	node := must2(fs.Sub(archive, "node-0"))
	must(t, fs.WalkDir(node, ".", func(name string, entry fs.DirEntry, err error) error {
		if to := path.Join(testDir, name); err == nil && entry.IsDir() {
			err = errors.Join(mem.MkdirAll(to, 0o700), syncDir(mem, path.Dir(to)))
		} else if err == nil {
			err = writeFile(mem, to, must2(fs.ReadFile(node, name)))
		}
		return err
	}))
	return mem
}

func openPebble(on vfs.FS) *pebble.DB {
	return must2(pebble.Open(path.Join(testDir, dataName, pebbleName), &pebble.Options{FS: on, DisableWAL: true}))
}

// everything returns a store's rows and its own under their keys in format 1.
func (o *opened) everything() image {
	found := image{"\x00identity": string(o.contents.Identity)}
	for _, v := range o.view.versions {
		found[string(binary.BigEndian.AppendUint32([]byte("\x00state"), uint32(v.shard)))] = string(o.contents.States[v.shard])
		snapshot := o.Snapshot(v.span)
		snapshot.Scan(v.span, func(key, value []byte) bool {
			found[string(key)] = string(value)
			return true
		})
		must(o.t, snapshot.Close())
	}
	return found
}

func TestMigrationSurvivesPowerLossAtEveryFileOperation(t *testing.T) {
	want, db := image{}, openPebble(oldDisk(t))
	it := must2(db.NewIter(nil))
	for it.First(); it.Valid(); it.Next() {
		if key := string(it.Key()); key != "\x00log" && key != "\x00state\xff\xff\xff\xff" && key[0] != 1 {
			want[key] = string(it.Value())
		}
	}
	must(t, errors.Join(it.Close(), db.Close()))

	options := Options{CacheBytes: 1 << 20, migrationBytes: 1}
	random := rand.New(rand.NewPCG(1, 1))
	var log []disk.LogRecord
	// migrate checks the outcome, and returns what a power loss could have left on the way.
	migrate := func(mem *vfs.MemFS, share float64) (crashes []*vfs.MemFS) {
		var mu sync.Mutex
		o, err := tryOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.Float64() < share {
				for kept := 0; kept <= 100; kept += 50 {
					crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
				}
			}
			return nil
		})), testDir, options)
		must(t, err)
		defer o.close()
		if log == nil {
			log = o.contents.Log
		}
		if got := o.everything(); !maps.Equal(got, want) || o.contents.LogDamaged || !reflect.DeepEqual(o.contents.Log, log) || o.hasPebble() {
			t.Fatalf("%d of %d rows and %d of %d records; damaged %v", len(got), len(want), len(o.contents.Log), len(log), o.contents.LogDamaged)
		}
		mu.Lock()
		defer mu.Unlock()
		share = 0
		return crashes
	}
	first, second := migrate(oldDisk(t), 1), 0
	for _, crashed := range first {
		for _, again := range migrate(crashed, 0.003) {
			second++
			migrate(again, 0)
		}
	}
	if t.Logf("%d crashes, and %d second ones", len(first), second); len(want) < 30 || len(log) == 0 {
		t.Errorf("the sample has only %d rows and %d records", len(want), len(log))
	}
}

func TestMigratedLogGoesOnInTheNewFormat(t *testing.T) {
	mem := oldDisk(t)
	o := must2(tryOpen(t, mem, testDir, Options{}))
	before := o.contents.Log
	o.do(func(done func()) { o.Append(record(7, 10), done) })
	o.close()
	o = must2(tryOpen(t, mem, testDir, Options{}))
	defer o.close()
	if log := o.contents.Log; len(log) != len(before)+1 || !reflect.DeepEqual(log[:len(before)], before) || log[len(before)].Hard != record(7, 10)[0].Hard {
		t.Errorf("%d records follow %d", len(log), len(before))
	}
}

func TestWhatIsUnknownRefusesToStartAndIsNotDamage(t *testing.T) {
	current := func(change func(*opened)) vfs.FS {
		mem := vfs.NewMem()
		o := must2(tryOpen(t, mem, testDir, Options{}))
		o.do(func(done func()) { o.Checkpoint(nil, oneRowEach(), done) })
		change(o)
		o.close()
		return mem
	}
	oldRow := oldDisk(t)
	db := openPebble(oldRow)
	must(t, errors.Join(db.Set([]byte("\x00novelty"), nil, pebble.NoSync), db.Flush(), db.Close()))
	for name, on := range map[string]vfs.FS{
		"a row of format 1": oldRow,
		"a later format":    current(func(o *opened) { must(t, writeFile(o.fs, o.dir.data(formatName), formatText(Format+1))) }),
		"a field of the manifest": current(func(o *opened) {
			m, body := &o.catalog.manifest, codec.Marshal(map[int]cluster.ShardID{99: 1})
			batch := append(make([]byte, batchHeaderBytes), body...)
			batchHeader{salt: m.salt, seq: m.seq + 1, size: uint32(len(body)), check: crc32.Checksum(body, castagnoli)}.put(batch)
			must2(m.file.Write(batch))
		}),
		"a field of the log": current(func(o *opened) {
			o.do(func(done func()) { o.Append(nil, done) }) // so the writer is idle
			o.log.mu.Lock()
			defer o.log.mu.Unlock()
			if err := o.log.write(o.log.pending.seq, append(codec.AppendRecord(recordsMark[:2:2], []uint64{30: 1}), 0)); err != nil {
				t.Error(err)
			}
		}),
	} {
		format := fmt.Sprint(readFile(on, path.Join(testDir, dataName, formatName)))
		for range 2 {
			if _, err := tryOpen(t, on, testDir, Options{}); err == nil || errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "run the release") {
				t.Errorf("%s: %v", name, err)
			}
		}
		if format != fmt.Sprint(readFile(on, path.Join(testDir, dataName, formatName))) {
			t.Errorf("%s: the format changed", name)
		}
	}
}
