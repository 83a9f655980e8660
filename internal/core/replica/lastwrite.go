package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Clones of all of a shard's disks may elect a leader, whose log lacks the writes that the originals saved later.
// This file lets an original see that, by its last write alone: see cluster.Election.

func holdsWrites(e *raftpb.Entry) bool {
	return len(e.Data) > 0 && !entry.IsConfig(e) && !entry.IsAdmission(e)
}

// noteLastWrite is for each entry that is applied. A state that has the field was written in Format8, which is never undone.
func noteLastWrite(r *Replica, e *raftpb.Entry) {
	if holdsWrites(e) && (r.host.Format >= cluster.Format8 || r.state.LastWrite != 0) {
		r.state.LastWrite, r.state.LastWriteTerm = e.GetIndex(), e.GetTerm()
	}
}

// lastWrite returns the place of a replica's last write, committed or not. It is zero if that is unknown.
func lastWrite(r *Replica) wire.LogEnd {
	for _, e := range slices.Backward(r.log.after(r.Applied())) {
		if holdsWrites(e) {
			return wire.LogEnd{Term: e.GetTerm(), Index: e.GetIndex()}
		}
	}
	return wire.LogEnd{Term: r.state.LastWriteTerm, Index: r.state.LastWrite}
}

// writesEnd returns an entry after which a replica has no write.
func writesEnd(r *Replica) wire.LogEnd {
	last := lastWrite(r)
	if last.Index == 0 {
		return wire.LogEnd{Term: r.state.AppliedTerm, Index: r.Applied()}
	}
	return last
}

// nameLastWrite completes a vote.
func nameLastWrite(r *Replica, vote *wire.ShardMessage) {
	if r.host.Format >= cluster.Format8 {
		end := writesEnd(r)
		vote.LogTerm, vote.Index = end.Term, end.Index
	}
}

// recordElection has a new leader that owes a revival hold all writes until it has listed that, with the record of its election.
func recordElection(l *leader) {
	if !l.r.outset.unlisted || l.r.host.Format < cluster.Format8 || l.config().Parked() {
		return
	}
	end := writesEnd(l.r)
	record := cluster.Election{WriteTerm: end.Term, WriteIndex: end.Index, Term: l.term}
	l.elected = record.WithVoters(l.config(), l.r.election.VotersUpTo(end))
}

// completeElection returns the record for a revival. Its voters must be a majority, so that they include a holder of every saved write.
// If the votes left too few, it adds the members that have since taken the leader's log, and so have no later write either.
func completeElection(l *leader) cluster.Election {
	voters := l.members(func(f *follower) bool { return l.elected.Lists(f.ID) })
	if !l.config().Quorum(voters) {
		voters |= l.members(func(f *follower) bool { return f.Match >= l.first && !f.Admission.Pending() }) & l.config().Voting()
		l.elected = l.elected.WithVoters(l.config(), voters)
	}
	return *l.elected
}

// releaseWrites follows each configuration that a leader applies. A parked shard lists no revival, and saves no write either.
func releaseWrites(l *leader) {
	if l.elected != nil && (!l.r.outset.unlisted || l.config().Parked()) {
		l.elected = nil
		l.r.serving.RetryHeld()
	}
}

// belies reports whether an election lists a replica, and yet the replica has a later write than its voters had.
func belies(r *Replica, e *cluster.Election) bool {
	return e.Lists(r.ID()) && wire.LogEnd{Term: e.WriteTerm, Index: e.WriteIndex}.Before(lastWrite(r))
}

// beliesLeader reports whether a message is from a leader that a clone of this replica elected, and that has yet to list its revival.
// A replica that has the revival in its log may have the writes that followed it, and so may one that has gone on to a later term.
func beliesLeader(r *Replica, m *wire.ShardMessage) bool {
	return m.Elected != nil && m.Term >= r.Term() && belies(r, m.Elected) && !hasElection(r, m.Elected)
}

// beliesRevival reports whether a history has a revival that a replica lacks, and whose leader a clone of that replica elected.
func beliesRevival(r *Replica, other cluster.History) bool {
	own := r.state.Config.History()
	return !own.RecoveredApart(other) && slices.ContainsFunc(other.Revivals, func(revival cluster.Revival) bool {
		return revival.Shard == r.shard && revival.From >= own.Version && belies(r, &revival.Election) && !hasElection(r, &revival.Election)
	})
}

// hasElection reports whether a replica's own history lists an election, if only in its log.
func hasElection(r *Replica, e *cluster.Election) bool {
	return slices.ContainsFunc(append(r.laterConfigs(), r.state.Config), func(c cluster.Config) bool {
		return slices.ContainsFunc(c.Revivals, func(revival cluster.Revival) bool { return revival.Election == *e })
	})
}
