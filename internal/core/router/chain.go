package router

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// startChain sends a read through the voters that a poll would ask, ending at the one that serves the value.
func (r *Router) startChain(c *call, voters []*peer) {
	s := &r.shards[c.Shard]
	if at := slices.IndexFunc(voters, func(p *peer) bool { return p.ID == s.leader }); at > 1 {
		voters[2], voters[1] = voters[1], voters[at]
	}
	if voters[1].Zone == r.homeZone() && voters[1].ID != s.leader {
		voters[1], voters[2] = voters[2], voters[1]
	}
	c.poll.chain, c.poll.unanswered = [3]cluster.NodeID{voters[2].ID, voters[1].ID, voters[0].ID}, 1
	r.out.Request(voters[2].Contact(), &wire.Request{Seq: c.seq, Shard: c.Shard, Body: c.Body, Poll: wire.Poll{
		Want: wire.WantValue, Bucket: c.Bucket, Server: uint16(voters[0].ID), Committed: s.committed, Chain: wire.Chain{Next: [2]cluster.NodeID(c.poll.chain[1:])},
	}})
}

// takeChain counts an answer, and that of a chain's last voter for the other two as well.
// Only the chain can have reached that voter while it is unbroken.
func (p *poll) takeChain(from cluster.NodeID, reply *wire.Reply) {
	if p.chain[2] == 0 {
		p.unanswered--
	}
	if from != p.chain[2] || reply.Status != wire.Attested {
		return
	}
	for _, voter := range p.chain[:2] {
		p.answers = append(p.answers, answer{from: voter, Attestation: reply.Attestation, term: reply.Term})
	}
	p.asked, p.chain = append(p.asked, p.chain[:]...), [3]cluster.NodeID{}
	if reply.Body != nil || p.hopeful() {
		p.unanswered = 0 // otherwise the leader's value is on its way
	}
}

// breakChain gives up on a late chain. Nothing says which of its voters is to blame.
func (p *poll) breakChain() {
	if p.chain[2] != 0 {
		p.chain, p.unanswered = [3]cluster.NodeID{}, 0
	}
}
