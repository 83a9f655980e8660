package wire

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
)

// At a few hundred requests a second nothing batches by itself, and each packet costs its
// receiver a wake-up. So a message that no request waits for rides on the next frame to its peer.

const (
	// RideWait is the longest that such a message waits for one.
	RideWait = 250 * time.Millisecond
	// rideGrain lines the deadlines up, so that one wake-up serves many peers.
	rideGrain = 50 * time.Millisecond
	// maxRiders and maxRiderBytes make a frame worth sending by itself.
	maxRiders     = 32
	maxRiderBytes = LargeBytes
)

// riders are the messages that wait for frames.
type riders struct {
	byPeer map[cluster.Contact]*waitingRiders
	// order has the same by deadline, and also those that have since left.
	order []*waitingRiders
}

type waitingRiders struct {
	to       cluster.Contact
	due      time.Duration
	messages []ShardMessage
	bytes    int
}

// Ride queues a message that may wait. It stays ahead of all later ones to that peer.
func (o *Outbox) Ride(to cluster.Contact, m *ShardMessage, now time.Duration) {
	if o.open[to] != nil {
		o.Shard(to, m)
		return
	}
	w := o.riders.byPeer[to]
	if w == nil {
		if o.riders.byPeer == nil {
			o.riders.byPeer = map[cluster.Contact]*waitingRiders{}
		}
		w = &waitingRiders{to: to, due: (now + RideWait).Truncate(rideGrain)}
		o.riders.byPeer[to], o.riders.order = w, append(o.riders.order, w)
	}
	w.messages, w.bytes = append(w.messages, *m), w.bytes+m.Payload()
	if len(w.messages) >= maxRiders || w.bytes >= maxRiderBytes {
		o.Hurry(to)
	}
}

// Hurry has the messages that wait for a peer leave with the next Flush.
func (o *Outbox) Hurry(to cluster.Contact) {
	if w := o.riders.byPeer[to]; w != nil {
		delete(o.riders.byPeer, to)
		for i := range w.messages {
			o.Shard(to, &w.messages[i])
		}
		w.messages = nil
	}
}

// HurryOverdue hurries the messages that have waited long enough, and returns when the next will have.
func (o *Outbox) HurryOverdue(now time.Duration) time.Duration {
	for r := &o.riders; len(r.order) > 0; r.order = fifo.Drop(r.order, 1) {
		if w := r.order[0]; w.messages != nil {
			if now < w.due {
				return w.due
			}
			o.Hurry(w.to)
		}
	}
	return math.MaxInt64
}
