package replica

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// passAlong adds this voter's attestation to a chain, and sends that on. It reports whether
// this voter must also answer the gateway itself: as a leader whose value is needed, or to decline.
func (r *Replica) passAlong(q *request) (answers bool) {
	next, to := q.Request, q.Poll.Chain.Next[0]
	a, ok := r.attest(q.Poll.Bucket)
	was := q.Poll.Chain
	q.Poll.Chain = wire.Chain{}
	if !ok || (was.Term != 0 && was.Epoch != a.Epoch) {
		r.host.reply(q, wire.Reply{Status: wire.LeaderOnly, Term: r.Term()})
		return false
	}
	next.Trail, next.Poll.Chain = wire.Trail{q.from}, wire.Chain{
		Next: [2]cluster.NodeID{was.Next[1]}, Epoch: a.Epoch, Term: max(was.Term, r.Term()), Written: max(was.Written, a.Written), Time: max(was.Time, a.Time),
	}
	if answers = r.leader != nil && r.leader.serverMayLack(&q.Poll, a.Written); answers {
		next.Poll.Want, next.Body = wire.WantAttestation, nil
	}
	r.host.Out.Request(r.host.Roster.Contact(to), &next)
	return answers
}

// joinChain makes the answer of a chain's last voter speak for all three, if they are in one epoch.
func (t *pollTask) joinChain() bool {
	c, a := &t.Poll.Chain, &t.reply.Attestation
	if c.Term == 0 {
		return true
	}
	a.Written, a.Time = max(a.Written, c.Written), max(a.Time, c.Time)
	return c.Epoch == a.Epoch && c.Term <= t.reply.Term
}
