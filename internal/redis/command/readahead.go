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
	// A script that has given one command to loopKeys keys is taken to give it to all. It is guessed to do so with its last loopSteps, of up to loopStepBytes each.
	loopKeys, loopSteps, loopStepBytes = 3, 32, 16 << 10
)

// MayGuess reports whether rows may be fetched on a guess for commands with so many keys.
func MayGuess(keys int) bool { return keys > loopKeys }

// height returns how many nodes lie under the root on the way to an item.
func (s *shape) height() int {
	height, _ := binary.Uvarint(s.root)
	return int(height)
}

// nodeBytes returns about how large a node of the order is.
func (s *shape) nodeBytes() int { return max(int(s.rowBytes())/max(s.rows[orderPart], 1), nodeBytes) }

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
	each := s.nodeBytes()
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

// keyLoop watches a script for a loop over its keys. A run ends at the first node that an image lacks, so without a guess each key would take rounds of its own.
type keyLoop struct {
	declared Args
	// given has the keys that each command was given first, up to loopKeys.
	given map[*Spec]map[string]bool
	// latest are the last few small commands.
	latest  []loopStep
	guessed bool
}

type loopStep struct {
	spec *Spec
	args Args
}

// follow takes in a command that has run. If that is a step of a loop, and failed for lack of rows, its key's steps are tried on all keys.
func (l *keyLoop) follow(x *request, spec *Spec, args Args, failed bool) {
	at := spec.Keys.First
	if at <= 0 || at >= len(args) || l.guessed || !MayGuess(len(l.declared)) {
		return
	}
	if l.given == nil {
		l.given = map[*Spec]map[string]bool{}
	}
	if l.given[spec] == nil {
		l.given[spec] = map[string]bool{}
	}
	if len(l.given[spec]) < loopKeys {
		l.given[spec][string(args[at])] = true
	}
	if EncodedLen(args) <= loopStepBytes {
		l.latest = append(l.latest[max(len(l.latest)+1-loopSteps, 0):], loopStep{spec, args})
	}
	if l.guessed = failed && x.lacksRows() && !x.image().frugal && len(l.given[spec]) == loopKeys; !l.guessed {
		return
	}
	l.guess(x, slices.DeleteFunc(l.latest, func(s loopStep) bool { return !slices.Equal(s.args[s.spec.Keys.First], args[at]) }))
}

// guess has steps miss the rows of each key. The loop may never come to those, so they leave it half of the image.
func (l *keyLoop) guess(x *request, steps []loopStep) {
	m, before, room := x.image(), x.mark(), MaxComputedBytes/2
	m.rows.All(func(c rows.Change) bool { room -= c.Size(); return true })
	defer func(used map[string]bool) { m.used = used }(m.used)
	m.used = map[string]bool{}
	for _, key := range l.declared {
		h, err := x.load(key)
		s, _ := h.decodeShape()
		if err != nil || s.rows[orderPart] == 0 {
			continue
		}
		missed := len(m.misses)
		for _, step := range steps {
			args := slices.Clone(step.args)
			if args[step.spec.Keys.First] = key; x.exceeded() == nil {
				x.answer(step.spec, args)
			}
		}
		x.undo(before)
		if room -= (len(m.misses) - missed) * s.nodeBytes(); room < 0 {
			m.misses = m.misses[:missed]
			return
		}
	}
}
