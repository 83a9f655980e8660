package rows

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// Layer is an ordered set of changes, the newest for each key. A nil *Layer
// reads as empty. It keeps the slices it is given. One goroutine may use it,
// or many that only read.
type Layer struct {
	tree *btree.BTreeG[item]
	// unsorted are later than all in the tree. The first reader puts them there.
	unsorted    []Change
	hasUnsorted atomic.Bool
	sorting     sync.Mutex
	// greatest is the highest start that it has been given. It only chooses how to insert.
	greatest uint64
}

// maxUnsorted bounds what a read may have to sort first, to a fraction of a millisecond.
const maxUnsorted = 1024

// item keeps the start of its key at hand. That decides most comparisons, which
// would otherwise each miss the processor's cache.
type item struct {
	start uint64
	Change
}

func itemOf(c Change) item {
	var start [8]byte
	copy(start[:], c.Key)
	return item{binary.BigEndian.Uint64(start[:]), c}
}

// NewLayer returns an empty layer.
func NewLayer() *Layer {
	less := func(a, b item) bool {
		return a.start < b.start || (a.start == b.start && bytes.Compare(a.Key, b.Key) < 0)
	}
	return &Layer{tree: btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// Append is Set for a layer that may not be read for a while, such as a follower's.
func (l *Layer) Append(c Change) {
	if l.unsorted = append(l.unsorted, c); len(l.unsorted) == 1 {
		l.hasUnsorted.Store(true)
	} else if len(l.unsorted) == maxUnsorted {
		l.sorted()
	}
}

func (l *Layer) sorted() *btree.BTreeG[item] {
	if l.hasUnsorted.Load() {
		l.sorting.Lock()
		defer l.sorting.Unlock()
		var last uint64
		var near btree.PathHint
		for _, c := range l.unsorted {
			// An entry's rows are in order, so those of one large key each go beside the last.
			if next := itemOf(c); next.start == last {
				l.tree.SetHint(next, &near)
			} else {
				l.insert(next)
				last = next.start
			}
		}
		clear(l.unsorted)
		l.unsorted = l.unsorted[:0]
		l.hasUnsorted.Store(false)
	}
	return l.tree
}

// Set records a change, and returns the one it replaces.
func (l *Layer) Set(c Change) (old Change, replaced bool) {
	l.sorted()
	was, replaced := l.insert(itemOf(c))
	return was.Change, replaced
}

// insert spares the search for rows that come in order, as in a restore.
func (l *Layer) insert(next item) (was item, replaced bool) {
	if next.start <= l.greatest {
		return l.tree.Set(next)
	}
	l.greatest = next.start
	return l.tree.Load(next)
}

// Forget takes a key's change out of the layer, uncovering what lies below.
func (l *Layer) Forget(key []byte) { l.sorted().Delete(itemOf(Change{Key: key})) }

func (l *Layer) clear() { l.sorted().Clear() }

// Merge returns a layer with the changes of both, of which newer's count. It moves those of the
// smaller into the larger, so neither may be used afterwards. Older may be nil.
func Merge(newer, older *Layer) *Layer {
	if newer.Len() <= older.Len() && older != nil {
		newer.All(func(c Change) bool {
			older.Set(c)
			return true
		})
		return older
	}
	older.All(func(c Change) bool {
		if _, replaced := newer.Get(c.Key); !replaced {
			newer.Set(c)
		}
		return true
	})
	return newer
}

// Get returns the change to a key.
func (l *Layer) Get(key []byte) (Change, bool) {
	if l.Len() == 0 {
		return Change{}, false
	}
	found, ok := l.sorted().Get(itemOf(Change{Key: key}))
	return found.Change, ok
}

// Len counts the changes.
func (l *Layer) Len() int {
	if l == nil {
		return 0
	}
	return l.sorted().Len()
}

// All visits the changes in key order.
func (l *Layer) All(visit func(Change) bool) {
	if l != nil {
		l.sorted().Scan(func(i item) bool { return visit(i.Change) })
	}
}

// From is All, starting at a key.
func (l *Layer) From(key []byte, visit func(Change) bool) {
	if l != nil {
		l.sorted().Ascend(itemOf(Change{Key: key}), func(i item) bool { return visit(i.Change) })
	}
}

// Within returns a new layer with the changes in a span, or nil if there are none. It shares whole subtrees, so it takes
// a hundredth of the time of a copy. Other goroutines may read the layer meanwhile, but not clone it.
func (l *Layer) Within(span Span) *Layer {
	part := l.Clone()
	if part == nil {
		return nil
	}
	if last, _ := part.tree.Max(); bytes.Compare(last.Key, span.Hi) >= 0 {
		part.tree.DeleteRange(itemOf(Change{Key: span.Hi}), last, &btree.DeleteRangeOptions{NoReturn: true, MaxInclusive: true})
	}
	if part.tree.DeleteRange(item{}, itemOf(Change{Key: span.Lo}), &btree.DeleteRangeOptions{NoReturn: true}); part.Len() == 0 {
		return nil
	}
	return part
}

// Clone returns a cheap copy that another goroutine may read while this one is
// changed. It counts as a write.
func (l *Layer) Clone() *Layer {
	if l.Len() == 0 {
		return nil
	}
	return &Layer{tree: l.sorted().Copy()}
}

// Overlay reads a layer's changes on top of other rows.
type Overlay struct {
	Top  *Layer
	Base Reader
}

// Get implements Reader.
func (o *Overlay) Get(key []byte) ([]byte, bool) {
	if c, ok := o.Top.Get(key); ok {
		return c.Value, c.Value != nil
	}
	return o.Base.Get(key)
}

// Scan implements Reader.
func (o *Overlay) Scan(span Span, visit func(key, value []byte) bool) { o.ScanAll(span, Live(visit)) }

// ScanAll is for the function of that name.
func (o *Overlay) ScanAll(span Span, visit func(key, value []byte) bool) {
	if o.Top.Len() == 0 {
		ScanAll(o.Base, span, visit)
		return
	}
	top := o.Top.sorted().Iter()
	defer top.Release()
	more, wanted := top.Seek(itemOf(Change{Key: span.Lo})), true
	// visitTop visits the layer's changes that sort before limit.
	visitTop := func(limit []byte) {
		for ; wanted && more && bytes.Compare(top.Item().Key, limit) < 0; more = top.Next() {
			wanted = visit(top.Item().Key, top.Item().Value)
		}
	}
	ScanAll(o.Base, span, func(key, value []byte) bool {
		visitTop(key)
		if shadowed := more && bytes.Equal(top.Item().Key, key); wanted && !shadowed {
			wanted = visit(key, value)
		}
		return wanted
	})
	visitTop(span.Hi)
}

// Empty is a Reader with no rows.
type Empty struct{}

// Get implements Reader.
func (Empty) Get([]byte) ([]byte, bool) { return nil, false }

// Scan implements Reader.
func (Empty) Scan(Span, func(key, value []byte) bool) {}
