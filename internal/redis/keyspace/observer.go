package keyspace

// An Observer sees each change of a user's key. Commands, scripts, flushes, restores and the sweep all change keys through
// Save, PutHead, Remove or RemoveHead, and each of those ends in one call of KeyChanged.
//
// A transaction across shards shows its changes when its commands run, with CrossShard set. Its commit only copies rows.
// Undo does not call the observer, so that must keep its notes where Undo finds them, or drop those of a command that fails.
type Observer interface {
	// KeyChanged is called once the key's row is written or deleted. The head's Record is the new one, and Stored is still the old one.
	// The head is passed by value, or every head of every request would have to live on the heap.
	KeyChanged(h Head)
	// RemovesRanks is called before a sorted set loses its members from one rank up to another, whether or not changes are observed.
	RemovesRanks(c *Collection, lo, hi int)
}

// isObserved reports whether anybody wants this request's changes.
func (x *Access) isObserved() bool { return x.Notify != 0 }
