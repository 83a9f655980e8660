package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// A write waits for three voters, so only three are synchronous and get it at once: the leader, and one voter in each
// other zone. synchronous.go chooses them. The other members are asynchronous (ShardMessage.Leisurely). They get the
// entry on a frame that goes their way anyway, from the synchronous voter of their own zone, which is their relay.
// Acknowledgements and commits go the same way. So a value crosses into each zone once, and an asynchronous member
// speaks only within its zone.

// delivery is a leader's record of how entries and commits get to one follower.
type delivery struct {
	// relayed is the last entry that was sent through a relay, until one follows directly.
	relayed uint64
	// relaysTo is the member to which this follower was asked to pass on the latest entries, or zero.
	relaysTo cluster.ReplicaID
	// direct is the last entry that was sent directly, and large the last in a message that smaller ones could pass.
	direct, large uint64
	// async means that the latest entries may wait for a frame, and their acknowledgement too.
	async bool
	// directUntil is how long no relay is used.
	directUntil time.Duration
	// told is the commit index that the follower has been sent. It has had heard, and gets the rest by toldBy.
	told, heard uint64
	toldBy      time.Duration
	// held are a standby's appends that wait for the first of them to commit.
	held []wire.ShardMessage
}

func (d *delivery) tell(commit uint64, now time.Duration, async bool) {
	d.heard = d.KnownCommit(now)
	d.told = max(d.told, commit)
	d.toldBy = now
	if async {
		d.toldBy += wire.RideWait
	}
}

// SentCommit returns the commit index that the follower has been sent. It may still wait for a frame.
func (d *delivery) SentCommit() uint64 { return d.told }

// KnownCommit returns the commit index that has left for the follower by now.
func (d *delivery) KnownCommit(now time.Duration) uint64 {
	if now >= d.toldBy {
		return d.told
	}
	return d.heard
}

// FanOut sends the appends that Raft has made in one go. It overwrites the slice.
func (l *Leader) FanOut(appends []wire.ShardMessage) {
	appends = slices.DeleteFunc(appends, func(m wire.ShardMessage) bool {
		f := l.Follower(m.To)
		if f == nil || !f.Present() || l.node.now < f.pausedUntil {
			return true
		}
		// Appends that only announce a commit would double the messages for each write.
		return (len(m.Entries) == 0 && !l.resending) || l.holdBack(f, &m)
	})
	if len(appends) == 0 {
		return
	}
	synchronous := l.synchronousMembers()
	anyAsync := false
	for i := range appends {
		m := &appends[i]
		at := l.Position(m.To)
		m.Leisurely = !synchronous.Has(at) && l.mayWait(&l.Followers[at], m)
		anyAsync = anyAsync || m.Leisurely
	}
	for i := range appends {
		m := &appends[i]
		if m.Leisurely && l.relay(m, appends) {
			m.To = 0
		}
	}
	for i := range appends {
		m := &appends[i]
		if m.To != 0 {
			l.sendAppend(l.Follower(m.To), m)
		}
	}
	if anyAsync {
		l.armHedge()
	}
	l.timeWrite()
}

// holdBack keeps a large append from a standby until the voters have it, since they share the leader's link.
// All later appends wait behind it. In a wave nothing is held, since the write may wait for the standby too.
func (l *Leader) holdBack(f *Follower, m *wire.ShardMessage) bool {
	if f.held == nil && (m.Payload() < wire.LargeBytes || l.committed(m) || !l.config.Member(f.ID).Standby || l.group.InWave()) {
		return false
	}
	f.held = append(f.held, *m)
	return true
}

func (l *Leader) committed(m *wire.ShardMessage) bool {
	return m.Index+uint64(len(m.Entries)) <= l.log.Commit()
}

// ReleaseHeld sends the held appends whose wait is over. A commit may need a member that is no longer the standby.
func (l *Leader) ReleaseHeld() {
	for i := range l.Followers {
		f := &l.Followers[i]
		if f.held != nil && (l.committed(&f.held[0]) || !l.config.Members[i].Standby) {
			for j := range f.held {
				l.sendAppend(f, &f.held[j])
			}
			f.held = nil
		}
	}
}

// mayWait reports whether an append is routine: small writes, for a voter or a standby that is keeping up.
func (l *Leader) mayWait(f *Follower, m *wire.ShardMessage) bool {
	member := l.config.Member(f.ID)
	return !l.resending && l.CaughtUp(f) && (member.Role == cluster.Voter || member.Standby) &&
		m.Payload() < wire.LargeBytes && f.Match >= f.large &&
		!slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return entry.IsConfig(e) || entry.IsAdmission(e) })
}

// relay has an append passed on by a synchronous voter in its zone that is being sent the same, if there is one.
func (l *Leader) relay(m *wire.ShardMessage, appends []wire.ShardMessage) bool {
	f := l.Follower(m.To)
	at := slices.IndexFunc(appends, func(via wire.ShardMessage) bool {
		return !via.Leisurely && via.RelayTo == 0 && via.Index == m.Index && len(via.Entries) == len(m.Entries) &&
			l.Follower(via.To).Peer.Zone == f.Peer.Zone
	})
	if at < 0 || l.node.now < f.directUntil || l.node.Late(f.Peer) {
		return false
	}
	appends[at].RelayTo = f.ID
	f.relayed = m.Index + uint64(len(m.Entries))
	f.async = true
	return true
}

