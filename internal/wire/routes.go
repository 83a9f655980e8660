package wire

import "github.com/spotkv/spotkv/internal/cluster"

// MapCursor is how far a gateway has followed one cell's map. Zero is the start.
type MapCursor struct {
	// Epoch changes whenever a planner starts afresh.
	Epoch   uint64
	Version uint64
}

// MapQuery asks any node for what changed in the map of its own cell.
type MapQuery struct {
	Since MapCursor
	// Digest is that of the machines in the last reply from this cell.
	Digest uint64
}

// MapReply answers a MapQuery, once there is a cluster. Only the cell's planner
// has routes; any other node names it.
type MapReply struct {
	Spec    cluster.Spec
	Cell    cluster.CellID
	Planner cluster.NodeID
	// Machines is the whole cell, and comes with Atlas if Digest has changed.
	Digest   uint64
	Machines []cluster.Machine
	Atlas    cluster.Atlas
	// Routes are the changes from Since to Cursor. A cursor from another epoch
	// gets every route. With More, ask again at once.
	Since, Cursor MapCursor
	Routes        []Route
	More          bool
}

// Route says where a shard is.
type Route struct {
	_     struct{} `cbor:",toarray"`
	Shard cluster.ShardID
	// Leader led in Term. It may be zero.
	Term   uint64
	Leader cluster.NodeID
	Voters []cluster.NodeID
}
