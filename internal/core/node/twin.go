package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A process that a twin has outbid sets its data aside, which cannot be taken back. What it knew
// may be stale, since frames for its id have been going to the twin. So it first pings the twin and
// the cell, and gives way only on their answers. Without them it outbids the twin, and both stay.

const (
	// answersWithin leaves room for new connections. The suspicion timeout is added to it.
	answersWithin = time.Second
	askAgainAfter = answersWithin / 4
)

// ErrTwin is wrapped by the node's Err once it has given way to another process
// that runs on a copy of its data. The driver sets its data aside and starts it again as a new node.
var ErrTwin = errors.New("another process is running as this node, from a copy of its data directory")

// rivalry is a node's decision whether to give way to its twin.
type rivalry struct {
	twin cluster.Machine
	// answered has the machines that have answered a ping sent since began, and the node's own
	// id if the twin has. It is nil while there is nothing to decide.
	answered map[cluster.NodeID]bool
	// admitted has what those machines said of their replicas.
	admitted       map[cluster.NodeID][]wire.AdmittedReplica
	began, nextAsk time.Duration
	// lastAddr is that of the last twin to outbid or ping this process. It outlasts the decision, for a recovery to ask there.
	lastAddr string
	// err is the node's Err, once it has given way.
	err error
}

func (r *rivalry) notePong(from cluster.NodeID, pong *wire.Pong) {
	if r.answered != nil && pong.Sent >= r.began {
		if r.answered[from] = true; len(pong.Admitted) > 0 {
			r.admitted[from] = pong.Admitted
		}
	}
}

// canCarry reports whether another node has said that it can vote in the shard of one of this node's replicas. One that
// is behind does not count: it may be in a configuration that needs this process, and have nobody else to learn better from.
func (n *Node) canCarry(id cluster.NodeID, own wire.AdmittedReplica) bool {
	return slices.ContainsFunc(n.rivalry.admitted[id], func(a wire.AdmittedReplica) bool { return a.Shard == own.Shard && a.Version >= own.Version })
}

func (n *Node) noteTwinAt(addr string) {
	if addr != "" && addr != n.Self().Addr {
		n.rivalry.lastAddr = addr
	}
}

// tellOutbid shows a process the record that has replaced its own. It goes by
// the address alone, since frames for the id may all reach the twin.
func (n *Node) tellOutbid(m *cluster.Machine) {
	if p := n.roster.Get(m.ID); p != nil && p.Boot != m.Boot {
		n.out.Control(cluster.Contact{Addr: m.Addr}, &wire.Machines{List: []cluster.Machine{p.Machine}})
	}
}

func (n *Node) answerByAddress(ping *wire.Ping) {
	if ping.ReplyTo == "" {
		return
	}
	pong := &wire.Pong{Cell: n.Self().Cell, Sent: ping.Sent}
	if n.rivalry.answered == nil { // or it may be about to give way itself
		pong.Admitted = n.host.Admitted()
	}
	n.out.Control(cluster.Contact{Addr: ping.ReplyTo}, pong)
}

// receiveFromTwin takes a frame that bears this node's own id.
func (n *Node) receiveFromTwin(f *wire.Frame) {
	if n.host == nil || f.Cluster != n.spec.ID || f.Boot == n.Self().Boot {
		return
	}
	for _, c := range f.Control {
		switch c := c.(type) {
		case *wire.Ping:
			n.noteTwinAt(c.ReplyTo)
			if n.rivalry.answered == nil { // or each could give way to the other
				n.answerByAddress(c)
			}
		case *wire.Pong:
			n.rivalry.notePong(f.From, c)
		}
	}
}

// tickRivalry gives way to a twin that has outbid this process and answers, if every
// shard has a majority of admitted voters without it. It returns when to call it next.
func (n *Node) tickRivalry() time.Duration {
	r, self := &n.rivalry, n.roster.Self()
	if twin, found := n.roster.TakeTwin(); found {
		n.noteTwinAt(twin.Addr)
		if r.twin = twin; r.answered == nil {
			r.answered, r.began, r.nextAsk = map[cluster.NodeID]bool{}, n.now.Mono, n.now.Mono
			r.admitted = map[cluster.NodeID][]wire.AdmittedReplica{}
		}
	}
	if r.answered == nil {
		return never
	}
	switch twinAnswers := r.answered[self.ID]; {
	case n.now.Mono-r.began >= answersWithin+n.roster.SuspicionTimeout():
		if twinAnswers {
			n.env.Log.Warn("another process is running as this node; this one stays, since a shard needs it", "other", r.twin.Addr)
		} else {
			n.env.Log.Warn("another process has run as this node; this one stays, since that one does not answer", "other", r.twin.Addr)
		}
		n.roster.Outbid(r.twin)
		r.answered, r.admitted = nil, nil
		return never
	case twinAnswers && !n.host.Needed(n.canCarry):
		r.err = n.exile(fmt.Errorf("%w, at %s", ErrTwin, r.twin.Addr))
	case n.now.Mono >= r.nextAsk:
		r.nextAsk = n.now.Mono + askAgainAfter
		ping := &wire.Ping{Sent: n.now.Mono, ReplyTo: self.Addr}
		for _, p := range n.roster.Peers() {
			switch {
			case p.Gone: // the others are asked again, since their replicas may have caught up
			case p == self:
				n.out.Control(cluster.Contact{Addr: r.twin.Addr}, ping)
			default:
				n.out.Control(p.Contact(), ping)
			}
		}
	}
	return r.nextAsk
}
