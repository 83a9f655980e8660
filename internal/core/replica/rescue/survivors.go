package rescue

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// If three voters are doomed, they can make a write durable that dies with them. So it is then answered, and shown to
// readers, only once a survivor has it too: a member that outlasts them. The same goes for each later deadline, since
// a survivor may be doomed itself.
//
// Survivors that are still fetching their snapshots each pledge the write instead (pledge.go). That takes their links
// from the copies. So writers may be ahead of the best snapshot by an amount that shrinks with the time left, to nothing
// when parking is due. No rate need be known.

const (
	// With leadTime left, writers may be ahead by this share of the shard, or by leastLead bytes in a small one.
	leadsInAll = 16
	leastLead  = 64 << 10
)

// InWave reports whether three voters are doomed.
func (l *Leader) InWave() bool { return l.thirdDeadline() != roster.NoDeadline }

// thirdDeadline returns when all the voters that have saved some write may be gone, or roster.NoDeadline.
func (l *Leader) thirdDeadline() cluster.Millis {
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range l.followers.Followers {
		f := &l.followers.Followers[i]
		if f.Peer != nil && f.Peer.Doomed() && (f.Able() || f.Match > l.kept) && l.config.Members[i].Role&cluster.Incoming != 0 {
			deadlines = append(deadlines, l.node.deadline(f.Peer))
		}
	}
	if len(deadlines) < cluster.SavePools {
		return roster.NoDeadline
	}
	slices.Sort(deadlines)
	return deadlines[cluster.SavePools-1]
}

// AmongThreeDoomed reports whether the replica is one of three voters that could
// commit what no survivor has. It must not answer quorum reads then.
func (s *Shard) AmongThreeDoomed() bool {
	return s.node.self().Doomed() && bits.OnesCount(uint(s.config.Select(func(m *cluster.Member) bool {
		return m.Role == cluster.Voter && s.node.KnowsDoomed(m.Node)
	}))) >= cluster.SavePools
}

// survivors is what a leader knows of the members that outlast a deadline.
type survivors struct {
	due cluster.Millis
	// Following members take the log, and copying ones are fetching a snapshot.
	following, copying cluster.MemberSet
	// away means that a survivor is silent, or was dropped for that. It may be restarting, or have a full link.
	away bool
	// durable is the most of the log that a survivor has, and coming the most that one has or is fetching.
	durable, coming uint64
	// pledged is the least that a copying member will have.
	pledged uint64
}

// firstPeril returns the first deadline that may take all who have some unanswered write, or roster.NoDeadline.
// The voters that saved it may have been demoted since, or the shard sealed. The write is no safer for that.
func (l *Leader) firstPeril() cluster.Millis {
	switch {
	case l.config.Sealed && l.kept < l.config.Owed:
		return l.node.deadline(l.node.self())
	case l.peril != 0:
		return min(l.peril, l.thirdDeadline())
	}
	return l.thirdDeadline()
}

// allSurvivors yields the survivors of that deadline, and of each later one.
func (l *Leader) allSurvivors() iter.Seq[survivors] {
	return func(yield func(survivors) bool) {
		for due := l.firstPeril(); due != roster.NoDeadline; {
			s, next := l.survivorsPast(due)
			if !yield(s) {
				return
			}
			due = next
		}
	}
}

// survivorsPast also returns the first deadline among the survivors.
func (l *Leader) survivorsPast(due cluster.Millis) (s survivors, next cluster.Millis) {
	s = survivors{due: due, away: l.absenteeOutlasts(due), pledged: math.MaxUint64}
	next = roster.NoDeadline
	for i := range l.followers.Followers {
		f := &l.followers.Followers[i]
		if f.Refuses() || !l.node.diskOutlasts(f.Peer, due) {
			continue
		}
		has := max(f.Match, f.Admission.Claimed)
		s.durable = max(s.durable, has)
		next = min(next, l.node.deadline(f.Peer))
		switch {
		case !f.Storing():
			s.away = true
		case f.Move.Fetching():
			s.copying = s.copying.With(i)
			s.coming = max(s.coming, f.Pledge.Least)
			s.pledged = min(s.pledged, f.Pledge.Reach)
		default:
			s.following = s.following.With(i)
			s.coming = max(s.coming, has)
		}
	}
	return s, next
}

// FollowingSurvivors returns the members whose acknowledgements answers may wait for.
func (l *Leader) FollowingSurvivors() (set cluster.MemberSet) {
	for s := range l.allSurvivors() {
		set |= s.following
	}
	return set
}

// AwaitedCopies returns the members whose pledges answers wait for.
func (l *Leader) AwaitedCopies() (set cluster.MemberSet) {
	for s := range l.allSurvivors() {
		if s.following == 0 {
			set |= s.copying
		}
	}
	return set
}

