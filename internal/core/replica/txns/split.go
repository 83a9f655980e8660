package txns

// ForChild returns the table that a shard's upper half begins with. No lock crosses a split, and records stay with the id that others know.
func (t *Table) ForChild() *Table {
	if t == nil {
		return nil
	}
	return &Table{cuts: t.cuts}
}

// AnyPrepared reports whether a transaction has locks or staged changes here.
func (t *Table) AnyPrepared() bool {
	if t != nil {
		for _, txn := range t.open {
			if txn.Prepared() {
				return true
			}
		}
	}
	return false
}
