package pubsub

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// One connection's messages are saved in the order sent, but their exchanges are heard at different moments. So a subscriber's
// letter is held until the other exchanges that its command.Turn names, and at which that subscriber listens, have been read anew.
// Any earlier message has then come, and those of one publisher go on by their numbers. Each exchange's order is kept too.
// It cannot name those that an earlier script has used, so the two exchanges of the message's own tag stand in for them.
// A Turn names only recent messages, so a feed that has not been heard since is overdue, and is awaited in any case.

// mostPublishers bounds those that are remembered. To forget one only costs reads.
const mostPublishers = 1 << 14

// lookEvery is how often, at most, overdue feeds are looked for.
const lookEvery = time.Second

// plainExchanges has one for each bit of a word.
var plainExchanges = command.Topic{Kind: command.Pattern}.Exchanges()

// sorter is a Hub's part in that.
type sorter struct {
	// lastCall is the number of the last read or write of any feed.
	lastCall uint64
	// heardUpTo has, for a publisher, a number up to which none of its messages is still to come.
	heardUpTo map[uint64]uint64
	// heldOf has each publisher's held messages, in order.
	heldOf map[uint64][]*held
	// holding are the feeds with held messages, and prompted those that must take a step.
	holding, prompted []*feed
	// overdue are the feeds that were found so. The next look for them is at lookAt. Spell counts the times that there have been any.
	overdue wait
	lookAt  time.Duration
	spell   int
	// clock advances by ticks, so the gateway's own standstill uses up no patience.
	clock   time.Duration
	ticking bool
}

// sorting is a feed's part.
type sorting struct {
	held []*held
	// bit is its exchange's among plainExchanges, or zero.
	bit uint64
	// calls is the number of its last read or write. CaughtUp is the last that left nothing to hear, and needed is no later than the last that is awaited.
	calls, caughtUp, needed uint64
	// calledAt and caughtUpAt are when the first two of those began.
	calledAt, caughtUpAt time.Duration
	// overdue means that it has been found so, since then.
	overdue bool
	// lagging means that nothing waits for it until it answers again.
	lagging bool
}

// held is a message, some of whose letters wait.
type held struct {
	// number is zero if it has no Turn.
	publisher, number uint64
	letters           []Letter
	wait
	// behindOverdue means that it waits for those feeds too.
	behindOverdue bool
}

// wait is for some calls, since a time of the sorter's clock.
type wait struct {
	awaited []reading
	// plain stands for more of them, at some plainExchanges and all with one number. A list would take ten times what a small message does.
	plain, plainCall uint64
	since            time.Duration
	// partial means that an earlier message may be at an exchange which is not awaited.
	partial bool
}

// reading is a feed's call, by its number.
type reading struct {
	*feed
	call uint64
}

func (r reading) done() bool { return r.caughtUp >= r.call || r.hub.feeds[r.Exchange] != r.feed }

// firstPlain returns the feed of the lowest of some bits, or nil.
func (h *Hub) firstPlain(plain uint64) *feed {
	return h.feeds[plainExchanges[bits.TrailingZeros64(plain)]]
}

// over reports whether each call is done, or has been given up on.
func (w *wait) over(h *Hub) bool {
	for ; w.plain != 0; w.plain &= w.plain - 1 {
		if f := h.firstPlain(w.plain); f != nil && !w.passes(reading{f, w.plainCall}) {
			return false
		}
	}
	for len(w.awaited) > 0 && w.passes(w.awaited[0]) {
		w.awaited = w.awaited[1:]
	}
	return len(w.awaited) == 0
}

func (w *wait) passes(r reading) bool {
	if r.done() {
		return true
	} else if !r.lagging && r.hub.clock-w.since < command.OrderPatience {
		return false
	}
	r.lagging, w.partial = true, true
	return true
}

// concerns reports whether a subscriber listens at a feed that has just been awaited.
func (w *wait) concerns(s *Subscriber) bool {
	for plain := w.plain; plain != 0; plain &= plain - 1 {
		if s.listensAt(s.hub.firstPlain(plain)) {
			return true
		}
	}
	return slices.ContainsFunc(w.awaited, func(r reading) bool { return s.listensAt(r.feed) })
}

// beginCall numbers a read or write.
func (f *feed) beginCall() {
	f.hub.lastCall++
	f.calls, f.calledAt = f.hub.lastCall, f.hub.options.Mono()
	f.forgetFormerJoiners()
	if f.hub.options.Format() >= cluster.Format8 {
		f.Lookback = f.lookback()
	}
}

// noteCaughtUp is for a call that has left nothing to hear.
func (f *feed) noteCaughtUp(at logEnd) {
	f.caughtUp, f.caughtUpAt = at.call, at.calledAt
	f.lagging, f.overdue = false, false
}

// readAnew has a feed make a call that has yet to begin.
func (f *feed) readAnew() reading {
	if f.needed <= f.calls {
		f.needed, f.hub.prompted = f.calls+1, append(f.hub.prompted, f)
	}
	return reading{f, f.hub.lastCall + 1}
}

