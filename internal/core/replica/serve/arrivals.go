package serve

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// A new leader must date the messages of earlier terms, for subscribers that came before those were answered (publications.go).
// A write is answered only once a majority has its entry. So in any majority, some voter got that entry before the answer:
//
//  1. Each replica notes when its last few entries arrived.
//  2. It tells a new leader how long ago that was, as it acknowledges the term's first entry.
//  3. The leader counts those ages back from the moment when it took office, which was earlier, and takes the earliest time of a majority.
//
// No two clocks are compared, and every delay makes an entry look older.

const (
	// mostArrivals is how many a replica keeps. A subscription is as a rule only a few entries behind the message that has passed it.
	mostArrivals = 8
	// arrivalLife is as long as an exchange keeps a message.
	arrivalLife = time.Minute
)

// arrivals are those of a replica's last entries, oldest first. All came under one configuration, so its majorities have saved them.
type arrivals struct {
	configVersion uint64
	last          []eval.Arrival
}

// clock is the time by which messages are dated.
func (f *Front) clock() time.Duration { return f.now + f.suspends.total }

// NoteArrival takes in that the log has new entries from an index on. A replica that is not admitted may have had them before.
func (s *Shard) NoteArrival(index uint64, admitted bool) {
	if !admitted {
		s.arrivals.last = nil
		return
	}
	last := s.currentArrivals()
	for len(last) > 0 && last[len(last)-1].Index >= index { // which have been replaced
		last = last[:len(last)-1]
	}
	if len(last) == mostArrivals {
		last = slices.Delete(last, 0, 1)
	}
	last = append(last, eval.Arrival{Index: index, At: s.front.clock()})
	s.arrivals.last = last
}

func (s *Shard) currentArrivals() []eval.Arrival {
	if version := s.group.Config().Version; version != s.arrivals.configVersion {
		s.arrivals = arrivals{configVersion: version}
	}
	return s.arrivals.last
}

// Arrivals returns what a follower tells a new leader, or nil.
func (s *Shard) Arrivals() (told []byte) {
	if s.front.host.ClusterFormat() < cluster.Format9 {
		return nil
	}
	for _, a := range s.currentArrivals() {
		if age := s.front.clock() - a.At; age < arrivalLife {
			told = codec.AppendUints(told, a.Index, uint64(age))
		}
	}
	return told
}

// inheritance gathers the arrivals of a majority for a new leader.
type inheritance struct {
	configVersion uint64
	tookOffice    time.Duration
	// earliest joins the arrivals of the voters that have been heard. It is complete once those are a majority.
	earliest []eval.Arrival
	heard    cluster.MemberSet
	complete bool
}

func (s *Shard) beginInheritance() inheritance {
	own := slices.Clone(s.currentArrivals())
	return inheritance{configVersion: s.arrivals.configVersion, tookOffice: s.front.clock(), earliest: own}
}

// TakeArrivals takes in what a member has told the leader, which is the member self.
func (l *Leader) TakeArrivals(self, from cluster.ReplicaID, told []byte) {
	h, config := &l.publications.inherited, l.shard.group.Config()
	if h.complete || config.Version != h.configVersion {
		return
	}
	var theirs []eval.Arrival
	r := codec.NewReader(told)
	for r.More() {
		theirs = append(theirs, eval.Arrival{Index: r.Uint(), At: h.tookOffice - time.Duration(r.Uint())})
	}
	if r.Err() != nil || config.Member(from) == nil || config.Member(from).Role == cluster.Learner {
		return
	}
	for i, m := range config.Members {
		if m.ID == self || m.ID == from {
			h.heard = h.heard.With(i)
		}
	}
	h.earliest = earliestOf(h.earliest, theirs)
	h.complete = config.Quorum(h.heard)
}

// earliestOf returns the earlier arrival of each entry that both lists date.
func earliestOf(a, b []eval.Arrival) (both []eval.Arrival) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y eval.Arrival) int { return cmp.Compare(x.Index, y.Index) })
	for _, next := range all {
		inA, datedByA := eval.ArrivalOf(a, next.Index)
		inB, datedByB := eval.ArrivalOf(b, next.Index)
		if datedByA && datedByB {
			both = append(both, eval.Arrival{Index: next.Index, At: min(inA, inB)})
		}
	}
	return slices.Compact(both)
}

// inheritedArrivals returns the times before which the entries of earlier terms were not answered, or nil.
func (l *Leader) inheritedArrivals() []eval.Arrival {
	h := &l.publications.inherited
	if !h.complete || l.shard.group.Config().Version != h.configVersion {
		return nil
	}
	return h.earliest
}
