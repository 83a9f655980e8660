package replication

import "cmp"

// An anchor that is away may be all that a shard has left a minute later, with no time to copy it.
// So it stays a member, as the standby, and every replica keeps the log that it has missed.

// smallShard is the size in bytes below which a shard is no reason to keep less log for an anchor.
const smallShard = 64 << 10

// IsAnchor reports whether a member is on an on-demand machine that is to stay, and no other such member has caught up.
func (l *Leader) IsAnchor(f *Follower) bool {
	stays := func(f *Follower) bool { return f.Peer != nil && f.Peer.OnDemand && !f.Peer.Departing() }
	return stays(f) && l.Members(func(other *Follower) bool { return other != f && stays(other) && l.CaughtUp(other) }) == 0
}

// missedByAnchor returns the index after which the log is kept for a member, from when it goes away until it keeps up
// again. It is zero for a member that is no anchor, and once a snapshot is the shorter way, or the disk has no room.
func (l *Leader) missedByAnchor(f *Follower, log *Extent) uint64 {
	if !l.IsAnchor(f) || (f.Storing() && (log.KeepFrom == 0 || l.keepsUp(f))) {
		return 0
	}
	from := cmp.Or(f.Match, log.KeepFrom, log.Floor) // a new leader has only the last one's word
	if from < log.Prev || int64(log.SpooledBytes) > 2*max(log.ShardBytes, smallShard) || l.node.Cramped {
		return 0
	}
	return from
}
