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
func (q *queue) noteFlight(bytes int) {
	if bytes < wire.LargeBytes {
		return
	}
	all, now := &q.r.host.flights, q.r.now()
	all.bytes += bytes
	q.flights = append(q.flights, flight{q.l.last + 1, bytes, now, now + min(q.crossing(all.bytes), mostQueueTime)})
}

// trackFlights ends those that have arrived or are overdue. On a thin link each is followed by as long a rest, but not past its due time.
func (q *queue) trackFlights() {
	all, now := &q.r.host.flights, q.r.now()
	for len(q.flights) > 0 {
		first := q.flights[0]
		took, allowed := now-first.sent, first.due-first.sent
		// Only one that is allowed a good while can tell, and only by being clearly slow or clearly quick.
		tells := allowed > 4*lastWrites
		all.thin = all.thin || (tells && took > allowed/4)
		if took < allowed && q.awaitsVoter(first.index) {
			return
		}
		all.thin = all.thin && (!tells || took > allowed/16)
		if all.thin && took > lastWrites {
			all.restUntil = max(all.restUntil, min(now+took, first.due))
		}
		q.dropFlights(1)
	}
}

// awaitsVoter reports whether an entry is still on its way to a voter. One that is ill or being restored tells nothing of the link.
func (q *queue) awaitsVoter(index uint64) bool {
	return q.l.config().Voting()&q.l.members(func(f *follower) bool {
		return f.match < index && f.able() && f.storing() && !f.passedOver() && !f.move.Restoring()
	}) != 0
}

func (q *queue) dropFlights(n int) {
	for _, f := range q.flights[:n] {
		q.r.host.flights.bytes -= f.bytes
	}
	q.flights = fifo.Drop(q.flights, n)
}

// yieldsLink reports whether a write must wait, so that the links have room for what a notice calls for.
// With no notice it waits only if commits are slow too, since one slow voter is no reason.
func (q *queue) yieldsLink(bytes int) bool {
	h, all := q.r.host, &q.r.host.flights
	if bytes < wire.LargeBytes || h.now >= all.loadedUntil[q.r.shard] {
		return false
	}
	needed, rate := q.crossing(all.bytes), q.linkRate()
	if all.thin && needed > mostFlightTime && max(q.slowest, q.age(h.now)) > lastWrites {
		return true
	}
	stated := slices.ContainsFunc(q.l.followers, func(f follower) bool { return f.peer != nil && float64(f.peer.LinkRate)/linkShares == rate })
	return (h.now < all.restUntil || (needed > mostQueueAge && (all.thin || stated))) && h.underNotice()
}

// underNotice reports whether a doomed machine of the cell still answers. Any shard may fill a link that its moves need.
func (h *Host) underNotice() bool {
	return slices.ContainsFunc(h.Roster.Known(), func(p *roster.Peer) bool { return p.Doomed() && !p.Silent() })
}
