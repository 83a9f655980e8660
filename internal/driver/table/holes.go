package table

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// mostHoles keeps a list of holes short enough for one message.
const mostHoles = 64

// Holes returns the parts of some spans in which a row may be unreadable. Both lists are in order. If there are many it joins them.
// Within meets no bad block in the rest, so a bad filter block makes no hole. It calls goOn before it reads each block of the spans, with its size, which may end the search.
func (s Stack) Holes(within []rows.Span, goOn func(bytes int) bool) []rows.Span {
	var holes []rows.Span
	for _, t := range s {
		for part := range t.Parts {
			found, ok := t.findHoles(part, within, goOn)
			if !ok {
				return within
			}
			holes = append(holes, found...)
		}
	}
	slices.SortFunc(holes, func(a, b rows.Span) int { return bytes.Compare(a.Lo, b.Lo) })
	return coalesce(holes)
}

// covered returns what a piece of a table may hold of some spans, by its bound and that of the next, which is nil at the table's end.
func covered(within []rows.Span, from, next []byte) []rows.Span {
	piece := rows.Span{Lo: bytes.Clone(from[:min(len(from), maxBoundBytes)]), Hi: above(next)}
	if piece.Hi == nil {
		piece.Hi = within[len(within)-1].Hi
	}
	inside, _ := rows.Part([]rows.Span{piece}, within)
	return inside
}

func (t *Table) findHoles(part int, within []rows.Span, goOn func(bytes int) bool) (holes []rows.Span, ok bool) {
	p, start := &t.Parts[part], t.start(part)
	var nextPart []byte
	if part+1 < len(t.Parts) {
		nextPart = t.Parts[part+1].From
	}
	whole := covered(within, p.From, nextPart)
	if whole == nil {
		return nil, true
	}
	content, err := t.load(p.Index, p.End, 0)
	x := index(content)
	if err != nil || !x.covers(p.Index-start) {
		return whole, true
	}
	for block := range x.blocks() {
		next := nextPart
		if block+1 < x.blocks() {
			next = x.from(block + 1)
		}
		wanted := covered(within, x.from(block), next)
		if wanted == nil {
			continue
		}
		at, _ := x.ends(block - 1)
		end, _ := x.ends(block)
		if !goOn(int(end - at)) {
			return nil, false
		}
		if _, err := t.load(start+at, start+end, 0); err != nil {
			holes = append(holes, wanted...)
		}
	}
	return holes, true
}

// above returns a short key that is above all those of the blocks before a bound, or nil if there is none.
func above(bound []byte) []byte {
	if len(bound) < maxBoundBytes {
		return bytes.Clone(bound)
	}
	// It may have been cut, so that earlier keys begin with it too.
	for end := maxBoundBytes; end > 0; end-- {
		if last := bound[end-1]; last != 0xff {
			return append(bytes.Clone(bound[:end-1]), last+1)
		}
	}
	return nil
}

// coalesce joins sorted spans that touch, and then neighbours until there are few.
func coalesce(spans []rows.Span) (joined []rows.Span) {
	for _, s := range spans {
		if n := len(joined); n == 0 || bytes.Compare(joined[n-1].Hi, s.Lo) < 0 {
			joined = append(joined, s)
		} else if bytes.Compare(joined[n-1].Hi, s.Hi) < 0 {
			joined[n-1].Hi = s.Hi
		}
	}
	var few []rows.Span
	for run := range slices.Chunk(joined, len(joined)/mostHoles+1) {
		few = append(few, rows.Span{Lo: run[0].Lo, Hi: run[len(run)-1].Hi})
	}
	return few
}

// Within is All for some spans, which must be in order. It needs no block outside them.
func (s Stack) Within(spans []rows.Span, visit func(key, value []byte) error) (visitErr, readErr error) {
	for i := 0; i < len(spans) && visitErr == nil && readErr == nil; i++ {
		if bytes.Compare(spans[i].Lo, spans[i].Hi) < 0 {
			visitErr, readErr = s.between(spans[i].Lo, spans[i].Hi, visit)
		}
	}
	return visitErr, readErr
}

// Unearth returns what can be read of some spans, which must be in order, and what the filters tell of the rest.
func (t *Table) Unearth(within []rows.Span) disk.Stratum {
	found := disk.Stratum{Rows: rows.NewLayer()}
	var holes []rows.Span
	for part := range t.Parts {
		inPart, _ := t.findHoles(part, within, func(int) bool { return true })
		for _, hole := range inPart {
			found.Gaps = append(found.Gaps, disk.Gap{Span: hole, MayHold: t.readFilter(part)})
		}
		holes = append(holes, inPart...)
	}
	_, sound := rows.Part(within, rows.Join(holes))
	_, err := Stack{t}.Within(sound, func(key, value []byte) error {
		found.Rows.Set(rows.Change{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return nil
	})
	if err != nil { // a block has gone bad meanwhile
		for _, span := range within {
			found.Gaps = append(found.Gaps, disk.Gap{Span: span, MayHold: mayHoldAll})
		}
	}
	return found
}

func mayHoldAll([]byte) bool { return true }

// readFilter returns the test of a part's filter, or one that passes all if that cannot be read.
func (t *Table) readFilter(part int) (mayHold func(keyOrPrefix []byte) bool) {
	x, err := t.index(part)
	if err != nil {
		return mayHoldAll
	}
	f := x.filter()
	at, end := t.filterBlock(part, x)
	if at < end {
		f, err = t.load(at, end, 0)
	}
	if err != nil || len(f) < lineBytes {
		return mayHoldAll
	}
	return func(keyOrPrefix []byte) bool { return f.mayHold(xxhash.Sum64(keyOrPrefix)) }
}
