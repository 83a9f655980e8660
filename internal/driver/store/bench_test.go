package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

const benchRows = 8000 // in each of 64 shards, 1 KiB each

func openReal(b *testing.B) *opened {
	o, err := tryOpen(b, vfs.Default, b.TempDir(), Options{CacheBytes: 256 << 20})
	must(b, err)
	b.Cleanup(o.close)
	return o
}

// checkpoint writes 32 MiB of rows at random, and returns the bytes that are left of them.
func checkpoint(o *opened) (bytes int64) {
	shards, value := make([]disk.ShardChanges, testSpec.Shards), make([]byte, 1<<10)
	for i := range shards {
		shard, layer := cluster.ShardID(i), rows.NewLayer()
		for range 512 {
			layer.Set(rows.Change{Key: rowKey(shard, rand.IntN(benchRows)), Value: value})
		}
		size := int64(len(rowKey(0, 0)) + len(value))
		shards[i] = disk.ShardChanges{Shard: shard, Span: testMap.Span(shard), RowBytes: benchRows * size, Rows: layer}
		bytes += int64(layer.Len()) * size
	}
	o.do(func(done func()) { o.Checkpoint(nil, shards, done) })
	return bytes
}

func BenchmarkRows(b *testing.B) {
	o := openReal(b)
	b.Run("checkpoints", func(b *testing.B) {
		bytes := int64(0)
		for b.Loop() {
			for range 60 {
				bytes += checkpoint(o)
			}
		}
		b.ReportMetric(float64(bytes)/1e6/b.Elapsed().Seconds(), "MB/s")
		b.ReportMetric(1+float64(o.Stats().CompactedBytes)/float64(bytes), "write-amp")
		b.ReportMetric(float64(len(o.view.versions[0].tables)), "tables")
	})
	b.Run("deep", func(b *testing.B) { benchReads(b, o) })
	o.settle()
	b.Run("compacted", func(b *testing.B) { benchReads(b, o) })
}

func benchReads(b *testing.B, o *opened) {
	spans := make([]rows.Span, testSpec.Shards)
	for i := range spans {
		spans[i] = testMap.Span(cluster.ShardID(i))
	}
	read := func(name string, among int, read func(disk.Snapshot, cluster.ShardID, int)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				shard := cluster.ShardID(rand.IntN(len(spans)))
				snapshot := o.Snapshot(spans[shard])
				read(snapshot, shard, rand.IntN(among))
				must(b, snapshot.Close())
			}
		})
	}
	get := func(s disk.Snapshot, shard cluster.ShardID, n int) { s.Get(rowKey(shard, n)) }
	read("get", benchRows, get)
	read("get-cached", 100, get)
	read("scan-5-cached", 100, func(s disk.Snapshot, shard cluster.ShardID, n int) {
		s.Scan(rows.Span{Lo: rowKey(shard, n), Hi: rowKey(shard, n+5)}, func(_, _ []byte) bool { return true })
	})
}

func BenchmarkAppend(b *testing.B) {
	o, records := openReal(b), record(1, 1<<10)
	for b.Loop() {
		o.do(func(done func()) { o.Append(records, done) })
	}
}
