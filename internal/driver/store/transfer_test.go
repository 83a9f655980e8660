package store

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

func TestAMoveWritesEachByteOnce(t *testing.T) {
	from, to := newFiller(t, roomy{vfs.NewMem()}, unpaced(smallStore)), newFiller(t, roomy{vfs.NewMem()}, unpaced(smallStore))
	from.write(1, between(0, 4000), 1000)
	from.write(1, between(0, 100), 900)
	from.write(1, between(50, 150), -1)
	newer := rows.NewLayer()
	newer.Set(rows.Change{Key: rowKey(0, 0)})
	newer.Set(rows.Change{Key: rowKey(0, 60), Value: []byte{}})
	to.want, to.rowBytes = maps.Clone(from.want), maps.Clone(from.rowBytes)
	delete(to.want, string(rowKey(0, 0)))
	to.want[string(rowKey(0, 60))] = ""

	// The snapshot stays as it was, though its tables are merged and then dropped.
	out := NewOutgoing(from.Snapshot(testMap.Span(0)), []byte("state"), from.rowBytes[0], []*rows.Layer{newer})
	from.write(1, between(0, 2000), 10)
	from.settle()
	from.drop(0)
	var stream bytes.Buffer
	must(t, errors.Join(out.Send(&stream, table.Newest), out.Close()))
	staged := to.Stage()
	state := must2(staged.Receive(&stream))
	to.do(func(done func()) { to.Install(0, testMap.Span(0), state, staged, done) })
	if left, written := from.overhead(), to.overhead(); left != 0 || written > 1.1 || to.Stats().CompactedBytes != 0 {
		t.Errorf("the source keeps %v bytes; the copy takes %.2f times its rows, after merges of %d bytes", left, written, to.Stats().CompactedBytes)
	}
}

func TestAFlippedBitNeverReachesTheNewReplica(t *testing.T) {
	fs := vfs.NewMem()
	from, to := newFiller(t, fs, smallStore), newFiller(t, vfs.NewMem(), smallStore)
	from.write(1, between(0, 500), 1000)
	send := func() (stream []byte, err error) {
		var b bytes.Buffer
		out := NewOutgoing(from.Snapshot(testMap.Span(0)), nil, 0, nil)
		must(t, out.Send(&b, table.Newest))
		return b.Bytes(), out.Close()
	}
	receive := func(stream []byte) error {
		staged := to.Stage()
		defer staged.Discard()
		_, err := staged.Receive(bytes.NewReader(stream))
		return err
	}
	// After the sender's check, as in its memory.
	stream := must2(send())
	stream[300_000] ^= 1
	if err := receive(stream); !errors.Is(err, table.ErrCorrupt) {
		t.Errorf("the receiver says %v", err)
	}
	stored := must2(fs.OpenReadWrite(fileOf(from.view.versions[0].tables[0]).path(), ""))
	b := make([]byte, 1)
	must2(stored.ReadAt(b, 300_000))
	must2(stored.WriteAt([]byte{b[0] ^ 1}, 300_000))
	must(t, stored.Close())
	stream, err := send()
	if !errors.Is(err, disk.ErrDamaged) || !errors.Is(from.damage(), disk.ErrDamaged) || from.Err() != nil || receive(stream) == nil {
		t.Errorf("the sender says %v, and its store %v", err, from.Err())
	}
	if left := to.overhead(); left != 0 {
		t.Errorf("the receiver keeps %v bytes", left)
	}
}

// A real file system takes direct writes only if they are aligned, and the last piece never is.
func TestSnapshotsOfAnySizeReachARealDisk(t *testing.T) {
	o := must2(tryOpen(t, vfs.Default, t.TempDir(), smallStore))
	defer o.close()
	value := bytes.Repeat([]byte("v"), 1001)
	for shard, count := range map[cluster.ShardID]int{0: 3, 1: 1500} {
		staged := stage(o, shard, count, value)
		o.do(func(done func()) { o.Install(shard, testMap.Span(shard), nil, staged, done) })
		for n := range count {
			if got, _ := o.get(shard, n); !bytes.Equal(got, value) {
				t.Fatalf("row %d of %d has %d bytes", n, count, len(got))
			}
		}
	}
}
