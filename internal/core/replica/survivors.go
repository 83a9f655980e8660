package replica

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// If three voters are doomed, they can make a write durable that dies with them. So it is then answered, and shown to
// readers, only once a survivor has it too: a member that outlasts them. The same goes for each later deadline, since a survivor may be doomed itself.
//
// Survivors that are still fetching their snapshots each pledge the write instead (pledge.go). That takes their links from the copies. So writers
// may be ahead of the best snapshot by an amount that shrinks with the time left, to nothing when parking is due. No rate need be known.

const (
	// With leadTime left, they may be ahead by this share of the shard, or by leastLead bytes in a small one.
	leadTime   = 30 * time.Second
	leadsInAll = 16
	leastLead  = 64 << 10
)

// thirdDeadline returns when all the voters that have saved some write may be gone, or noDeadline.
func thirdDeadline(l *leader) cluster.Millis {
	deadlines := make([]cluster.Millis, 0, cluster.MaxMembers)
	for i := range l.replication.Followers {
		if f := &l.replication.Followers[i]; f.Peer != nil && f.Peer.Doomed() && (f.Able() || f.Match > l.kept) && l.config().Members[i].Role&cluster.Incoming != 0 {
			deadlines = append(deadlines, l.r.host.deadline(f.Peer))
		}
	}
	if len(deadlines) < cluster.SavePools {
		return noDeadline
	}
	slices.Sort(deadlines)
	return deadlines[cluster.SavePools-1]
}

// amongThreeDoomed reports whether a replica is one of three voters that could commit what no survivor has. It must not attest then.
func amongThreeDoomed(r *Replica) bool {
	return r.host.self().Doomed() && bits.OnesCount(uint(r.state.Config.Select(func(m *cluster.Member) bool {
		return m.Role == cluster.Voter && r.KnowsDoomed(m.Node)
	}))) >= cluster.SavePools
}

// survivors is what a leader knows of the members that outlast a deadline.
type survivors struct {
	due cluster.Millis
	// Following ones take the log, and copying ones are fetching a snapshot.
	following, copying cluster.MemberSet
	// away means that one is silent, or was dropped for that. It may be restarting, or have a full link.
	away bool
	// durable is the most of the log that one has, and coming the most that one has or is fetching.
	durable, coming uint64
	// pledged is the least that a copying one will have.
	pledged uint64
}

// firstPeril returns the first deadline that may take all who have some unanswered write, or noDeadline.
// Those that saved it may have been demoted since, or the shard sealed. The write is no safer for that.
func firstPeril(l *leader) cluster.Millis {
	switch c := l.config(); {
	case c.Sealed && l.kept < c.Owed:
		return l.r.host.deadline(l.r.host.self())
	case l.peril != 0:
		return min(l.peril, thirdDeadline(l))
	}
	return thirdDeadline(l)
}

// survivorsOf yields those of that deadline, and of each later one.
func survivorsOf(l *leader) iter.Seq[survivors] {
	return func(yield func(survivors) bool) {
		for due := firstPeril(l); due != noDeadline; {
			s, next := survivorsPast(l, due)
			if due = next; !yield(s) {
				return
			}
		}
	}
}

// survivorsPast also returns the first deadline among them.
func survivorsPast(l *leader, due cluster.Millis) (s survivors, next cluster.Millis) {
	h := l.r.host
	s, next = survivors{due: due, away: absenteeOutlasts(l.r, due), pledged: math.MaxUint64}, noDeadline
	for i := range l.replication.Followers {
		f := &l.replication.Followers[i]
		if f.Refuses() || !h.diskOutlasts(f.Peer, due) {
			continue
		}
		has := max(f.Match, f.Admission.Claimed)
		switch s.durable, next = max(s.durable, has), min(next, h.deadline(f.Peer)); {
		case !f.Storing():
			s.away = true
		case f.Move.Fetching():
			s.copying, s.coming, s.pledged = s.copying.With(i), max(s.coming, f.Pledge.Least), min(s.pledged, f.Pledge.Reach)
		default:
			s.following, s.coming = s.following.With(i), max(s.coming, has)
		}
	}
	return s, next
}

// followingSurvivors returns the members whose acknowledgements answers may wait for.
func followingSurvivors(l *leader) (set cluster.MemberSet) {
	for s := range survivorsOf(l) {
		set |= s.following
	}
	return set
}

// awaitedCopies returns those whose pledges they wait for.
func awaitedCopies(l *leader) (set cluster.MemberSet) {
	for s := range survivorsOf(l) {
		if s.following == 0 {
			set |= s.copying
		}
	}
	return set
}

