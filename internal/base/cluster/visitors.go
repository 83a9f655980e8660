package cluster

// A node's id is odd in every release. A gateway or command takes an even one, so a
// peer that may only be those cannot speak under the id of any node, present or future.

// NewNodeID makes a node's id of a random number.
func NewNodeID(random uint64) NodeID { return NodeID(random | 1) }

// NewVisitorID makes the id of a gateway or command of a random number.
func NewVisitorID(random uint64) NodeID { return NodeID(random&^1 | 2) }

// MayBeNode reports whether NewNodeID can return the id.
func (id NodeID) MayBeNode() bool { return id&1 != 0 }
