package rescue

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// parking is a leader's wait for its last writes, before it proposes a configuration that parks its shard.
type parking struct {
	// since is when it stopped taking writes, or zero.
	since time.Duration
	// uncommitted is when it last found an entry uncommitted, and stayersLacked an entry that a staying voter lacked.
	uncommitted, stayersLacked time.Duration
}

// Parking reports whether the leader has stopped taking writes in order to park.
func (l *Leader) Parking() bool { return l.parking.since != 0 }

// StopParking is for when the shard has parked, or no longer needs to.
func (l *Leader) StopParking() { l.parking.since = 0 }

// PrepareToPark stops writes, and reports whether those in flight are done with. It seals the next configuration if all
// are saved. The shard will depend on each of its few voters, also on the way back from parking, so each must first
// show with a fresh entry that it is alive.
func (l *Leader) PrepareToPark(next *cluster.Config, saved uint64) bool {
	p, now := &l.parking, l.node.now
	if !l.Parking() {
		if next.Parked() && !l.term.SettledForParking() {
			return false
		}
		p.since = now
		l.term.ProposeEmpty()
	}
	allApplied := l.shard.log.Applied() >= l.followers.Last()
	if !allApplied {
		p.uncommitted = now
	}
	staying := next.Select(func(m *cluster.Member) bool { return m.Role&cluster.Incoming != 0 && !m.TieBreaker })
	if staying&^l.followers.Members(l.followers.HasAll) != 0 {
		p.stayersLacked = now
		return false
	}
	next.Sealed = next.Sealed || (next.Parked() && allApplied && saved >= l.term.LastWrite())
	return next.Sealed || l.config.Parked() || now-max(p.since, p.stayersLacked) >= sealWait
}

// HoldsUpParking reports whether a follower still lacks entries that have long committed, so that the shard must park without it.
func (l *Leader) HoldsUpParking(f *replication.Follower) bool {
	return l.Parking() && f.ID != l.shard.group.Self() && f.Match < l.shard.log.Applied() &&
		l.node.now-l.parking.uncommitted >= replication.BehindAfter
}

// lastCall watches the deadlines for all of a node's leaders, which sleep until it wakes them.
// If each watched for itself, those that wait or have parked would take the processor from those that are parking.
type lastCall struct {
	// called are the machines that are written off, and shutdown is whether that was in a shutdown.
	called   []cluster.NodeID
	shutdown bool
	// near means that a machine is written off, or may be before the next upkeep or two.
	near bool
}

// callLast has the leaders review their shards that have a member on a machine which has just been written off.
func (n *Node) callLast() {
	c, before := &n.lastCall, n.lastCall
	*c = lastCall{}
	for _, p := range n.roster.Known() {
		if p.Silent() || !n.TakenWithin(p, roster.ParkAhead+2*serve.SlowInterval) {
			continue
		}
		c.near = true
		if n.TakenWithin(p, roster.ParkAhead) {
			c.called = append(c.called, p.ID)
		}
	}
	c.shutdown = c.called != nil && n.ShuttingDown()
	news := slices.DeleteFunc(slices.Clone(c.called), func(id cluster.NodeID) bool {
		return c.shutdown == before.shutdown && slices.Contains(before.called, id)
	})
	if len(news) == 0 {
		return
	}
	for i := range n.shards.Len() {
		l := n.shards.RescueAt(i).leader
		if l != nil && slices.ContainsFunc(news, func(id cluster.NodeID) bool { return l.config.On(id) != nil }) {
			l.term.Review()
		}
	}
}

// ShuttingDown reports whether every machine is to stop, and this one on a mere signal. They may all return, and a shard
// that was left to the last few would then depend on those. If they do not return, its last copies are salvaged.
func (n *Node) ShuttingDown() bool {
	stays := func(p *roster.Peer) bool { return !p.Silent() && !p.Doomed() }
	return !n.roster.Reclaimed && !slices.ContainsFunc(n.roster.Known(), stays)
}
