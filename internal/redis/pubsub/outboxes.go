package pubsub

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

// A write is confirmed while its keyspace events are still in its shard's outbox. So a subscription to events ends only
// after a round, in which every shard has said that the events which it had are at their exchange. Subscribers share rounds.

const (
	// askedAtOnce bounds the shards that a round waits for together.
	askedAtOnce = 64
	// leastOutboxRest is the first pause before a shard with unsent events is asked again.
	leastOutboxRest = 2 * time.Millisecond
)

// rounds is a Hub's.
type rounds struct {
	// sentUpTo is when the last finished one began, and began when the present one did.
	sentUpTo, began time.Duration
	// left are the hashes that it has yet to ask about, and asking counts the shards that it waits for.
	left   []cluster.HashRange
	asking int
	// waiting are to be woken at its end.
	waiting []*Subscriber
}

// GetsEvents reports whether it subscribes to one of some topics that may have any.
func (s *Subscriber) GetsEvents(topics []command.Topic) bool {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	return slices.ContainsFunc(topics, func(t command.Topic) bool { return t.MayHaveEvents() && s.subscriptions[t] != nil })
}

// EventsSent reports whether the exchanges have the events of all writes that were confirmed before some time. If not, it is woken to ask again.
func (s *Subscriber) EventsSent(before time.Duration) bool {
	h, r := s.hub, &s.hub.rounds
	h.mu.Lock()
	defer h.unlock()
	if r.sentUpTo > before {
		return true
	}
	if !s.awaitsRound {
		s.awaitsRound, r.waiting = true, append(r.waiting, s)
	}
	if r.asking == 0 {
		r.asking++
		h.later(time.Microsecond, func() { // so that it begins after that time, by any clock
			r.began, r.left = h.options.Mono(), []cluster.HashRange{cluster.AllHashes}
			h.askNextOutboxes()
		})
	}
	return false
}

// askNextOutboxes goes on with the round, which waits for one answer fewer.
func (h *Hub) askNextOutboxes() {
	r := &h.rounds
	for r.asking--; r.asking < askedAtOnce && len(r.left) > 0; r.asking++ {
		next := &r.left[len(r.left)-1]
		shard := h.options.Map().At(next.First).HashRange
		if next.First = shard.Last + 1; shard.Last >= next.Last {
			r.left = r.left[:len(r.left)-1]
		}
		h.askOutbox(shard, math.MaxUint64, leastOutboxRest)
	}
	if r.asking > 0 {
		return
	}
	for _, s := range r.waiting {
		s.awaitsRound = false
		h.wake(s)
	}
	r.sentUpTo, r.waiting = r.began, nil
}

// askOutbox asks a shard until it has sent the events up to an entry, or up to its last one.
func (h *Hub) askOutbox(shard cluster.HashRange, upTo uint64, pause time.Duration) {
	h.options.Submit(router.Call{To: shard, Body: topiclog.UnsentBody(), Done: func(result router.Result) {
		h.mu.Lock()
		defer h.unlock()
		switch unsent, last, err := topiclog.ReadUnsent(result.Body); {
		case errors.Is(result.Err, cluster.ErrSplit):
			h.rounds.left = append(h.rounds.left, shard)
			h.later(pause, h.askNextOutboxes)
		case result.Err != nil || err != nil:
			h.later(rest, func() { h.askOutbox(shard, upTo, pause) })
		case unsent != 0 && unsent <= upTo:
			h.later(pause, func() { h.askOutbox(shard, min(upTo, last), min(2*pause, rest)) })
		default:
			h.askNextOutboxes()
		}
	}})
}
