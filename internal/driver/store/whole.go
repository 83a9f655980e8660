package store

// Whole implements disk.Whole.
func (s *Store) Whole() bool { return s.counters.damaged.Load() == 0 }
