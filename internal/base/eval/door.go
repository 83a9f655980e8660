package eval

// Door is a change to Call.Shut. Zero leaves it as it is.
type Door uint8

// The changes.
const (
	Shuts Door = iota + 1
	Opens
)

// Leaves reports whether a shard is shut after the change.
func (d Door) Leaves(shut bool) bool { return d == Shuts || (shut && d != Opens) }
