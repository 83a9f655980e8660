package replica

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

const (
	// A node that holds few keys may keep as many changes as its link sends in backlogSendTime, a third of the shortest notice.
	backlogSendTime = 10 * time.Second
	// usualLinkRate stands for one that is not stated. It is 1 Gbit/s.
	usualLinkRate = 125_000_000
	// mostLeastBacklog bounds that allowance. It has room for two hours of the main job's changes.
	mostLeastBacklog = 4 << 30
)

// backlogLimit returns the bytes of unshipped changes that a node may hold. They take its space, and must be copied with its keys.
func backlogLimit(space, keyBytes, linkRate int64) int64 {
	sent := cmp.Or(linkRate, usualLinkRate) * int64(backlogSendTime/time.Second)
	return min(space/10, max(keyBytes/4, min(sent, mostLeastBacklog)))
}

// feedTally sums up some replicas' unshipped changes, and all their bytes. Largest is the leader with the most changes.
type feedTally struct {
	backlog, used, count int64
	largest              *Replica
}

func (t *feedTally) add(r *Replica) {
	bytes := r.state.Ledger.FeedBytes()
	t.backlog += bytes
	t.used += r.state.Ledger.Bytes
	t.count++
	if r.leader != nil && bytes > 0 && (t.largest == nil || bytes > t.largest.state.Ledger.FeedBytes()) {
		t.largest = r
	}
}

// boundBacklog keeps the feed from filling the node, or slowing its rescue. While its replicas keep too many changes,
// the shards that it leads drop theirs, the largest first. A backlog below the node's average is not what fills it, and stays.
func (h *Host) boundBacklog(t *feedTally) {
	largest := t.largest
	if largest == nil || largest.leader == nil {
		return
	}
	stored, _ := h.Sizes()
	space := stored + h.Disk.Free()
	if capacity := h.self().Capacity; capacity != 0 {
		space = min(space, capacity)
	}
	if t.backlog > backlogLimit(space, t.used-t.backlog, h.self().LinkRate) && largest.state.Ledger.FeedBytes() >= t.backlog/t.count {
		largest.leader.serving.DropBacklog("this node holds too many unshipped changes")
	}
}

// tendBacklog gives up the late changes of a shard that a wave may take whole, if they may keep its copies from
// finding room, or from arriving in time. A gap in the feed costs less than the shard.
func (r *Replica) tendBacklog() {
	late := r.serving.ShipperIsLate()
	if r.leader == nil || !late || !r.rescue.Imperilled() || r.host.rescues.ShuttingDown() {
		return
	}
	changes, keys := r.state.Ledger.FeedBytes(), r.state.Ledger.KeyBytes()
	takesRoom := changes > max(keys, serve.SmallBacklogBytes)
	takesTime := changes > keys/disk.NegligibleShare && r.rescue.ShortOfTime()
	if takesRoom || takesTime {
		r.leader.serving.DropBacklog("they would hold up the shard's rescue")
	}
}
