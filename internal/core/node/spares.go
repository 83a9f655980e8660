package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/rescue"
)

// No planner can have a salvaged copy give way, so the node itself keeps those from taking the room of a rescue.

const (
	// sparesYieldAt is the share of its space above which a node drops spare copies.
	// It takes them only up to cluster.StandbyFill, so none comes and goes in a circle.
	sparesYieldAt = 0.8
	// maxQueuedForSpare is the longest queue that a spare copy joins. Its order will come again.
	maxQueuedForSpare = 64 * maxFetches
)

// queued returns the bytes that are to come, but for spare copies, and those.
func (q *fetches) queued() (needed, spare int64) {
	for _, f := range q.queue {
		if rescue.OrdersSpare(&f.Fetch) {
			spare += f.Bytes
		} else {
			needed += f.Bytes
		}
	}
	return needed, spare
}

// hasRoomFor gives the room of spare copies to any other. A salvaged copy that is not the last leaves room for rescues too.
func (q *fetches) hasRoomFor(order *wire.Fetch) bool {
	bytes, spare := q.queued()
	_, kept := q.partlyFetched(order.Shard)
	bytes += max(order.Bytes-kept, 0)
	if rescue.OrdersSpare(order) {
		bytes += spare
	} else {
		bytes -= q.space.spares
	}
	further := order.Replica == cluster.Salvaged && order.Urgency.Safe > 0
	return bytes <= q.space.room() && (!further || float64(q.space.used+bytes) <= cluster.StandbyFill*float64(q.space.limit()))
}

// evictSpares makes room for what is queued, and for what writes have added.
func (q *fetches) evictSpares() {
	needed, spare := q.queued()
	if spare+q.space.spares == 0 {
		return
	}
	room := min(q.space.room(), int64(sparesYieldAt*float64(q.space.limit()))-q.space.used)
	if needed+spare <= room {
		return
	}
	for _, f := range q.queue {
		if rescue.OrdersSpare(&f.Fetch) {
			f.ordered = -expiryOf(&f.Fetch)
		}
	}
	replica.DropSpares(q.host, needed-room)
	q.space.measure()
}

// expiryOf returns how long an order holds. Those for spare copies are repeated less often.
func expiryOf(order *wire.Fetch) time.Duration {
	if rescue.OrdersSpare(order) {
		return 3 * fetchExpiry
	}
	return max(fetchExpiry, 3*order.Every)
}
