package replica

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

func (l *leader) proposeEmpty() {
	l.serving.ProposeBatch()
	l.noteProposal(l.r.raft.Propose(nil), 0)
}

func (l *leader) noteProposal(err error, bytes int) {
	if err != nil {
		// Later writes were evaluated on top of this one, so it cannot be skipped.
		panic(fmt.Sprintf("shard %d: the leader's proposal was dropped: %v", l.r.shard, err))
	}
	if l.r.Applied() == l.last {
		l.progressed = l.r.now()
	}
	l.last++
	l.serving.Proposed(l.last)
	l.replication.OnProposed(entry.Overhead + bytes)
	l.r.touch()
	l.r.doze()
}

// answerSaved is the gate on every acknowledgement. Raft's commit is not
// enough: a small or changing configuration commits on two disks, or one.
// A doubtful member does not count, since its match may be an earlier incarnation's.
func (l *leader) answerSaved() {
	if !l.serving.Opened() {
		return
	}
	applied := l.r.Applied()
	if l.config().Sealed {
		l.saved = applied // every write was saved before parking, and none came since
	}
	for i := 0; i < len(l.replication.Followers) && l.saved < applied; i++ {
		index := min(l.replication.Followers[i].Match, applied)
		if index > l.saved && l.config().Saves(l.members(func(f *follower) bool { return f.Match >= index && !f.Admission.Pending() })) {
			l.saved = index
			if l.config().Joint() {
				l.reconsider() // a transfer may have waited for the new voters
			}
		}
	}
	l.rescue.AdvanceKept(l.saved)
	l.serving.Saved(l.rescue.Kept())
}
