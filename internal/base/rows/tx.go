package rows

// Tx writes into the top of an overlay, and remembers its changes so that they
// can be replicated or undone. With a nil Top it can only read.
type Tx struct {
	Overlay
	changes []Change
	undo    []Change // what each change replaced in Top; no Key if nothing
	size    int
}

// Begin starts a transaction on an overlay, reusing the last one's memory.
func (t *Tx) Begin(o Overlay) {
	clear(t.changes)
	clear(t.undo)
	*t = Tx{Overlay: o, changes: t.changes[:0], undo: t.undo[:0]}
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
	old, _ := t.Top.Set(c)
	t.changes = append(t.changes, c)
	t.undo = append(t.undo, old)
	t.size += c.Size()
}

// Changes returns what was written, in order. Its length is a mark for Rollback.
func (t *Tx) Changes() []Change { return t.changes }

// Size returns the bytes in Changes.
func (t *Tx) Size() int { return t.size }

// Rollback undoes all but the first keep changes.
func (t *Tx) Rollback(keep int) {
	for i := len(t.changes) - 1; i >= keep; i-- {
		if old := t.undo[i]; old.Key != nil {
			t.Top.Set(old)
		} else {
			t.Top.Forget(t.changes[i].Key)
		}
		t.size -= t.changes[i].Size()
	}
	t.changes, t.undo = t.changes[:keep], t.undo[:keep]
}
