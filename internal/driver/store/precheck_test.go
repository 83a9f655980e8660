package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

const oldShards, oldShardRows, oldRowBytes = 8, 1000, 1000

// sizedDisk has some bytes free at the start, and takes no more tables once they are used.
type sizedDisk struct {
	*vfs.MemFS
	start, free int64
}

func (d *sizedDisk) left() int64 { return max(d.free+d.start-bytesUnder(d.MemFS, testDir), 0) }

// Create leaves the slack alone, which here is larger than all the rows.
func (d *sizedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".tables") && d.left() < migrationSlack+oldShardRows*oldRowBytes {
		return nil, syscall.ENOSPC
	}
	return d.MemFS.Create(name, category)
}

func bytesUnder(fs vfs.FS, dir string) (size int64) {
	names, _ := fs.List(dir) // a file has none, and Pebble deletes some meanwhile
	for _, name := range names {
		if info, err := fs.Stat(path.Join(dir, name)); err == nil && info.IsDir() {
			size += bytesUnder(fs, path.Join(dir, name))
		} else if err == nil {
			size += info.Size()
		}
	}
	return size
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.left())}, nil
}

// oldRows returns a directory in format 1. Its shards have a file each, or else all are in every file.
func oldRows(t *testing.T, filePerShard bool, free int64) *sizedDisk {
	mem := vfs.NewMem()
	options := &pebble.Options{FS: mem, DisableWAL: true, DisableAutomaticCompactions: true, MemTableSize: 16 << 20}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db := must2(pebble.Open(path.Join(testDir, dataName, pebbleName), options))
	for file := range oldShards {
		for n := range oldShardRows {
			shard, row := file, n
			if !filePerShard {
				shard, row = n%oldShards, file*oldShardRows+n
			}
			must(t, db.Set(rowKey(cluster.ShardID(shard), row), make([]byte, oldRowBytes), pebble.NoSync))
		}
		must(t, db.Flush())
	}
	for shard := range uint32(oldShards) {
		must(t, db.Set(binary.BigEndian.AppendUint32([]byte("\x00state"), shard), []byte("state"), pebble.NoSync))
	}
	must(t, db.Set([]byte("\x00identity"), codec.Marshal(struct{ Spec cluster.Spec }{testSpec}), pebble.NoSync))
	must(t, errors.Join(db.Flush(), db.Close(), writeFile(mem, path.Join(testDir, dataName, formatName), formatText(pebbleFormat))))
	return &sizedDisk{MemFS: mem, free: free, start: bytesUnder(mem, testDir)}
}

func TestAMigrationThatWouldNotFitLeavesTheDataToTheFirstRelease(t *testing.T) {
	const shardBytes = oldShardRows * oldRowBytes
	for name, c := range map[string]struct {
		filePerShard bool
		spare        int64
		fits         bool
	}{
		"no room for a shard":               {true, shardBytes / 2, false},
		"each shard frees its file":         {true, 2 * shardBytes, true},
		"no file is free before the last":   {false, (oldShards - 1) * shardBytes, false},
		"the same, with room for all twice": {false, (oldShards + 1) * shardBytes, true},
	} {
		on := oldRows(t, c.filePerShard, migrationSlack+c.spare)
		// With the real size of a step, several of these shards go between two cuts.
		migrates, err := (&Dir{fs: on, path: testDir}).Precheck(slog.New(slog.DiscardHandler))
		if !migrates || (err == nil) != (c.spare > oldShards*shardBytes) {
			t.Errorf("%s: the check alone says %v, %v", name, migrates, err)
		}
		o, err := tryOpen(t, on, testDir, Options{migrationBytes: 1})
		if c.fits {
			must(t, err)
			if rows := len(o.everything()); rows != 1+oldShards*(1+oldShardRows) || !o.sharesPrefixes() {
				t.Errorf("%s: %d rows were moved; prefixes are shared: %v", name, rows, o.sharesPrefixes())
			}
			o.close()
			continue
		}
		if err == nil || errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "MiB of free space") {
			t.Fatalf("%s: %v", name, err)
		}
		if format := must2((&Dir{fs: on, path: testDir}).readFormat()); format != pebbleFormat || bytesUnder(on, testDir) != on.start {
			t.Errorf("%s: the format is %d, and %d bytes became %d", name, format, on.start, bytesUnder(on, testDir))
		}
	}
}

func TestAMigrationThatTheSecondReleaseBeganGoesOnWithSharedPrefixes(t *testing.T) {
	on := oldRows(t, true, 1<<30)
	dir := &Dir{fs: on, path: testDir}
	must(t, errors.Join(writeEmptyManifest(on, dir.data(manifestName)), writeFile(on, dir.data(formatName), formatText(Format-1))))
	o := open(t, on)
	defer o.close()
	if rows, format := len(o.everything()), must2(dir.readFormat()); rows != 1+oldShards*(1+oldShardRows) || !o.sharesPrefixes() || format != Format {
		t.Errorf("%d rows were moved, in format %d; prefixes are shared: %v", rows, format, o.sharesPrefixes())
	}
}
