package router

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A gateway whose route leads nowhere asks the planner. If it is cut off from that, or the planner
// is cut off from the shard's leader, it finds the shard by asking the machines of its cell in turn.

// search returns the next machine to ask for a shard, or nil if the route is the better guide.
func (d *directory) search(id cluster.ShardID, voterAnswers bool) *peer {
	s, c := d.shards[id], d.cellOf(id)
	if voterAnswers && int(s.leaderless) < len(s.voters) {
		return nil
	}
	if plannerAnswers := c.missed <= 1; plannerAnswers && (s.routed || !c.mapped) {
		return nil
	}
	c = d.cellToSearch(s)
	for range c.peers {
		s.searched++
		if p := c.peers[(uint(id)+uint(s.searched))%uint(len(c.peers))]; !p.Gone && d.fleet.answers(p) {
			return p
		}
	}
	return nil
}

// noteGuide takes in whether the node that was asked knew the way.
func (d *directory) noteGuide(s *shard, asked *peer, reply *wire.Reply) {
	if reply.Status == wire.NotLeader && reply.Leader == 0 {
		s.refusals.note(s, asked.ID, d.fleet.now.Mono)
		s.leaderless = min(s.leaderless+1, uint8(len(s.voters)))
		return
	}
	s.leaderless, s.refusals = 0, refusals{}
}
