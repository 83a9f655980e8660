package wire

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// Trail is the way back to the gateway from a request that nodes have passed on: the
// gateway's session, then the nodes that it went through, then zeros. The sender of the
// frame is not in it, so a request that comes straight from its gateway has none. The
// reply carries the trail back, and each node takes the next stop off its end. No node
// on the way remembers anything.
type Trail [3]cluster.NodeID

// Origin returns the session, or zero if the trail is empty.
func (t Trail) Origin() cluster.NodeID { return t[0] }

// Len returns how often the request has been passed on.
func (t Trail) Len() (n int) {
	for n < len(t) && t[n] != 0 {
		n++
	}
	return n
}

// Push adds the process that a request came from, and reports whether there was room.
func (t *Trail) Push(from cluster.NodeID) bool {
	n := t.Len()
	if n < len(t) {
		t[n] = from
	}
	return n < len(t)
}

// Pop takes off the process that a reply goes to next. It is zero if there is none.
func (t *Trail) Pop() (to cluster.NodeID) {
	if n := t.Len(); n > 0 {
		to, t[n-1] = t[n-1], 0
	}
	return to
}

func readTrail(f *codec.Record) (t Trail) {
	for i := range t {
		t[i] = cluster.NodeID(f.Uint())
	}
	return t
}
