package node

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

const (
	// spaceInterval is how old the sums over the replicas may be. Writes that are
	// let in meanwhile must fit in the margins below.
	spaceInterval = 10 * time.Millisecond
	// leastReserve has room for the largest write, in the log and as rows.
	leastReserve = 64 << 20
	// A machine is full this part short of its Capacity, for the writes that are under
	// way while the news spreads.
	slacksInCapacity = 16
	marginsInSpace   = 32
	// fullCheckpointInterval is how long a delete's space stays taken on a full machine.
	fullCheckpointInterval = time.Second
	// releaseTime is long enough for the tables that a snapshot held to be deleted, and for the disk's figure to show it.
	releaseTime = 2 * time.Second
)

// space is what the node last found its replicas to take, in bytes.
type space struct {
	used, largest        int64
	measureAt, reclaimAt time.Duration
	// releasedBy is when the space that routine snapshots held will be back. It is zero while the disk has some to spare.
	releasedBy time.Duration
}

func (n *Node) reserve() int64 {
	return cmp.Or(n.options.ReserveBytes, max(3*int64(n.options.Memory.Checkpoint), leastReserve))
}

// outOfSpace reports whether the next write to the disk may fail. Something other
// than this node must have taken the reserve.
func (n *Node) outOfSpace() bool { return n.env.Disk.Free() < n.reserve()/8 }

// diskSpare leaves room to compact the largest replica, which takes its size again for
// a moment, and for the garbage that gathers until that is worth it.
func (n *Node) diskSpare() int64 {
	return n.env.Disk.Free() - n.reserve() - n.space.largest - n.space.used/disk.RowsPerGarbage
}

// chokes reports whether one more write of any kind but a removal could leave too little to merge the largest
// replica. Garbage could then only grow. What is left is for the removals, and for the writes that are under way.
func (n *Node) chokes(already bool) bool {
	left := n.env.Disk.Free() - n.space.largest - n.host.Unstored()
	return left < n.reserve()/3 || (already && left < n.reserve()/2)
}

// spare returns how many bytes the replicas may grow by before the machine is full.
func (n *Node) spare() int64 {
	if capacity := n.roster.Self().Capacity; capacity > 0 {
		return min(n.diskSpare(), capacity-capacity/slacksInCapacity-n.space.used)
	}
	return n.diskSpare()
}

// margin lies between being full and taking no more snapshots, so that no snapshot stops writes.
func (n *Node) margin() int64 { return max(n.space.used+n.spare(), 0) / marginsInSpace }

// limit returns how many bytes of replicas the node would hold in all.
func (n *Node) limit() int64 { return n.space.used + n.spare() - n.margin() }

// room returns how many bytes of snapshots the node would take now. They may be of one
// replica, and what that has beyond the largest so far counts twice.
func (n *Node) room() int64 {
	return min(n.limit()-n.space.used, (n.diskSpare()-n.margin()+n.space.largest)/2)
}

// awaitsRelease reports whether a disk that has just run short may recover. A snapshot holds on to tables
// that compaction has replaced, and one without a deadline is not worth refusing writes for.
func (n *Node) awaitsRelease() bool {
	s := &n.space
	if n.diskSpare() >= 0 {
		s.releasedBy = 0
	} else if s.releasedBy == 0 {
		if s.releasedBy = n.now.Mono; n.env.EndRoutineSends != nil && n.env.EndRoutineSends() {
			s.releasedBy += releaseTime
		}
	}
	return n.now.Mono < s.releasedBy
}

// tickSpace tells the cell when the machine becomes full, and when it no longer is.
func (n *Node) tickSpace() {
	s, wasFull, wasChoked := &n.space, n.roster.Self().Full, n.roster.Self().Choked()
	if n.now.Mono < s.measureAt {
		return
	}
	s.measureAt = n.now.Mono + spaceInterval
	s.used, s.largest = n.host.Sizes()
	n.host.TidyKept(n.diskSpare() < n.margin())
	n.host.SetRoom(n.diskSpare() - n.margin())
	// Half a margin keeps a machine at the limit from flooding its cell with news.
	full := (!n.awaitsRelease() && n.spare() < 0) || (wasFull && n.spare() < n.margin()/2)
	choked := n.diskSpare() < 0 && n.chokes(wasChoked)
	if full = full || choked; full != wasFull || choked != wasChoked {
		n.env.Log.Warn("space changed", "full", full, "only_removals", choked, "replica_bytes", s.used, "disk_free", n.env.Disk.Free())
		n.roster.Announce(func(m *cluster.Machine) {
			m.Full = full
			m.SetChoked(choked)
		})
	}
	if full && n.now.Mono >= s.reclaimAt {
		s.reclaimAt = n.now.Mono + fullCheckpointInterval
		n.host.CheckpointSoon()
		// The reserve is for dropping replicas, so it is kept for as long as the shards can pass this machine over.
		if n.outOfSpace() && n.env.SpendReserve != nil && n.host.NeedsAiling() {
			n.env.SpendReserve()
		}
	}
}
