package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A node may have thousands of replicas that each repeat a message to the same machine: an order to salvage, word that
// a shard is carried, or a search for a leader. These go through a roster.Window. While that is closed they wait in a
// queue, where a later message of a shard replaces the earlier one of its kind. One that says nothing new is repeated ever more seldom.

const (
	// A message that says nothing new is repeated after repeatEach for each one in its queue, or after mostRepeatGap.
	repeatEach    = 5 * time.Millisecond
	mostRepeatGap = 3 * time.Second
	// repeatLapses is how long a message waits without being renewed. Its replica no longer means it then.
	repeatLapses = 3 * move.OrderInterval / 2
)

// repeater has a node's queues of repeated messages, one for each machine.
type repeater struct {
	roster *roster.Roster
	out    *wire.Outbox
	queues []*repeatQueue
}

// repeatQueue has the messages for one machine.
type repeatQueue struct {
	to     cluster.NodeID
	window roster.Window
	// latest has every message since the queue was last idle, whether it waits or not.
	latest map[repeatKey]*repeat
	// urgent are news of shards that have no safe copy. They go before the others.
	urgent, others []*repeat
	// opened and used are when it was given its first and its latest message.
	opened, used time.Duration
}

// repeatKey names what a message replaces. An order's kind is zero.
type repeatKey struct {
	shard cluster.ShardID
	kind  wire.ShardKind
}

// repeat is an order or a message.
type repeat struct {
	order   *wire.Fetch
	message wire.ShardMessage
	waiting bool
	// renewed is when its replica last asked for it. It was first and last sent at the other times, which news resets to zero.
	renewed, first, last time.Duration
}

// isRepeated reports whether a message is sent again and again, or answers one that is.
func (h *Host) isRepeated(m *wire.ShardMessage) bool {
	if m.Kind == wire.AskLeader {
		// A question to a known leader must not wait: it counts as unanswered once a later ping has been answered.
		r := h.replicas[m.Shard]
		return r != nil && r.election.LiveLeader() == 0
	}
	if m.Kind == wire.PreVote {
		// One that a request waits for must not queue behind those of idle shards. The gateways' windows bound how many there are.
		r := h.replicas[m.Shard]
		return r == nil || r.serving.Held() == 0
	}
	return m.Kind == wire.Carried || m.Kind == wire.Removed
}

// sendMessage takes any but word of a carried shard for news, since an election may wait for it.
func (rp *repeater) sendMessage(to cluster.NodeID, m *wire.ShardMessage, now time.Duration) {
	q := rp.queueFor(to, now)
	r := q.find(repeatKey{m.Shard, m.Kind})
	was := &r.message
	if m.Kind != wire.Carried || m.To != was.To || m.Term != was.Term || m.Index != was.Index {
		r.first = 0
	}
	r.message = *m
	q.renew(r, false, now)
	rp.drain(q, now)
}

// sendOrder takes the order of a salvage.
func (rp *repeater) sendOrder(to cluster.NodeID, order *wire.Fetch, now time.Duration) {
	q := rp.queueFor(to, now)
	order.Late = order.Late && now-q.opened >= move.OfferTime // leaders have the first use of a new machine
	r := q.find(repeatKey{shard: order.Shard})
	if r.order != nil && isNews(order, r.order) {
		r.first = 0
	}
	r.order = order
	q.renew(r, order.Urgency.Safe == 0 && r.first == 0, now)
	rp.drain(q, now)
}

// isNews leaves out the end of the log in an offer, which moves with every write.
func isNews(order, was *wire.Fetch) bool {
	return order.Led != was.Led || order.Late != was.Late || order.Urgency.Safe != was.Urgency.Safe || (order.End != was.End && !order.Led)
}

func (rp *repeater) queueFor(to cluster.NodeID, now time.Duration) *repeatQueue {
	i := slices.IndexFunc(rp.queues, func(q *repeatQueue) bool { return q.to == to })
	if i >= 0 {
		return rp.queues[i]
	}
	q := &repeatQueue{to: to, opened: now, latest: map[repeatKey]*repeat{}}
	rp.queues = append(rp.queues, q)
	return q
}

func (q *repeatQueue) find(key repeatKey) *repeat {
	if q.latest[key] == nil {
		q.latest[key] = &repeat{}
	}
	return q.latest[key]
}

// gap returns the longest pause between two messages that say the same.
func (q *repeatQueue) gap() time.Duration {
	return min(time.Duration(len(q.latest))*repeatEach, mostRepeatGap)
}

// renew gives a message a place, unless it has one, or has been sent too lately.
func (q *repeatQueue) renew(r *repeat, urgent bool, now time.Duration) {
	r.renewed, q.used = now, now
	if r.waiting || (r.first != 0 && now-r.last < min(2*(r.last-r.first), q.gap())) {
		return
	}
	r.waiting = true
	if urgent {
		q.urgent = append(q.urgent, r)
	} else {
		q.others = append(q.others, r)
	}
}

// drain sends what the window takes. It returns when to call it next.
func (rp *repeater) drain(q *repeatQueue, now time.Duration) time.Duration {
	peer, to := rp.roster.Get(q.to), rp.roster.Contact(q.to)
	for {
		opens := rp.roster.Opens(&q.window, peer)
		if len(q.urgent)+len(q.others) == 0 {
			return never
		}
		if now < opens {
			return opens
		}
		r := q.take()
		if now-r.renewed > repeatLapses {
			continue
		}
		r.first, r.last = cmp.Or(r.first, now), now
		if r.order == nil {
			rp.out.Shard(to, &r.message)
		} else {
			order := *r.order
			order.Every = move.OrderInterval + q.gap() + min(q.window.TimeFor(len(q.latest)), mostRepeatGap)
			rp.out.Control(to, &order)
		}
		rp.roster.Charge(&q.window, peer, 1)
	}
}

func (q *repeatQueue) take() *repeat {
	list := &q.others
	if len(q.urgent) > 0 {
		list = &q.urgent
	}
	r := (*list)[0]
	*list, r.waiting = (*list)[1:], false
	return r
}

// flush drains every queue, and forgets those that are idle. It returns when to call it next.
func (rp *repeater) flush(now time.Duration) time.Duration {
	wake := never
	rp.queues = slices.DeleteFunc(rp.queues, func(q *repeatQueue) bool { return now-q.used > mostRepeatGap })
	for _, q := range rp.queues {
		wake = min(wake, rp.drain(q, now))
	}
	return wake
}
