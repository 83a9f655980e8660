package serve

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node that passes a request on does not answer it, and passes it to one node only. So
// an attempt still has one fate, and a refusal still means that it never takes effect.
// The request keeps its session, so a write applies once whichever ways its attempts take.

// forward passes a request on to another node, unless it has come too far already.
func (f *Front) forward(q *request, to cluster.NodeID) bool {
	next := q.Request
	if to == 0 || !next.Trail.Push(q.sender) {
		return false
	}
	f.Out.Request(f.Roster.Contact(to), &next)
	return true
}

// PassBack takes the reply to a request that this node passed on.
func (f *Front) PassBack(from cluster.NodeID, reply *wire.Reply) {
	if reply.From == 0 {
		reply.From = from
	}
	if to := reply.Trail.Pop(); to != 0 {
		f.sendReply(to, reply)
	}
}

func (f *Front) sendReply(to cluster.NodeID, reply *wire.Reply) {
	if reply.Trail.Origin() != 0 {
		f.Out.Reply(f.Roster.Contact(to), reply)
	} else if !f.bundles.keeps(to, reply, f.Out) {
		f.Out.Reply(cluster.Contact{ID: to}, reply)
	}
}

// answerInquiry is for a request that this node does not hold. The inquiry follows it to a leader.
func (f *Front) answerInquiry(q *request) {
	s := f.host.Shard(q.Shard)
	if s == nil || s.leader != nil || s.group.LiveLeader() != q.Suspect || !f.forward(q, q.Suspect) {
		f.reply(q, wire.Reply{Status: wire.NotHeld})
	}
}

// keepsBack reports whether a request that is large, or needs more than the light lane, may have ended two nodes already.
// It has then been refused, or waits for this node's own verdicts. Any other request is too small to be the cause.
func (s *Shard) keepsBack(q *request) bool {
	switch {
	case s.front.blamed(q):
		s.refuse(q, wire.Harmful)
	case s.front.awaitsVerdicts(q):
		s.hold(q)
	default:
		return false
	}
	return true
}

// isLost reports whether one of a request's casualties is silent to this node too, or has restarted.
func (f *Front) isLost(q *request, casualty int) bool {
	p, boot := f.Roster.Get(q.Casualties[casualty]), q.CasualtyBoots[casualty]
	if p == f.Roster.Self() {
		return boot != 0 && boot != p.Boot
	}
	return p.Silent() || p.RestartedSince(boot)
}

// blamed reports whether both nodes that went silent under a request are lost, and have not been silent
// since before the request began: its gateway may only have been the last to learn of a death. That
// goes by an age which leaves out the way here, so it is no guide for a large request.
func (f *Front) blamed(q *request) bool {
	if q.Casualties[1] == 0 || !f.isLost(q, 0) || !f.isLost(q, 1) {
		return false
	}
	first := f.Roster.Get(q.Casualties[0])
	began := q.arrived - q.Age.Sub(0) - f.Roster.SuspicionTimeout()
	return q.Age == 0 || q.size() >= wire.LargeBytes || first == nil || !first.Silent() || first.SilentSince >= began
}

// awaitsVerdicts reports whether it is too soon to tell that, and has both nodes checked if so.
// A takeover can make this node the leader before it has missed either of them.
func (f *Front) awaitsVerdicts(q *request) bool {
	if q.Casualties[1] == 0 {
		return false
	}
	awaits := false
	for i, id := range q.Casualties {
		p := f.Roster.Get(id)
		switch {
		case f.isLost(q, i):
		case p == f.Roster.Self() || p.AnsweredSince(q.arrived):
			return false
		default:
			f.Roster.Check(id)
			awaits = true
		}
	}
	return awaits
}

// guide adds to a reply what this node knows better than the gateway of the way to the shard.
func (f *Front) guide(q *request, reply *wire.Reply) {
	if s := f.host.Shard(q.Shard); s != nil {
		// Of the voters that answer a poll, one is enough.
		spared := reply.Status == wire.Attested && q.Poll.Want != wire.WantValue
		if !spared && q.Wants(s.group.Config().Version) {
			reply.Route = new(s.group.Route())
		}
		return
	}
	route := f.host.Moved(q.Shard)
	if route == nil || reply.Status != wire.NotLeader {
		return
	}
	if q.Wants(route.Epoch) {
		reply.Status, reply.Route = wire.Moved, route
	}
	// A gateway that knows as late a route knows better. One that wants no route takes only this hint.
	if (reply.Route != nil || q.WantedEpoch == 0) && !f.Roster.Get(route.Leader).Silent() {
		reply.Term, reply.Leader = route.Term, route.Leader
	}
}
