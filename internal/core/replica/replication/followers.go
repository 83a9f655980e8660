package replication

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// maxLag is how many entries a follower may trail by and still count as caught up.
const maxLag = 1000

// Follower is a leader's record of one member. Only this package changes its ID, Peer and Match.
type Follower struct {
	ID   cluster.ReplicaID
	Peer *roster.Peer // nil if its machine is unknown
	// Match is how far its log is durable and the same as the leader's.
	Match uint64
	// Move is how far it is from following the log.
	Move      move.Move
	Admission Admission
	Pledge    Pledge
	// Confirmed is the last round of reads that it has confirmed. This package only keeps it across configurations.
	Confirmed uint64

	delivery
	contact contact
	catchUp catchUp
	// owing is since when it has been due to answer, or zero. Retried is when it was last asked again.
	owing, retried time.Duration
	// pausedUntil is how long it is sent no entries, since a snapshot is the shorter way.
	pausedUntil time.Duration
	// outrun marks a standby that needs more log than it is worth.
	outrun bool
}

// Admission is how far a restarted or new follower is from counting again. The zero value is one that counts.
// The replica takes the steps, and docs/replication.md has the rules.
type Admission struct {
	// Doubt is the nonce of the follower's incarnation, for as long as its messages say that it is unadmitted.
	Doubt    uint64
	Standing cluster.Standing
	// Probe is the index of an empty entry that shows whether the shard can commit
	// without the follower, or zero until that is proposed.
	Probe uint64
	// Entry is the index of its admission entry, or zero until that is proposed.
	// Claimed is what the follower has acknowledged.
	Entry, Claimed uint64
	// Admitted means that the leader counts it, and Told that it was sent the entry's commit.
	Admitted, Told bool
	// Borrowed means that the follower's match may rest on the word of a twin that was never admitted.
	Borrowed bool
}

// Pending reports whether the follower does not count yet.
func (a *Admission) Pending() bool { return a.Doubt != 0 && !a.Admitted }

// AwaitsEntry reports whether the follower's admission is yet to be proposed, and may be.
func (a *Admission) AwaitsEntry() bool {
	return a.Pending() && a.Entry == 0 && a.Standing != cluster.Resuming
}

// Pledge is what the node of a fetching follower has last promised to store with its snapshot.
// It is zero until the node has spoken, and again once the snapshot is installed.
type Pledge struct {
	// Least is the least index that the snapshot will have, and Reach the end of the log that will be stored with it.
	Least, Reach uint64
	// Full means that the node has no memory for more.
	Full bool
	// Awaited is since when entries have been on their way, or zero. Resend is when they are taken for lost.
	Awaited, Resend time.Duration
}

// contact is what a leader last knew of a member's replica.
type contact string

const (
	inTouch contact = ""
	// An unverified replica has not answered since its machine was out of touch.
	unverified contact = "unverified"
	// A missing replica is not on its node, and a refusing one is on a node that will not take it.
	missing  contact = "missing"
	refusing contact = "refusing"
)

// Present reports whether there is a replica that may answer.
func (f *Follower) Present() bool {
	return !f.Peer.Silent() && f.contact != missing && f.contact != refusing
}

// Refuses reports whether the member's node will not take the replica.
func (f *Follower) Refuses() bool { return f.contact == refusing }

// Able reports whether the follower could acknowledge a new entry.
func (f *Follower) Able() bool { return f.Present() && !f.Move.Fetching() && !f.Admission.Pending() }

// Storing reports whether the follower's machine answers, and can make entries durable.
func (f *Follower) Storing() bool { return !f.Peer.Silent() && !f.Peer.Ailing }

// CaughtUp reports whether a follower may be promoted, lead, or count as a whole copy.
func (l *Leader) CaughtUp(f *Follower) bool { return f.Move.Stage() == move.Settled && l.keepsUp(f) }

// keepsUp reports whether a follower answers in time, from near the end of the log.
func (l *Leader) keepsUp(f *Follower) bool {
	return f.Able() && f.Admission.Doubt == 0 && f.contact == inTouch &&
		f.Match >= l.first && f.Match+maxLag >= l.last && !l.overdue(f)
}

// Last returns the index of the latest proposal.
func (l *Leader) Last() uint64 { return l.last }

