package wire

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

const (
	// MapInterval is about how often a gateway asks some node of each cell for news.
	MapInterval = 500 * time.Millisecond
	// LongestTurn bounds the wait for the next page of routes.
	LongestTurn = 2 * time.Minute
	// MaxRoutesWanted bounds the shards that one query names.
	MaxRoutesWanted = 256
)

// Paging says whether a query wants a page of routes from the planner.
type Paging uint8

const (
	// PageNow is for commands, which keep no turns and read no epochs.
	PageNow Paging = iota
	// PageInTurn comes from a gateway whose turn has come, and books its next one.
	PageInTurn
	// NoPage asks only for the machines, the atlas, and the routes that the query names.
	NoPage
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
	SkipAtlas bool   `cbor:",omitempty"`
	Paging    Paging `cbor:",omitempty"`
	// Routed is how many of the cell's shards the sender has a route for. Its turns come sooner while it lacks some.
	Routed int `cbor:",omitempty"`
	// Cells is how many the sender knows, unless it is zero. If there are more it gets the atlas, despite SkipAtlas.
	Cells int `cbor:",omitempty"`
	// Wanted are shards whose routes the sender needs now.
	Wanted []cluster.ShardID `cbor:",omitempty"`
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
	// Routes are the changes from Since to Cursor, and More says that others follow. A cursor
	// from another epoch gets every route. Cursor is zero in the answer to NoPage.
	Since, Cursor MapCursor
	Routes        Routes
	More          bool
	// Format is the newest that the sender's leaders may write.
	Format cluster.Format `cbor:",omitempty"`
	// Silent comes with the whole cell, and has the machines that do not answer the sender.
	Silent []cluster.NodeID `cbor:",omitempty"`
	// Turn answers PageInTurn. It is the time until the sender's next turn, and never zero.
	Turn time.Duration `cbor:",omitempty"`
	// Wanted has the routes that the query named, as far as the planner knows them.
	Wanted Routes `cbor:",omitempty"`
}

// Route says where a shard is.
type Route struct {
	Shard cluster.ShardID
	// Epoch is the version of the configuration that Voters are from, or zero if that is not known.
	Epoch uint64
	// Depth is that of the same configuration.
	Depth cluster.Depth
	// Leader led in Term. It may be zero.
	Term   uint64
	Leader cluster.NodeID
	Voters []cluster.NodeID
	// Revivals and Recovery are those of the configuration.
	Recovery cluster.ReplicaID
	Revivals []cluster.Revival
}

// RouteOf returns the route to some voters of a configuration, with no leader yet.
func RouteOf(shard cluster.ShardID, c *cluster.Config, term uint64, voters []cluster.NodeID) Route {
	return Route{Shard: shard, Epoch: c.Version, Depth: c.Depth, Term: term, Voters: voters, Recovery: c.Recovery(), Revivals: c.Revivals}
}

// History returns that of the route's configuration.
func (route *Route) History() cluster.History {
	return cluster.History{Version: route.Epoch, Revivals: route.Revivals, Recovery: route.Recovery, Depth: route.Depth}
}

func encodeRevivals(list []cluster.Revival) (b []byte) {
	for _, r := range list {
		b = codec.AppendUints(b, uint64(r.Shard), r.From, uint64(r.At), codec.Flag(r.First), r.Index, uint64(r.Written), codec.Flag(r.Unanimous))
	}
	return b
}

// decodeRevivals fails outer if they are malformed.
func decodeRevivals(b []byte, outer *codec.Reader) (list []cluster.Revival) {
	r := codec.NewReader(b)
	for r.More() {
		list = append(list, cluster.Revival{
			Shard: cluster.ShardID(r.Uint()), From: r.Uint(), At: cluster.Millis(r.Uint()), First: r.Bool(),
			Index: r.Uint(), Written: cluster.Millis(r.Uint()), Unanimous: r.Bool(),
		})
	}
	if r.Err() != nil {
		outer.Fail()
	}
	return list
}

// encode returns a route by itself, as a record, or nil for none.
func (route *Route) encode() []byte {
	if route == nil {
		return nil
	}
	voters := codec.AppendUints(nil, uint64(len(route.Voters)))
	for _, id := range route.Voters {
		voters = codec.AppendUints(voters, uint64(id))
	}
	return codec.AppendRecord(nil, []uint64{uint64(route.Shard), route.Epoch, route.Term, uint64(route.Leader), uint64(route.Depth), uint64(route.Recovery)}, voters, encodeRevivals(route.Revivals))
}

// decodeRoute reads what encode wrote. It fails outer if that is malformed.
func decodeRoute(b []byte, outer *codec.Reader) *Route {
	if len(b) == 0 {
		return nil
	}
	r := codec.NewReader(b)
	f := r.Record()
	route := &Route{
		Shard: cluster.ShardID(f.Uint()), Epoch: f.Uint(), Term: f.Uint(), Leader: cluster.NodeID(f.Uint()),
		Depth: cluster.Depth(f.Uint()), Recovery: cluster.ReplicaID(f.Uint()),
	}
	voters := codec.NewReader(f.Bytes())
	route.Voters = readList(&voters, func(id *cluster.NodeID, r *codec.Reader) { *id = cluster.NodeID(r.Uint()) })
	route.Revivals = decodeRevivals(f.Bytes(), &r)
	if f.End(); r.Err() != nil || voters.Err() != nil || len(route.Voters) > cluster.MaxMembers {
		outer.Fail()
	}
	return route
}

// Routes is a page of the map. A planner sends every page to every gateway, so a
// page spells each node's id once, and refers to it by its place afterwards. If any
// route has an epoch or a depth, a record for each follows.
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
	if slices.ContainsFunc(routes, func(route Route) bool { return route.Epoch != 0 || route.Depth != 0 }) {
		for _, route := range routes {
			b = codec.AppendRecord(b, []uint64{route.Epoch, uint64(route.Depth), uint64(route.Recovery)}, encodeRevivals(route.Revivals))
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
		for i := range *routes {
			route, f := &(*routes)[i], r.Record()
			route.Epoch, route.Depth, route.Recovery = f.Uint(), cluster.Depth(f.Uint()), cluster.ReplicaID(f.Uint())
			route.Revivals = decodeRevivals(f.Bytes(), &r)
			f.End()
		}
	}
	if r.More() {
		r.Fail()
	}
	return r.Err()
}
