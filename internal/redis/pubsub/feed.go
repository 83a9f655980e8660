package pubsub

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

const (
	// rest is the pause after a call has failed.
	rest = 100 * time.Millisecond
	// interestsAtOnce bounds those in one write.
	interestsAtOnce = 256
)

// feed is the gateway as a listener at one exchange. It has one write or read under way at a time, and a watch beside that.
// A change of subscriptions takes effect at its write's place among the messages. So a subscriber gets all that counted it, and some just before: see joining.go.
type feed struct {
	hub *Hub
	topiclog.Tuning
	topics   map[command.Topic]*topic
	patterns []*topic
	// changed are the topics whose counts the exchange has yet to be told.
	changed []*topic
	// saved are the members whose change a write has carried. It takes effect once the message savedAfter has been heard.
	saved      []change
	savedAfter uint64
	// dropped is the last News.Dropped.
	dropped uint64

	// known means that the exchange has its bell, and rung that this may have a later message than Heard.
	known, rung    bool
	busy, watching bool
	// wrote means that its last call was a write.
	wrote   bool
	renewAt time.Duration

	sorting
	catchUp
}

// topic is one that subscribers have at one exchange.
type topic struct {
	topiclog.Interest
	feed    *feed
	members list.List
	// moving are those of them that have begun to join or leave since its last write.
	moving  []change
	changed bool
	// lift, unless it is nil, is for the end of its next write.
	lift func()
}

// member is a subscription at one exchange.
type member struct {
	*subscription
	topic *topic
	at    *list.Element
	stage stage
	// from, unless it is zero, is the first message that it gets while it is joining.
	from uint64
	// liftKey, unless it is nil, is from Options.FenceKey.
	liftKey func()
}

// releaseKey lets the reads of its channel's key go on.
func (m *member) releaseKey() {
	if m.liftKey != nil {
		m.liftKey()
		m.liftKey = nil
	}
}

type stage uint8

const (
	gone stage = iota
	joining
	active
	leaving
)

// change is a member, and the stage that it leaves once the exchange knows.
type change struct {
	*member
	in stage
}

func (s stage) counted() bool { return s == joining || s == active }
func (s stage) moving() bool  { return s == joining || s == leaving }

func (f *feed) join(m *member) {
	t := f.topics[m.Topic]
	if t == nil {
		t = &topic{Interest: topiclog.Interest{Topic: m.Topic}, feed: f}
		if f.topics[m.Topic] = t; t.Kind == command.Pattern {
			f.patterns = append(f.patterns, t)
		}
	}
	if t.lift == nil {
		t.lift = f.hub.options.Fence(f.Exchange)
	}
	m.topic, m.at = t, t.members.PushBack(m)
	if !t.isOnlyListed() {
		m.subscriber.members[f]++
	}
	m.become(joining)
	if t.Kind == command.Channel {
		m.liftKey = f.hub.options.FenceKey([]byte(t.Name))
	}
	f.joiners = append(f.joiners, m)
}

func (m *member) become(next stage) {
	t, s, was := m.topic, m.subscriber, m.stage
	if was == next {
		return
	}
	m.releaseKey()
	switch m.stage = next; {
	case next.counted() && !was.counted():
		t.count(1)
	case was.counted() && !next.counted():
		t.count(-1)
	}
	if next.moving() {
		m.moving++
		t.moving = append(t.moving, change{m, next})
	}
	if was.moving() {
		if m.moving--; m.moving == 0 {
			s.hub.wake(s)
		}
	}
	if next == gone {
		t.members.Remove(m.at)
		if !t.isOnlyListed() {
			s.members[t.feed]--
		}
		if s.members[t.feed] == 0 {
			delete(s.members, t.feed)
		}
		if len(t.moving) > 2*t.members.Len() { // or clients that come and go during an outage would pile up
			t.moving = slices.DeleteFunc(t.moving, func(c change) bool { return c.stage != c.in })
		}
	}
}

// isOnlyListed reports whether the topic is a shard channel whose messages are at another exchange.
func (t *topic) isOnlyListed() bool {
	return t.Kind == command.ShardChannel && t.feed.Exchange != cluster.Hash([]byte(t.Name))
}

func (t *topic) count(by int) {
	t.Subscribers += by
	if !t.changed {
		t.changed, t.feed.changed = true, append(t.feed.changed, t)
		t.feed.hub.subscribed += t.changeBytes()
	}
}

