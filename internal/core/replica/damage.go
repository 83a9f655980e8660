package replica

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// A damaged replica has stored rows that cannot be read. Its log and its votes are sound, so it
// goes on counting, and only the requests that meet the bad rows are turned away. It is mended in place (mend.go).
//
// Only on a disk that cannot do that, or by an earlier release without room for it, is it deleted,
// once its leader finds that the shard can spare it. It comes back from
// a snapshot, blank. A voter first changes places with the standby, if there is one, so that the shard keeps five votes.

// Unreadable reports whether the disk has found damage in the replica's rows.
func (r *Replica) Unreadable() bool { return r.host.Disk.Damaged(r.span) }

// seekRepair takes a damaged replica's next step. Each upkeep repeats it, so its messages may be lost.
func (r *Replica) seekRepair() {
	if r.phase != running || !r.Unreadable() {
		return
	}
	if l := r.leader; l == nil && r.mendsInPlace() {
		r.readySources()
	} else if l == nil {
		r.send(&wire.ShardMessage{Kind: wire.Damaged, To: r.election.lead, Term: r.Term()})
	} else if f := l.chooseSuccessor(); f != nil && l.mayChange() {
		l.offerLead(f, false)
	}
}

// onDamaged lets a follower delete itself, if it has no vote, or if no standby
// can take its place and the others that are staying can save writes without it.
func (l *leader) onDamaged(f *follower) {
	c := l.config()
	others := l.members(func(other *follower) bool { return other != f && l.caughtUp(other) && !other.peer.Leaving() })
	if c.Voting().Has(l.position(f.id)) && (c.Joint() || l.swapForStandby(f) || !c.Saves(others) || l.r.now() < l.nextDiscard) {
		return
	}
	// By then this one has been found missing, and no longer counts among the others.
	l.nextDiscard = l.r.now() + slowInterval
	l.r.send(&wire.ShardMessage{Kind: wire.Discard, To: f.id, Term: l.term})
	l.send(f, wire.Heartbeat, 0)
}

// swapForStandby reports whether the standby is to take a voter's place, and proposes that if it is ready.
// One that is still being built is worth the wait: the voter's own snapshot would come little sooner.
func (l *leader) swapForStandby(voter *follower) bool {
	i := l.config().Standby()
	if i < 0 || !l.followers[i].storing() || l.followers[i].peer.Leaving() {
		return false
	}
	if _, samePool := membership.Target(l.config(), i); samePool {
		return false
	}
	next, _ := membership.CallUp(l.config(), voter.id, l.conditions())
	if next.Member(voter.id).Role == cluster.Outgoing && l.mayChange() && l.parking == 0 {
		voter.damaged = true
		l.proposeConfig(next)
	}
	return true
}

// discardSwapped acts as soon as a damaged voter has lost its vote, or the planner might give that back.
func (l *leader) discardSwapped() {
	for i := range l.followers {
		if f := &l.followers[i]; f.damaged && !l.config().Voting().Has(i) {
			f.damaged = false
			l.onDamaged(f)
		}
	}
}

func (r *Replica) onDiscard(m *wire.ShardMessage) {
	if m.Term == r.Term() && r.leader == nil && r.Unreadable() && !r.mendsInPlace() {
		r.host.Log.Warn("deleting a damaged replica; a copy from another will replace it", "shard", r.shard)
		r.phase = removed
	}
}