// diskOutlasts reports whether a recovery may find a machine's disk after a deadline, however the machine is now.
// A machine that this node has not heard of, p == nil, may well stay: a configuration can arrive before its members' records.
func (h *Host) diskOutlasts(p *roster.Peer, due cluster.Millis) bool {
	if p == nil {
		return true
	}
	return !p.Fenced && h.deadline(p) > due.Add(parkAhead)
}

// KnowsDoomed reports whether the replica's node has heard of a machine's notice.
func (r *Replica) KnowsDoomed(node cluster.NodeID) bool {
	return r.host.deadline(r.host.Roster.Get(node)) != noDeadline
}

func (s *survivors) timeLeft(h *Host) time.Duration { return max(s.due.Sub(h.time)-parkAhead, 0) }

// missed reports whether the shard may have to count on the return of those that are away.
// A copy that is on its way may never end, so it does not make up for them.
func (s *survivors) missed() bool { return s.away && s.following == 0 }

// hold returns how much of the log is sure to be found, if any copy outlasts the deadline.
func (s *survivors) hold() uint64 {
	if s.following != 0 || s.missed() {
		return s.durable
	}
	return max(s.durable, s.pledged)
}

// advanceKept finds how much of the saved log may be answered. A sealed shard's later entries hold no write.
func advanceKept(l *leader) {
	kept, peril := l.saved, noDeadline
	for s := range survivorsOf(l) {
		if c := l.config(); !c.Sealed || s.hold() < c.Owed {
			kept = min(kept, s.hold())
		}
		peril = min(peril, s.due)
	}
	if l.kept, l.peril = max(l.kept, kept), 0; l.kept < l.saved {
		l.peril = peril
	}
}

// listOwed completes a configuration that is about to be proposed.
func listOwed(l *leader, next *cluster.Config) {
	if next.Sealed && !l.config().Sealed {
		next.Owed = l.serving.LastWrite()
	}
	if !next.Sealed || l.kept >= next.Owed {
		next.Owed = 0
	}
}

// shortenCatchUps tells each survivor that lacks more log than the shard is worth to fetch the shard instead.
// It is sent no entries meanwhile, which would keep its link full, and is only asked whether it has got there.
// But a copy may be slow whatever its size. So one that has just had a copy goes on with the log too, if no write depends on it.
func shortenCatchUps(l *leader) {
	h, log, size := l.r.host, &l.r.log, l.r.state.Ledger.Bytes
	due := thirdDeadline(l)
	for i := 0; i < len(l.replication.Followers) && due != noDeadline; i++ {
		f := &l.replication.Followers[i]
		has := max(f.Match, log.prevIndex)
		if f.ID == l.r.ID() || !f.Present() || f.Move.Fetching() || h.deadline(f.Peer) <= due.Add(parkAhead) ||
			int64(log.bytesAfter(has, l.r.Applied())) <= 2*max(size, leastLead) {
			continue
		}
		half := (has + l.r.Applied()) / 2
		s, _ := survivorsPast(l, due)
		if races := f.Move.Restoring() && s.durable >= l.kept; !races {
			l.replication.Pause(f, h.now+3*lazyInterval, half)
		}
		h.Out.Control(f.Peer.Contact(), &wire.Fetch{
			Shard: l.r.shard, Depth: l.config().Depth, Replica: f.ID, Leader: l.r.ID(), MinIndex: half, Bytes: size, Skipped: l.config().Skipped,
			Urgency: wire.Urgency{Deadline: due}, Sources: []cluster.NodeID{h.self().ID},
		})
	}
}

// outrunsSurvivors reports whether a write must wait for the members that outlast the shard's majority.
func outrunsSurvivors(l *leader) bool {
	for s := range survivorsOf(l) {
		if s.outrun(l) {
			return true
		}
	}
	return false
}

func (s *survivors) outrun(l *leader) bool {
	if s.missed() || s.following|s.copying == 0 {
		return s.missed()
	}
	if s.following == 0 && s.copying&^l.members(func(f *follower) bool { return pledgeFlows(l, &f.Pledge) }) != 0 {
		return true
	}
	lead := float64(max(l.r.state.Ledger.Bytes/leadsInAll, leastLead)) * s.timeLeft(l.r.host).Seconds() / leadTime.Seconds()
	return !s.following.Has(l.replication.Position(l.r.ID())) && float64(l.r.log.bytesAfter(s.coming, l.r.Applied())) >= lead
}

// bytesAfter is bytesBetween with the spooled entries too.
func (l *raftLog) bytesAfter(after, until uint64) int {
	bytes := l.bytesBetween(after, until)
	for _, run := range l.spilled[l.runAt(after+1):] {
		bytes += run.bytes
	}
	return bytes
}