// diskOutlasts reports whether a recovery may find a machine's disk after a deadline, however the machine is now.
// A machine that this node has not heard of, p == nil, may well stay: a configuration can arrive before its members' records.
func (n *Node) diskOutlasts(p *roster.Peer, due cluster.Millis) bool {
	if p == nil {
		return true
	}
	return !p.Fenced && n.deadline(p) > due.Add(roster.ParkAhead)
}

func (s *survivors) timeLeft(n *Node) time.Duration {
	return max(s.due.Sub(n.time)-roster.ParkAhead, 0)
}

// missed reports whether the shard may have to count on the return of the survivors that are away.
// A copy that is on its way may never end, so it does not make up for them.
func (s *survivors) missed() bool { return s.away && s.following == 0 }

// hold returns how much of the log is sure to be found, if any copy outlasts the deadline.
func (s *survivors) hold() uint64 {
	if s.following != 0 || s.missed() {
		return s.durable
	}
	return max(s.durable, s.pledged)
}

// Kept returns how much of the log clients may hear of.
func (l *Leader) Kept() uint64 { return l.kept }

// AdvanceKept finds how much of the saved log may be answered. A sealed shard's later entries hold no write.
func (l *Leader) AdvanceKept(saved uint64) {
	if l.kept >= saved {
		return
	}
	kept, peril := saved, roster.NoDeadline
	for s := range l.allSurvivors() {
		if !l.config.Sealed || s.hold() < l.config.Owed {
			kept = min(kept, s.hold())
		}
		peril = min(peril, s.due)
	}
	l.kept = max(l.kept, kept)
	l.peril = 0
	if l.kept < saved {
		l.peril = peril
	}
}

// Complete writes into a configuration that is about to be proposed what later
// leaders must know: its absentees, and the writes that a sealed shard still owes a survivor.
func (l *Leader) Complete(next *cluster.Config) {
	next.Absent = l.absenteesAfter(next)
	if next.Sealed && !l.config.Sealed {
		next.Owed = l.term.LastWrite()
	}
	if !next.Sealed || l.kept >= next.Owed {
		next.Owed = 0
	}
}

// ShortenCatchUps tells each survivor that lacks more log than the shard is worth to fetch the shard instead.
// It is sent no entries meanwhile, which would keep its link full, and is only asked whether it has got there.
// But a copy may be slow whatever its size. So a survivor that has just had a copy goes on with the log too,
// if no write depends on it.
func (l *Leader) ShortenCatchUps() {
	due := l.thirdDeadline()
	if due == roster.NoDeadline {
		return
	}
	n, shard := l.node, l.shard
	self, applied := shard.group.Self(), shard.log.Applied()
	for i := range l.followers.Followers {
		f := &l.followers.Followers[i]
		has := max(f.Match, shard.prev())
		if f.ID == self || !f.Present() || f.Move.Fetching() || n.deadline(f.Peer) <= due.Add(roster.ParkAhead) ||
			int64(shard.log.AllBytes(has, applied)) <= 2*max(shard.bytes(), leastLead) {
			continue
		}
		half := (has + applied) / 2
		s, _ := l.survivorsPast(due)
		races := f.Move.Restoring() && s.durable >= l.kept
		if !races {
			l.followers.Pause(f, n.now+pauseFor, half)
		}
		n.out.Control(f.Peer.Contact(), &wire.Fetch{
			Shard: shard.id, Depth: l.config.Depth, Skipped: l.config.Skipped, Replica: f.ID, Leader: self,
			MinIndex: half, Bytes: shard.bytes(), Urgency: wire.Urgency{Deadline: due}, Sources: []cluster.NodeID{n.self().ID},
		})
	}
}

// HoldsWrites reports whether new writes must wait, for the survivors or for a salvage.
func (l *Leader) HoldsWrites() bool {
	if !l.followers.AnyDoomed() {
		return false
	}
	for s := range l.allSurvivors() {
		if l.outruns(&s) {
			return true
		}
	}
	return l.Carried()
}

// outruns reports whether writers are as far ahead of some survivors as they may be.
func (l *Leader) outruns(s *survivors) bool {
	if s.missed() || s.following|s.copying == 0 {
		return s.missed()
	}
	flowing := l.followers.Members(func(f *replication.Follower) bool { return l.pledgeFlows(&f.Pledge) })
	if s.following == 0 && s.copying&^flowing != 0 {
		return true
	}
	shard := l.shard
	lead := float64(max(shard.bytes()/leadsInAll, leastLead)) * s.timeLeft(l.node).Seconds() / leadTime.Seconds()
	return !s.following.Has(l.followers.Position(shard.group.Self())) && float64(shard.log.AllBytes(s.coming, shard.log.Applied())) >= lead
}
