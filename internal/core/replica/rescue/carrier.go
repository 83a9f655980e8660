package rescue

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/elect"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A leader may be unable to move its shard, for reasons that nobody else can see. So every doomed replica of a shard that
// could end with its leader offers a salvage, and a machine takes that only if no leader is using it (node/offers.go).
// The shard is then carried: its members tell each other, and whichever leads takes no writes until a member that stays has
// caught up. The log stands still, so it is copied once, and has every acknowledged write.

// rescueState is what a replica knows of its shard being carried.
type rescueState struct {
	// since is when it found that out, or zero. That outlasts the member that sent the copy, or later writes would die.
	since time.Duration
	// copied is where the log ended when this member sent it, and written the last entry with a write, as the leader says.
	copied  wire.LogEnd
	written uint64
	// heard is when its leader last sent it entries or a heartbeat.
	heard time.Duration
	// leaderless has until when each member that has asked for a leader is taken to have none.
	leaderless map[cluster.NodeID]time.Duration
}

func (s *Shard) isMember() bool { return s.config.Member(s.group.Self()) != nil }

// Imperilled reports whether the replica is doomed, and its shard can save writes on doomed machines alone.
func (s *Shard) Imperilled() bool {
	n, c := s.node, s.config
	if !n.self().Doomed() || !s.isMember() {
		return false
	}
	leader := s.election.LiveLeader()
	return c.Quorum(s.doomed(c)) && (leader == 0 || n.KnowsDoomed(leader))
}

// doomed returns the members of a configuration whose machines have a notice.
func (s *Shard) doomed(c *cluster.Config) cluster.MemberSet {
	return c.Select(func(m *cluster.Member) bool { return s.node.KnowsDoomed(m.Node) })
}

// notWorthAnOffer returns the machines that a shard with a leader is not offered to: those that outlast its members by moments
// at most. A member is offered it if it has asked for a leader, or may have no replica to ask with,
// and outlasts the members that have one. Those are the voters, and the learners that have been admitted.
// While a crowd waits, every learner is left to its leader.
func (s *Shard) notWorthAnOffer() (nodes []cluster.NodeID) {
	var members, voters cluster.Millis
	for _, m := range s.config.Members {
		p := s.node.roster.Get(m.Node)
		if p.Silent() || slices.Contains(s.salvage.refused, p.ID) {
			continue
		}
		members = max(members, p.Horizon())
		if m.Role != cluster.Learner || s.group.WasAdmitted(m.ID) || s.node.crowd.waits {
			voters = max(voters, p.Horizon())
		}
	}
	for _, p := range s.node.roster.Known() {
		last := members
		if s.config.On(p.ID) != nil {
			last = voters
		}
		if p.Horizon().Add(-roster.ParkAhead) <= last && s.node.now >= s.state.leaderless[p.ID] {
			nodes = append(nodes, p.ID)
		}
	}
	return nodes
}

// awaitsLastCopy reports whether the replica follows in a shard whose majority it outlasts.
func (s *Shard) awaitsLastCopy() bool {
	n, c := s.node, s.config
	own := n.deadline(n.self())
	return s.leader == nil && s.isMember() && c.Quorum(c.Select(func(m *cluster.Member) bool {
		due := n.deadline(n.roster.Get(m.Node))
		return due != roster.NoDeadline && due.Add(roster.ParkAhead) < own
	}))
}

// QuestionQuietLeader has such a replica make sure of a leader that has been quiet. It is offered no copy until it asks
// for a leader, and it may be cut off from the successor of the one that it knows. A node's replicas take turns, by a count of upkeeps.
func (s *Shard) QuestionQuietLeader(upkeeps int) {
	const turns = int64(questionEvery / serve.SlowInterval)
	if (int64(s.id)+int64(upkeeps))%turns == 0 && s.node.now-s.state.heard >= questionEvery && s.awaitsLastCopy() {
		s.election.QuestionLeader()
	}
}

// AskStrangers has such a replica, if it finds no leader, ask a few doomed machines
// that are no members. They may have become members without its knowing.
func (s *Shard) AskStrangers() {
	n := s.node
	if n.now-s.election.LeaderlessSince() < elect.StrayAfter || !s.awaitsLastCopy() {
		return
	}
	strangers := slices.DeleteFunc(slices.Clone(n.roster.Known()), func(p *roster.Peer) bool {
		return p.Silent() || !p.Doomed() || s.config.On(p.ID) != nil
	})
	n.rand.Shuffle(len(strangers), func(i, j int) { strangers[i], strangers[j] = strangers[j], strangers[i] })
	for _, p := range strangers[:min(len(strangers), cluster.SavePools)] {
		n.shards.Forward(p.ID, wire.ShardMessage{Kind: wire.AskLeader, Shard: s.id, From: s.group.Self(), Term: s.group.Term()})
	}
}

