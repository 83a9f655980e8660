package order

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// A new shipper reads the segments from the last that has every cursor. One has them after so many segments, or bytes.
const cursorsAfterSegments, cursorsAfterBytes = 32, 256 << 20

// output is what a Sequencer has for its next segment.
type output struct {
	steps      []feed.Step
	gaps       []feed.Gap
	readyBytes int
	// last is the header of the last segment that was cut or replayed. bytesSinceCursors have been cut since CursorsIn.
	last              feed.Header
	bytesSinceCursors int
}

// Ready returns about the bytes of the changes that the next segment would have.
func (s *Sequencer) Ready() int { return s.readyBytes }

// HasNews reports whether the next segment would have a change or a gap.
func (s *Sequencer) HasNews() bool { return len(s.steps)+len(s.gaps) > 0 }

// Unheard counts the shards that have never given a page. The first segment waits for them, so that the feed begins with one gap.
func (s *Sequencer) Unheard() (n int) {
	for _, sh := range s.shards {
		if sh.fetched == 0 && !sh.absent {
			n++
		}
	}
	return n
}

// Cut returns the next segment, or nil if the feed cannot begin yet. It must be Stored before the next is cut.
func (s *Sequencer) Cut(now time.Duration) *feed.Segment {
	if s.last.Number == 0 && (s.Unheard() > 0 || !s.knowsTime()) {
		return nil
	}
	h := feed.Header{Number: s.last.Number + 1, Cluster: s.last.Cluster, CursorsIn: s.last.CursorsIn, Gaps: joinGaps(s.gaps), GapIn: s.last.GapIn}
	s.bytesSinceCursors += s.readyBytes
	if h.Number == 1 || h.Number-h.CursorsIn >= cursorsAfterSegments || s.bytesSinceCursors >= cursorsAfterBytes {
		h.CursorsIn, s.bytesSinceCursors = h.Number, 0
	}
	s.date(&h, now)
	for _, sh := range s.shards {
		if sh.leapt || h.CursorsIn == h.Number {
			sh.addCursor(&h)
		}
		sh.cut, sh.leapt = sh.released, false
		if slices.ContainsFunc(sh.queue, isLeap) { // after a rewind, that number would name another change
			sh.cut = 0
		}
	}
	if h.Number == 1 {
		h.Gaps = []feed.Gap{{Hashes: cluster.AllHashes, Until: h.Latest, Why: WhyBegun}}
	}
	if len(h.Gaps) > 0 {
		h.GapIn = h.Number
		s.noteGaps(&h)
	}
	segment := &feed.Segment{Header: h, Steps: s.steps}
	s.steps, s.gaps, s.readyBytes, s.last = nil, nil, 0, h
	s.release()
	for _, sh := range s.shards {
		if sh.more {
			s.makeDue(sh)
		}
	}
	return segment
}

// noteGaps takes the header of a segment that has some.
func (s *Sequencer) noteGaps(h *feed.Header) { s.gapsUntil = clock.At(h.Latest, h.Leads) }

func isLeap(it *item) bool { return it.kind == leap }

// addCursor puts the shard's cursor in a header, and its mark if that header is of cluster format 9.
func (sh *shard) addCursor(h *feed.Header) {
	if sh.released == 0 {
		return
	}
	if h.Cursors == nil {
		h.Cursors = map[cluster.ShardID]feed.Cursor{}
	}
	h.Cursors[sh.id] = sh.cursor()
	if h.Serial == 0 || sh.emitted.Number == 0 {
		return
	}
	if h.Marks == nil {
		h.Marks = map[cluster.ShardID]change.Mark{}
	}
	h.Marks[sh.id] = sh.emitted
}

func (sh *shard) cursor() feed.Cursor {
	c := feed.Cursor{Number: sh.released, Ahead: slices.Clone(sh.ahead)}
	for _, it := range sh.queue {
		if it.kind == done {
			c.Ahead = append(c.Ahead, it.Number)
		}
	}
	return c
}

// joinGaps makes one of those that touch and have the same reason.
func joinGaps(gaps []feed.Gap) (joined []feed.Gap) {
	slices.SortFunc(gaps, func(a, b feed.Gap) int {
		return cmp.Or(cmp.Compare(a.Why, b.Why), cmp.Compare(a.Hashes.First, b.Hashes.First))
	})
	for _, g := range gaps {
		n := len(joined)
		if n == 0 || joined[n-1].Why != g.Why || joined[n-1].Hashes.Last < max(g.Hashes.First, 1)-1 {
			joined = append(joined, g)
			continue
		}
		last := &joined[n-1]
		last.Hashes.Last, last.Since, last.Until = max(last.Hashes.Last, g.Hashes.Last), min(last.Since, g.Since), max(last.Until, g.Until)
	}
	return joined
}

// Stored says that the place has the last segment that was cut. Only then are the shards told that they may delete its changes.
func (s *Sequencer) Stored() {
	for _, sh := range s.shards {
		sh.shipped = sh.cut
	}
}

// Resume takes in what a place has, before anything is asked. It returns the position after the last segment.
func (s *Sequencer) Resume(ctx context.Context, place feed.Place) (*feed.Chain, error) {
	last, err := feed.Last(ctx, place)
	if errors.Is(err, feed.ErrNone) {
		return feed.At(place, 1), nil
	}
	if err != nil {
		return nil, err
	}
	gapped, err := feed.At(place, last.GapIn).ReadHeader(ctx)
	if err == nil {
		s.noteGaps(gapped)
	} else if !errors.Is(err, feed.ErrNotYet) { // it may have been pruned
		return nil, err
	}
	chain := feed.At(place, last.CursorsIn)
	for {
		segment, err := chain.Read(ctx, cluster.AllHashes)
		switch {
		case errors.Is(err, feed.ErrNotYet) && chain.Next() > last.Number:
			s.resumeEpochs()
			return chain, nil
		case err != nil:
			return nil, err
		}
		s.replay(segment)
	}
}

// Last returns the header of the last segment that was cut or found.
func (s *Sequencer) Last() feed.Header { return s.last }

// replay takes in a stored segment. The first must have every cursor.
func (s *Sequencer) replay(segment *feed.Segment) {
	s.last = segment.Header
	for _, step := range segment.Steps {
		for i := range step {
			s.bytesSinceCursors += len(step[i].Records)
			if _, listed := segment.Cursors[step[i].Shard]; !listed {
				s.shard(step[i].Shard).pass(&step[i])
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(segment.Cursors)) {
		sh, c := s.shard(id), segment.Cursors[id]
		sh.ahead = slices.Clone(c.Ahead)
		sh.resumeAt(c.Number)
		sh.passAhead()
		sh.seen, sh.emitted = segment.Marks[id], segment.Marks[id]
	}
}

func (sh *shard) resumeAt(number uint64) {
	sh.fetched, sh.released, sh.cut, sh.shipped = number, number, number, number
}

// pass takes in that a change is in the place.
func (sh *shard) pass(c *change.Change) {
	sh.noteEmitted(c)
	sh.seen = sh.emitted
	sh.ahead = append(sh.ahead, c.Number)
	sh.passAhead()
}

// passAhead moves the cursor over the changes that follow it, and are in the place already.
func (sh *shard) passAhead() {
	for at := slices.Index(sh.ahead, sh.released+1); at >= 0; at = slices.Index(sh.ahead, sh.released+1) {
		sh.ahead = slices.Delete(sh.ahead, at, at+1)
		sh.resumeAt(sh.released + 1)
	}
}