// HasAll reports whether a follower has acknowledged every entry that has been proposed.
func (l *Leader) HasAll(f *Follower) bool { return f.Match >= l.last }

func (l *Leader) overdue(f *Follower) bool { return f.owing != 0 && l.node.now-f.owing >= BehindAfter }

// Follower returns the record of a member, or nil.
func (l *Leader) Follower(id cluster.ReplicaID) *Follower {
	for i := range l.Followers {
		if l.Followers[i].ID == id {
			return &l.Followers[i]
		}
	}
	return nil
}

// Position returns a member's place in the configuration, or -1.
func (l *Leader) Position(id cluster.ReplicaID) int {
	return slices.IndexFunc(l.config.Members, func(m cluster.Member) bool { return m.ID == id })
}

// Members returns the followers that pass a test.
func (l *Leader) Members(keep func(*Follower) bool) cluster.MemberSet {
	var set cluster.MemberSet
	for i := range l.Followers {
		if keep(&l.Followers[i]) {
			set = set.With(i)
		}
	}
	return set
}

// OnConfig lines the followers up with a newly applied configuration. A member that the old one lacked needs a snapshot.
func (l *Leader) OnConfig(old *cluster.Config) {
	followers := make([]Follower, len(l.config.Members))
	for i, m := range l.config.Members {
		if f := l.Follower(m.ID); f != nil {
			followers[i] = *f
			continue
		}
		followers[i] = Follower{ID: m.ID, Peer: l.node.roster.Get(m.Node)}
		if old.Member(m.ID) == nil {
			followers[i].contact = missing
			followers[i].Move.Fetch(l.log.Applied()+1, 0)
		}
	}
	l.Followers = followers
}

// OnPeerChange takes in news of a member's machine. OutOfTouch means that it has restarted, or was silent.
func (l *Leader) OnPeerChange(m *cluster.Member, outOfTouch bool) {
	f := l.Follower(m.ID)
	f.Peer = l.node.roster.Get(m.Node)
	if outOfTouch && m.ID != l.self && f.contact == inTouch {
		f.contact = unverified
	}
}

// OnHeard takes in that a follower has answered in this term.
func (l *Leader) OnHeard(f *Follower) {
	if f.contact != inTouch {
		f.contact = inTouch
		l.group.Review()
	}
}

// OnMissing takes in that a follower's node has no such replica, and whether it refuses to take one.
func (l *Leader) OnMissing(f *Follower, refuses bool) {
	f.contact = missing
	if refuses {
		f.contact = refusing
	}
	l.needSnapshot(f)
}

// OnAppendReply takes a follower's answer to an append. It reports whether that was
// an unadmitted follower's acknowledgement, which may have brought its admission nearer.
func (l *Leader) OnAppendReply(f *Follower, m *wire.ShardMessage, counts bool) (claimed bool) {
	if l.node.hedges.pardon(f.Peer) {
		l.node.out.Hurry(f.Peer.Contact()) // it serves its zone's reads
	}
	if m.Index > l.last {
		return false
	}
	if m.Reject {
		l.onRejection(f, m, counts)
		return false
	}
	if f.Move.Fetching() && m.Index >= l.leastToFollow(f) {
		f.Move.Installed()
		f.Pledge = Pledge{}
		l.group.Review()
	}
	if counts {
		f.Admission.Borrowed = f.Admission.Borrowed && m.Index < f.Match
		l.Acknowledge(f, m.Index)
		return false
	}
	// Raft may hear of entries that are committed already or are from an earlier
	// term. That commits nothing, and keeps the entries flowing.
	f.Admission.Claimed = max(f.Admission.Claimed, m.Index)
	l.Acknowledge(f, min(m.Index, max(l.log.Commit(), l.first-1)))
	return true
}

func (l *Leader) onRejection(f *Follower, m *wire.ShardMessage, counts bool) {
	if m.Index > f.Match {
		l.resending = true
		l.raft.Step(m)
		l.group.Touch()
	} else if m.Index > f.Admission.Claimed && (!counts || f.Admission.Borrowed) {
		l.needSnapshot(f) // it lacks entries that another incarnation had, and Raft never goes back before them
	}
}

