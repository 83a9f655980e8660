package order

import (
	"slices"

	"github.com/spotkv/spotkv/internal/ops/feed"
)

// Drained reports whether the next segment would leave out no write of a cluster that has taken none since a Moment.
// Transactions that only read may go on meanwhile, and their parts have no records.
func (s *Sequencer) Drained(shutAt uint64) bool {
	hasRecords := func(it *item) bool { return it.kind == waiting && len(it.Records) > 0 }
	for _, sh := range s.shards {
		if (sh.provenAt <= shutAt && !sh.absent) || slices.ContainsFunc(sh.queue, hasRecords) {
			return false
		}
	}
	return true
}

// Sequel returns the first segment of another feed, which goes on where Resume has left this one.
func (s *Sequencer) Sequel() feed.Header {
	h := s.last.Successor()
	h.CursorsIn, h.GapIn = 1, 0
	for _, sh := range s.shards {
		sh.addCursor(&h)
	}
	return h
}
