package replication

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A leader's queue tells only of its own shard and its quickest voters. But a node's shards share
// one link, and a move needs room on it for the other members and for copies. So a node counts its
// large writes until every voter has them. If that shows the link to be thin, it bounds them for
// all shards together. While a machine is doomed, they take turns, and leave the link free in between.

// flight is a large write that some voter still lacks.
type flight struct {
	index uint64
	bytes int
	// due is when the links will have had the time for it, so that a voter that still lacks it has other troubles.
	sent, due time.Duration
}

// link is a node's account of all its leaders' flights.
type link struct {
	bytes int
	// thin means that flights have lately needed much of the time that the link's rate allows.
	// Where no rate is stated, the link may be far quicker.
	thin bool
	// restUntil is how long the link is left free after a flight.
	restUntil time.Duration
	// loadedUntil has, for the shards that have lately logged or put off large writes, when they stop counting as loaded.
	loadedUntil map[cluster.ShardID]time.Duration
}

// NoteLoad takes in some bytes that a shard's replica logs at once, or has no time for.
func (n *Node) NoteLoad(shard cluster.ShardID, bytes int) {
	if bytes >= wire.LargeBytes {
		n.link.loadedUntil[shard] = n.now + mostQueueTime
	}
}

// Forget is for a shard that has left the node.
func (n *Node) Forget(shard cluster.ShardID) { delete(n.link.loadedUntil, shard) }

// NoteWrite takes in a write that has joined the entry being gathered.
func (l *Leader) NoteWrite(bytes int) {
	if bytes < wire.LargeBytes {
		return
	}
	link, now := &l.node.link, l.node.now
	link.bytes += bytes
	due := now + min(l.TimeToSend(link.bytes), mostQueueTime)
	l.flights = append(l.flights, flight{index: l.last + 1, bytes: bytes, sent: now, due: due})
}

// trackFlights ends the flights that have arrived or are overdue.
// On a thin link each is followed by as long a rest, but not past its due time.
func (l *Leader) trackFlights() {
	link, now := &l.node.link, l.node.now
	for len(l.flights) > 0 {
		first := l.flights[0]
		took, allowed := now-first.sent, first.due-first.sent
		// Only a flight that is allowed a good while can tell, and only by being clearly slow or clearly quick.
		tells := allowed > 4*lastWrites
		link.thin = link.thin || (tells && took > allowed/4)
		if took < allowed && l.awaitsVoter(first.index) {
			return
		}
		link.thin = link.thin && (!tells || took > allowed/16)
		if link.thin && took > lastWrites {
			link.restUntil = max(link.restUntil, min(now+took, first.due))
		}
		l.dropFlights(1)
	}
}

// awaitsVoter reports whether an entry is still on its way to a voter.
// A voter that is ill or being restored tells nothing of the link.
func (l *Leader) awaitsVoter(index uint64) bool {
	return l.config.Voting()&l.Members(func(f *Follower) bool {
		return f.Match < index && f.Able() && f.Storing() && !f.passedOver() && !f.Move.Restoring()
	}) != 0
}

func (l *Leader) dropFlights(n int) {
	for _, f := range l.flights[:n] {
		l.node.link.bytes -= f.bytes
	}
	l.flights = fifo.Drop(l.flights, n)
}

// yieldsLink reports whether a write must wait, so that the links have room for what a notice calls for.
// With no notice it waits only if commits are slow too, since one slow voter is no reason.
func (l *Leader) yieldsLink(bytes int) bool {
	link, now := &l.node.link, l.node.now
	if bytes < wire.LargeBytes || now >= link.loadedUntil[l.shard] {
		return false
	}
	needed := l.TimeToSend(link.bytes)
	if link.thin && needed > mostFlightTime && max(l.queue.slowest, l.queue.age(now)) > lastWrites {
		return true
	}
	rate := l.linkRate()
	stated := l.Members(func(f *Follower) bool { return f.Peer != nil && float64(f.Peer.LinkRate)/linkShares == rate }) != 0
	return (now < link.restUntil || (needed > mostQueueAge && (link.thin || stated))) && l.node.underNotice()
}

// underNotice reports whether a doomed machine of the cell still answers. Any shard may fill a link that its moves need.
func (n *Node) underNotice() bool {
	return slices.ContainsFunc(n.roster.Known(), func(p *roster.Peer) bool { return p.Doomed() && !p.Silent() })
}
