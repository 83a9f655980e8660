package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// One replica that waits to be admitted keeps a disk marked as old, while the others save writes on it.
// An image from that time says that those have caught up, so witnesses must be able to contradict it.
func TestOldDiskThatIsRolledBackAgainIsNoticed(t *testing.T) {
	inFleet(t, 1, 7, 1, 2, func(w *world) {
		w.setup.copyTime = 20 * time.Millisecond
		w.foundAndSettle()
		both := w.voters(1)
		m := both[slices.IndexFunc(both, func(m *machine) bool { return m.replicas[0] != nil })]
		restore := func(disk *image) {
			w.crash(m)
			m.image = disk
			w.boot(m)
			w.pass(1500 * time.Millisecond)
		}
		first := m.image.clone()
		w.startTraffic()
		w.pass(10 * time.Second)
		w.ensnare(func(_, to *host, f *wire.Frame) bool {
			return to == &m.host && slices.ContainsFunc(f.Shard, func(s wire.ShardMessage) bool { return s.Shard == 1 })
		})
		restore(first)
		w.pass(time.Second)
		second, applied := m.image.clone(), m.replicas[0].replica.Applied()
		w.pass(7 * time.Second)
		if r := m.replicas[0]; r.doubtful || r.replica.Applied() == applied || !m.replicas[1].replica.Facts().OldDisk {
			t.Fatalf("want one replica that takes writes and one that waits: %v and %v", r.replica, m.replicas[1].replica)
		}
		w.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &m.host && len(f.Shard) > 0 })
		restore(second)
		if r := m.replicas[0].replica; !r.Facts().OldDisk {
			t.Errorf("a disk that lacks 7 s of saved writes is not held to be old: %v", r)
		}
	})
}
