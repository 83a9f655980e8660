package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// MaxBacklogBytes is how far a subscriber may fall behind.
	MaxBacklogBytes = 32 << 20
	// MemberBytes is about what a subscription takes at one exchange, beyond its name.
	MemberBytes = 256
	// messageBytes and letterBytes are about what a message takes beyond its text, and its place in one mailbox.
	messageBytes, letterBytes = 96, 32
)

const errNoRoom resp.Error = "NOTAPPLIED the gateway's clients have as many subscriptions as its memory allows"

var errExchangeFull = command.Errorf("the cluster's subscriptions would exceed the limit of %d bytes of patterns, or of %d channels or %d bytes in one exchange",
	command.MaxPatternsBytes, command.MaxMembers/2, command.MaxCollectionBytes/2)

// Subscriber is one connection's subscriptions and unread messages. It makes one change at a time: Subscribe, or
// Unsubscribe and Mute, and then Conclude.
type Subscriber struct {
	hub  *Hub
	wake func()

	subscriptions map[command.Topic]*subscription
	// sharded counts the confirmed ones to shard channels, and plain the others.
	plain, sharded int
	// pending counts the members that the change still waits for, and refused means that an exchange had no room for one.
	pending atomic.Int64
	refused bool

	// owed is how much of the mail is from before the last Mute.
	mail []Letter
	owed int
	// early is the mail of subscriptions that the client has not been told of yet. Backlog is the bytes of both.
	early   []Letter
	backlog int
	// place is its index in Hub.behind, while it has a backlog.
	place int
	cut   atomic.Bool
}

type subscription struct {
	command.Topic
	subscriber *Subscriber
	number     int
	members    []member
	confirmed  bool
}

func (s *subscription) bytes() int { return len(s.members) * (MemberBytes + len(s.Name)) }

// message is one that some mailboxes have.
type message struct {
	command.Message
	readers int
}

func (m *message) bytes() int { return messageBytes + len(m.Channel) + len(m.Payload) }

// Letter is a message, and the topic by which a subscriber gets it.
type Letter struct {
	Topic *command.Topic
	*message
}

// NewSubscriber returns one without subscriptions. Wake is called, with no lock held, when it has mail, is Ready, or is CutOff.
func (h *Hub) NewSubscriber(wake func()) *Subscriber {
	return &Subscriber{hub: h, wake: wake, subscriptions: map[command.Topic]*subscription{}}
}

// Subscribe begins to add topics.
func (s *Subscriber) Subscribe(topics []command.Topic) error {
	h := s.hub
	h.mu.Lock()
	defer h.unlock()
	needed := 0
	for _, t := range topics {
		if needed += len(t.Exchanges()) * (MemberBytes + len(t.Name)); h.subscribed+needed > h.options.SubscribedBytes {
			return errNoRoom
		}
	}
	var added []*subscription
	for _, t := range topics {
		if s.subscriptions[t] != nil || s.CutOff() {
			continue
		}
		exchanges := t.Exchanges()
		h.made++
		sub := &subscription{Topic: t, subscriber: s, number: h.made, members: make([]member, len(exchanges))}
		s.subscriptions[t], h.subscribed, added = sub, h.subscribed+sub.bytes(), append(added, sub)
		for i, exchange := range exchanges {
			sub.members[i].subscription = sub
			h.feedAt(exchange).join(&sub.members[i])
		}
	}
	stepFeeds(added)
	return nil
}

// Unsubscribe begins to remove topics. It is Ready once all that was published to them before is in the mailbox.
func (s *Subscriber) Unsubscribe(topics []command.Topic) { s.leave(topics, leaving) }

// Mute follows Unsubscribe, Ready or not. No more mail comes for the topics.
func (s *Subscriber) Mute(topics []command.Topic) { s.leave(topics, gone) }

// Flushed reports whether the mail from before Mute has been taken.
func (s *Subscriber) Flushed() bool {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	return min(s.owed, len(s.mail)) <= 0
}

func (s *Subscriber) leave(topics []command.Topic, next stage) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	leavers := s.having(topics)
	for _, sub := range leavers {
		for i := range sub.members {
			sub.members[i].become(next)
		}
	}
	s.owed = len(s.mail)
	stepFeeds(leavers)
}

func (s *Subscriber) having(topics []command.Topic) (subs []*subscription) {
	for _, t := range topics {
		if sub := s.subscriptions[t]; sub != nil {
			subs = append(subs, sub)
		}
	}
	return subs
}

func stepFeeds(subs []*subscription) {
	for _, sub := range subs {
		for i := range sub.members {
			sub.members[i].topic.feed.step()
		}
	}
}

// Ready reports whether the exchanges have saved the change.
func (s *Subscriber) Ready() bool { return s.pending.Load() == 0 }

