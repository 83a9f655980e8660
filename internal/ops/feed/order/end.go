package order

import (
	"context"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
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

// RecallTorn takes in the transactions that a whole feed has without some of their parts, so that those are released when they come.
func (s *Sequencer) RecallTorn(ctx context.Context, place feed.Place) error {
	for chain := feed.At(place, 1); ; {
		segment, err := chain.Read(ctx, cluster.AllHashes)
		if errors.Is(err, feed.ErrNotYet) {
			return nil
		}
		if err != nil {
			return err
		}
		for _, step := range segment.Steps {
			if !step.Whole() {
				s.torn[step[0].Part.ID] = s.clock
			}
		}
	}
}