// findOverdue comes before any messages are sorted.
func (h *Hub) findOverdue() {
	now, none := h.options.Mono(), h.overdue.over(h)
	if now < h.lookAt {
		return
	}
	var found []*feed
	h.lookAt = now + lookEvery
	for _, f := range h.feeds {
		if f.known && !f.overdue && h.lookAt-f.caughtUpAt > command.TurnSpan {
			found = append(found, f)
		}
	}
	if none && len(found) > 0 {
		h.spell, h.overdue.since = h.spell+1, h.clock
	}
	slices.SortFunc(found, func(a, b *feed) int { return cmp.Compare(a.Exchange, b.Exchange) })
	for _, f := range found {
		f.overdue, h.overdue.awaited = true, append(h.overdue.awaited, f.readAnew())
		for m := range f.allMembers {
			m.subscriber.spell = h.spell
		}
	}
}

// sort files a message's letters, or holds them.
func (f *feed) sort(turn command.Turn, channel []byte, letters []Letter) {
	h, m := f.hub, held{}
	anyOverdue := len(h.overdue.awaited) > 0
	m.partial = anyOverdue
	m.publisher, m.number = turn.Place()
	heard := h.heardUpTo[m.publisher]
	for exchange, number := range turn.Earlier {
		if number <= heard {
			break
		}
		exchanges := []uint64{exchange}
		if exchange == command.ScriptsExchange {
			m.partial = true
			exchanges = command.Topic{Kind: command.ShardChannel, Name: string(channel)}.Exchanges()
		}
		for _, exchange := range exchanges {
			if other := h.feeds[exchange]; other != nil && other != f {
				m.await(other, letters)
			}
		}
	}
	if len(m.awaited) == 0 && m.plain == 0 {
		h.noteHeard(&m)
	}
	for _, l := range letters {
		s := l.to.subscriber
		behind := anyOverdue && s.spell == h.spell && len(s.members) > 1
		if m.behindOverdue = m.behindOverdue || behind; s.all[l.to.subscription] && (behind || len(s.held) > 0 || m.concerns(s)) {
			s.held[l], m.letters = true, append(m.letters, l)
		} else {
			s.fileIfWanted(l)
		}
	}
	if len(m.letters) > 0 {
		f.hold(m)
	}
}

// listensAt is for another feed than that of a letter which it has.
func (s *Subscriber) listensAt(f *feed) bool { return len(s.members) > 1 && s.members[f] > 0 }

// await has a feed read anew, if it serves the subscriber of any of some letters.
func (m *held) await(f *feed, letters []Letter) {
	if f.lagging || !slices.ContainsFunc(letters, func(l Letter) bool { return l.to.subscriber.listensAt(f) }) {
		m.partial = true
		return
	}
	if r := f.readAnew(); f.bit != 0 {
		m.plain, m.plainCall = m.plain|f.bit, r.call
	} else {
		m.awaited = append(m.awaited, r)
	}
}

func (f *feed) hold(m held) {
	h := f.hub
	if m.since, f.held = h.clock, append(f.held, &m); len(f.held) == 1 {
		h.holding = append(h.holding, f)
	}
	if others := h.heldOf[m.publisher]; m.number != 0 {
		at, _ := slices.BinarySearchFunc(others, m.number, func(other *held, number uint64) int { return cmp.Compare(other.number, number) })
		h.heldOf[m.publisher] = slices.Insert(others, at, &m)
	}
}

// noteHeard is for a message that awaits no exchange.
func (h *Hub) noteHeard(m *held) {
	if len(h.heardUpTo) >= mostPublishers {
		clear(h.heardUpTo)
	}
	if !m.partial && m.number > h.heardUpTo[m.publisher] {
		h.heardUpTo[m.publisher] = m.number
	}
}

// passOn files the held letters whose turn has come, and starts the reads that the others wait for.
func (h *Hub) passOn() {
	for len(h.prompted) > 0 {
		shift(&h.prompted).step()
	}
	for moved := len(h.holding) > 0; moved; {
		moved = false
		for _, f := range h.holding {
			for len(f.held) > 0 && h.isDue(f.held[0]) {
				h.letGo(shift(&f.held))
				moved = true
			}
		}
	}
	if h.holding = slices.DeleteFunc(h.holding, func(f *feed) bool { return len(f.held) == 0 }); (len(h.holding) > 0 || !h.overdue.over(h)) && !h.ticking {
		h.ticking = true
		h.later(rest, func() {
			h.ticking, h.clock = false, h.clock+rest
			h.passOn()
		})
	}
}

// isDue is for the first message that a feed holds. A write that was given up can be saved out of turn, so no wait is for ever.
func (h *Hub) isDue(m *held) bool {
	if m.number == 0 {
		return true
	} else if h.heardUpTo[m.publisher] >= m.number-1 {
		m.awaited, m.plain, m.partial, m.behindOverdue = nil, 0, false, false
	}
	if !m.over(h) || (m.behindOverdue && !h.overdue.over(h)) {
		return false
	}
	m.behindOverdue = false
	h.noteHeard(m)
	return h.heldOf[m.publisher][0] == m || h.clock-m.since >= 2*command.OrderPatience
}

func (h *Hub) letGo(m *held) {
	if others := h.heldOf[m.publisher]; m.number != 0 {
		copy(others[1:], others[:slices.Index(others, m)])
		shift(&others)
		if h.heldOf[m.publisher] = others; len(others) == 0 {
			delete(h.heldOf, m.publisher)
		}
	}
	for _, l := range m.letters {
		if s := l.to.subscriber; s.held[l] {
			delete(s.held, l)
			s.fileIfWanted(l)
		}
	}
}

func shift[T any](queue *[]*T) (first *T) {
	first, (*queue)[0] = (*queue)[0], nil
	*queue = (*queue)[1:]
	return first
}
