package wire

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// A gateway asks for a cell's map every MapInterval, or less often if the planner has many to answer.
const (
	MapInterval        = 500 * time.Millisecond
	LongestMapInterval = 2 * time.Second
)

// MapCursor is how far a gateway has followed one cell's map. Zero is the start.
type MapCursor struct {
	// Epoch changes whenever a planner starts afresh.
	Epoch   uint64
	Version uint64
}

// MapQuery asks any node for what changed in the map of its own cell.
type MapQuery struct {
	Since MapCursor
	// Digest and Atlas are the digest of the machines, and the version of the
	// atlas, that last came from this cell.
	Digest, Atlas uint64
	// SkipAtlas means that the sender is in touch with every cell, and has no use for it.
	SkipAtlas bool `cbor:",omitempty"`
}

// MapReply answers a MapQuery, once there is a cluster. Only the cell's planner
// has routes; any other node names it.
type MapReply struct {
	Spec    cluster.Spec
	Cell    cluster.CellID
	Planner cluster.NodeID
	// Machines turns a table whose digest is Base into one whose digest is Digest.
	// If Base is zero it is the whole cell.
	Base, Digest uint64
	Machines     []cluster.Machine
	// Atlas is sent if its version is not the query's.
	Atlas cluster.Atlas
	// Routes are the changes from Since to Cursor. A cursor from another epoch
	// gets every route. With More, one without a map asks again at once.
	Since, Cursor MapCursor
	Routes        Routes
	More          bool
	// Wait is how long the planner would have a gateway that has a map wait before it asks again.
	Wait time.Duration `cbor:",omitempty"`
}

// Route says where a shard is.
type Route struct {
	Shard cluster.ShardID
	// Leader led in Term. It may be zero.
	Term   uint64
	Leader cluster.NodeID
	Voters []cluster.NodeID
}

// Routes is a page of the map. A planner sends every page to every gateway, so a
// page spells each node's id once, and refers to it by its place afterwards.
type Routes []Route

// MarshalBinary packs the page.
func (routes Routes) MarshalBinary() ([]byte, error) {
	places := map[cluster.NodeID]uint64{}
	b := codec.AppendUints(make([]byte, 0, 16*len(routes)+1), uint64(len(routes)))
	appendNode := func(id cluster.NodeID) {
		if place, ok := places[id]; ok {
			b = codec.AppendUints(b, place)
			return
		}
		places[id] = uint64(len(places))
		b = codec.AppendUints(b, places[id], uint64(id))
	}
	for _, route := range routes {
		b = codec.AppendUints(b, uint64(route.Shard), route.Term, uint64(len(route.Voters)))
		appendNode(route.Leader)
		for _, id := range route.Voters {
			appendNode(id)
		}
	}
	return b, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (routes *Routes) UnmarshalBinary(b []byte) error {
	r := codec.NewReader(b)
	var nodes, voters []cluster.NodeID
	readNode := func() cluster.NodeID {
		switch place := r.Uint(); {
		case place < uint64(len(nodes)):
			return nodes[place]
		case place > uint64(len(nodes)):
			r.Fail()
		}
		nodes = append(nodes, cluster.NodeID(r.Uint()))
		return nodes[len(nodes)-1]
	}
	*routes = readList(&r, func(route *Route, r *codec.Reader) {
		route.Shard, route.Term = cluster.ShardID(r.Uint()), r.Uint()
		first, n := len(voters), r.Count(1)
		if n > cluster.MaxMembers {
			r.Fail()
			return
		}
		route.Leader = readNode()
		for range n {
			voters = append(voters, readNode())
			route.Voters = voters[first:len(voters):len(voters)]
		}
	})
	if r.More() {
		r.Fail()
	}
	return r.Err()
}
