// Command layouts compares ways to keep many shards in files. Each gets the same rows, in
// checkpoints that touch every shard, and then loses every second shard.
//
//	go run ./bench/layouts LAYOUT SHARDS ROWS-IN-EACH ROWS-IN-EACH-CHECKPOINT DIR
package main

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/store"
)

const cacheBytes = 32 << 20

type layout interface {
	checkpoint([]disk.ShardChanges)
	get(cluster.ShardID, []byte) bool
	drop(cluster.ShardID)
	// settle waits for compactions.
	settle()
}

var spec cluster.Spec

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }

func key(shard cluster.ShardID, n int) []byte {
	return fmt.Appendf(cluster.AppendRowPrefix(nil, spec.FirstHash(shard)+uint64(n)<<20), "key:%08d", n)
}

func main() {
	spec.Shards = uint32(must(strconv.Atoi(os.Args[2])))
	each, step, dir := must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4])), os.Args[5]
	var l layout
	if os.Args[1] == "tables" {
		l = openTables(dir)
	} else {
		l = openPebbles(dir, os.Args[1])
	}
	value, order := make([]byte, 1024), rand.Perm(each)
	rowBytes := int64(len(key(0, 0)) + len(value))
	write := func(numbers []int, held int) {
		var shards []disk.ShardChanges
		for shard := range cluster.ShardID(spec.Shards) {
			layer := rows.NewLayer()
			for _, n := range numbers {
				layer.Set(rows.Change{Key: key(shard, n), Value: value})
			}
			shards = append(shards, disk.ShardChanges{Shard: shard, Span: spec.Span(shard), RowBytes: int64(held) * rowBytes, Rows: layer})
		}
		l.checkpoint(shards)
		l.settle()
	}
	held := 0
	for numbers := range slices.Chunk(order, max(step, each/8)) {
		held += len(numbers)
		write(numbers, held)
	}
	rounds := max(each/step/2, 12)
	cpu, written := usage()
	for range rounds {
		write(rand.Perm(each)[:step], each)
	}
	cpu2, written2 := usage()
	bytes, live := float64(int64(rounds*step)*int64(spec.Shards)*rowBytes), float64(int64(each)*int64(spec.Shards)*rowBytes)
	fmt.Printf("%s: %.1f ms a MB written, %.1f times to disk, files %.2f times the rows", os.Args[1], (cpu2-cpu).Seconds()*1e9/bytes, (written2-written)/bytes, size(dir)/live)
	const gets = 100_000
	for range gets {
		shard := cluster.ShardID(rand.Uint32N(spec.Shards))
		if !l.get(shard, key(shard, rand.IntN(each))) {
			panic("a row is missing")
		}
	}
	cpu3, _ := usage()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf(", get %.1f µs, heap and stacks %d MiB, %d descriptors, %d goroutines", (cpu3-cpu2).Seconds()*1e6/gets,
		(memory.HeapAlloc+memory.StackInuse)>>20, len(must(os.ReadDir("/proc/self/fd"))), runtime.NumGoroutine())
	if p, ok := l.(*pebbles); ok {
		fmt.Printf(", %.0f%% in whole bottom files", 100*p.whole())
	}
	before := size(dir)
	for shard := cluster.ShardID(0); uint32(shard) < spec.Shards; shard += 2 {
		l.drop(shard)
	}
	time.Sleep(10 * time.Second)
	fmt.Printf(", dropping half frees %.0f%%\n", 100-100*size(dir)/before)
}

func usage() (cpu time.Duration, written float64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), float64(u.Oublock) * 512
}

func size(dir string) (bytes float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && !info.IsDir() {
			bytes += float64(info.Size())
		}
		return nil
	})
	return bytes
}

type tables struct {
	*store.Store
	posted chan func()
}

func openTables(dir string) *tables {
	t := &tables{posted: make(chan func(), 1<<16)}
	s, _, err := must(store.Lock(vfs.Default, dir)).Open(store.Options{
		Post: func(f func()) { t.posted <- f }, CacheBytes: cacheBytes, Log: slog.Default(), Pace: func(<-chan struct{}, int, float64) {},
	})
	t.Store = must(s, err)
	return t
}

func (t *tables) do(start func(done func())) {
	finished := false
	for start(func() { finished = true }); !finished; {
		(<-t.posted)()
	}
}

func (t *tables) checkpoint(shards []disk.ShardChanges) {
	t.do(func(done func()) { t.Checkpoint(nil, shards, done) })
}

