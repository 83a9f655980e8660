package txns

// ForChild returns the table that a shard's upper half begins with. No lock or mark crosses a split, and records stay with the id that others know.
func (t *Table) ForChild() *Table {
	if t == nil {
		return nil
	}
	return &Table{cuts: t.cuts}
}

// AnyPrepared reports whether a batch has locks, staged changes or a mark here.
func (t *Table) AnyPrepared() bool {
	if t != nil {
		for _, txn := range t.open {
			if txn.Prepared() || txn.Marked() {
				return true
			}
		}
	}
	return false
}
