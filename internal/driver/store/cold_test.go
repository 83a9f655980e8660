package store

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

// countingFS counts the reads of the files that were there at the start, or that have been written since.
type countingFS struct {
	vfs.FS
	reads *atomic.Int64
}

type countingFile struct {
	vfs.File
	reads *atomic.Int64
}

func (c countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	return countingFile{f, c.reads}, err
}

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := c.FS.Create(name, category)
	return countingFile{f, c.reads}, err
}

func (c countingFile) ReadAt(b []byte, at int64) (int, error) {
	c.reads.Add(1)
	return c.File.ReadAt(b, at)
}

// coldShards are the first shards of a store, each with the same count of keys.
type coldShards struct {
	*opened
	fs                       countingFS
	path                     string
	shards, keys, valueBytes int
}

func (c *coldShards) key(shard, n int) []byte {
	own := testMap.Range(cluster.ShardID(shard))
	return fmt.Appendf(cluster.AppendRowPrefix(nil, own.First+loadgen.Mix(uint64(n))%(own.Last-own.First)), "\x01k:%08d", n)
}

func (c *coldShards) shardBytes() int64 { return int64(c.keys * (len(c.key(0, 0)) + c.valueBytes)) }

// write adds some keys to each shard, or overwrites some at random, in checkpoints of about 64 KB for each.
func (c *coldShards) write(count int, adding bool) {
	each := 64_000 / c.valueBytes
	for range count / each {
		first := c.keys
		if adding {
			c.keys += each
		}
		var changes []disk.ShardChanges
		for shard := range c.shards {
			layer := rows.NewLayer()
			for n := first; n < first+each; n++ {
				number := n
				if !adding {
					number = rand.N(c.keys)
				}
				layer.Set(rows.Change{Key: c.key(shard, number), Value: loadgen.AppendValue(nil, rand.Uint64(), rand.Uint64(), c.valueBytes)})
			}
			id := cluster.ShardID(shard)
			changes = append(changes, disk.ShardChanges{Shard: id, Span: testMap.Span(id), RowBytes: c.shardBytes(), Rows: layer})
		}
		c.do(func(done func()) { c.Checkpoint(nil, changes, done) })
		c.settle()
	}
}

// open gives the store the cache of a node whose data is some times its memory.
func (c *coldShards) open(t testing.TB, bytes int64, times int) {
	cache := budget.ForNode(int(bytes) / times).BlockCache
	c.opened = must2(tryOpen(t, c.fs, c.path, Options{CacheBytes: int64(cache)}))
	c.settle()
}

// readsOfAGet is measured on a warm cache. With an offset of c.keys, the keys are absent.
func (c *coldShards) readsOfAGet(gets, offset int) float64 {
	for range 2 {
		c.fs.reads.Store(0)
		for range gets {
			shard := rand.N(c.shards)
			snapshot := c.Snapshot(testMap.Span(cluster.ShardID(shard)))
			if _, found := snapshot.Get(c.key(shard, offset+rand.N(c.keys))); found != (offset == 0) {
				c.t.Fatalf("found is %t at an offset of %d", found, offset)
			}
			must(c.t, snapshot.Close())
		}
	}
	return float64(c.fs.reads.Load()) / float64(gets)
}

// BenchmarkColdGet counts reads of files, as shards grow to 50 MB and are then overwritten. Use -benchtime 1x.
func BenchmarkColdGet(b *testing.B) {
	const shards, shardBytes = 16, 50 << 20
	for _, valueBytes := range []int{100, 1000} {
		for _, times := range []int{15, 60} {
			b.Run(fmt.Sprintf("values%d/times%d", valueBytes, times), func(b *testing.B) {
				c := &coldShards{fs: countingFS{vfs.NewMem(), new(atomic.Int64)}, path: testDir, shards: shards, valueBytes: valueBytes}
				c.fs.FS = roomy{c.fs.FS}
				c.open(b, shards*shardBytes, times)
				defer c.close()
				keys := shardBytes / (valueBytes + len(c.key(0, 0)))
				c.write(keys, true)
				b.ReportMetric(float64(c.Stats().CompactedBytes)/shards/shardBytes, "merged/added")
				var present, absent []float64
				for range 6 {
					present, absent = append(present, c.readsOfAGet(20_000, 0)), append(absent, c.readsOfAGet(20_000, c.keys))
					c.write(keys/16, false)
				}
				b.Logf("present %.2f, absent %.2f", present, absent)
			})
		}
	}
}
