package node

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node that wakes from a pause answers no read until its peers have told it the time (census.awaited). That takes a round trip.
// A poll does without this node meanwhile. But a read for a leader has no other way, and its gateway would send it again only
// after 0.3 to 1.2 s. So the node keeps those, as if the network had delayed them.

// maxPostponedBytes bounds the reads that are kept, each of which counts for postponedOverhead besides its body.
const (
	maxPostponedBytes budget.Limit = 1 << 20
	postponedOverhead              = 256
)

// postponed is the reads that wait for the time, in the order of their arrival.
type postponed struct {
	reads []postponedRead
	bytes int
}

type postponedRead struct {
	from    cluster.NodeID
	request wire.Request
}

// keep keeps a read for a leader, if there is room.
func (p *postponed) keep(from cluster.NodeID, q *wire.Request) {
	size := len(q.Body) + postponedOverhead
	if q.Poll.Want != 0 || !maxPostponedBytes.Admits(p.bytes, size) {
		return
	}
	read := postponedRead{from, *q}
	read.request.Body = bytes.Clone(q.Body)
	p.reads = append(p.reads, read)
	p.bytes += size
}

// serve takes a request from a gateway, or from a node that passes it on.
func (n *Node) serve(from cluster.NodeID, q *wire.Request) {
	switch {
	case n.halts(q.Shard) || n.rivalry.silenced():
	case !q.Write && n.census.awaited():
		n.postponed.keep(from, q)
	case !q.Write && n.leavesReadsToOthers(q.Shard):
	default:
		n.host.Serving.Serve(from, q)
	}
}

// leavesReadsToOthers reports whether a node that hears no peer must not answer a shard's reads, since its time trails.
// The other voters may still reach the gateway. A shard's only voter answers all the same.
func (n *Node) leavesReadsToOthers(shard cluster.ShardID) bool {
	if !n.census.trails() {
		return false
	}
	r := n.host.Replica(shard)
	if r == nil {
		return false
	}
	config := r.Config()
	return !slices.Equal(config.VoterNodes(), []cluster.NodeID{n.Self().ID})
}

// servePostponed serves the reads that have waited, once the node knows the time.
func (n *Node) servePostponed() {
	if len(n.postponed.reads) == 0 || n.census.awaited() {
		return
	}
	n.census.spreadTime()
	reads := n.postponed.reads
	n.postponed = postponed{}
	for i := range reads {
		n.serve(reads[i].from, &reads[i].request)
	}
}
