package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The old voters alone commit a joint configuration, and from then on nothing commits without a majority of the
// new ones. If those have died and are not yet silent, the shard is lost. So they must answer first.

// muster is a joint configuration that is chosen, and waits for its new voters to confirm a round of ReadIndex.
type muster struct {
	next         cluster.Config
	round, due   uint64
	began, asked time.Duration
}

// ageing follows the end of a leader's log from a distance. The entries up to due have had the time to ride to a lazy member.
type ageing struct {
	due, next uint64
	at        time.Duration
}

func (a *ageing) tick(last uint64, now time.Duration) {
	if now >= a.at {
		*a = ageing{a.next, last, now + 2*wire.RideWait}
	}
}

// needsMuster reports whether a step could commit without a majority of its new voters. One that only
// replaces silent voters cannot, unless they return, and then their successors are there too. After a loss thousands of shards take that step at once.
// One that drops a silent voter has no successor to count on.
func (l *leader) needsMuster(next *cluster.Config) bool {
	demotesLive := slices.ContainsFunc(next.Members, func(m cluster.Member) bool {
		return m.Role == cluster.Outgoing && !l.follower(m.ID).Peer.Silent()
	})
	in, out := next.Voters(cluster.Incoming), next.Voters(cluster.Outgoing)
	return next.Joint() && (demotesLive || in < out || in/2 > out/2)
}

func (l *leader) beginMuster(next cluster.Config) {
	l.rounds.round++
	l.muster = &muster{next: next, round: l.rounds.round, due: l.ageing.due, began: l.r.now()}
	if l.concludeMuster(); l.muster != nil {
		l.callEnough()
		l.r.wake()
	}
}

// absent reports whether a follower is a new voter that has yet to answer, or to acknowledge entries that a lazy one should have by now.
func (m *muster) absent(f *follower) bool {
	member := m.next.Member(f.ID)
	return member != nil && member.Role&cluster.Incoming != 0 && (f.Confirmed < m.round || f.Match < m.due)
}

// callEnough asks a bare majority, if the old voters have one to give.
func (l *leader) callEnough() {
	m := l.muster
	lacking := m.next.Voters(cluster.Incoming)/2 + 1
	if self := l.follower(l.r.ID()); self.Able() && m.absent(self) {
		lacking--
	}
	var chosen []*follower
	for _, i := range l.rounds.askingOrder() {
		if f := &l.replication.Followers[i]; len(chosen) < lacking && l.caughtUp(f) && m.absent(f) && !f.Peer.Suspect(l.r.now()) {
			chosen = append(chosen, f)
		}
	}
	if m.asked = l.r.now(); len(chosen) < lacking {
		l.callAll()
		return
	}
	for _, f := range chosen {
		l.replication.Send(f, wire.ReadIndex, m.round)
	}
}

func (l *leader) callAll() {
	l.muster.asked = l.r.now()
	for i := range l.replication.Followers {
		if f := &l.replication.Followers[i]; f.ID != l.r.ID() && f.Able() && l.muster.absent(f) {
			l.replication.Send(f, wire.ReadIndex, l.rounds.round)
		}
	}
}

// mustered reports whether a majority of the new voters is able, not counting the absent unless they may yet answer.
func (l *leader) mustered(hopeful bool) bool {
	next, count := &l.muster.next, 0
	for _, m := range next.Members {
		if f := l.follower(m.ID); m.Role&cluster.Incoming != 0 && f.Able() && (hopeful || f.ID == l.r.ID() || !l.muster.absent(f)) {
			count++
		}
	}
	return 2*count > next.Voters(cluster.Incoming)
}

func (l *leader) concludeMuster() {
	if m := l.muster; m != nil && !l.transfer.Active() && l.mustered(false) {
		l.muster = nil
		l.appendConfig(m.next)
	}
}

// tickMuster asks again, or gives the step up. The next review or order chooses afresh.
func (l *leader) tickMuster() {
	l.concludeMuster() // one that had answered may have caught up since
	switch m := l.muster; {
	case m == nil:
	case l.transfer.Active() || !l.mustered(true) || l.r.now()-m.began >= max(stuckAfter, l.r.suspicionTimeout()):
		l.muster = nil
		l.reconsider()
	case l.r.now()-m.asked >= l.r.suspicionTimeout()/3:
		l.callAll()
		for i := range l.replication.Followers {
			if f := &l.replication.Followers[i]; f.Able() && m.absent(f) {
				l.r.host.Roster.Check(f.Peer.ID)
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