// sendAppend sends an append directly. Entries that a relay may still hold go ahead of
// it, or the follower would reject it.
func (l *Leader) sendAppend(f *Follower, m *wire.ShardMessage) {
	end := min(f.relayed, m.Index)
	if l.lightenProbe(f, m) {
		end = 0 // a second rejection could come after the large entries had left, and have them sent again
	}
	if max(f.Match, f.direct) < end {
		l.sendAhead(f, m, end)
	}
	f.relaysTo = m.RelayTo
	f.relayed = 0
	f.direct = m.Index + uint64(len(m.Entries))
	f.async = m.Leisurely
	if m.Payload() >= wire.LargeBytes {
		f.large = f.direct
	}
	f.tell(min(m.Commit, f.direct), l.node.now, m.Leisurely)
	l.group.Send(*m)
}

// sendAhead sends the entries in memory, up to an index, that a follower has neither acknowledged nor been sent directly.
func (l *Leader) sendAhead(f *Follower, m *wire.ShardMessage, end uint64) {
	for prev := max(f.Match, f.direct, l.log.Extent().Base); prev < end; {
		ahead := *m
		ahead.RelayTo = 0
		ahead.Index = prev
		ahead.LogTerm, _ = l.log.Term(prev)
		ahead.Entries = l.log.Entries(prev+1, end+1, serve.FullEntryBytes)
		l.group.Send(ahead)
		prev += uint64(len(ahead.Entries))
	}
}

// lightenProbe takes large entries off an append that only looks for the end of a follower's
// log. Raft repeats those at every heartbeat, and sends the entries once one is accepted.
// It reports whether it has made the append one that is meant to be rejected.
func (l *Leader) lightenProbe(f *Follower, m *wire.ShardMessage) (provokes bool) {
	if m.Payload() < wire.LargeBytes {
		return false
	}
	_, probing := l.raft.Progress(f.ID)
	if probing {
		m.Entries = nil
		return false
	}
	if f.relayed > f.Match && f.Match < l.log.Extent().Base {
		// It may lack entries that have left memory, and so could not be sent ahead. To ask
		// for the end of these instead draws a rejection at once, and Raft then probes.
		last := m.Entries[len(m.Entries)-1]
		m.Index = last.GetIndex()
		m.LogTerm = last.GetTerm()
		m.Entries = nil
		return true
	}
	return false
}

// Send sends a follower a message without entries, which also tells it the commit index.
func (l *Leader) Send(f *Follower, kind wire.ShardKind, index uint64) {
	commit := min(f.Match, l.log.Commit())
	if kind != wire.TimeoutNow {
		f.tell(commit, l.node.now, false)
	}
	term, _ := l.log.Term(commit)
	l.group.Send(wire.ShardMessage{Kind: kind, To: f.ID, Term: l.term, Commit: commit, LogTerm: term, Index: index})
}

// AnnounceCommits passes on what this step's acknowledgements have committed. Clients have heard of the log up to answered.
func (l *Leader) AnnounceCommits(answered uint64) {
	if !l.acknowledged {
		return
	}
	l.acknowledged = false
	l.noteSaved()
	l.shareCommit(answered)
	for i := range l.Followers {
		l.announceCommit(&l.Followers[i])
	}
}

// shareCommit has one voter hear at once that a client's write has committed. If this machine then dies, that voter can
// serve the keys just written. To the others they look pending until there is a new leader.
func (l *Leader) shareCommit(commit uint64) {
	var first *Follower
	for i := range l.Followers {
		f := &l.Followers[i]
		if f.ID == l.self || f.Match < commit || !f.Able() || l.config.Members[i].Role != cluster.Voter {
			continue
		}
		if f.KnownCommit(l.node.now) >= commit {
			return
		}
		if first == nil {
			first = f
		}
	}
	if first != nil {
		l.sendCommit(first, false)
	}
}

// announceCommit tells the commit index to a follower that has all the entries and does not know it.
// No request waits for that, unless the entry changed the membership, which quorum reads go by.
func (l *Leader) announceCommit(f *Follower) {
	if f.ID == l.self || !l.HasAll(f) || f.told >= f.Match || f.told >= l.log.Commit() {
		return
	}
	l.sendCommit(f, f.told >= l.membership)
}

// sendCommit also tells the member that the follower relays to. That member takes
// the news only if it has the entry, which is ahead on the same way.
func (l *Leader) sendCommit(f *Follower, async bool) {
	m := wire.ShardMessage{Kind: wire.Committed, To: f.ID, Term: l.term, Commit: min(f.Match, l.log.Commit()), Leisurely: async}
	m.LogTerm, _ = l.log.Term(m.Commit)
	f.tell(m.Commit, l.node.now, async)
	next := l.Follower(f.relaysTo)
	if next != nil && next.relayed >= m.Commit && next.told >= l.membership {
		m.RelayTo = next.ID
		next.tell(m.Commit, l.node.now, true)
	}
	l.group.Send(m)
}

// HurryCommit sends the frame now that a follower's commit index may be waiting for.
func (l *Leader) HurryCommit(f *Follower) {
	l.node.out.Hurry(f.Peer.Contact())
	f.tell(f.told, l.node.now, false)
}
