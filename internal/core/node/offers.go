package node

import (
	"maps"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A copy that a leader orders keeps its shard in service, and a salvaged one needs a recovery. So a node takes the salvage
// of a shard that has a leader only if that stays on offer while no leader sends it any last copy. Its link and its room
// would then go unused, whatever keeps the leader from them.

// offerTime is how long leaders have to use a machine first. It covers a change of planner.
const offerTime = 2 * time.Second

// offers are the salvages of shards with a leader that the node has room for, and has yet to take.
type offers struct {
	open map[cluster.ShardID]offer
	// usedUntil is offerTime after a leader last ordered a last copy.
	usedUntil, tidied time.Duration
}

// offer is when a salvage was first and last offered.
type offer struct{ first, last time.Duration }

// note takes in any order.
func (o *offers) note(order *wire.Fetch, now time.Duration) {
	if order.Replica != cluster.Salvaged && order.Urgency.Safe == 0 {
		o.open, o.usedUntil = nil, now+offerTime
	}
}

// refuses reports whether an order is an offer that some other machine should get.
func (o *offers) refuses(order *wire.Fetch, now time.Duration) bool {
	return order.Led && now < o.usedUntil
}

// putsOff reports whether an order is an offer that has not stood for long enough.
func (o *offers) putsOff(order *wire.Fetch, now time.Duration) bool {
	if !order.Led {
		return false
	}
	if o.open == nil {
		o.open = map[cluster.ShardID]offer{}
	}
	lapsed := func(_ cluster.ShardID, was offer) bool { return now-was.last > offerTime/2 }
	if now-o.tidied > offerTime {
		o.tidied = now
		maps.DeleteFunc(o.open, lapsed)
	}
	was, ok := o.open[order.Shard]
	if !ok || lapsed(order.Shard, was) {
		was.first = now
	}
	o.open[order.Shard] = offer{was.first, now}
	return now-was.first < offerTime
}
