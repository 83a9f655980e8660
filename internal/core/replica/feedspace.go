package replica

// backlogShare is the part of a node's space that unshipped changes may take. It holds an hour of the main job's.
const backlogShare = 10

// boundBacklog keeps the feed from filling the node, or slowing its rescue. While its replicas keep too many changes,
// the shards that it leads drop theirs, the largest first. A backlog below the node's average is not what fills it, and stays.
func (h *Host) boundBacklog() {
	var backlog, used, count int64
	var largest *Replica
	for _, r := range h.ordered {
		bytes := r.state.Ledger.FeedBytes()
		backlog, used, count = backlog+bytes, used+r.state.Ledger.Bytes, count+1
		if r.leader != nil && bytes > 0 && (largest == nil || bytes > largest.state.Ledger.FeedBytes()) {
			largest = r
		}
	}
	if largest == nil {
		return
	}
	space := used + h.Disk.Free()
	if capacity := h.self().Capacity; capacity != 0 {
		space = min(space, capacity)
	}
	if backlog > space/backlogShare && largest.state.Ledger.FeedBytes() >= backlog/count {
		largest.leader.serving.DropBacklog("unshipped changes take a tenth of this node's space")
	}
}
