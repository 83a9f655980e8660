package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Five of a shard's six replicas follow, and nearly all that they hear is routine: their leader adds
// to the end of the log, or says how far it has committed. The library takes some fifty allocations
// for that, in memory that has long left the processor's cache.
//
// So a follower does its routine here, and drops the library's node. All that one knows is the hard
// state, the log, the configuration and the leader, so it can be made again for whatever else comes:
// a vote, a new term, or an append that does not fit. A test runs both ways in lockstep.

// routine is what a follower has taken since the last Work.
type routine struct {
	// entries continue the log. Acknowledge, unless it is zero, is how far that then matches the leader's.
	entries     []*raftpb.Entry
	acknowledge uint64
	commit      uint64
}

// takeRoutine takes a message if it is routine, and otherwise changes nothing.
func (n *Node) takeRoutine(m *wire.ShardMessage) bool {
	if n.busy || n.leads || n.lead == 0 || m.From != n.lead || m.Term != n.hard.Term || n.routine.acknowledge != 0 {
		return false
	}
	_, last := n.log.Bounds()
	commit := n.commit()
	switch {
	case m.Kind == wire.Heartbeat && m.Commit <= last:
		n.routine.commit = max(commit, m.Commit)
	case m.Kind != wire.Append:
		return false
	case m.Index < commit:
		n.routine.acknowledge = commit
	case m.Index > 0 && n.holds(m.Index, m.LogTerm):
		// Logs that agree on an entry agree on all before it, so only the last that both have is compared.
		end := m.Index + uint64(len(m.Entries))
		known := min(end, last) - m.Index
		if known > 0 && !n.holds(m.Index+known, m.Entries[known-1].GetTerm()) {
			return false
		}
		n.routine = routine{entries: m.Entries[known:], acknowledge: end, commit: max(commit, min(m.Commit, end))}
	default:
		return false
	}
	n.raw = nil
	return true
}

func (n *Node) holds(index, term uint64) bool {
	found, ok := n.log.Term(index)
	return ok && found == term
}

// nextRoutine is Next without the library. Entries are applied only once the log has them.
func (n *Node) nextRoutine() (w Work, ok bool) {
	taken := n.routine
	n.routine = routine{}
	w = Work{node: n, Entries: taken.entries, MustSync: len(taken.entries) > 0, acknowledge: taken.acknowledge}
	if taken.commit > n.hard.Commit {
		n.hard.Commit = taken.commit
		w.Hard = n.hard
	}
	if !w.MustSync && n.applied < n.hard.Commit {
		w.Committed = n.log.Entries(n.applied+1, n.hard.Commit+1, n.applyBytes)
		n.applied = w.Committed[len(w.Committed)-1].GetIndex()
	}
	return w, w.MustSync || w.acknowledge != 0 || len(w.Committed) > 0 || n.due != 0 || len(n.outbox) > 0
}

// handOver tells a new library node who leads, and gives it the routine that no Work has had yet.
func (n *Node) handOver() {
	taken, lead := n.routine, n.lead
	n.routine, n.lead = routine{}, 0 // the library reports changes from its start, when it had no leader
	if taken.acknowledge != 0 {
		m := wire.ShardMessage{Kind: wire.Append, From: lead, To: n.id, Term: n.hard.Term, Entries: taken.entries}
		m.Index = taken.acknowledge - uint64(len(taken.entries))
		m.LogTerm, _ = n.log.Term(m.Index)
		n.Step(&m)
	}
	n.Follow(lead, n.hard.Term, taken.commit)
}