// changeBytes keeps the topics that nobody has any more within the limit, until the exchange has been told.
func (t *topic) changeBytes() int { return MemberBytes/2 + len(t.Name) }

// allMembers allows for any to go meanwhile.
func (t *topic) allMembers() (members []*member) {
	for e := t.members.Front(); e != nil; e = e.Next() {
		m, _ := e.Value.(*member)
		members = append(members, m)
	}
	return members
}

// step starts whatever is due. Reads and writes take turns.
func (f *feed) step() {
	o := &f.hub.options
	if f.busy || f.hub.feeds[f.Exchange] != f {
		return
	}
	mustWrite := len(f.changed) > 0 || (f.known && (len(f.topics) == 0 || o.Mono() >= f.renewAt))
	switch {
	case f.known && (f.rung || f.needed > f.caughtUp) && (f.wrote || !mustWrite || len(f.saved) > 0):
		f.read()
		return
	case mustWrite:
		f.write()
	case len(f.topics) == 0:
		delete(f.hub.feeds, f.Exchange)
	}
	if f.known && !f.rung && !f.watching {
		f.watching = true
		f.call(router.Call{Body: f.WatchBody(), Watch: wire.WatchToRead}, func(reply []byte) bool {
			f.rung = f.rung || wire.ReadReady(reply) > 0
			return true
		}, func() { f.watching = false })
	}
}

// call hands a reply to take. It then calls end and takes a step, after a rest if there was no reply or take reports false.
func (f *feed) call(call router.Call, take func(reply []byte) bool, end func()) {
	h := f.hub
	call.Tag, call.Done = f.Exchange, func(r router.Result) {
		h.mu.Lock()
		defer h.unlock()
		if r.Err == nil && take(r.Body) {
			end()
			f.step()
			return
		}
		h.later(rest, func() {
			end()
			f.step()
		})
	}
	h.options.Submit(call)
}

func (f *feed) read() {
	f.busy, f.wrote = true, false
	f.beginCall()
	f.call(router.Call{Body: f.HearBody(), AtLeader: f.Lookback != nil && len(f.joiners) > 0}, func(reply []byte) bool {
		news, err := topiclog.ReadNews(reply)
		if err == nil {
			f.take(&news)
		}
		return err == nil
	}, func() { f.busy = false })
}

func (f *feed) write() {
	topics := slices.Clone(f.changed[:min(len(f.changed), interestsAtOnce)])
	interests, changes := make([]topiclog.Interest, len(topics)), make([][]change, len(topics))
	var lifts []func()
	for i, t := range topics {
		if t.lift != nil {
			lifts, t.lift = append(lifts, t.lift), nil
		}
		interests[i], changes[i], t.moving, t.changed = t.Interest, t.moving, nil, false
		f.hub.subscribed -= t.changeBytes()
	}
	stays, saved, began := len(f.topics) > 0, false, f.hub.options.Mono()
	f.busy, f.wrote, f.known, f.changed = true, true, f.known && stays, fifo.Drop(f.changed, len(topics))
	if f.beginCall(); !f.known {
		f.Serial = 0
	}
	f.call(router.Call{Write: true, Body: f.ListenBody(interests, stays)}, func(reply []byte) bool {
		news, err := topiclog.ReadNews(reply)
		if saved = err == nil; !saved || !stays {
			return saved
		}
		for _, i := range news.Refused {
			for _, c := range changes[i] {
				c.refused = c.refused || c.stage == joining
			}
		}
		if f.Serial = news.Serial; !f.known {
			news.Whole, f.Heard, f.dropped = true, news.Latest, news.Dropped
		}
		f.saved, f.savedAfter, f.renewAt = slices.Concat(changes...), news.Latest, began+command.ListenEvery
		f.savedEnd = news.End
		f.take(&news)
		f.known = true
		return true
	}, func() {
		for _, lift := range lifts {
			lift()
		}
		for i, t := range topics {
			if !saved {
				t.moving = append(changes[i], t.moving...)
				t.count(0)
			}
			f.forgetIfUnused(t)
		}
		f.busy = false
	})
}

func (f *feed) forgetIfUnused(t *topic) {
	if t.members.Len() == 0 && !t.changed && f.topics[t.Topic] == t {
		if delete(f.topics, t.Topic); t.Kind == command.Pattern {
			f.patterns = slices.DeleteFunc(f.patterns, func(other *topic) bool { return other == t })
		}
	}
}

