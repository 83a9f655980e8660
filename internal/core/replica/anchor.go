package replica

import "cmp"

// An anchor that is away may be all that a shard has left a minute later, with no time to copy it.
// So it stays a member, as the standby, and every replica keeps the log that it has missed.

// anchors reports whether a member is on an on-demand machine that is to stay, and no other such member has caught up.
func anchors(l *leader, f *follower) bool {
	stays := func(f *follower) bool { return f.peer != nil && f.peer.OnDemand && !f.peer.Departing() }
	return stays(f) && l.members(func(other *follower) bool { return other != f && stays(other) && l.caughtUp(other) }) == 0
}

// missedByAnchor returns the index after which the log is kept for a member, from when it goes away until it keeps up
// again. It is zero for one that is no anchor, and once a snapshot is the shorter way, or the disk has no room.
func missedByAnchor(l *leader, f *follower) uint64 {
	log := &l.r.log
	if !anchors(l, f) || (f.storing() && (log.keepFrom == 0 || l.keepsUp(f))) {
		return 0
	}
	from := cmp.Or(f.match, log.keepFrom, log.floor.index) // a new leader has only the last one's word
	if from < log.prevIndex || int64(log.spilledBytes) > 2*max(l.r.state.Ledger.Bytes, leastLead) || l.r.host.cramped {
		return 0
	}
	return from
}
