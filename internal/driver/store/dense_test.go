package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/table"
)

func TestAScrubTakesUnderADay(t *testing.T) {
	const read = 512 << 10
	for _, all := range []int64{20e9, 200e9, 1e12} {
		if pass := scrubPause(read, all) * time.Duration(all/read); pass > 21*time.Hour {
			t.Errorf("%d bytes take %v", all, pass)
		}
	}
}

// fillDensely gives a store the catalog of some bytes of small rows, in shards of ten tables, and the
// longest manifest that it can have. The files are there, and have no content.
func fillDensely(b *testing.B, o *opened, bytes, partBytes int64) {
	const shardBytes = 50 << 20
	spec := cluster.Spec{ID: 1, Shards: uint32(bytes / shardBytes), Cells: 1}
	all := change{shards: map[cluster.ShardID]*version{}}
	files := make([]*file, 15_000)
	for i := range files {
		files[i] = o.newFile(o.fs)
	}
	for shard := range cluster.ShardID(spec.Shards) {
		v := &version{shard: shard, span: spec.Hashes(shard, 0).Span(), state: make([]byte, 400), rowBytes: shardBytes, life: new(life)}
		for _, size := range []int64{4 << 10, 4 << 10, 20 << 10, 60 << 10, 60 << 10, 300 << 10, 300 << 10, 2 << 20, 2 << 20, 45 << 20} {
			f := files[rand.N(len(files))]
			t := &table.Table{File: f, Offset: f.size, Layout: table.Layout{RowBytes: size, SharedPrefixes: true}}
			for end := int64(0); end < size; {
				end = min(end+partBytes, size)
				t.Parts = append(t.Parts, table.Part{From: fmt.Append(nil, rand.N(100_000)), Index: end - 100, End: end})
			}
			f.size += size
			v.tables = append(v.tables, t)
		}
		all.shards[shard] = v
	}
	for _, f := range files {
		must(b, os.WriteFile(f.path(), nil, 0o600))
		must(b, os.Truncate(f.path(), f.size))
	}
	c := &catalog{shards: all.shards, mark: o.catalog.mark}
	m := &o.catalog.manifest
	must(b, m.rewrite(c.whole()))
	for !m.bloated() {
		must(b, m.append(c.editFor(&all)))
	}
	b.Logf("%d replicas, %d files, and a manifest of %d MB", spec.Shards, len(files), m.size>>20)
}

// BenchmarkDenseStart opens a store of 1 TB. A real one has four times the files, which is past a common limit. Use -benchtime 1x.
func BenchmarkDenseStart(b *testing.B) {
	for name, partBytes := range map[string]int64{"format2": 160 << 10, "format3": 2600 << 10} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				dir := b.TempDir()
				o := must2(tryOpen(b, vfs.Default, dir, Options{CacheBytes: 1 << 30}))
				fillDensely(b, o, 1e12, partBytes)
				o.close()
				b.StartTimer()
				o = must2(tryOpen(b, vfs.Default, dir, Options{CacheBytes: 1 << 30}))
				b.StopTimer()
				if o.Stats().DamagedReplicas != 0 || len(o.contents.States) < 19_000 {
					b.Errorf("it found %d replicas, and %+v", len(o.contents.States), o.Stats())
				}
				o.close()
			}
		})
	}
}
