package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The old voters alone commit a joint configuration, and from then on nothing commits without a majority of the
// new ones. If those have died and are not yet silent, the shard is lost. So they must answer first.

// muster is a joint configuration that is chosen, and waits for its new voters to confirm a round of ReadIndex.
type muster struct {
	next         cluster.Config
	round        uint64
	began, asked time.Duration
}

func (l *leader) beginMuster(next cluster.Config) {
	l.rounds.Begin()
	l.muster = &muster{next: next, round: l.rounds.Latest(), began: l.r.now()}
	if l.concludeMuster(); l.muster != nil {
		l.callMuster()
		l.r.wake()
	}
}

// absent reports whether a follower is a new voter that has yet to answer.
func (m *muster) absent(f *follower) bool {
	member := m.next.Member(f.id)
	return member != nil && member.Role&cluster.Incoming != 0 && f.confirmed < m.round
}

func (l *leader) callMuster() {
	l.muster.asked = l.r.now()
	for i := range l.followers {
		if f := &l.followers[i]; f.id != l.r.ID() && f.able() && l.muster.absent(f) {
			l.send(f, wire.ReadIndex, l.rounds.Latest())
		}
	}
}

// mustered reports whether a majority of the new voters is able, not counting the absent unless they may yet answer.
func (l *leader) mustered(hopeful bool) bool {
	next, count := &l.muster.next, 0
	for _, m := range next.Members {
		if f := l.follower(m.ID); m.Role&cluster.Incoming != 0 && f.able() && (hopeful || f.id == l.r.ID() || !l.muster.absent(f)) {
			count++
		}
	}
	return 2*count > next.Voters(cluster.Incoming)
}

func (l *leader) concludeMuster() {
	if m := l.muster; m != nil && l.transfer.stage == 0 && l.mustered(false) {
		l.muster = nil
		l.appendConfig(m.next)
	}
}

// tickMuster asks again, or gives the step up. The next review or order chooses afresh.
func (l *leader) tickMuster() {
	switch m := l.muster; {
	case m == nil:
	case l.transfer.stage != 0 || !l.mustered(true) || l.r.now()-m.began >= max(stuckAfter, l.r.suspicionTimeout()):
		l.muster = nil
		l.reconsider()
	case l.r.now()-m.asked >= l.r.suspicionTimeout()/3:
		l.callMuster()
		for i := range l.followers {
			if f := &l.followers[i]; f.able() && m.absent(f) {
				l.r.host.Roster.Check(f.peer.ID)
			}
		}
	}
}

// Mustering returns the configuration that the replica has chosen as leader and not yet proposed, or nil.
func (r *Replica) Mustering() *cluster.Config {
	if r.leader == nil || r.leader.muster == nil {
		return nil
	}
	return &r.leader.muster.next
}
