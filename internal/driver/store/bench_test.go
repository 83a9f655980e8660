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

func randomKey() []byte { return rowKey(cluster.ShardID(rand.IntN(64)), rand.IntN(benchRows)) }

// checkpoint writes about 32 MiB of rows at random, and returns the bytes.
func checkpoint(o *opened) (bytes int) {
	layer, value := rows.NewLayer(), make([]byte, 1<<10)
	for range 32 << 10 {
		layer.Set(rows.Change{Key: randomKey(), Value: value})
	}
	o.do(func(done func()) { o.Checkpoint(nil, []disk.ShardChanges{{Rows: layer}}, done) })
	return layer.Len() << 10
}

func BenchmarkRows(b *testing.B) {
	o := openReal(b)
	b.Run("checkpoints", func(b *testing.B) {
		bytes := 0
		for b.Loop() {
			for range 60 {
				bytes += checkpoint(o)
			}
		}
		m := o.db.Metrics()
		b.ReportMetric(float64(bytes)/1e6/b.Elapsed().Seconds(), "MB/s")
		b.ReportMetric(1+float64(m.Total().TableBytesCompacted)/float64(bytes), "write-amp")
		b.ReportMetric(float64(m.Levels[0].Sublevels), "sublevels")
	})
	b.Run("deep", func(b *testing.B) { benchReads(b, o) })
	must(b, o.db.Compact(b.Context(), []byte{0}, []byte{9}, true))
	o.view.release()
	b.Run("compacted", func(b *testing.B) { benchReads(b, o) })
}

func benchReads(b *testing.B, o *opened) {
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			o.Get(randomKey())
		}
	})
	b.Run("get-cached", func(b *testing.B) {
		for b.Loop() {
			o.Get(rowKey(cluster.ShardID(rand.IntN(64)), rand.IntN(100)))
		}
	})
	b.Run("get-cached-new-iterator", func(b *testing.B) {
		for b.Loop() {
			o.Get(rowKey(cluster.ShardID(rand.IntN(64)), rand.IntN(100)))
			o.view.release()
		}
	})
	b.Run("scan-5-cached", func(b *testing.B) {
		for b.Loop() {
			shard, n := cluster.ShardID(rand.IntN(64)), rand.IntN(100)
			o.Scan(rows.Span{Lo: rowKey(shard, n), Hi: rowKey(shard, n+5)}, func(_, _ []byte) bool { return true })
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	o, records := openReal(b), record(1, 1<<10)
	for b.Loop() {
		o.do(func(done func()) { o.Append(records, done) })
	}
}

// BenchmarkWave stages, installs and drops 64 shards of 100 KiB.
func BenchmarkWave(b *testing.B) {
	o, value, left := openReal(b), make([]byte, 1<<10), 0
	for b.Loop() {
		for shard := range cluster.ShardID(64) {
			left++
			o.Install(shard, testSpec.Span(shard), nil, stage(o, shard, 100, value), func() { left-- })
		}
		for shard := range cluster.ShardID(64) {
			left++
			o.Drop(shard, testSpec.Span(shard), func() { left-- })
		}
		o.until(func() bool { return left == 0 })
	}
}
