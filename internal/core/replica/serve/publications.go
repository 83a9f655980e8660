package serve

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/fifo"
)

// mostPublications bounds those that a leader remembers, at 24 bytes each.
const mostPublications = 8192

// publications is when a leader saved its latest writes that publish messages. It lasts for one term, so all its times are of one clock.
type publications struct {
	unsaved []unsavedPublication
	// saved has the oldest first. Workers read it, so no element ever changes.
	saved []eval.Publication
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
		p.unsaved[0].SavedAt = now
		p.saved = append(p.saved[max(len(p.saved)+1-mostPublications, 0):], p.unsaved[0].Publication)
		p.unsaved = fifo.Drop(p.unsaved, 1)
	}
}

func (l *Leader) showPublications(call *eval.Call, q *request) {
	call.Publications, call.Arrived = l.publications.saved, q.arrived+l.front.suspends.total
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
