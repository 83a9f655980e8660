package rows

import (
	"bytes"

	"github.com/tidwall/btree"
)

// Layer is an ordered set of changes, the newest for each key. A nil *Layer
// reads as empty. It keeps the slices it is given. One goroutine may use it,
// or many that only read.
type Layer struct {
	tree *btree.BTreeG[Change]
}

// NewLayer returns an empty layer.
func NewLayer() *Layer {
	less := func(a, b Change) bool { return bytes.Compare(a.Key, b.Key) < 0 }
	return &Layer{btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// Set records a change, and returns the one it replaces.
func (l *Layer) Set(c Change) (old Change, replaced bool) { return l.tree.Set(c) }

// Forget takes a key's change out of the layer, uncovering what lies below.
func (l *Layer) Forget(key []byte) { l.tree.Delete(Change{Key: key}) }

// Get returns the change to a key.
func (l *Layer) Get(key []byte) (Change, bool) {
	if l.Len() == 0 {
		return Change{}, false
	}
	return l.tree.Get(Change{Key: key})
}

// Len counts the changes.
func (l *Layer) Len() int {
	if l == nil {
		return 0
	}
	return l.tree.Len()
}

// All visits the changes in key order.
func (l *Layer) All(visit func(Change) bool) {
	if l != nil {
		l.tree.Scan(visit)
	}
}

// Clone returns, in constant time, a copy that another goroutine may read
// while this one is changed. It counts as a write.
func (l *Layer) Clone() *Layer {
	if l.Len() == 0 {
		return nil
	}
	return &Layer{l.tree.Copy()}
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
func (o *Overlay) Scan(span Span, visit func(key, value []byte) bool) {
	if o.Top.Len() == 0 {
		o.Base.Scan(span, visit)
		return
	}
	top := o.Top.tree.Iter()
	defer top.Release()
	more, wanted := top.Seek(Change{Key: span.Lo}), true
	// visitTop visits the layer's rows that sort before limit.
	visitTop := func(limit []byte) {
		for ; wanted && more && bytes.Compare(top.Item().Key, limit) < 0; more = top.Next() {
			if c := top.Item(); c.Value != nil {
				wanted = visit(c.Key, c.Value)
			}
		}
	}
	o.Base.Scan(span, func(key, value []byte) bool {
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
