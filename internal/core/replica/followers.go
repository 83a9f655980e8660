package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

const (
	// behindAfter is how long a follower may owe an answer and still count as caught up.
	behindAfter = time.Second
	// maxLag is how many entries it may trail by and still count as caught up.
	maxLag = 1000
)

// follower is a leader's record of one member.
type follower struct {
	id   cluster.ReplicaID
	peer *roster.Peer // nil if its machine is unknown
	// match is how far its log is durable and the same as the leader's.
	match uint64
	delivery
	// confirmed is the last round of reads that it has confirmed.
	confirmed uint64
	trial     trial
	contact   contact
	// owing is since when it has been due to answer, or zero.
	owing, nudged time.Duration

	// move is how far it is from following the log, and catchUp what that costs writers.
	move    move.Move
	catchUp catchUp
	pledge  pledge
	// skipsUntil is how long it is sent no entries, since a snapshot is the shorter way: see survivors.go.
	skipsUntil time.Duration
	// outrun marks a standby that needs more log than it is worth.
	outrun bool
}

// contact is what a leader last knew of a member's replica.
type contact string

const (
	inTouch contact = ""
	// unverified ones have not answered since their machine was out of touch.
	unverified contact = "unverified"
	// missing ones are not on their node, and refusing ones on a node that will not take them.
	missing  contact = "missing"
	refusing contact = "refusing"
)

// present reports whether there is a replica that may answer.
func (f *follower) present() bool {
	return !f.peer.Silent() && f.contact != missing && f.contact != refusing
}

// able reports whether it could acknowledge a new entry.
func (f *follower) able() bool { return f.present() && !f.move.Fetching() && !f.trial.pending() }

// caughtUp reports whether it may be promoted, lead, or count as a whole copy.
func (l *leader) caughtUp(f *follower) bool { return f.move.Stage() == move.Settled && l.keepsUp(f) }

// keepsUp reports whether it answers in time, from near the end of the log.
func (l *leader) keepsUp(f *follower) bool {
	return f.able() && f.trial.doubt == 0 && f.contact == inTouch && f.match >= l.first && f.match+maxLag >= l.last &&
		(f.owing == 0 || l.r.now()-f.owing < behindAfter)
}

func (l *leader) follower(id cluster.ReplicaID) *follower {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	return nil
}

// position returns a member's place in the configuration, or -1.
func (l *leader) position(id cluster.ReplicaID) int {
	return slices.IndexFunc(l.config().Members, func(m cluster.Member) bool { return m.ID == id })
}

func (l *leader) members(keep func(*follower) bool) cluster.MemberSet {
	var set cluster.MemberSet
	for i := range l.followers {
		if keep(&l.followers[i]) {
			set = set.With(i)
		}
	}
	return set
}

// onConfig lines the followers up with a newly applied configuration.
func (l *leader) onConfig(old *cluster.Config) {
	followers := make([]follower, len(l.config().Members))
	for i, m := range l.config().Members {
		if f := l.follower(m.ID); f != nil {
			followers[i] = *f
			continue
		}
		followers[i] = follower{id: m.ID, peer: l.r.host.Roster.Get(m.Node)}
		if old.Member(m.ID) == nil {
			followers[i].contact = missing
			followers[i].move.Fetch(l.r.Applied()+1, 0)
		}
	}
	l.followers, l.rounds.asked = followers, nil
	l.followCatchUps()
	if old.Joint() && !slices.ContainsFunc(l.config().Members, func(m cluster.Member) bool { return m.Retired }) {
		// Members learn that the joint state is over only from a later entry, which
		// is usually the one that removes the retired. Until then they cannot elect a
		// leader without the old majority.
		l.wantBarrier = true
	}
	l.reconsider()
}

func (l *leader) onPeerChange(m *cluster.Member, outOfTouch bool) {
	f := l.follower(m.ID)
	f.peer = l.r.host.Roster.Get(m.Node)
	if outOfTouch && m.ID != l.r.ID() && f.contact == inTouch {
		f.contact = unverified
	}
	l.rounds.asked = nil
	l.reconsider()
}

func (l *leader) verifyFollowers() {
	for i := range l.followers {
		if f := &l.followers[i]; f.id != l.r.ID() && !f.peer.Silent() {
			l.send(f, wire.Heartbeat, 0)
		}
	}
}

// send sends a follower a message that also tells it the commit index.
func (l *leader) send(f *follower, kind wire.ShardKind, index uint64) {
	commit := min(f.match, l.r.state.Hard.Commit)
	if kind != wire.TimeoutNow {
		f.tell(commit, l.r.now(), false)
	}
	term, _ := l.r.log.term(commit)
	l.r.send(&wire.ShardMessage{Kind: kind, To: f.id, Term: l.term, Commit: commit, LogTerm: term, Index: index})
}

