package cluster

// A node's id is odd in every release. A gateway or command takes an even one, so a
// peer that may only be those cannot speak under the id of any node, present or future.

// NewNodeID makes a node's id of a random number.
func NewNodeID(random uint64) NodeID { return NodeID(random | 1) }

// NewVisitorID makes the id of a gateway or command of a random number.
func NewVisitorID(random uint64) NodeID { return NodeID(random&^1 | 2) }

// MayBeNode reports whether NewNodeID can return the id.
func (id NodeID) MayBeNode() bool { return id&1 != 0 }

// ownedMask covers the bits that tell an owned id from all others. Releases up to 0.8 take no id with those of ownedBits.
const ownedMask, ownedBits = 1<<63 | 3, 1 << 63

// NewOwnedID makes the id of a gateway or command of a digest of what only that process knows.
func NewOwnedID(digest uint64) NodeID { return NodeID(digest&^ownedMask | ownedBits) }

// IsOwned reports whether NewOwnedID can return the id. That tells a gateway or command of release 0.9 or later from an older one.
func (id NodeID) IsOwned() bool { return id&ownedMask == ownedBits }
