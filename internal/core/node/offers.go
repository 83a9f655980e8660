package node

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// A copy that a leader orders keeps its shard in service, and a salvaged one needs a recovery. So a node takes the salvage
// of a shard that has a leader only if that stays on offer while no leader sends it any last copy. Its link and its room
// would then go unused, whatever keeps the leader from them. So would the gaps between the copies of leaders that are too slow to finish.

// offers are the salvages of shards with a leader that the node has room for, and has yet to take.
type offers struct {
	open map[cluster.ShardID]offer
	// usedUntil is move.OfferTime after a leader last ordered a last copy.
	usedUntil, tidied time.Duration
	// slackUntil is as long after the node last had none of those to fetch.
	slackUntil time.Duration
}

// offer is when a salvage was first offered, and when that lapses unless it is repeated.
type offer struct{ first, until time.Duration }

// rescues reports whether an order is a leader's, for its shard's last copy.
func rescues(order *wire.Fetch) bool {
	return order.Replica != cluster.Salvaged && order.Urgency.Safe == 0
}

// noteQueue takes in what the node has yet to fetch.
func (o *offers) noteQueue(queue []*fetch, now time.Duration) {
	if !slices.ContainsFunc(queue, func(f *fetch) bool { return rescues(&f.Fetch) }) {
		o.slackUntil = now + move.OfferTime
	}
}

// note takes in any order.
func (o *offers) note(order *wire.Fetch, now time.Duration) {
	if rescues(order) {
		o.open, o.usedUntil = nil, now+move.OfferTime
	}
}

// refuses reports whether an order is an offer that some other machine should get.
func (o *offers) refuses(order *wire.Fetch, now time.Duration) bool {
	return order.Led && o.busyFor(order, now)
}

// busyFor reports whether every offer from the sender of an order would be refused.
func (o *offers) busyFor(order *wire.Fetch, now time.Duration) bool {
	return now < o.usedUntil && (!order.Late || now >= o.slackUntil)
}

// putsOff reports whether an order is an offer that has not stood for long enough.
func (o *offers) putsOff(order *wire.Fetch, now time.Duration) bool {
	if !order.Led || (order.Late && order.Urgency.Safe == 0) {
		return false
	}
	if o.open == nil {
		o.open = map[cluster.ShardID]offer{}
	}
	lapsed := func(_ cluster.ShardID, was offer) bool { return now > was.until }
	if now-o.tidied > move.OfferTime {
		o.tidied = now
		maps.DeleteFunc(o.open, lapsed)
	}
	was, ok := o.open[order.Shard]
	if !ok || lapsed(order.Shard, was) {
		was.first = now
	}
	o.open[order.Shard] = offer{was.first, now + max(move.OfferTime/2, 3*order.Every)}
	return now-was.first < move.OfferTime
}
