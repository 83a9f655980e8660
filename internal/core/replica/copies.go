package replica

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/rescue"
)

// This file is what a node asks about salvaged and spare copies. Package rescue makes them.

// Homeless reports whether no machine will take a replica, and whether a leader can be expected to move it.
func Homeless(r *Replica) (homeless, led bool) { return r.rescue.Homeless() > 0, r.rescue.Led() }

// SpareOf returns the node that is to have a replica's spare copy, or zero, and whether one is sought.
func SpareOf(r *Replica) (node cluster.NodeID, seeking bool) { return r.rescue.Spare() }

// KnowsDoomed reports whether the replica's node has heard of a machine's notice.
func (r *Replica) KnowsDoomed(node cluster.NodeID) bool { return r.host.rescues.KnowsDoomed(node) }

// Covers reports whether a replica makes a salvaged copy needless, or soon will.
// A refusal would turn the sender to another machine. So a replica that is still being stored passes for now,
// and so does a member that is ordered to be the spare: it has been dropped, and becomes the spare once it hears that.
func Covers(h *Host, order *wire.Fetch) bool {
	r := h.replicas[order.Shard]
	if r == nil {
		return false
	}
	unaware := r.parting == nil && !r.state.Config.Removed(r.ID())
	if r.phase == storing || (rescue.OrdersSpare(order) && unaware && r.rescue.MayBecomeSpare()) {
		return true
	}
	return (!r.log.end().Before(order.End) || r.rescue.FollowsLeader(order)) && !r.Unreadable()
}

// SpareBytes returns the bytes in a host's spare copies. A replica without a leader is always awake.
func SpareBytes(h *Host) (bytes int64) {
	for _, r := range h.awake {
		if r.rescue.IsSpare() {
			bytes += r.StoredBytes()
		}
	}
	return bytes
}

// DropSpares deletes spare copies until some bytes are freed, or none is left.
func DropSpares(h *Host, bytes int64) {
	for _, r := range h.awake {
		if bytes > 0 && r.rescue.IsSpare() {
			bytes -= r.StoredBytes()
			h.drop(r)
		}
	}
}