// Conclude ends a change, and returns for each of its topics how many subscriptions the client then has of that sort.
// An error means that none was added.
func (s *Subscriber) Conclude(topics []command.Topic, subscribing bool) (counts []int, err error) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	defer stepFeeds(s.having(topics))
	for _, t := range topics {
		switch sub := s.subscriptions[t]; {
		case sub == nil || (subscribing && sub.confirmed):
		case subscribing && !s.refused:
			sub.confirmed = true
			s.count(t.Kind, 1)
		default:
			s.drop(sub)
		}
		counts = append(counts, s.count(t.Kind, 0))
	}
	if s.refused {
		s.release(s.early)
		s.early, s.refused = nil, false
		return nil, errExchangeFull
	}
	s.mail, s.early = append(s.mail, s.early...), nil
	return counts, nil
}

// count changes and returns the number of confirmed subscriptions that Redis reports along with one of some kind.
func (s *Subscriber) count(kind command.TopicKind, by int) int {
	n := &s.plain
	if kind == command.ShardChannel {
		n = &s.sharded
	}
	*n += by
	return *n
}

// Count returns that number.
func (s *Subscriber) Count(kind command.TopicKind) int {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	return s.count(kind, 0)
}

// Subscribed reports whether it has a confirmed subscription.
func (s *Subscriber) Subscribed() bool {
	return s.Count(command.Channel)+s.Count(command.ShardChannel) > 0
}

// Topics returns those of a kind, oldest first.
func (s *Subscriber) Topics(kind command.TopicKind) (topics []command.Topic) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	for _, sub := range s.inOrder() {
		if sub.Kind == kind {
			topics = append(topics, sub.Topic)
		}
	}
	return topics
}

func (s *Subscriber) inOrder() []*subscription {
	return slices.SortedFunc(maps.Values(s.subscriptions), byAge)
}

func byAge(a, b *subscription) int { return cmp.Compare(a.number, b.number) }

// drop ends a subscription at once. Its feeds must then take a step.
func (s *Subscriber) drop(sub *subscription) {
	delete(s.subscriptions, sub.Topic)
	if s.hub.subscribed -= sub.bytes(); sub.confirmed {
		s.count(sub.Kind, -1)
	}
	for i := range sub.members {
		sub.members[i].become(gone)
	}
}

// Close ends all subscriptions, and throws the mail away.
func (s *Subscriber) Close() {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	s.empty()
}

func (s *Subscriber) empty() {
	all := s.inOrder()
	for _, sub := range all {
		s.drop(sub)
	}
	s.release(s.mail)
	s.release(s.early)
	s.mail, s.early = nil, nil
	stepFeeds(all)
}

// CutOff reports whether it has missed a message. Its connection must then be closed.
func (s *Subscriber) CutOff() bool { return s.cut.Load() }

func (s *Subscriber) cutOff() {
	s.cut.Store(true)
	s.empty()
	s.hub.woken = append(s.hub.woken, s)
}

func (s *Subscriber) post(sub *subscription, m *message) {
	h := s.hub
	if s.backlog == 0 {
		s.place, h.behind = len(h.behind), append(h.behind, s)
	}
	if m.readers++; m.readers == 1 {
		h.unread += m.bytes()
	}
	h.unread, s.backlog = h.unread+letterBytes, s.backlog+m.bytes()
	if !sub.confirmed {
		s.early = append(s.early, Letter{&sub.Topic, m})
	} else if s.mail = append(s.mail, Letter{&sub.Topic, m}); len(s.mail) == 1 {
		h.woken = append(h.woken, s)
	}
}

func (s *Subscriber) release(letters []Letter) {
	h := s.hub
	for _, l := range letters {
		if l.readers--; l.readers == 0 {
			h.unread -= l.bytes()
		}
		h.unread, s.backlog = h.unread-letterBytes, s.backlog-l.bytes()
	}
	if len(letters) > 0 && s.backlog == 0 {
		last := len(h.behind) - 1
		h.behind[s.place], h.behind[last].place = h.behind[last], s.place
		h.behind = slices.Delete(h.behind, last, last+1)
	}
}

// Take returns the oldest mail, for as long as a function accepts its bytes so far, and reports whether there is more.
// Until there is none, new mail does not wake it.
func (s *Subscriber) Take(fits func(bytes int) bool) (letters []Letter, more bool) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	n := 0
	for bytes := 0; n < len(s.mail); n++ {
		if bytes += s.mail[n].bytes(); !fits(bytes) {
			break
		}
	}
	letters = slices.Clone(s.mail[:n])
	s.release(letters)
	s.mail, s.owed = fifo.Drop(s.mail, n), s.owed-n
	return letters, len(s.mail) > 0
}
