package node

import (
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A gateway, Go client or operator's command from before release 0.9 opens a connection as 0.9 does, and differs only in its id.
// So the node lets it connect, and answers whatever it asks for with an error, which its user then sees.
// It may still read the map and the status, or it would only report that it finds no cluster.

var errOldProgram = errors.New("this gateway, Go client or spotkv command is older than release 0.9, and cannot work with these nodes: " +
	"upgrade it to 0.9 or later")

// oldProgramLogGap spaces a node's log lines about such programs.
const oldProgramLogGap = time.Minute

// RefuseOldProgram answers the requests and orders of a program from before release 0.9, and takes them out of its frame.
// A driver calls it before Receive.
func (n *Node) RefuseOldProgram(f *wire.Frame) {
	if f.From.IsOwned() {
		return
	}
	before := len(f.Requests) + len(f.Control)
	f.Requests = slices.DeleteFunc(f.Requests, func(q wire.Request) bool { return n.refuseOldRequest(f.From, &q) })
	f.Control = slices.DeleteFunc(f.Control, func(c wire.Control) bool { return n.refuseOldOrder(f.From, c) })
	if len(f.Requests)+len(f.Control) < before && n.now.Mono >= n.logOldProgramAt {
		n.logOldProgramAt = n.now.Mono + oldProgramLogGap
		n.env.Log.Error("refusing a gateway, Go client or spotkv command that is older than release 0.9: upgrade it")
	}
}

// refuseOldRequest reports whether it has answered a request. It leaves one that another node has passed on.
func (n *Node) refuseOldRequest(from cluster.NodeID, q *wire.Request) bool {
	if q.Trail.Origin() != 0 {
		return false
	}
	reply := wire.Reply{Seq: q.Seq, Attempt: q.Attempt}
	switch {
	case q.Inquiry:
		reply.Status = wire.NotHeld
	case q.Poll.Want != 0:
		reply.Status = wire.LeaderOnly
	case q.Write && (q.Attempt > 1 || n.Format() < cluster.Format8):
		// A node of 0.9 may apply another attempt, so only this attempt can be refused. An error would speak for them all.
		reply.Status = wire.Harmful
	default:
		reply.Body = []byte("-ERR " + errOldProgram.Error() + "\r\n")
		if step := wire.DecodeStep(q.Body); step != nil && step.Kind.Locks() {
			declined := wire.StepReply{Outcome: wire.StepDeclined, Body: reply.Body}
			reply.Body = declined.Append(nil)
		}
	}
	n.out.Reply(cluster.Contact{ID: from}, &reply)
	return true
}

// refuseOldOrder reports whether it has answered a message. It leaves those that change nothing, and those of nodes.
func (n *Node) refuseOldOrder(from cluster.NodeID, c wire.Control) bool {
	switch c := c.(type) {
	case *wire.Rebuild:
		n.done(from, c.Replica.Shard, errOldProgram)
	case *wire.Create, *wire.Drain, *wire.Fence, *wire.SetGrowth, *wire.SetStandbys:
		n.done(from, 0, errOldProgram)
	default:
		return false
	}
	return true
}
