package store

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/spotkv/spotkv/internal/driver/threads"
)

const (
	pebbleFormat = pebble.FormatTableFormatV6
	// Each checkpoint adds a sublevel to level 0, and a scan seeks in them all.
	// Compaction starts at compactDepth; at stallDepth checkpoints wait for it.
	compactDepth = 6
	stallDepth   = 48
	// bytesPerSync trickles tables to the disk, so the log's syncs meet no burst.
	bytesPerSync = 256 << 10
)

// openRows opens Pebble for ingestion alone: its log is off, and its memtable
// stays empty, so an ingestion is durable when it returns.
func (s *Store) openRows() error {
	yes := func() bool { return true }
	s.paced.FS, s.paced.store = s.fs, s
	o := &pebble.Options{
		FS:                         &s.paced,
		Logger:                     pebbleLogger{s},
		FormatMajorVersion:         pebbleFormat,
		DisableWAL:                 true,
		MemTableSize:               256 << 10,
		CacheSize:                  s.options.CacheBytes,
		BytesPerSync:               bytesPerSync,
		L0CompactionThreshold:      2 * compactDepth, // Pebble halves it
		L0StopWritesThreshold:      math.MaxInt32,
		LBaseMaxBytes:              512 << 20,
		MaxManifestFileSize:        4 << 20,
		MaxOpenFiles:               4096,
		TargetByteDeletionRate:     64 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.fail(fmt.Errorf("read %s: %w", info.Path, damage(info.Details)))
			},
			CompactionBegin: func(pebble.CompactionInfo) { threads.Need() },
			CompactionEnd: func(pebble.CompactionInfo) {
				s.options.Post(s.renewView) // or it would pin the tables that were replaced
				s.chores.push(func() { s.measureDepth() })
			},
		},
	}
	o.TargetFileSizes[0], o.TargetFileSizes[1] = 16<<20, 16<<20
	o.Levels[0] = pebble.LevelOptions{
		BlockSize:      4 << 10,
		IndexBlockSize: 64 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	o.Experimental.EnableColumnarBlocks = yes
	o.Experimental.DisableIngestAsFlushable = yes
	o.Experimental.ReadSamplingMultiplier = -1 // reads start no compactions
	o.Experimental.FileCacheShards = 1
	o.EnsureDefaults()
	db, err := pebble.Open(s.dir.data(rowsName), o)
	if err != nil {
		return err
	}
	s.db, s.tables = db, o.MakeWriterOptions(0, db.TableFormat())
	s.view = view{db: db, fail: s.fail}
	return nil
}

type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.store.options.Log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.store.options.Log.Warn("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return. It parks its caller, and the node stops with the error.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.store.fail(fmt.Errorf("the storage engine stopped: %s", fmt.Sprintf(format, args...)))
	l.store.wedgeOnce.Do(func() { close(l.store.wedged) })
	select {}
}
