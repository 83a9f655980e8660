package invariant

// Spoil overwrites memory that is about to be reused, if the costly checks are on. Whoever still reads it then fails every time.
func Spoil(b []byte) {
	if Costly {
		for i := range b {
			b[i] = 0xdb
		}
	}
}
