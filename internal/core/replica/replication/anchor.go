package replication

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A member that is away stays, as the standby, for as long as the planner expects it back. Every replica keeps the log
// that it has missed, so a reboot costs what was written, and not what the machine holds. An anchor needs that most:
// it may be all that a shard has left a minute later, with no time to copy it.

// smallShard is the size in bytes below which a shard is no reason to keep less log for a member that is away.
const smallShard = 64 << 10

// IsAnchor reports whether a member is on an on-demand machine that is to stay, and no other such member has caught up.
func (l *Leader) IsAnchor(f *Follower) bool {
	stays := func(f *Follower) bool { return f.Peer != nil && f.Peer.OnDemand && !f.Peer.Departing() }
	return stays(f) && l.Members(func(other *Follower) bool { return other != f && stays(other) && l.CaughtUp(other) }) == 0
}

// expectedBack is false of a member whose machine is departing, or has gone with most of its pool and without a word.
func (l *Leader) expectedBack(f *Follower) bool {
	p := f.Peer
	return p != nil && !p.Departing() && (f.Storing() || p.OnDemand || p.Stopping() || !l.node.poolIsSilent(p.Pool))
}

func (n *Node) poolIsSilent(pool cluster.PoolID) bool {
	size, silent := 0, 0
	for _, p := range n.roster.Peers() {
		if p.Pool != pool || p.Gone {
			continue
		}
		size++
		if p.Silent() {
			silent++
		}
	}
	return cluster.MostOfPool(silent, size)
}

// missed returns the index after which the log is kept for a member, from when it goes away until it keeps up again.
// It is zero for a member that is not expected back, and once a snapshot is the shorter way, or the disk has no room.
func (l *Leader) missed(f *Follower, log *Extent) uint64 {
	if (f.Storing() && (log.KeepFrom == 0 || l.keepsUp(f))) || !l.expectedBack(f) {
		return 0
	}
	from := cmp.Or(f.Match, log.KeepFrom, log.Floor) // a new leader has only the last one's word
	if from < log.Prev || int64(log.SpooledBytes) > 2*max(log.ShardBytes, smallShard) || l.node.Cramped {
		return 0
	}
	return from
}
