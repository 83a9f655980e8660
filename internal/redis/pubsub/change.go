package pubsub

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

const errNoRoom resp.Error = "NOTAPPLIED the gateway's clients have as many subscriptions as its memory allows"

var errExchangeFull = command.Errorf("the cluster's subscriptions would exceed the limit of %d bytes of patterns, or of %d channels or %d bytes in one exchange",
	topiclog.MaxPatternsBytes, command.MaxMembers/2, command.MaxCollectionBytes/2)

// Change adds or removes some topics. Any number may be under way at once, and they are concluded in the order in which they began.
type Change struct {
	Topics []command.Topic
	adding bool
	// subs has the subscription to each topic, or nil if there was none to remove. The first ready of them need no more waiting.
	subs  []*subscription
	ready int
}

// Subscribe begins to add topics, for a client that had asked for them by some time.
func (s *Subscriber) Subscribe(topics []command.Topic, came time.Duration) (*Change, error) {
	h := s.hub
	h.mu.Lock()
	defer h.unlock()
	needed := 0
	for _, t := range topics {
		if needed += len(t.Exchanges()) * (MemberBytes + len(t.Name)); h.subscribed+needed > h.options.SubscribedBytes {
			return nil, errNoRoom
		}
	}
	c := &Change{Topics: topics, adding: true}
	for _, t := range topics {
		if s.subscriptions[t] == nil {
			s.subscriptions[t] = s.join(t)
			s.subscriptions[t].came = came
		}
		c.subs = append(c.subs, s.subscriptions[t])
	}
	stepFeeds(c.subs)
	return c, nil
}

func (s *Subscriber) join(t command.Topic) *subscription {
	h, exchanges := s.hub, t.Exchanges()
	h.made++
	sub := &subscription{Topic: t, subscriber: s, number: h.made, members: make([]member, len(exchanges))}
	s.all[sub], h.subscribed = true, h.subscribed+sub.bytes()
	for i, exchange := range exchanges {
		sub.members[i].subscription = sub
		h.feedAt(exchange).join(&sub.members[i])
	}
	return sub
}

// Unsubscribe begins to remove topics.
func (s *Subscriber) Unsubscribe(topics []command.Topic) *Change {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	c := &Change{Topics: topics}
	for _, t := range topics {
		sub := s.subscriptions[t]
		if c.subs = append(c.subs, sub); sub != nil {
			delete(s.subscriptions, t)
			sub.leave(c)
		}
	}
	stepFeeds(c.subs)
	return c
}

func (s *subscription) leave(by *Change) {
	s.endedBy = by
	for i := range s.members {
		if m := &s.members[i]; m.stage == active {
			m.become(leaving)
		} else {
			m.become(gone)
		}
	}
}

// Conclude ends the oldest change, if the exchanges have saved it, and all mail of the topics that it removes has been taken.
// It returns for each topic how many subscriptions the client then has of that sort. An error means that none was added.
func (s *Subscriber) Conclude(c *Change) (counts []int, concluded bool, err error) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	if s.sortEarly(c); s.CutOff() || !c.isReady() {
		return nil, false, nil
	}
	defer stepFeeds(c.subs)
	refused := c.adding && slices.ContainsFunc(c.subs, func(sub *subscription) bool { return sub.refused || !s.all[sub] })
	for i, sub := range c.subs {
		switch {
		case sub == nil || (c.adding && sub.confirmed):
		case c.adding && !refused:
			sub.confirmed = true
			s.count(sub.Kind, 1)
		default:
			s.drop(sub)
		}
		counts = append(counts, s.count(c.Topics[i].Kind, 0))
	}
	if s.sortEarly(nil); refused {
		return nil, true, errExchangeFull
	}
	return counts, true, nil
}

func (c *Change) isReady() bool {
	for ; c.ready < len(c.subs); c.ready++ {
		if sub := c.subs[c.ready]; sub != nil && (sub.moving > 0 || (!c.adding && sub.letters > 0)) {
			return false
		}
	}
	return true
}

// sortEarly passes on the early mail that need wait no longer, once for each change that is the oldest, and for nil.
// What that change waits for must not wait for a later one.
func (s *Subscriber) sortEarly(oldest *Change) {
	if s.oldest == oldest {
		return
	}
	early := s.early
	s.early, s.oldest = nil, oldest
	clear(s.earlyAt)
	for _, l := range early {
		s.fileIfWanted(l)
	}
}
