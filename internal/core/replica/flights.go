package replica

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

// mostFlightTime is the longest that a node's flights may need on a thin link.
const mostFlightTime = mostQueueTime / 2

// flight is a large write that some voter still lacks.
type flight struct {
	index uint64
	bytes int
	// due is when the links will have had the time for it, so that a voter that still lacks it has other troubles.
	sent, due time.Duration
}

// flights is a node's account of its leaders' flights.
type flights struct {
	bytes int
	// thin means that they have lately needed much of the time that the link's rate allows. Where none is stated, it may be far quicker.
	thin      bool
	restUntil time.Duration
	// loadedUntil has, for the shards that have lately logged or put off large writes, when they stop counting as loaded.
	loadedUntil map[cluster.ShardID]time.Duration
}

// noteLoad takes in some bytes that a replica logs at once, or has no time for.
func (r *Replica) noteLoad(bytes int) {
	if bytes >= wire.LargeBytes {
		r.host.flights.loadedUntil[r.shard] = r.now() + mostQueueTime
	}
}

// noteFlight takes in a write that has joined the entry being gathered.
func (l *leader) noteFlight(bytes int) {
	if bytes < wire.LargeBytes {
		return
	}
	all, now := &l.r.host.flights, l.r.now()
	all.bytes += bytes
	l.flights = append(l.flights, flight{l.last + 1, bytes, now, now + min(l.crossing(all.bytes), mostQueueTime)})
}

// trackFlights ends those that have arrived or are overdue. On a thin link each is followed by as long a rest, but not past its due time.
func (l *leader) trackFlights() {
	all, now := &l.r.host.flights, l.r.now()
	for len(l.flights) > 0 {
		first := l.flights[0]
		took, allowed := now-first.sent, first.due-first.sent
		// Only one that is allowed a good while can tell, and only by being clearly slow or clearly quick.
		tells := allowed > 4*lastWrites
		all.thin = all.thin || (tells && took > allowed/4)
		if took < allowed && l.awaitsVoter(first.index) {
			return
		}
		all.thin = all.thin && (!tells || took > allowed/16)
		if all.thin && took > lastWrites {
			all.restUntil = max(all.restUntil, min(now+took, first.due))
		}
		l.dropFlights(1)
	}
}

// awaitsVoter reports whether an entry is still on its way to a voter. One that is ill or being restored tells nothing of the link.
func (l *leader) awaitsVoter(index uint64) bool {
	return l.config().Voting()&l.members(func(f *follower) bool {
		return f.match < index && f.able() && f.storing() && !f.passedOver() && !f.move.Restoring()
	}) != 0
}

func (l *leader) dropFlights(n int) {
	for _, f := range l.flights[:n] {
		l.r.host.flights.bytes -= f.bytes
	}
	l.flights = fifo.Drop(l.flights, n)
}

// yieldsLink reports whether a write must wait, so that the links have room for what a notice calls for.
// With no notice it waits only if commits are slow too, since one slow voter is no reason.
func (l *leader) yieldsLink(bytes int) bool {
	h, all := l.r.host, &l.r.host.flights
	if bytes < wire.LargeBytes || h.now >= all.loadedUntil[l.r.shard] {
		return false
	}
	needed, rate := l.crossing(all.bytes), l.linkRate()
	if all.thin && needed > mostFlightTime && max(l.queue.slowest, l.queue.age(h.now)) > lastWrites {
		return true
	}
	stated := slices.ContainsFunc(l.followers, func(f follower) bool { return f.peer != nil && float64(f.peer.LinkRate)/linkShares == rate })
	return (h.now < all.restUntil || (needed > mostQueueAge && (all.thin || stated))) && h.underNotice()
}

// underNotice reports whether a doomed machine of the cell still answers. Any shard may fill a link that its moves need.
func (h *Host) underNotice() bool {
	return slices.ContainsFunc(h.Roster.Peers(), func(p *roster.Peer) bool { return p.Doomed() && !p.Silent() })
}
