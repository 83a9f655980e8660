package serve

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// mostPublications bounds those that a leader remembers, at 24 bytes each.
const mostPublications = 8192

// publications is when a leader saved its latest writes that publish messages. It lasts for one term, so all its times are of one clock.
type publications struct {
	unsaved []unsavedPublication
	// saved has the oldest first. Workers read it, so no element ever changes.
	saved []eval.Publication
	// prepared are those of transactions that have yet to end.
	prepared []preparedPublication
	// inherited dates those of earlier terms.
	inherited inheritance
}

type preparedPublication struct {
	eval.Publication
	txn wire.TxnID
	at  time.Duration
}

type unsavedPublication struct {
	eval.Publication
	index uint64
}

// note takes in those of a write that goes into the entry with an index.
func (p *publications) note(all []eval.Publication, index uint64) {
	for _, next := range all {
		isSame := func(u unsavedPublication) bool { return u.index == index && u.Exchange == next.Exchange }
		if !slices.ContainsFunc(p.unsaved[max(len(p.unsaved)-64, 0):], isSame) {
			p.unsaved = append(p.unsaved, unsavedPublication{next, index})
		}
	}
}

// save dates those up to an entry. It must come before their writes are answered.
func (p *publications) save(index uint64, now time.Duration) {
	for len(p.unsaved) > 0 && p.unsaved[0].index <= index {
		p.date(p.unsaved[0].Publication, now)
		p.unsaved = fifo.Drop(p.unsaved, 1)
	}
}

// notePublications is for a write that has just been evaluated.
//
// A transaction across shards is answered only after each has applied its part. Until the last has prepared, a read can find
// its keys unchanged, and a subscription from before that read is owed its messages. So those are dated again as the commit comes.
func (l *Leader) notePublications(q *request, call *eval.Call) {
	p, now := &l.publications, l.front.clock()
	p.note(call.Published, l.last+1)
	if q.step == nil {
		return
	}
	p.prepared = slices.DeleteFunc(p.prepared, func(old preparedPublication) bool { return !l.tip.Txns.Get(old.txn).Prepared() })
	if q.step.Kind.Locks() {
		spansShards := q.step.Home != l.shard.id || len(q.step.Shards) > 0
		for i := 0; spansShards && i < len(call.Published); i++ {
			if i == 0 || call.Published[i].Exchange != call.Published[i-1].Exchange {
				p.prepared = append(p.prepared, preparedPublication{call.Published[i], q.step.ID, now})
			}
		}
		return
	}
	for _, committed := range p.prepared {
		if committed.txn == q.step.ID && now-committed.at <= wire.PromptCommit {
			p.date(committed.Publication, now)
		}
	}
}

// noteUndecided dates a transaction's messages anew, since its gateway has yet to decide it. No client can have seen any of its keys.
func (p *publications) noteUndecided(txn wire.TxnID, now time.Duration) {
	for i := range p.prepared {
		if undecided := &p.prepared[i]; undecided.txn == txn {
			undecided.at = now
			p.date(undecided.Publication, now)
		}
	}
}

func (p *publications) date(next eval.Publication, now time.Duration) {
	next.SavedAt = now
	p.saved = append(p.saved[max(len(p.saved)+1-mostPublications, 0):], next)
}

func (l *Leader) showPublications(call *eval.Call, q *request) {
	call.Publications, call.Arrived = l.publications.saved, q.arrived+l.front.suspends.total
	call.Inherited = l.inheritedArrivals()
}

// suspends sums the times for which the monotonic clock has stood still, as the wall clock shows them. Without those a message
// would look younger than it is. A step of the wall clock counts too, and only makes it look older.
type suspends struct {
	total time.Duration
	wall  cluster.Millis
}

func (s *suspends) note(passed time.Duration, wall cluster.Millis) {
	lost := wall.Sub(s.wall) - passed
	if s.wall != 0 && lost > time.Millisecond { // which is the wall clock's grain
		s.total += lost + time.Millisecond
	}
	s.wall = wall
}
