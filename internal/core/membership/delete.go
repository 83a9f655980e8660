package membership

// Keeping is what is known of a shard's other copies, when one is no longer wanted as a member.
type Keeping struct {
	// Saves means that the shard saves writes without it.
	Saves bool
	// Lasts means that a whole copy is on a machine that answers and has no notice.
	Lasts bool
}

// MayDelete decides that for the copy's leader, its planner and its own node. While all other copies are doomed,
// it does not matter which goes first: any one may be the only one that reaches a machine with room.
func (k Keeping) MayDelete() bool { return k.Saves && k.Lasts }
