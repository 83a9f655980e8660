package command

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// This file guesses which rows commands will need next. A loop of pops stops at the first
// node that an image lacks, so without a guess each node would take a round.

const (
	// The nodes that an image has on a guess are at most aheadGrowth times those that were used, and have about mostAheadBytes.
	aheadGrowth, mostAheadBytes = 3, 1 << 20
	// Commands that miss more than fewMisses rows of a collection in a round need no guess.
	fewMisses = 4
)

// height returns how many nodes lie under the root on the way to an item.
func (s *shape) height() int {
	height, _ := binary.Uvarint(s.root)
	return int(height)
}

// ahead returns the absent nodes that lie nearest to the first that was missed, and about their bytes.
func (m *image) ahead(x *request, hash uint64, s *shape, room int) (gaps []Gap, bytes int) {
	var absent [][]byte
	used, unused := 0, 0
	c := &collection{x: x}
	var walk func(n *node, height int)
	walk = func(n *node, height int) {
		for i := 0; i < len(n.items) && n.height == height && height > 0; i++ {
			row := binary.AppendUvarint(s.id.appendKey(nil, hash, orderPart), n.items[i].number)
			child, ok := m.rows.Get(row)
			switch {
			case !ok:
				absent = append(absent, row)
				continue
			case m.used[string(row)]:
				used++
			default:
				unused++
			}
			if height > 1 {
				walk(c.decodeNode(child.Value), height-1)
			}
		}
	}
	walk(c.decodeNode(s.root), s.height())
	at := slices.IndexFunc(absent, func(row []byte) bool { return m.noted[string(row)] })
	each := max(int(s.rowBytes())/max(s.rows[orderPart], 1), nodeBytes)
	// One way down, with a neighbour at each height, is what a single command takes.
	want := min(aheadGrowth*(used-2*s.height()), min(mostAheadBytes, room/8)/each) - unused
	for away := 1; at >= 0 && away < len(absent) && len(gaps) < want; away++ {
		for _, i := range []int{at - away, at + away} {
			if i >= 0 && i < len(absent) && !m.noted[string(absent[i])] {
				gaps = append(gaps, Gap{Span: only(absent[i])})
			}
		}
	}
	return gaps, len(gaps) * each
}

// lacksRows reports whether the request runs on an image that has lacked a row, so that its result is thrown away.
func (x *request) lacksRows() bool { return x.image() != nil && len(x.image().misses) > 0 }

// standIns returns members of a set or hash that the image has, in place of those of a draw that it lacks.
// Where a draw looks depends only on the number of members, so a loop that goes on with these finds what its later draws lack.
func (c *collection) standIns(random *rand.Rand, want int) (picks []member) {
	all := c.id.span(c.hash, valuePart, valuePart+1)
	start := binary.BigEndian.AppendUint32(slices.Clone(all.Lo), random.Uint32())
	for _, span := range []rows.Span{{Lo: start, Hi: all.Hi}, {Lo: all.Lo, Hi: start}} {
		c.x.image().rows.From(span.Lo, func(row rows.Change) bool {
			if len(picks) == want || !span.Contains(row.Key) {
				return false
			}
			if value, ok := c.get(row.Key[memberOffset:]); ok {
				picks = append(picks, member{slices.Clone(row.Key[memberOffset:]), slices.Clone(value)})
			}
			return c.x.exceeded() == nil
		})
	}
	return picks
}
