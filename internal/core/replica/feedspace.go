package replica

// leastBacklogLimit has room for two hours of the main job's changes, on a node that holds few keys.
const leastBacklogLimit = 4 << 30

// backlogLimit returns the bytes of unshipped changes that a node may hold. They take its space, and must be copied with its keys.
func backlogLimit(space, keyBytes int64) int64 {
	return min(space/10, max(keyBytes/4, leastBacklogLimit))
}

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
	stored, _ := h.Sizes()
	space := stored + h.Disk.Free()
	if capacity := h.self().Capacity; capacity != 0 {
		space = min(space, capacity)
	}
	if backlog > backlogLimit(space, used-backlog) && largest.state.Ledger.FeedBytes() >= backlog/count {
		largest.leader.serving.DropBacklog("this node holds too many unshipped changes")
	}
}
