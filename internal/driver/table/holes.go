package table

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// mostHoles keeps a list of holes short enough for one message.
const mostHoles = 64

// Holes reads every block, and returns the parts of a span in which some row may be unreadable, in order.
// A scan of the rest meets no bad block. It calls goOn before each read with its size, which may end the search.
func (s Stack) Holes(within rows.Span, goOn func(bytes int) bool) []rows.Span {
	var holes []rows.Span
	note := func(from, next []byte) {
		hole := rows.Span{Lo: bytes.Clone(from[:min(len(from), maxBoundBytes)]), Hi: above(next)}
		if bytes.Compare(hole.Lo, within.Lo) < 0 {
			hole.Lo = within.Lo
		}
		if hole.Hi == nil || bytes.Compare(hole.Hi, within.Hi) > 0 {
			hole.Hi = within.Hi
		}
		holes = append(holes, hole)
	}
	for _, t := range s {
		for part := range t.Parts {
			if !t.findHoles(part, goOn, note) {
				return []rows.Span{within}
			}
		}
	}
	slices.SortFunc(holes, func(a, b rows.Span) int { return bytes.Compare(a.Lo, b.Lo) })
	return coalesce(holes)
}

// findHoles notes the bound of each piece of a part that is bad, and of the piece after it, which is nil at the table's end.
func (t *Table) findHoles(part int, goOn func(bytes int) bool, note func(from, next []byte)) bool {
	p, start := &t.Parts[part], t.start(part)
	var nextPart []byte
	if part+1 < len(t.Parts) {
		nextPart = t.Parts[part+1].From
	}
	content, err := t.load(p.Index, p.End)
	x := index(content)
	if err != nil || !x.covers(p.Index-start) {
		note(p.From, nextPart)
		return true
	}
	for block := range x.blocks() {
		at, _ := x.ends(block - 1)
		end, _ := x.ends(block)
		if !goOn(int(end - at)) {
			return false
		}
		if _, err := t.load(start+at, start+end); err != nil && block+1 < x.blocks() {
			note(x.from(block), x.from(block+1))
		} else if err != nil {
			note(x.from(block), nextPart)
		}
	}
	return true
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
