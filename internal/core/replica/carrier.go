package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A leader may be unable to move its shard, for reasons that nobody else can see. So every doomed replica of a shard that
// could end with its leader offers a salvage, and a machine takes that only if no leader is using it (node/offers.go).
// The shard is then carried: its members tell each other, and whichever leads takes no writes until one that stays has
// caught up. The log stands still, so it is copied once, and has every acknowledged write.

// doubtEvery is how often a member that outlasts its shard's majority makes sure of a quiet leader.
const doubtEvery = 4 * time.Second

// carriage is what a replica knows of its shard being carried.
type carriage struct {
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

// imperilled reports whether a replica is doomed, and its shard can save writes on doomed machines alone.
func imperilled(r *Replica) bool {
	h, c := r.host, &r.state.Config
	if !h.self().Doomed() || c.Member(r.ID()) == nil {
		return false
	}
	doomed := func(node cluster.NodeID) bool { return h.deadline(h.Roster.Get(node)) != noDeadline }
	return c.Quorum(c.Select(func(m *cluster.Member) bool { return doomed(m.Node) })) && (r.election.LiveLeader() == 0 || doomed(r.election.LiveLeader()))
}

// needless returns the machines that a shard with a leader is not offered to: those that outlast its members by moments
// at most. A member is offered it if it has asked for a leader, or outlasts the voters and may have no replica to ask with.
func (c *carriage) needless(r *Replica, refused []cluster.NodeID) (nodes []cluster.NodeID) {
	var members, voters cluster.Millis
	for _, m := range r.state.Config.Members {
		if p := r.host.Roster.Get(m.Node); !p.Silent() && !slices.Contains(refused, p.ID) {
			if members = max(members, p.Horizon()); m.Role != cluster.Learner {
				voters = max(voters, p.Horizon())
			}
		}
	}
	for _, p := range r.host.Roster.Known() {
		last := members
		if r.state.Config.On(p.ID) != nil {
			last = voters
		}
		if p.Horizon().Add(-parkAhead) <= last && r.now() >= c.leaderless[p.ID] {
			nodes = append(nodes, p.ID)
		}
	}
	return nodes
}

// awaitsLastCopy reports whether a replica follows in a shard whose majority it outlasts.
func awaitsLastCopy(r *Replica) bool {
	h, c := r.host, &r.state.Config
	own := h.deadline(h.self())
	return r.leader == nil && c.Member(r.ID()) != nil && c.Quorum(c.Select(func(m *cluster.Member) bool {
		due := h.deadline(h.Roster.Get(m.Node))
		return due != noDeadline && due.Add(parkAhead) < own
	}))
}

// doubtLeader has such a replica make sure of a leader that has been quiet. It is offered no copy until it asks
// for a leader, and it may be cut off from the successor of the one that it knows. A node's replicas take turns.
func (c *carriage) doubtLeader(r *Replica) {
	const turns = int64(doubtEvery / slowInterval)
	if (int64(r.shard)+int64(r.host.auditAt))%turns == 0 && r.now()-c.heard >= doubtEvery && awaitsLastCopy(r) {
		r.election.QuestionLeader()
	}
}

// askStrangers has one that finds no leader ask a few doomed machines that are no members. They may have become so without its knowing.
func askStrangers(r *Replica) {
	h := r.host
	if r.now()-r.election.LeaderlessSince() < strayAfter || !awaitsLastCopy(r) {
		return
	}
	strangers := slices.DeleteFunc(slices.Clone(h.Roster.Known()), func(p *roster.Peer) bool {
		return p.Silent() || !p.Doomed() || r.state.Config.On(p.ID) != nil
	})
	h.Rand.Shuffle(len(strangers), func(i, j int) { strangers[i], strangers[j] = strangers[j], strangers[i] })
	for _, p := range strangers[:min(len(strangers), cluster.SavePools)] {
		h.send(p.ID, &wire.ShardMessage{Kind: wire.AskLeader, Shard: r.shard, From: r.ID(), Term: r.Term()})
	}
}

// hear takes in any message from a member.
func (c *carriage) hear(r *Replica, m *wire.ShardMessage) {
	switch {
	case m.Kind == wire.Carried:
		c.written = max(c.written, m.Index)
		c.begin(r)
	case (m.Kind == wire.Append || m.Kind == wire.Heartbeat) && m.Term >= r.Term():
		c.heard = r.now()
	default:
		c.noteLeaderless(r, m)
	}
}

// noteLeaderless takes in a member's search for a leader, whichever replica it took this one for.
func (c *carriage) noteLeaderless(r *Replica, m *wire.ShardMessage) {
	if (m.Kind == wire.PreVote || m.Kind == wire.AskLeader) && r.leader == nil && imperilled(r) {
		if c.leaderless == nil {
			c.leaderless = map[cluster.NodeID]time.Duration{}
		}
		c.leaderless[r.nodeOf(m.From)] = r.now() + 2*strayAfter
		r.salvage.rouse(r)
	}
}

// followsLeader reports whether a replica needs no offered copy, since its own leader can bring it up to date.
// One of an earlier term may only be waiting for a machine that no longer leads.
func followsLeader(r *Replica, order *wire.Fetch) bool {
	return order.Led && r.election.LiveLeader() != 0 && r.Term() >= order.End.Term && r.state.Config.Member(r.ID()) != nil
}

// spread tells the other members, for as long as the peril lasts.
func (c *carriage) spread(r *Replica) {
	if c.since == 0 || !imperilled(r) {
		c.since = 0
		return
	}
	if r.leader != nil {
		c.written = r.leader.serving.LastWrite()
	}
	for _, m := range r.state.Config.Members {
		if m.ID != r.ID() {
			r.send(&wire.ShardMessage{Kind: wire.Carried, To: m.ID, Term: r.Term(), Index: c.written})
		}
	}
}

// begin takes in that a machine has asked this member or another for a copy.
func (c *carriage) begin(r *Replica) {
	if c.since == 0 {
		c.since = r.now()
		c.spread(r)
		r.salvage.rouse(r)
	}
}

// opens is begin for the member that was asked. It reports whether the writes that were under way have had time to arrive.
func (c *carriage) opens(r *Replica) bool {
	if c.begin(r); c.since != 0 && r.now()-c.since < heirGap && (!abandoned(r) || r.election.LiveLeader() != 0) {
		return false
	}
	c.copied = c.end(r, true)
	return true
}

// end returns how much of the log a salvaged copy needs. Under a leader, entries that only move the time are not worth another.
func (c *carriage) end(r *Replica, led bool) wire.LogEnd {
	if led && c.since != 0 && c.copied.Term == r.Term() && c.copied.Index >= c.written {
		return c.copied
	}
	return r.log.end()
}

// mayCarry reports whether a retired member must stay one, and so get every write. No copy lasts yet, and it may be the only one that can hand the shard on.
func mayCarry(l *leader, i int) bool {
	c, f := l.config(), &l.replication.Followers[i]
	return c.Members[i].Retired && len(c.Members) < cluster.MaxMembers && f.Present() && f.Peer.Doomed() && imperilled(l.r) && !l.r.keeping().Lasts
}

// carried reports whether a leader must leave its log as it is, and the salvaged copies where they are.
func carried(l *leader) bool {
	return l.r.carriage.since != 0 && !slices.ContainsFunc(l.replication.Followers, func(f follower) bool { return l.caughtUp(&f) && !f.Peer.Doomed() })
}
