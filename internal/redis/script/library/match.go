package library

import (
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// matcher finds a pattern in a subject, and holds the latest match.
type matcher struct {
	*lua.State
	*pattern
	subject string
	// paid is the memory for the pattern, which release gives back.
	paid int

	start, end int
	// spans has the bounds of the captures. A match passes every item, so it
	// overwrites whatever an attempt that failed has left here.
	spans [maxCaptures]struct{ start, end int32 }
}

// retry is a repetition that could end elsewhere than at, where it ends now.
// A longest one may give bytes back down to floor.
type retry struct{ item, at, floor int32 }

// mismatch stands for a position when an item does not match.
const mismatch = -1

func (cache patternCache) matcher(l *lua.State, subject, source string) matcher {
	p, paid := cache.load(l, source)
	return matcher{State: l, pattern: p, subject: subject, paid: paid}
}

func (m *matcher) release() { m.Free(m.paid) }

func (m *matcher) whole() string { return m.subject[m.start:m.end] }

// find looks for the first match that starts at a position, or after it unless anchored.
func (m *matcher) find(from int, anchored bool) bool {
	retries := make([]retry, 0, 8) // at most one for each item, in their order
	for m.start = from; m.start <= len(m.subject); m.start++ {
		next, at := 0, m.start
		for at != mismatch && next < len(m.items) {
			item, before := &m.items[next], at
			at = m.advance(item, at)
			if floor := before + int(item.least); item.kind == itemShortest || (item.kind == itemLongest && at > floor) {
				retries = append(retries, retry{int32(next), int32(at), int32(floor)})
			}
			if next++; at == mismatch {
				retries, next, at = m.backtrack(retries)
			}
		}
		if m.end = at; at != mismatch || anchored {
			return at != mismatch
		}
	}
	return false
}

// backtrack moves the end of the latest repetition that has another to try, and
// returns the item and position from which to go on.
func (m *matcher) backtrack(retries []retry) (left []retry, next, at int) {
	for ; len(retries) > 0; retries = retries[:len(retries)-1] {
		r := &retries[len(retries)-1]
		switch item := &m.items[r.item]; {
		case item.kind == itemLongest && r.at > r.floor:
			r.at--
		case item.kind == itemShortest && m.holds(int(r.at), item.set):
			r.at++
		default:
			continue
		}
		return retries, int(r.item) + 1, int(r.at)
	}
	return retries, 0, mismatch
}

// holds reports whether the subject has a byte of a set at a position.
func (m *matcher) holds(at int, set *byteSet) bool {
	return at < len(m.subject) && set.has(m.subject[at])
}

// advance returns where an item's first way of matching at a position ends, or mismatch.
func (m *matcher) advance(item *patternItem, at int) int {
	m.Spend(1)
	matched, end := true, at
	switch item.kind {
	case itemText:
		return m.after(at, item.text)
	case itemLongest:
		for end-at < int(item.most) && m.holds(end, item.set) {
			end++
		}
		m.Spend((end - at) / lua.ScanBytesPerStep)
		matched = end-at >= int(item.least)
	case itemShortest:
	case itemStart:
		m.spans[item.capture].start = int32(at)
	case itemEnd:
		m.spans[item.capture].end = int32(at)
	case itemRepeat:
		if m.positions>>item.capture&1 != 0 {
			return mismatch
		}
		return m.after(at, m.captured(int(item.capture)))
	case itemBalanced:
		return m.afterPair(at, item.text[0], item.text[1])
	case itemFrontier:
		matched = !item.set.has(m.byteOrZero(at-1)) && item.set.has(m.byteOrZero(at))
	case itemLast:
		matched = at == len(m.subject)
	case itemFault:
		m.Errorf("%s", item.text)
	}
	if !matched {
		return mismatch
	}
	return end
}

// after returns the end of a text that the subject has at a position, or mismatch.
func (m *matcher) after(at int, text string) int {
	if text != "" && (at == len(m.subject) || m.subject[at] != text[0]) {
		return mismatch // without paying for all of a long text
	}
	m.Spend(len(text) / lua.CopyBytesPerStep)
	if !strings.HasPrefix(m.subject[at:], text) {
		return mismatch
	}
	return at + len(text)
}

// afterPair returns the position after the right byte that pairs with a left one, or mismatch.
func (m *matcher) afterPair(at int, left, right byte) int {
	if !m.holds(at, &plainSets[left]) {
		return mismatch
	}
	end, open := at+1, 1
	for ; open > 0 && end < len(m.subject); end++ {
		switch m.subject[end] {
		case right:
			open--
		case left:
			open++
		}
	}
	m.Spend((end - at) / lua.ScanBytesPerStep)
	if open > 0 {
		return mismatch
	}
	return end
}

// byteOrZero takes the subject to have a zero byte beyond each end.
func (m *matcher) byteOrZero(at int) byte {
	if at < 0 || at >= len(m.subject) {
		return 0
	}
	return m.subject[at]
}

func (m *matcher) captured(i int) string { return m.subject[m.spans[i].start:m.spans[i].end] }

// capture returns a capture, counted from 0. The whole match stands in for a missing first one.
func (m *matcher) capture(i int) lua.Value {
	switch {
	case i == 0 && m.captures == 0:
		return m.Share(m.whole())
	case i >= m.captures:
		m.Errorf("invalid capture index")
	case m.unclosed>>i&1 != 0:
		m.Errorf("unfinished capture")
	case m.positions>>i&1 != 0:
		return lua.Int(int(m.spans[i].start) + 1)
	}
	return m.Share(m.captured(i))
}

// pushCaptures pushes the first n captures, and returns n.
func (m *matcher) pushCaptures(n int) int {
	for i := range n {
		m.Push(m.capture(i))
	}
	return n
}

// pushMatch pushes the captures, or else the whole match, and returns how many.
func (m *matcher) pushMatch() int { return m.pushCaptures(max(m.captures, 1)) }
