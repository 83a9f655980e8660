package elect

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// VotersUpTo returns the voters that have just elected this replica, and whose votes named no write after some entry.
// It leaves out those that are known to have another disk, which could halt the shard with a write that was never saved.
func (e *Election) VotersUpTo(lastWrite wire.LogEnd) cluster.MemberSet {
	b := &e.candidacy.ballot
	t := e.tally(b)
	voters := (t.Admitted | t.Doubtful&^t.Old) & e.config.Select(func(m *cluster.Member) bool {
		at := b.find(m.ID)
		return at >= 0 && b.votes[at].LogTerm != 0 && !lastWrite.Before(endOf(&b.votes[at]))
	})
	twinned := e.config.Select(func(m *cluster.Member) bool { return e.node.roster.Get(m.Node).MayHaveTwin() })
	if e.config.Quorum(voters &^ twinned) {
		return voters &^ twinned
	}
	return voters
}
