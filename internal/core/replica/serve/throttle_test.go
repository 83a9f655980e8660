package serve

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// slowNode is the disk, network and host of a front with no replicas, which therefore
// answers each write the moment that the throttle lets go of it.
type slowNode struct {
	disk.Disk
	Host
	rate     int64
	answered []uint64
}

func (n *slowNode) WriteRate() int64 { return n.rate }

func (*slowNode) Free() int64                       { return 1 << 40 }
func (*slowNode) Largest() int64                    { return 0 }
func (*slowNode) Backlog() int                      { return 0 }
func (*slowNode) Shard(cluster.ShardID) *Shard      { return nil }
func (*slowNode) Moved(cluster.ShardID) *wire.Route { return nil }

func (n *slowNode) Send(_ cluster.Contact, f *wire.Frame) {
	for _, reply := range f.Replies {
		n.answered = append(n.answered, reply.Seq)
	}
}

// offer reports whether a write has its turn at once, and otherwise queues it.
func (f *Front) offer(q *request) bool {
	return f.takesTurn(q) || !(&Leader{front: f, writes: writes{concurrency: concurrency{room: &f.room}}}).turnsAway(q, cost{})
}

func TestTheWorstBacklogSetsTheRateOfWrites(t *testing.T) {
	const mib, plenty = 1 << 20, 1 << 40
	for name, c := range map[string]struct {
		backlogs
		want int64
	}{
		"none":                 {backlogs{free: plenty, unstored: 0.4}, 0},
		"compaction":           {backlogs{compaction: 5 * mib, free: 320 * mib, unstored: 0.75}, 5 * mib},
		"space":                {backlogs{compaction: 50 * mib, free: 320 * mib, unstored: 0.75}, 10 * mib},
		"memory":               {backlogs{compaction: 100 * mib, free: plenty, unstored: 0.75}, 64 * mib},
		"no space, for delete": {backlogs{}, leastWriteRate},
		"memory overdrawn":     {backlogs{free: plenty, unstored: 1.3}, leastWriteRate},
	} {
		if got := c.writeRate(); got != c.want {
			t.Errorf("%s: %d bytes a second, want %d", name, got, c.want)
		}
	}
}

func TestTheThrottleKeepsOrderAndRateAndHoldsNothingForLong(t *testing.T) {
	const size, writes = 1000, 100
	for _, c := range []struct {
		name  string
		after time.Duration
		rate  int64
		want  int
	}{
		{"a write every 10 ms", 100 * time.Millisecond, 100 * size, 10},
		{"the limit rises", TickInterval, 1000 * size * int64(time.Second/TickInterval), writes - 1},
		{"the limit is lifted", TickInterval, 0, writes - 1},
		{"the rest have waited too long", HoldFor, 100 * size, writes - 1},
	} {
		node, start := &slowNode{rate: 100 * size}, time.Second
		f := NewFront(Env{Disk: node, Out: wire.NewOutbox(node)}, node, start)
		for seq := range uint64(writes) {
			q := request{Request: wire.Request{Seq: seq, Write: true, Body: make([]byte, size-entry.Overhead)}, arrived: start}
			if admitted := f.offer(&q); admitted != (seq == 0) {
				t.Fatalf("write %d: admitted is %t", seq, admitted)
			}
		}
		for node.rate = c.rate; f.now < start+c.after; {
			f.Advance(f.now+TickInterval, cluster.Moment{})
			f.ReleaseWrites()
			f.Out.Flush()
		}
		if len(node.answered) != c.want || f.room.waiting != (writes-1-c.want)*(requestOverhead+size-entry.Overhead) {
			t.Errorf("%s: %d let go, with %d bytes still waiting", c.name, len(node.answered), f.room.waiting)
		}
		for i, seq := range node.answered {
			if seq != uint64(i+1) {
				t.Fatalf("%s: out of order: %v", c.name, node.answered)
			}
		}
	}
}

func TestASmallWritePassesLargeOnesAtTheThrottle(t *testing.T) {
	const size, small = 20_000, 10
	node, start := &slowNode{rate: 100 * size}, time.Second
	f := NewFront(Env{Disk: node, Out: wire.NewOutbox(node)}, node, start)
	for seq := range uint64(small) {
		f.offer(&request{Request: wire.Request{Seq: seq, Write: true, Body: make([]byte, size)}, arrived: start})
	}
	f.offer(&request{Request: wire.Request{Seq: small, Write: true}, arrived: start})
	f.Advance(start+2*TickInterval, cluster.Moment{})
	f.ReleaseWrites()
	if f.Out.Flush(); len(node.answered) == 0 || node.answered[0] != small {
		t.Fatalf("let go: %v", node.answered)
	}
}