// take hands out the messages that have come.
func (f *feed) take(news *topiclog.News) {
	if !news.Whole {
		f.cutOff(func(*member) bool { return true })
		f.Heard, f.Serial, f.savedAfter, f.renewAt = news.Latest, 0, 0, 0
	}
	if news.Dropped != 0 && news.Dropped != f.dropped {
		f.cutOff(func(m *member) bool { return m.MayHaveEvents() })
		f.dropped = news.Dropped
	}
	if news.End < f.seen.number || !news.Whole { // the log may have begun afresh
		f.passed, f.seen = min(f.passed, f.Heard), logEnd{}
		f.savedEnd = min(f.savedEnd, news.End)
	}
	f.forgetFormerJoiners()
	f.placeJoiners(news.Ages)
	f.settle()
	f.hub.findOverdue()
	if f.deliverAll(news) && news.LookedBack {
		f.pass(news.Through)
	}
	latest := logEnd{news.End, f.calls, f.calledAt}
	f.rung = f.Heard != news.Latest || (len(f.joiners) > 0 && f.passed < news.End)
	if !f.rung {
		f.noteCaughtUp(latest)
	} else if news.LookedBack && f.passed >= f.seen.number && f.seen.call > f.caughtUp {
		f.noteCaughtUp(f.seen)
	}
	f.seen = latest
	f.hub.passOn()
}

// deliverAll reports false if some of the messages must be read again.
func (f *feed) deliverAll(news *topiclog.News) bool {
	audiences := map[*topic][]*member{}
	for _, m := range news.Messages {
		if news.LookedBack && (!f.pass(m.Number-1) || (m.Number > f.seen.number && len(f.joiners) > 0)) {
			return false
		}
		f.deliver(m, audiences)
		if !m.Unaddressed {
			f.Heard = m.Number
		}
		f.settle()
	}
	return true
}

// allMembers yields them in no order.
func (f *feed) allMembers(yield func(*member) bool) {
	for _, t := range f.topics {
		for _, m := range t.allMembers() {
			if !yield(m) {
				return
			}
		}
	}
}

// cutOff is for a gap, which may have had messages for some members.
func (f *feed) cutOff(concerned func(*member) bool) {
	var all []*subscription
	for m := range f.allMembers {
		if concerned(m) {
			all = append(all, m.subscription)
		}
	}
	slices.SortFunc(all, byAge)
	for _, sub := range all {
		sub.subscriber.cutOff()
	}
}

// settle lets the saved changes take effect if their place has come.
func (f *feed) settle() {
	if len(f.saved) == 0 || f.Heard < f.savedAfter || (len(f.joiners) > 0 && f.passed < f.savedEnd) {
		return
	}
	for _, c := range f.saved {
		switch {
		case c.stage != c.in:
		case c.stage == joining:
			c.become(active)
		default:
			c.become(gone)
		}
		f.forgetIfUnused(c.topic)
	}
	f.saved = nil
	f.forgetFormerJoiners()
}

// deliver keeps each topic's members in a map, for the next message.
func (f *feed) deliver(heard topiclog.Message, audiences map[*topic][]*member) {
	heard.Channel, heard.Payload = bytes.Clone(heard.Channel), bytes.Clone(heard.Payload) // or one would pin its whole frame
	m := &message{Message: heard}
	m.publisher, m.turn = heard.Turn.Place()
	m.Turn = nil
	var letters []Letter
	post := func(t *topic) {
		if audiences[t] == nil {
			audiences[t] = t.allMembers()
		}
		letters = slices.Grow(letters, len(audiences[t]))
		for _, to := range audiences[t] {
			s, posting := to.subscriber, posting{t, m.Number}
			switch {
			case !to.hears(&m.Message) || (to.stage == joining && s.lastPosted == posting):
			case s.backlog > MaxBacklogBytes:
				s.cutOff()
			default:
				s.lastPosted = posting
				letters = append(letters, s.post(to, m))
			}
		}
	}
	if t := f.topics[command.Topic{Kind: m.Kind, Name: string(m.Channel)}]; t != nil {
		post(t)
	}
	for _, t := range f.patterns {
		if m.Kind == command.Channel && command.Match([]byte(t.Name), m.Channel) {
			post(t)
		}
	}
	f.sort(heard.Turn, m.Channel, letters)
	f.hub.shed()
}