func (t *tables) get(shard cluster.ShardID, key []byte) bool {
	s := t.Snapshot(rows.Span{Lo: cluster.AppendRowPrefix(nil, spec.FirstHash(shard))})
	defer s.Close()
	_, ok := s.Get(key)
	return ok
}

func (t *tables) drop(shard cluster.ShardID) {
	t.do(func(done func()) { t.Drop(shard, spec.Span(shard), done) })
	if uint32(shard)+2 >= spec.Shards {
		go func() {
			for f := range t.posted {
				f()
			}
		}()
	}
}

func (t *tables) settle() {
	for {
		select {
		case f := <-t.posted:
			f()
		case <-time.After(400 * time.Millisecond):
			return
		}
	}
}

// pebbles is "one" database as in the first release, one that is "cut" at shards' borders, or one for "each" shard.
type pebbles struct {
	dir     string
	dbs     []*pebble.DB
	options *pebble.Options
}

func openPebbles(dir, kind string) *pebbles {
	p, cache, count := &pebbles{dir: dir}, pebble.NewCache(cacheBytes), 1
	if kind == "each" {
		count = int(spec.Shards)
	}
	files := pebble.NewFileCache(1, 8192)
	for i := range count {
		o := &pebble.Options{
			FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, MemTableSize: 256 << 10, Cache: cache, FileCache: files,
			L0CompactionThreshold: 12, L0StopWritesThreshold: math.MaxInt32,
			// The first release's 512 MiB for a node of 20 GB, in proportion.
			LBaseMaxBytes: max(int64(spec.Shards)*must(strconv.ParseInt(os.Args[3], 10, 64))*1024/40/int64(count), 1<<20),
		}
		o.TargetFileSizes[0], o.TargetFileSizes[1] = 16<<20, 16<<20
		o.Levels[0] = pebble.LevelOptions{BlockSize: 4 << 10, IndexBlockSize: 64 << 10, FilterPolicy: bloom.FilterPolicy(10),
			Compression: func() *sstable.CompressionProfile { return sstable.NoCompression }}
		o.Experimental.EnableColumnarBlocks = func() bool { return true }
		o.Experimental.DisableIngestAsFlushable = func() bool { return true }
		o.Experimental.ReadSamplingMultiplier = -1
		if kind == "cut" {
			o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
				if len(start) < cluster.RowPrefixLen {
					return pebble.SpanPolicy{}, nil, nil
				}
				return pebble.SpanPolicy{}, spec.Span(shardOf(start)).Hi, nil
			}
		}
		o.EnsureDefaults()
		p.options, p.dbs = o, append(p.dbs, must(pebble.Open(filepath.Join(dir, fmt.Sprint(i)), o)))
	}
	return p
}

func shardOf(key []byte) cluster.ShardID {
	hash := uint64(0)
	for _, b := range key[1:cluster.RowPrefixLen] {
		hash = hash<<8 | uint64(b)
	}
	return spec.ShardOf(hash)
}

func (p *pebbles) checkpoint(shards []disk.ShardChanges) {
	for i, db := range p.dbs {
		path, own := filepath.Join(p.dir, "new.sst"), shards
		if len(p.dbs) > 1 {
			own = shards[i : i+1]
		}
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(must(vfs.Default.Create(path, ""))), p.options.MakeWriterOptions(0, db.TableFormat()))
		for _, s := range own {
			s.Rows.All(func(c rows.Change) bool { check(w.Set(c.Key, c.Value)); return true })
		}
		check(w.Close())
		check(db.Ingest(context.Background(), []string{path}))
	}
}

func (p *pebbles) of(shard cluster.ShardID) *pebble.DB { return p.dbs[int(shard)%len(p.dbs)] }

func (p *pebbles) get(shard cluster.ShardID, key []byte) bool {
	_, closer, err := p.of(shard).Get(key)
	return err == nil && closer.Close() == nil
}

func (p *pebbles) drop(shard cluster.ShardID) {
	span := spec.Span(shard)
	check(p.of(shard).Excise(context.Background(), pebble.KeyRange{Start: span.Lo, End: span.Hi}))
}

func (p *pebbles) settle() {
	for _, db := range p.dbs {
		for db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// whole returns the share of bytes that could be sent as they are.
func (p *pebbles) whole() float64 {
	var whole, all uint64
	for _, db := range p.dbs {
		for level, files := range must(db.SSTables()) {
			for _, f := range files {
				if all += f.Size; level == 6 && shardOf(f.Smallest.UserKey) == shardOf(f.Largest.UserKey) {
					whole += f.Size
				}
			}
		}
	}
	return float64(whole) / float64(all)
}
