package txns

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// markLife is how long a mark lasts without a word from its gateway.
	markLife = 400 * time.Millisecond
	// nearTime is the longest that a transaction should wait for its turn with locks in other shards.
	// Its gateway takes a few times that for a stalled shard, and gives the turn up.
	nearTime = 100 * time.Millisecond
	// maxMarked bounds the keys in a Queue, where each mark counts as markOverhead more. Past it, transactions go unmarked.
	maxMarked, markOverhead = 1 << 15, 12
)

// Queue says whose turn it is among the transactions that want the same keys. Each has the highest of its shards' next
// tickets, so all shards let them through in the same order, and none has to give way. It is only in a leader's
// memory. No answer depends on it: whatever it gets wrong, locks turn into a refusal. The zero value is empty.
type Queue struct {
	// drawn is the highest ticket that it has given out or seen.
	drawn wire.Ticket
	// marks are in turn.
	marks  []*mark
	byID   map[wire.TxnID]*mark
	marked int
	// turnTime is how long its transactions have lately held their locks.
	turnTime time.Duration
}

type turn struct {
	ticket wire.Ticket
	id     wire.TxnID
}

func turnOf(s *wire.Step) turn { return turn{s.Ticket, s.ID} }

func (t turn) compare(other turn) int {
	return cmp.Or(cmp.Compare(t.ticket, other.ticket), t.id.Compare(other.id))
}

// mark is a transaction's place. Until its own ticket has come it has this shard's, which is the least that it can get.
type mark struct {
	turn
	keys  []uint64
	until time.Duration
	// lockedAt is when it took its locks, or zero.
	lockedAt time.Duration
}

func (m *mark) meets(other *mark) bool {
	return slices.ContainsFunc(m.keys, func(key uint64) bool {
		_, found := slices.BinarySearch(other.keys, key)
		return found
	})
}

// Len counts the marks.
func (q *Queue) Len() int { return len(q.marks) }

// Take takes in an Enqueue, a Prepare or a Try. It reports whether another transaction's turn may have come nearer.
func (q *Queue) Take(s *wire.Step, now time.Duration) (moved bool) {
	if !s.Ticket.Dated() {
		q.drawn = max(q.drawn, s.Ticket)
	}
	switch m := q.byID[s.ID]; {
	case s.Kind == wire.Enqueue && len(s.Keys) == 0:
		return q.Leave(s.ID)
	case m != nil && s.Ticket > m.ticket:
		q.Leave(s.ID)
		q.add(&mark{turn: turnOf(s), keys: m.keys, until: now + markLife})
		return true
	case m != nil && s.Kind == wire.Enqueue && !slices.Equal(s.Keys, m.keys):
		q.Leave(s.ID)
		q.add(&mark{turn: m.turn, keys: s.Keys, until: now + markLife})
		return true
	case m != nil:
		m.until = now + markLife
	case s.Kind == wire.Enqueue:
		q.drawn++
		q.add(&mark{turn: turn{cmp.Or(s.Ticket, q.drawn), s.ID}, keys: s.Keys, until: now + markLife})
	}
	return false
}

func (q *Queue) add(m *mark) {
	if q.marked+markOverhead+len(m.keys) > maxMarked {
		return
	}
	if q.byID == nil {
		q.byID = map[wire.TxnID]*mark{}
	}
	q.marks, q.byID[m.id], q.marked = slices.Insert(q.marks, q.placeOf(m), m), m, q.marked+markOverhead+len(m.keys)
}

func (q *Queue) placeOf(m *mark) int {
	at, _ := slices.BinarySearchFunc(q.marks, m.turn, (*mark).compare)
	return at
}

// Note takes in whether a transaction holds locks after one of its steps. If it has none, its turn is over, and Note reports whether it had a mark.
func (q *Queue) Note(id wire.TxnID, locks bool, now time.Duration) (left bool) {
	switch m := q.byID[id]; {
	case m == nil:
	case locks:
		m.lockedAt = cmp.Or(m.lockedAt, now)
	case m.lockedAt != 0:
		q.turnTime += (min(now-m.lockedAt, 2*nearTime) - q.turnTime) / 4
	}
	return !locks && q.Leave(id)
}

// Leave takes a transaction's mark away, and reports whether it had one.
func (q *Queue) Leave(id wire.TxnID) bool {
	m := q.byID[id]
	if m != nil {
		at := q.placeOf(m)
		q.marks, q.marked = slices.Delete(q.marks, at, at+1), q.marked-markOverhead-len(m.keys)
		delete(q.byID, id)
	}
	return m != nil
}

// Expire takes away the marks of gateways that have gone quiet, and reports whether there were any.
func (q *Queue) Expire(now time.Duration) (some bool) {
	for _, m := range slices.Backward(q.marks) {
		some = (m.until <= now && q.Leave(m.id)) || some
	}
	return some
}

// Ahead counts the marks that come before a transaction's on any of its keys, up to some number.
func (q *Queue) Ahead(id wire.TxnID, most int) (n int) {
	own := q.byID[id]
	for i := 0; own != nil && q.marks[i] != own && n < most; i++ {
		if own.meets(q.marks[i]) {
			n++
		}
	}
	return n
}

// distance returns how many come before a transaction if its turn is near, and otherwise one more than wire.NearTurn.
// The next in line is always near, so that its step is here when the locks end.
func (q *Queue) distance(id wire.TxnID) int {
	ahead := q.Ahead(id, wire.NearTurn+1)
	if ahead > 1 && time.Duration(ahead)*q.turnTime > nearTime {
		return wire.NearTurn + 1
	}
	return ahead
}

// Bars reports whether a step would take its first locks past a long queue, without a ticket.
// It could get them in one shard and not in the next, which would waste a turn.
func (q *Queue) Bars(s *wire.Step) bool {
	return s.Ticket == 0 && s.Kind.Locks() && len(q.marks) > wire.NearTurn
}

// Holds reports whether a step must wait for others to have their turn.
func (q *Queue) Holds(s *wire.Step) bool {
	if s.Kind == wire.Enqueue {
		return s.Ticket != 0 && q.distance(s.ID) > wire.NearTurn
	}
	return s.Kind.Locks() && q.Ahead(s.ID, 1) > 0
}

// Reply encodes the answer to an Enqueue.
func (q *Queue) Reply(s *wire.Step) []byte {
	return (&wire.StepReply{Outcome: wire.StepDone, Ticket: q.drawn, Ahead: q.distance(s.ID)}).Append(nil)
}
