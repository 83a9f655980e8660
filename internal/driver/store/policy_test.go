package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/driver/table"
)

const mib = 1 << 20

// pretend adds a table with no content to a file, and on top of a version.
func pretend(v *version, f *file, size, added int64) {
	f.size, f.used, f.shrunk = f.size+size, f.used+size, time.Now()
	v.tables = slices.Insert(v.tables, 0, &table.Table{Layout: table.Layout{RowBytes: size, Parts: []table.Part{{End: size}}}, File: f})
	v.rowBytes += added
}

func TestGarbageLeavesRoomToMergeALargeShard(t *testing.T) {
	v := &version{life: new(life)}
	pretend(v, new(file), 4000*mib, 4000*mib)
	pretend(v, new(file), 300*mib, 0)
	due := surveyor{free: 4100 * mib}.survey([]*version{v}).merges[1]
	if len(due) != 1 || due[0].urgency < fullUrgency {
		t.Errorf("with 100 MiB to go until no merge fits, due are %+v", due)
	}
}

func TestSharedFilesAreFreedBeforeMoreIsMergedOutOfThem(t *testing.T) {
	versions, files := make([]*version, 16), make([]*file, compactDepth)
	for i := range versions {
		versions[i] = &version{life: new(life)}
	}
	for i := range files {
		files[i] = &file{size: int64(10+i) * mib} // of shards that have left
		for _, v := range versions {
			pretend(v, files[i], mib/2, mib/2)
		}
	}
	found := surveyor{free: 100 * mib, now: time.Now()}.survey(versions)
	due := slices.Concat(found.merges[:]...)
	for _, m := range due {
		if len(m.tables) != 1 || fileOf(m.tables[0]) != files[compactDepth-1] {
			t.Fatalf("a merge of %d tables is due that does not free the sparsest file", len(m.tables))
		}
	}
	if len(due) != len(versions) || found.garbage != 75*mib {
		t.Errorf("%d merges are due, for %d bytes of garbage", len(due), found.garbage)
	}
}

// sized is a file system whose free space follows its tables, unless another program has taken it.
type sized struct {
	vfs.FS
	bytes *atomic.Int64
}

func (s sized) GetDiskUsage(string) (vfs.DiskUsage, error) {
	dir := s.PathJoin(testDir, dataName, tablesName)
	names, err := s.List(dir)
	left := s.bytes.Load()
	for _, name := range names {
		if info, err := s.Stat(s.PathJoin(dir, name)); err == nil {
			left -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(left, 0))}, err
}

func sizedAt(bytes int64) sized {
	s := sized{vfs.NewMem(), new(atomic.Int64)}
	s.bytes.Store(bytes)
	return s
}

func TestAMergeUnderWayCountsAsFree(t *testing.T) {
	halfway, resume, options := make(chan struct{}), make(chan struct{}), smallStore
	paced, goOn := 0, sync.OnceFunc(func() { close(resume) })
	options.Pace = func(context.Context, int, float64) {
		if paced++; paced == 16 {
			close(halfway)
			<-resume
		}
	}
	f := newFiller(t, sizedAt(32*mib), options)
	defer goOn()
	f.write(1, between(0, 8000), 1000)
	f.write(1, between(0, 2000), 1000)
	<-halfway
	if f.measureFree(); f.Free() < 22*mib || f.Free() > 23*mib {
		t.Errorf("amid a merge, %d bytes are free of 32 MiB that hold 10 MB", f.Free())
	}
	goOn()
	for f.settle(); f.merging.Load() != 0; {
		f.settle()
	}
	if f.measureFree(); f.Free() < 24*mib || f.Free() > 25*mib {
		t.Errorf("after it, %d bytes are free of 32 MiB that hold 8 MB", f.Free())
	}
}

func TestCheckpointsDoNotWaitForMergesThatCannotStart(t *testing.T) {
	f := newFiller(t, sizedAt(0), smallStore)
	for n := range stallDepth + 2 {
		f.write(1, []int{n}, 100)
	}
}

// Under steady writes every shard always has some merge due.
func TestAFileThatOneSmallTableKeepsIsFreedFirstAndInAHurry(t *testing.T) {
	v := &version{life: new(life)}
	pretend(v, new(file), 40*mib, 40*mib)
	sparse := &file{size: 200 * mib}
	pretend(v, sparse, mib/2, mib/2)
	for range compactDepth {
		pretend(v, new(file), 3*mib, 3*mib)
	}
	due := surveyor{free: 1 << 40, now: time.Now().Add(settleTime)}.survey([]*version{v}).merges[0]
	if len(due) == 0 || fileOf(due[0].tables[0]) != sparse || due[0].urgency < fullUrgency {
		t.Errorf("the small merges that are due are %+v", due)
	}
}
