// Package pubsub is a gateway's side of publish and subscribe. A Hub listens at each exchange that has a topic of
// one of its subscribers (feed.go), and puts the messages in their mailboxes (subscriber.go). A subscriber gets every
// message of its topics once, in its exchange's order, or else it is cut off. Those of one publisher keep their order too (order.go).
//
// It does no I/O and starts no goroutine.
package pubsub

import (
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

// Options configure a Hub. No function may call back from within itself.
type Options struct {
	// Session must be random and new for each Hub.
	Session uint64
	Submit  func(...router.Call)
	Format  func() cluster.Format
	Map     func() cluster.Map
	Mono    func() time.Duration
	After   func(time.Duration, func())
	// Fence holds the gateway's later writes to an exchange back until it is lifted, so that no message overtakes a subscription.
	Fence func(exchange uint64) (lift func())
	// FenceKey may hold back later reads of the key with a channel's name, so that none of those overtakes a subscription. Otherwise it returns nil.
	FenceKey func(channel []byte) (lift func())
	// These bound the memory of the subscriptions, and of the unread messages.
	SubscribedBytes, UnreadBytes int
}

// Hub is what a gateway's subscribers share. It and they are safe for concurrent use.
type Hub struct {
	options Options

	mu    sync.Mutex
	feeds map[uint64]*feed
	// behind has the subscribers with unread messages.
	behind []*Subscriber
	// subscribed and unread are bytes. A message counts once, however many have yet to read it.
	subscribed, unread int
	// made counts all subscriptions so far.
	made int
	// woken are to be told of something, once the lock is free.
	woken []*Subscriber

	rounds rounds
	sorter
}

// New returns a Hub without subscribers.
func New(o Options) *Hub {
	return &Hub{options: o, feeds: map[uint64]*feed{}, sorter: sorter{heardUpTo: map[uint64]uint64{}, heldOf: map[uint64][]*held{}}}
}

// Idle reports whether it has left every exchange.
func (h *Hub) Idle() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.feeds) == 0
}

func (h *Hub) wake(s *Subscriber) {
	if len(h.woken) == 0 || h.woken[len(h.woken)-1] != s {
		h.woken = append(h.woken, s)
	}
}

func (h *Hub) unlock() {
	woken := h.woken
	h.woken = nil
	h.mu.Unlock()
	for _, s := range woken {
		s.wake()
	}
}

// later calls a function with the lock held.
func (h *Hub) later(pause time.Duration, do func()) {
	h.options.After(pause, func() {
		h.mu.Lock()
		defer h.unlock()
		do()
	})
}

func (h *Hub) feedAt(exchange uint64) *feed {
	f := h.feeds[exchange]
	if f == nil {
		f = &feed{hub: h, Tuning: topiclog.Tuning{Exchange: exchange, Listener: topiclog.ListenerOf(h.options.Session)}, topics: map[command.Topic]*topic{}}
		if at := slices.Index(plainExchanges, exchange); at >= 0 {
			f.bit = 1 << at
		}
		h.feeds[exchange] = f
	}
	return f
}

// shed cuts off those who are furthest behind, until the unread messages fit.
func (h *Hub) shed() {
	for h.unread > h.options.UnreadBytes && len(h.behind) > 0 {
		slices.MaxFunc(h.behind, func(a, b *Subscriber) int { return a.backlog - b.backlog }).cutOff()
	}
}
