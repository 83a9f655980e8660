package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

const (
	// MaxBacklogBytes is how far a subscriber may fall behind.
	MaxBacklogBytes = 32 << 20
	// MemberBytes is about what a subscription takes at one exchange, beyond its name.
	MemberBytes = 256
	// messageBytes and letterBytes are about what a message takes beyond its text, and its place in one mailbox.
	messageBytes, letterBytes = 96, 32
)

// Subscriber is one connection's subscriptions and unread messages.
type Subscriber struct {
	hub  *Hub
	wake func()

	// subscriptions are those that it has once every Change is concluded. all has the ones that are being removed too.
	subscriptions map[command.Topic]*subscription
	all           map[*subscription]bool
	// sharded counts the confirmed ones to shard channels, and plain the others.
	plain, sharded int
	// oldest is the change that is to be concluded next, or nil.
	oldest *Change
	// awaitsRound means that it is among rounds.waiting.
	awaitsRound bool

	// members counts its own at each feed.
	members map[*feed]int

	// lastPosted keeps a subscription that joins from getting what one to the same topic has just got as it leaves.
	lastPosted posting

	mail []Letter
	// held is the mail that waits for its turn.
	held map[Letter]bool
	// spell is the last sorter.spell in which one of its feeds was overdue.
	spell int
	// early is the mail of subscriptions that the client has not been told of yet, and all that has followed that from the same
	// exchanges or publishers, which earlyAt has, each with its first number there. Backlog is the bytes of all kinds of mail.
	early   []Letter
	earlyAt map[uint64]uint64
	backlog int
	// place is its index in Hub.behind, while it has a backlog.
	place int
	cut   atomic.Bool
}

// posting is a message's number, and the topic by which it came.
type posting struct {
	topic  *topic
	number uint64
}

type subscription struct {
	command.Topic
	subscriber *Subscriber
	number     int
	members    []member
	// moving counts the members whose change has yet to take effect, and letters its unread mail.
	moving, letters int
	// refused means that an exchange had no room for it.
	confirmed, refused bool
	endedBy            *Change
	// came is no earlier than its client sent it.
	came time.Duration
}

func (s *subscription) bytes() int { return len(s.members) * (MemberBytes + len(s.Name)) }

// message is one that some mailboxes have.
type message struct {
	topiclog.Message
	// publisher and turn are its Turn's place, or zero.
	publisher, turn uint64
	readers         int
}

func (m *message) bytes() int { return messageBytes + len(m.Channel) + len(m.Payload) }

// Letter is a message, and the topic by which a subscriber gets it.
type Letter struct {
	Topic *command.Topic
	*message
	to *member
}

// NewSubscriber returns one without subscriptions. Wake is called, with no lock held, when it has mail, may Conclude a change, or is CutOff.
func (h *Hub) NewSubscriber(wake func()) *Subscriber {
	return &Subscriber{
		hub: h, wake: wake, subscriptions: map[command.Topic]*subscription{}, all: map[*subscription]bool{},
		members: map[*feed]int{}, held: map[Letter]bool{}, earlyAt: map[uint64]uint64{},
	}
}

func stepFeeds(subs []*subscription) {
	for _, sub := range subs {
		for i := 0; sub != nil && i < len(sub.members); i++ {
			sub.members[i].topic.feed.step()
		}
	}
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

// Any reports whether a function holds for some topic that it may yet get mail for.
func (s *Subscriber) Any(holds func(command.Topic) bool) bool {
	s.hub.mu.Lock()
	subs := s.inOrder()
	s.hub.unlock()
	return slices.ContainsFunc(subs, func(sub *subscription) bool { return holds(sub.Topic) })
}

// Topics returns those of a kind that are not being removed, oldest first.
func (s *Subscriber) Topics(kind command.TopicKind) (topics []command.Topic) {
	s.hub.mu.Lock()
	defer s.hub.unlock()
	for _, sub := range s.inOrder() {
		if sub.Kind == kind && sub.endedBy == nil {
			topics = append(topics, sub.Topic)
		}
	}
	return topics
}

func (s *Subscriber) inOrder() []*subscription {
	return slices.SortedFunc(maps.Keys(s.all), byAge)
}

func byAge(a, b *subscription) int { return cmp.Compare(a.number, b.number) }

// drop ends a subscription at once. Its feeds must then take a step.
func (s *Subscriber) drop(sub *subscription) {
	if !s.all[sub] {
		return
	}
	if delete(s.all, sub); sub.endedBy == nil {
		delete(s.subscriptions, sub.Topic)
	}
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
	s.release(slices.Collect(maps.Keys(s.held)))
	clear(s.held)
	if s.mail, s.early = nil, nil; s.awaitsRound {
		s.awaitsRound, s.hub.rounds.waiting = false, slices.DeleteFunc(s.hub.rounds.waiting, func(other *Subscriber) bool { return other == s })
	}
	stepFeeds(all)
}

// CutOff reports whether it has missed a message. Its connection must then be closed.
func (s *Subscriber) CutOff() bool { return s.cut.Load() }

func (s *Subscriber) cutOff() {
	s.cut.Store(true)
	s.empty()
	s.hub.wake(s)
}

// post counts a new letter, which must then be filed, held or released.
func (s *Subscriber) post(to *member, m *message) Letter {
	h := s.hub
	if s.backlog == 0 {
		s.place, h.behind = len(h.behind), append(h.behind, s)
	}
	if m.readers++; m.readers == 1 {
		h.unread += m.bytes()
	}
	h.unread, s.backlog = h.unread+letterBytes, s.backlog+m.bytes()
	to.letters++
	return Letter{&to.Topic, m, to}
}

// fileIfWanted is file for a letter whose subscription may have been dropped.
func (s *Subscriber) fileIfWanted(l Letter) {
	if s.all[l.to.subscription] {
		s.file(l)
	} else {
		s.release([]Letter{l})
	}
}

// file puts a letter with the mail or the early mail. One that follows early mail was published after the oldest change had begun.
// If that change ends its subscription, it is dropped: it could only come out of order, or after that change's reply.
func (s *Subscriber) file(l Letter) {
	places := [...]struct{ at, number uint64 }{{l.to.topic.feed.Exchange, l.Number}, {l.publisher, l.turn}}
	follows := false
	for _, p := range places {
		first, known := s.earlyAt[p.at]
		follows = follows || (known && first <= p.number)
	}
	switch {
	case l.to.confirmed && !follows:
		if s.mail = append(s.mail, l); len(s.mail) == 1 {
			s.hub.wake(s)
		}
	case l.to.confirmed && s.oldest != nil && l.to.endedBy == s.oldest:
		s.release([]Letter{l})
		s.hub.wake(s)
	default:
		s.early = append(s.early, l)
		for _, p := range places {
			if p.number != 0 {
				s.earlyAt[p.at] = min(cmp.Or(s.earlyAt[p.at], p.number), p.number)
			}
		}
	}
}

func (s *Subscriber) release(letters []Letter) {
	h := s.hub
	for _, l := range letters {
		l.to.letters--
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
	s.mail = fifo.Drop(s.mail, n)
	return letters, len(s.mail) > 0
}
