package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Any restart may bring an old disk, which looks valid from inside. So a
// replica starts in doubt, and marks its messages with a number drawn for this
// start. It follows a leader as usual, but counts in no quorum.
//
// A leader that sees a new doubt appends an entry, the barrier. Once that has
// committed without the replica, no candidate can still win with a vote that the
// replica has forgotten. Once the replica holds the barrier, it holds all that it
// ever acknowledged and that still matters. Then the leader admits it.
//
// Where too many have restarted for that, doubtful replicas do count, less one:
// every quorum must stand even if one of them has an old disk. Blank replicas,
// which are known to have forgotten, never count.

// coldAfter is how long doubtful replicas wait for sure ones before they count,
// unless every voter is present.
const coldAfter = 500 * time.Millisecond

// ballot holds a campaign's doubtful votes until they are enough.
type ballot struct {
	kind     wire.ShardKind
	term     uint64
	sure     []cluster.ReplicaID
	doubtful []wire.ShardMessage
	// yielded means that a rival should win instead.
	yielded bool
	// cold means that doubtful votes were counted.
	cold bool
}

func (r *Replica) onVoteReply(m *wire.ShardMessage) {
	b := &r.election.ballot
	current := m.Term == r.Term()+1
	if m.Kind == wire.VoteReply {
		current = m.Term == r.Term()
	}
	if m.Reject || m.Term > r.Term()+1 {
		r.step(toRaft(m))
		return
	}
	if !current || r.leader != nil || (b.yielded && m.Kind == wire.PreVoteReply) {
		return
	}
	if b.kind != m.Kind || b.term != m.Term {
		if m.Kind == wire.PreVoteReply && b.kind == wire.VoteReply {
			return
		}
		*b = ballot{kind: m.Kind, term: m.Term}
	}
	if m.Doubt == 0 {
		b.sure = append(b.sure, m.From)
		r.step(toRaft(m))
	} else if m.Doubt&blankBit == 0 {
		b.doubtful = append(b.doubtful, *m)
	}
	config := &r.state.Config
	sure := config.Select(func(v *cluster.Member) bool { return slices.Contains(b.sure, v.ID) })
	doubtful := config.Select(func(v *cluster.Member) bool {
		return slices.ContainsFunc(b.doubtful, func(vote wire.ShardMessage) bool { return vote.From == v.ID })
	})
	if !config.Quorum(sure) && coldQuorum(config, sure, doubtful, r.now()-r.election.since >= coldAfter) {
		b.cold = true
		for i := range b.doubtful {
			r.step(toRaft(&b.doubtful[i]))
		}
		b.doubtful = nil
	}
}

func coldQuorum(c *cluster.Config, sure, doubtful cluster.MemberSet, waited bool) bool {
	return (waited || c.Unanimous(sure|doubtful)) && c.QuorumDespiteOne(sure, doubtful)
}

// trial is a leader's record of a follower's doubt.
type trial struct {
	doubt uint64
	since time.Duration
	// barrier is zero until the entry is proposed. Claimed is what the follower has acknowledged.
	barrier, claimed uint64
	admitted         bool
}

// pending reports whether the follower is still in doubt.
func (t *trial) pending() bool { return t.doubt != 0 && !t.admitted }

// noteDoubt takes in the mark on a follower's message, and reports whether the message counts.
func (l *leader) noteDoubt(f *follower, doubt uint64) bool {
	switch {
	case doubt == f.trial.doubt && !f.trial.admitted:
	case doubt == f.trial.doubt:
		l.sendAdmit(f)
	default:
		f.trial = trial{doubt: doubt, since: l.r.now()}
		l.wantBarrier = l.wantBarrier || doubt != 0
		l.reconsider()
	}
	return !f.trial.pending()
}

// proposeBarrier appends one entry for all the doubts that have none.
func (l *leader) proposeBarrier() {
	l.wantBarrier = false
	l.proposeEmpty()
	for i := range l.followers {
		if t := &l.followers[i].trial; t.doubt != 0 && t.barrier == 0 {
			t.barrier = l.last
		}
	}
}

// admit ends the doubts that the barriers have settled.
func (l *leader) admit() {
	for i := range l.followers {
		f := &l.followers[i]
		if t := &f.trial; t.pending() && t.barrier != 0 && t.claimed >= t.barrier && l.barrierHolds(t) {
			t.admitted = true
			l.acknowledge(f, t.claimed)
			l.sendAdmit(f)
			l.reconsider()
		}
	}
}

func (l *leader) barrierHolds(t *trial) bool {
	if l.r.state.Hard.Commit >= t.barrier {
		return true
	}
	sure := l.members(func(f *follower) bool { return f.match >= t.barrier })
	doubtful := l.members(func(f *follower) bool { return f.trial.claimed >= t.barrier && f.trial.doubt&blankBit == 0 })
	return coldQuorum(l.config(), sure, doubtful, l.cold || l.r.now()-t.since >= coldAfter)
}

func (l *leader) sendAdmit(f *follower) {
	if f.id == l.r.ID() {
		l.r.onAdmit(f.trial.doubt)
	} else {
		l.send(f, wire.Admit, f.trial.doubt)
	}
}

func (r *Replica) onAdmit(doubt uint64) {
	switch {
	case doubt != r.doubt || doubt == 0:
	case doubt&blankBit == 0:
		r.endDoubt()
	case r.state.Life&blankBit != 0:
		// Were it promoted first, a power loss could leave a voter that may never vote.
		r.state.Life &^= blankBit
		r.changed = true
		r.writeRecord(nil)
		r.afterSync = append(r.afterSync, deferred{batch: r.lastBatch})
	}
}

func (r *Replica) endDoubt() {
	r.doubt = 0
	if l := r.leader; l != nil {
		l.noteDoubt(l.follower(r.ID()), 0)
	} else {
		r.send(&wire.ShardMessage{Kind: wire.HeartbeatReply, To: r.election.lead, Term: r.Term()})
	}
}