func (l *leader) onFollowerMessage(m *wire.ShardMessage) {
	f := l.follower(m.From)
	switch {
	case f == nil:
		return
	case m.Kind == wire.Missing:
		if f.contact = missing; m.Reject {
			f.contact = refusing
		}
		l.needSnapshot(f)
		return
	case m.Kind == wire.Pledge:
		l.onPledge(f, m)
		return
	case l.r.voice.fenced(m):
		return
	case m.Kind == wire.AskLeader:
		l.noteDoubt(f, m)
		l.ping(f)
		return
	case m.Term != l.term:
		return
	}
	counts := l.noteDoubt(f, m)
	if f.contact != inTouch {
		f.contact = inTouch
		l.reconsider()
	}
	switch m.Kind {
	case wire.AppendReply:
		if h := l.r.host; h.hurries.pardon(f.peer) {
			h.Out.Hurry(f.peer.Contact()) // it serves its zone's reads
		}
		l.onAppendReply(f, m, counts)
	case wire.HeartbeatReply:
		l.resend(f)
	case wire.ReadIndexReply:
		if counts {
			l.rounds.onConfirmed(f, m.Index)
		}
	case wire.OfferReply:
		l.handover.onOfferReply(f, counts && !m.Reject)
	default:
	}
}

func (l *leader) onAppendReply(f *follower, m *wire.ShardMessage, counts bool) {
	if m.Index > l.last {
		return
	}
	if m.Reject {
		if m.Index > f.match {
			l.urgent = true
			l.r.raft.Step(m)
			l.r.touch()
		} else if m.Index > f.trial.claimed && (!counts || f.trial.borrowed) {
			l.needSnapshot(f) // it lacks entries that another incarnation had, and Raft never goes back before them
		}
		return
	}
	if f.move.Fetching() && m.Index >= max(l.r.log.prevIndex, f.match) {
		f.move.Installed()
		f.pledge = pledge{}
		l.reconsider()
	}
	if counts {
		f.trial.borrowed = f.trial.borrowed && m.Index < f.match
		l.acknowledge(f, m.Index)
		return
	}
	// Raft may hear of entries that are committed already or are from an earlier
	// term. That commits nothing, and keeps the entries flowing.
	f.trial.claimed = max(f.trial.claimed, m.Index)
	l.acknowledge(f, min(m.Index, max(l.r.state.Hard.Commit, l.first-1)))
	l.admit()
}

// acknowledge counts a follower's log as durable up to an index.
func (l *leader) acknowledge(f *follower, index uint64) {
	if index > f.match {
		if f.match < l.first || l.parking != 0 || (f.owing != 0 && l.r.now()-f.owing >= behindAfter) {
			l.reconsider()
		}
		f.match, f.owing = index, 0
	}
	l.r.raft.Acknowledge(f.id, l.term, index)
	l.wantAnnouncement = true
	l.r.touch()
	l.answerSaved()
}

// tickFollowers chases the followers that owe an answer, and reports whether any does.
func (l *leader) tickFollowers() (busy bool) {
	now := l.r.now()
	for i := range l.followers {
		f := &l.followers[i]
		if f.peer.Silent() {
			continue
		}
		if f.match >= l.last && f.trial.doubt == 0 && f.contact == inTouch && !f.move.Fetching() {
			f.owing = 0
			l.announceCommit(f)
			continue
		}
		busy = true
		if f.owing == 0 && f.relayed > f.match {
			f.owing = now + wire.RideWait
		} else if f.owing == 0 {
			f.owing = now
		}
		due := max(f.owing, f.nudged) + l.r.suspicionTimeout()*2/3 + min((now-f.owing)/8, time.Second)
		if f.leisurely {
			due += leisure
		}
		// One probe asks for all the shards that wait on a machine.
		if f.id != l.r.ID() && now >= due && !f.peer.Suspect(now) {
			f.nudged = now
			l.nudge(f)
		}
	}
	return busy
}

// ping sends a heartbeat, whose answer has Raft resend what was lost. A follower
// that needed a snapshot is asked instead whether its log now meets the leader's.
func (l *leader) ping(f *follower) {
	if !f.move.Fetching() {
		l.send(f, wire.Heartbeat, 0)
		return
	}
	index := max(l.r.log.prevIndex, f.match)
	term, _ := l.r.log.term(index)
	l.r.send(&wire.ShardMessage{Kind: wire.Append, To: f.id, Term: l.term, Index: index, LogTerm: term})
}

func (l *leader) nudge(f *follower) {
	if f.relayed > f.match {
		f.directUntil = l.r.now() + directFor
	}
	f.leisurely = false
	l.ping(f)
	if f.move.Fetching() {
		return
	}
	l.r.host.Roster.Check(f.peer.ID)
	if next, _ := l.r.raft.Progress(f.id); next <= l.r.log.prevIndex {
		l.needSnapshot(f)
	}
}

// resend has Raft send a follower one append, if it is behind.
func (l *leader) resend(f *follower) {
	l.urgent = true
	l.r.raft.Resend(f.id, l.term)
	l.r.touch()
}