// Acknowledge counts a follower's log as durable up to an index.
func (l *Leader) Acknowledge(f *Follower, index uint64) {
	if index > f.Match {
		if f.Match < l.first || l.group.Parking() || l.overdue(f) {
			l.group.Review()
		}
		f.Match = index
		f.owing = 0
	}
	l.raft.Acknowledge(f.ID, l.term, index)
	l.acknowledged = true
	l.group.OnAcknowledged()
}

// leastToFollow returns the index that a follower's log must reach, for the leader's log to continue it.
func (l *Leader) leastToFollow(f *Follower) uint64 {
	prev, _ := l.log.Bounds()
	return max(prev, f.Match)
}

// needSnapshot notes that the log alone cannot bring a follower up to date.
func (l *Leader) needSnapshot(f *Follower) {
	if !f.Move.Fetching() {
		log := l.log.Extent()
		least := l.log.Applied()
		if log.KeepFrom != 0 && f.Match == 0 {
			// To ask for a newer snapshot than the last leader did would have it made twice.
			least = min(least, max(log.KeepFrom, log.Prev))
		}
		f.Move.Fetch(least, log.Prev)
	}
	l.group.Review()
}

// Tick retries the followers that owe an answer, and reports whether any does.
func (l *Leader) Tick() (busy bool) {
	now := l.node.now
	for i := range l.Followers {
		f := &l.Followers[i]
		if f.Peer.Silent() {
			continue
		}
		if l.HasAll(f) && f.Admission.Doubt == 0 && f.contact == inTouch && !f.Move.Fetching() {
			f.owing = 0
			l.announceCommit(f)
			continue
		}
		busy = true
		if f.owing == 0 && f.relayed > f.Match {
			f.owing = now + wire.RideWait
		} else if f.owing == 0 {
			f.owing = now
		}
		// A suspect machine is being probed already, once for all the shards that wait on it.
		if f.ID != l.self && now >= l.retryDue(f) && !f.Peer.Suspect(now) {
			l.retry(f)
		}
	}
	return busy
}

// retryDue returns when to ask a follower again for the answer that it owes.
func (l *Leader) retryDue(f *Follower) time.Duration {
	backoff := min((l.node.now-f.owing)/8, mostRetryBackoff)
	due := max(f.owing, f.retried) + l.node.roster.SuspicionTimeout()*2/3 + backoff
	if f.async {
		due += asyncDelay
	}
	return due
}

func (l *Leader) retry(f *Follower) {
	f.retried = l.node.now
	if f.relayed > f.Match {
		f.directUntil = l.node.now + directFor
	}
	f.async = false
	l.Ping(f)
	if f.Move.Fetching() {
		return
	}
	l.node.roster.Check(f.Peer.ID)
	next, _ := l.raft.Progress(f.ID)
	prev, _ := l.log.Bounds()
	if next <= prev {
		l.needSnapshot(f)
	}
}

// Ping sends a heartbeat, whose answer has Raft resend what was lost. A follower
// that needed a snapshot is asked instead whether its log now meets the leader's.
func (l *Leader) Ping(f *Follower) {
	if f.Move.Fetching() {
		l.askFor(f, l.leastToFollow(f))
	} else {
		l.Send(f, wire.Heartbeat, 0)
	}
}

// askFor asks a follower whether it has the entry at an index.
func (l *Leader) askFor(f *Follower, index uint64) {
	term, _ := l.log.Term(index)
	l.group.Send(wire.ShardMessage{Kind: wire.Append, To: f.ID, Term: l.term, Index: index, LogTerm: term})
}

// Pause sends a follower no entries until some time, and asks it only whether a snapshot has brought it to an index.
func (l *Leader) Pause(f *Follower, until time.Duration, index uint64) {
	f.pausedUntil = until
	l.askFor(f, index)
}

// HeartbeatAll sends a heartbeat to every other member whose machine answers.
func (l *Leader) HeartbeatAll() {
	for i := range l.Followers {
		f := &l.Followers[i]
		if f.ID != l.self && !f.Peer.Silent() {
			l.Send(f, wire.Heartbeat, 0)
		}
	}
}

// Resend has Raft send a follower one append, if it is behind.
func (l *Leader) Resend(f *Follower) {
	l.resending = true
	l.raft.Resend(f.ID, l.term)
	l.group.Touch()
}
