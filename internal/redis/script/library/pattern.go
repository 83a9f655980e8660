package library

import (
	"math"
	"math/bits"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

const maxCaptures = 32

// pattern is a compiled Lua pattern, without its leading ^. Patterns have no
// alternatives and repeat only single bytes, so one is a flat list of items, each of
// which must match where the one before it ended. It never changes once compiled.
type pattern struct {
	items    []patternItem
	captures int
	// positions has a bit for each capture that is (), and unclosed for each that lacks its ).
	positions, unclosed uint32
}

type itemKind uint8

const (
	itemText     itemKind = iota // exactly text
	itemLongest                  // from least to most bytes of set, as many as will do
	itemShortest                 // any number of bytes of set, as few as will do
	itemStart                    // a capture starts here
	itemEnd                      // a capture ends here
	itemRepeat                   // what a capture holds, again
	itemBalanced                 // from text[0] to the text[1] that pairs with it
	itemFrontier                 // between a byte that is not in set and one that is
	itemLast                     // the end of the subject
	// itemFault ends a malformed pattern, and text says why. As in Valkey, it is an error
	// only for a match that gets this far.
	itemFault
)

type patternItem struct {
	kind           itemKind
	capture, least uint8
	most           int32
	set            *byteSet
	text           string
}

// patternCompiler reads a pattern from the left.
type patternCompiler struct {
	*pattern
	rest string
}

func compilePattern(source string) *pattern {
	c := patternCompiler{&pattern{items: make([]patternItem, 0, len(source))}, source}
	for c.rest != "" {
		c.next()
	}
	return c.pattern
}

func (c *patternCompiler) accept(prefix string) (found bool) {
	c.rest, found = strings.CutPrefix(c.rest, prefix)
	return found
}

func (c *patternCompiler) take(n int) string {
	taken := c.rest[:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *patternCompiler) add(item patternItem) { c.items = append(c.items, item) }

func (c *patternCompiler) fault(problem string) {
	c.add(patternItem{kind: itemFault, text: problem})
	c.rest = ""
}

func (c *patternCompiler) next() {
	switch n := c.plainBytes(); {
	case n > 0:
		c.add(patternItem{kind: itemText, text: c.take(n)})
	case c.rest == "$":
		c.add(patternItem{kind: itemLast, text: c.take(1)})
	case c.accept("("):
		c.startCapture()
	case c.accept(")"):
		c.endCapture()
	case c.accept("%b"):
		if len(c.rest) < 2 {
			c.fault("unbalanced pattern")
		} else {
			c.add(patternItem{kind: itemBalanced, text: c.take(2)})
		}
	case c.accept("%f"):
		if !strings.HasPrefix(c.rest, "[") {
			c.fault("missing '[' after '%f' in pattern")
		} else if set := c.class(); set != nil {
			c.add(patternItem{kind: itemFrontier, set: set})
		}
	case len(c.rest) > 1 && c.rest[0] == '%' && lua.DigitValue(c.rest[1]) < 10:
		if i := c.take(2)[1] - '1'; int(i) >= c.captures || c.unclosed>>i&1 != 0 {
			c.fault("invalid capture index")
		} else {
			c.add(patternItem{kind: itemRepeat, capture: i})
		}
	default:
		if set := c.class(); set != nil {
			c.add(c.repetition(set))
		}
	}
}

// plainBytes counts the next bytes that surely stand for themselves, once each.
func (c *patternCompiler) plainBytes() int {
	n := strings.IndexAny(c.rest, "$()%.[*+-?")
	if n < 0 {
		return len(c.rest)
	} else if n > 0 && strings.IndexByte("*+-?", c.rest[n]) >= 0 {
		return n - 1
	}
	return n
}

func (c *patternCompiler) startCapture() {
	if c.captures == maxCaptures {
		c.fault("too many captures")
		return
	}
	c.add(patternItem{kind: itemStart, capture: uint8(c.captures)})
	if c.accept(")") {
		c.positions |= 1 << c.captures
	} else {
		c.unclosed |= 1 << c.captures
	}
	c.captures++
}

func (c *patternCompiler) endCapture() {
	if c.unclosed == 0 {
		c.fault("invalid pattern capture")
		return
	}
	innermost := bits.Len32(c.unclosed) - 1
	c.unclosed &^= 1 << innermost
	c.add(patternItem{kind: itemEnd, capture: uint8(innermost)})
}

// class reads something that matches one byte. After a fault it returns nil.
func (c *patternCompiler) class() (set *byteSet) {
	switch first := c.take(1)[0]; {
	case first == '.':
		return &anyByte
	case first == '[':
		if set, c.rest = parseSet(c.rest); set == nil {
			c.fault("malformed pattern (missing ']')")
		}
		return set
	case first != '%':
		return &plainSets[first]
	case c.rest == "":
		c.fault("malformed pattern (ends with '%')")
		return nil
	}
	return &escapedSets[c.take(1)[0]]
}

// repetition reads how often a class may match.
func (c *patternCompiler) repetition(set *byteSet) patternItem {
	item := patternItem{kind: itemLongest, set: set, most: math.MaxInt32}
	switch {
	case c.accept("*"):
	case c.accept("+"):
		item.least = 1
	case c.accept("?"):
		item.most = 1
	case c.accept("-"):
		item.kind = itemShortest
	default:
		item.least, item.most = 1, 1
	}
	return item
}

// patternCache holds an engine's short patterns, by source. A run pays the same
// whether or not it finds one there, so that its cost depends on no earlier run.
type patternCache map[string]*pattern

const (
	maxCachedPatterns, maxCachedPatternBytes = 64, 128

	// For each byte of a pattern: the steps to compile it, and the most memory
	// for its item and for that item's retry during a match.
	patternSteps, patternBytes = 2, 64
)

// load returns a compiled pattern, and the bytes that the caller must free when it is done with it.
func (cache patternCache) load(l *lua.State, source string) (p *pattern, bytes int) {
	l.Spend(4 + patternSteps*len(source))
	source, _, _ = strings.Cut(source, "\x00") // the manual allows no zero byte, and in Valkey one ends the pattern
	if len(source) > maxCachedPatternBytes {
		bytes = patternBytes * len(source)
		l.Allocate(bytes)
		return compilePattern(source), bytes
	}
	if p = cache[source]; p == nil {
		if len(cache) == maxCachedPatterns {
			clear(cache)
		}
		source = strings.Clone(source) // it may be part of a long string
		p = compilePattern(source)
		cache[source] = p
	}
	return p, 0
}