// OnMessage takes in any message from a member. If that SeeksLeader, OnLeaderSought must follow.
func (s *Shard) OnMessage(m *wire.ShardMessage) {
	switch {
	case m.Kind == wire.Carried:
		s.state.written = max(s.state.written, m.Index)
		s.beginCarrying()
	case (m.Kind == wire.Append || m.Kind == wire.Heartbeat) && m.Term >= s.group.Term():
		s.state.heard = s.node.now
	}
}

// SeeksLeader reports whether a message shows that its sender has no leader.
func SeeksLeader(m *wire.ShardMessage) bool {
	return m.Kind == wire.PreVote || m.Kind == wire.AskLeader
}

// OnLeaderSought takes in such a message from a member's node, whichever replica it took this one for.
func (s *Shard) OnLeaderSought(by cluster.NodeID) {
	if s.leader != nil || !s.Imperilled() {
		return
	}
	if s.state.leaderless == nil {
		s.state.leaderless = map[cluster.NodeID]time.Duration{}
	}
	s.state.leaderless[by] = s.node.now + wordHolds
	s.Rouse()
}

// OnAdmission takes in that a leader has admitted a member. That answers the question with which every new replica starts.
func (s *Shard) OnAdmission(of cluster.NodeID) { delete(s.state.leaderless, of) }

// FollowsLeader reports whether the replica needs no offered copy, since its own leader can bring it up to date.
// A replica of an earlier term may only be waiting for a machine that no longer leads.
func (s *Shard) FollowsLeader(order *wire.Fetch) bool {
	return order.Led && s.election.LiveLeader() != 0 && s.group.Term() >= order.End.Term && s.isMember()
}

// spread tells the other members that the shard is carried, for as long as the peril lasts.
func (s *Shard) spread() {
	if s.state.since == 0 || !s.Imperilled() {
		s.state.since = 0
		return
	}
	if s.leader != nil {
		s.state.written = s.leader.term.LastWrite()
	}
	for _, m := range s.config.Members {
		if m.ID != s.group.Self() {
			s.group.Send(wire.ShardMessage{Kind: wire.Carried, To: m.ID, Term: s.group.Term(), Index: s.state.written})
		}
	}
}

// beginCarrying takes in that a machine has asked this member or another for a copy.
func (s *Shard) beginCarrying() {
	if s.state.since == 0 {
		s.state.since = s.node.now
		s.spread()
		s.Rouse()
	}
}

// OpenCopy takes in that a machine asks this replica for a salvaged copy.
// It reports whether the writes that were under way have had time to arrive.
func (s *Shard) OpenCopy() bool {
	s.beginCarrying()
	if s.state.since != 0 && s.node.now-s.state.since < copyGap && (!s.abandoned() || s.election.LiveLeader() != 0) {
		return false
	}
	s.state.copied = s.neededEnd(true)
	return true
}

// neededEnd returns how much of the log a salvaged copy needs.
// Under a leader, entries that only move the time are not worth another copy.
func (s *Shard) neededEnd(led bool) wire.LogEnd {
	c := &s.state
	if led && c.since != 0 && c.copied.Term == s.group.Term() && c.copied.Index >= c.written {
		return c.copied
	}
	return s.log.End()
}

// MayCarry reports whether a retired member may be the only one that can hand the shard on.
// Until some copy lasts it must stay a member, and so get every write.
func (l *Leader) MayCarry(position int) bool {
	c, f := l.config, &l.followers.Followers[position]
	return c.Members[position].Retired && len(c.Members) < cluster.MaxMembers && f.Present() && f.Peer.Doomed() && l.shard.Imperilled()
}

// Carried reports whether the leader must leave its log as it is, and the salvaged copies where they are.
func (l *Leader) Carried() bool {
	lasts := func(f *replication.Follower) bool { return l.followers.CaughtUp(f) && !f.Peer.Doomed() }
	return l.shard.state.since != 0 && l.followers.Members(lasts) == 0
}
