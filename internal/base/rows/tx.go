package rows

import (
	"bytes"
	"slices"
	"sort"

	"github.com/spotkv/spotkv/internal/base/invariant"
)

// Tx writes into the top of an overlay. It remembers its changes, so that they
// can be replicated or undone, and what it has read, so that it can be checked
// against changes made meanwhile. With a nil Top it can only read.
type Tx struct {
	view    Overlay
	changes []Change
	undo    []replacement
	// size is the bytes in changes, and replaced those of what they have replaced in Top.
	size, replaced int
	// alone means that Top was empty at first, so it has only these changes.
	alone bool

	got     keyList
	scanned []Span
	// readBytes is about the memory of those two.
	readBytes int
}

// replacement is what the change at an index replaced in Top.
type replacement struct {
	index int
	old   Change
}

// changeOverhead is about what a change takes in memory beyond its bytes, in the list and in Top.
// getOverhead and scanOverhead are the same for a key that was got, and for a scan's bounds.
const changeOverhead, getOverhead, scanOverhead = 140, 8, 96

// Begin starts a transaction on an overlay, reusing the last one's memory.
func (t *Tx) Begin(o Overlay) {
	clear(t.changes)
	clear(t.undo)
	*t = Tx{view: o, changes: t.changes[:0], undo: t.undo[:0], got: keyList{last: t.got.last[:0]}, alone: o.Top.Len() == 0}
}

// Get implements Reader.
func (t *Tx) Get(key []byte) ([]byte, bool) {
	t.got.add(key)
	t.readBytes += getOverhead + len(key)
	return t.view.Get(key)
}

// HasChange reports whether any of the overlays has a change to a row, such as its deletion. It does not count as a read.
func (t *Tx) HasChange(key []byte) bool { return t.view.hasChange(key) }

// hasChange goes by the method and not the type, so that it sees through whatever embeds an Overlay.
func (o *Overlay) hasChange(key []byte) bool {
	if _, found := o.Top.Get(key); found {
		return true
	}
	below, ok := o.Base.(interface{ hasChange([]byte) bool })
	return ok && below.hasChange(key)
}

// Scan implements Reader.
func (t *Tx) Scan(span Span, visit func(key, value []byte) bool) { t.ScanAll(span, Live(visit)) }

// ScanAll is for the function of that name.
func (t *Tx) ScanAll(span Span, visit func(key, value []byte) bool) {
	seen := Span{Lo: bytes.Clone(span.Lo), Hi: bytes.Clone(span.Hi)}
	t.view.ScanAll(span, func(key, value []byte) bool {
		if invariant.Costly { // a table reuses a key's memory, so spoil any key that a visitor keeps
			key = bytes.Clone(key)
			defer clear(key)
		}
		more := visit(key, value)
		if !more {
			seen.Hi = slices.Concat(key, []byte{0})
		}
		return more
	})
	t.scanned = append(t.scanned, seen)
	t.readBytes += scanOverhead + cap(seen.Lo) + cap(seen.Hi)
}

// Put sets a row. It keeps both slices, which must not change afterwards.
func (t *Tx) Put(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.change(Change{key, value})
}

// Delete removes a row. It keeps the key, which must not change afterwards.
func (t *Tx) Delete(key []byte) { t.change(Change{Key: key}) }

func (t *Tx) change(c Change) {
	if old, replaced := t.view.Top.Set(c); replaced {
		t.undo = append(t.undo, replacement{len(t.changes), old})
		t.replaced += old.Size()
	}
	t.changes = append(t.changes, c)
	t.size += c.Size()
}

// Changes returns what was written, in order. Its length is a mark for Rollback.
func (t *Tx) Changes() []Change { return t.changes }

// Size returns the bytes in Changes. If Top was empty at first, each row counts once.
func (t *Tx) Size() int {
	if t.alone {
		return t.size - t.replaced
	}
	return t.size
}

// Memory returns about how many bytes it holds for what it has written and read.
func (t *Tx) Memory() int {
	return t.size + changeOverhead*len(t.changes) + t.readBytes
}

// Top returns the layer that it writes into.
func (t *Tx) Top() *Layer { return t.view.Top }

// Rollback undoes all but the first keep changes. What was read stays read.
// To undo all on a layer that was empty takes no time, however many they are.
func (t *Tx) Rollback(keep int) {
	if keep == 0 && t.alone && len(t.changes) > 0 {
		t.view.Top.clear()
		t.changes, t.undo, t.size, t.replaced = t.changes[:0], t.undo[:0], 0, 0
		return
	}
	for i := len(t.changes) - 1; i >= keep; i-- {
		if last := len(t.undo) - 1; last >= 0 && t.undo[last].index == i {
			t.view.Top.Set(t.undo[last].old)
			t.undo, t.replaced = t.undo[:last], t.replaced-t.undo[last].old.Size()
		} else {
			t.view.Top.Forget(t.changes[i].Key)
		}
		t.size -= t.changes[i].Size()
	}
	t.changes = t.changes[:keep]
}

// Got yields the key of each Get, which is valid until the next Begin.
func (t *Tx) Got(yield func(key []byte) bool) { t.got.all(yield) }

// FirstRead returns the key of the first Get, or nil. It is valid until the next Begin.
func (t *Tx) FirstRead() []byte {
	for key := range t.got.all {
		return key
	}
	return nil
}

// ReadWithin reports whether every row that was read, present or not, has a key whose
// first n bytes are accepted.
func (t *Tx) ReadWithin(n int, accept func(prefix []byte) bool) bool {
	for key := range t.got.all {
		if len(key) < n || !accept(key[:n]) {
			return false
		}
	}
	return !slices.ContainsFunc(t.scanned, func(s Span) bool {
		return len(s.Lo) < n || !bytes.HasPrefix(s.Hi, s.Lo[:n]) || !accept(s.Lo[:n])
	})
}

// Footprint is a set of rows, present or not.
type Footprint struct {
	keys  [][]byte // sorted
	spans []Span   // sorted, and apart
}

// FootprintOf returns the rows with some keys, which must be sorted.
func FootprintOf(keys [][]byte) Footprint { return Footprint{keys: keys} }

// Written returns the rows that the transaction has changed.
func (t *Tx) Written() Footprint { return t.footprint(nil, nil) }

// Touched returns the rows that it has read or changed. It is valid until the next Begin.
func (t *Tx) Touched() Footprint {
	return t.footprint(slices.AppendSeq(make([][]byte, 0, t.got.count+len(t.changes)), t.got.all), t.scanned)
}

func (t *Tx) footprint(keys [][]byte, spans []Span) Footprint {
	for _, c := range t.changes {
		keys = append(keys, c.Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return Footprint{keys, Join(spans)}
}

// Join returns the rows of some spans as spans that are sorted, and apart.
func Join(spans []Span) []Span {
	var apart []Span
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return bytes.Compare(a.Lo, b.Lo) }) {
		if last := len(apart) - 1; last < 0 || bytes.Compare(apart[last].Hi, s.Lo) < 0 {
			apart = append(apart, s)
		} else if bytes.Compare(apart[last].Hi, s.Hi) < 0 {
			apart[last].Hi = s.Hi
		}
	}
	return apart
}

// Contains reports whether a row is in the set.
func (f *Footprint) Contains(key []byte) bool {
	if _, found := slices.BinarySearchFunc(f.keys, key, bytes.Compare); found {
		return true
	}
	after := sort.Search(len(f.spans), func(i int) bool { return bytes.Compare(key, f.spans[i].Lo) < 0 })
	return after > 0 && f.spans[after-1].Contains(key)
}
