package node

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	// spaceInterval is how old the sums over the replicas may be. Writes that are
	// let in meanwhile must fit in the margins below.
	spaceInterval = 10 * time.Millisecond
	// leastReserve has room for the largest write, in the log and as rows.
	leastReserve = 64 << 20
	// A margin is this part of a machine's space. One lies between Capacity and
	// Full, for the writes under way while the news spreads. Another lies between
	// Full and the end of room, so that an arriving copy never stops writes.
	marginsInSpace = 32
	// fullCheckpointInterval is how long a delete's space stays taken on a full machine.
	fullCheckpointInterval = time.Second
)

// space is what the node last found its replicas to take, in bytes.
type space struct {
	used, largest        int64
	measureAt, reclaimAt time.Duration
}

func (n *Node) reserve() int64 {
	return cmp.Or(n.options.ReserveBytes, max(3*int64(n.options.Memory.Checkpoint), leastReserve))
}

// outOfSpace reports whether the next write to the disk may fail. Something other
// than this node must have taken the reserve.
func (n *Node) outOfSpace() bool { return n.env.Disk.Free() < n.reserve()/8 }

// spare returns how many bytes the replicas may grow by before the machine is full.
func (n *Node) spare() int64 {
	// Compacting a replica takes its size again, for a moment.
	spare := n.env.Disk.Free() - n.reserve() - n.space.largest
	if capacity := n.roster.Self().Capacity; capacity > 0 {
		spare = min(spare, capacity-capacity/marginsInSpace-n.space.used)
	}
	return spare
}

func (n *Node) margin() int64 { return max(n.space.used+n.spare(), 0) / marginsInSpace }

// room returns how many more bytes of replicas the node would take as copies.
func (n *Node) room() int64 { return n.spare() - n.margin() }

// tickSpace tells the cell when the machine becomes full, and when it no longer is.
func (n *Node) tickSpace() {
	s, wasFull := &n.space, n.roster.Self().Full
	if n.now.Mono < s.measureAt {
		return
	}
	s.measureAt = n.now.Mono + spaceInterval
	s.used, s.largest = n.host.Sizes()
	// Half a margin keeps a machine at the limit from flooding its cell with news.
	full := n.spare() < 0 || (wasFull && n.spare() < n.margin()/2)
	if full != wasFull {
		n.env.Log.Warn("space changed", "full", full, "replica_bytes", s.used, "disk_free", n.env.Disk.Free())
		n.roster.Announce(func(m *cluster.Machine) { m.Full = full })
	}
	if full && n.now.Mono >= s.reclaimAt {
		s.reclaimAt = n.now.Mono + fullCheckpointInterval
		n.host.CheckpointSoon()
	}
}
