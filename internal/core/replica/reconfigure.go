package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Obey carries out a planner's order, if it still makes sense.
func (h *Host) Obey(o *wire.Order) {
	r := h.Replica(o.Shard)
	if r == nil || r.leader == nil || !r.leader.mayChange() || r.state.Config.Version != o.Version || r.state.Config.Joint() {
		return
	}
	l, next := r.leader, r.state.Config.Next()
	switch o.Action {
	case wire.AddReplica:
		if p := h.Roster.Get(o.Node); !p.Silent() {
			next.Members = append(next.Members, cluster.Member{ID: next.NextID, Node: o.Node, Pool: p.Pool, Replaces: o.Replica})
			next.NextID++
			l.proposeConfig(next)
		}
	case wire.DropLearner:
		if m := next.Member(o.Replica); m != nil && m.Role == cluster.Learner {
			next.Members = slices.DeleteFunc(next.Members, func(m cluster.Member) bool { return m.ID == o.Replica })
			l.proposeConfig(next)
		}
	case wire.MoveLeader:
		i := slices.IndexFunc(next.Members, func(m cluster.Member) bool { return m.Node == o.Node })
		if i >= 0 && l.mayLead(i) && standing(l.followers[i].peer) >= standing(h.self()) {
			l.offerLead(&l.followers[i])
		}
	}
}

func (l *leader) mayChange() bool {
	return l.ready() && l.r.Applied() >= l.configIndex && l.handover.stage == 0
}

func (l *leader) proposeConfig(next cluster.Config) {
	if err := checkSuccessor(l.config(), &next); err != nil {
		l.r.host.Log.Debug("configuration not proposed", "shard", l.r.shard, "error", err)
		return
	}
	l.proposeBatch()
	l.noteProposal(l.r.raft.ProposeConfChange(configChange(&next)), 0)
	l.configIndex = l.last
}

// review takes the next step that the shard's membership calls for. It needs no
// planner and no memory, so a new leader finishes what it inherits.
func (l *leader) review() {
	l.orderCopies()
	defer l.updateAccount()
	if !l.mayChange() {
		return
	}
	if l.wantsSuccessor() {
		if f := l.chooseSuccessor(); f != nil {
			l.offerLead(f)
			if l.handover.stage != 0 {
				return
			}
		}
	}
	next, ok := nextConfig(l.config(), l.r.ID(), l.conditions())
	shrinks := next.Voters(cluster.Incoming) < next.Voters(cluster.Outgoing)
	if ok && (shrinks || (next.Parked() && (next.Joint() || !l.config().Parked()))) {
		ok = l.prepareToPark(&next)
	} else if l.parking != 0 {
		l.parking = 0
		l.r.retryHeld()
	}
	if ok {
		l.proposeConfig(next)
	}
}

// unsettled reports whether the mere passing of time may call for a step.
func (l *leader) unsettled() bool {
	return l.parking != 0 || l.config().Joint() || l.wantsSuccessor() || l.nearDeadline()
}

// nearDeadline reports whether a member may be written off before the next upkeep
// or two. To watch from the notice on would keep every leader awake through a wave.
func (l *leader) nearDeadline() bool {
	return slices.ContainsFunc(l.followers, func(f follower) bool {
		return !f.peer.Silent() && l.r.host.takenWithin(f.peer, parkAhead+2*slowInterval)
	})
}

// condition is what matters about a member when choosing the next configuration.
type condition struct {
	// able members can acknowledge entries, and caughtUp ones have nearly all.
	able, caughtUp bool
	// leaving ones should be replaced, and expiring ones are about to vanish.
	leaving, expiring bool
	refused           bool
}

func (l *leader) conditions() []condition {
	conditions := make([]condition, len(l.followers))
	for i := range l.followers {
		f := &l.followers[i]
		ahead := parkAhead
		if l.config().Members[i].Role == cluster.Learner {
			ahead += time.Second // or jitter in the agreed time would promote it again
		}
		conditions[i] = condition{
			able: f.able(), caughtUp: l.caughtUp(f), refused: f.refused,
			leaving: f.peer.Silent() || f.peer.Leaving(), expiring: l.r.host.takenWithin(f.peer, ahead),
		}
	}
	return conditions
}

// nextConfig returns the configuration that should follow, if any.
func nextConfig(c *cluster.Config, leader cluster.ReplicaID, conditions []condition) (cluster.Config, bool) {
	next := c.Next()
	if c.Joint() {
		leaveJoint(&next)
		return next, next.Member(leader).Role == cluster.Voter // or it hands over first
	}
	surplus := promote(&next, conditions)
	park(&next, conditions)
	next.Sealed = next.Sealed && next.Parked()
	var able cluster.MemberSet
	for i := range conditions {
		if conditions[i].able {
			able = able.With(i)
		}
	}
	if !slices.Equal(next.Members, c.Members) && next.Quorum(able) {
		return next, true
	}
	next = c.Next()
	next.Members = next.Members[:0]
	for i, m := range c.Members {
		if m.Role != cluster.Learner || (!m.Retired && !conditions[i].refused && !surplus.Has(i)) {
			next.Members = append(next.Members, m)
		}
	}
	return next, len(next.Members) < len(c.Members)
}

func leaveJoint(c *cluster.Config) {
	for i := range c.Members {
		switch m := &c.Members[i]; m.Role {
		case cluster.Incoming:
			m.Role = cluster.Voter
		case cluster.Outgoing:
			m.Role = cluster.Learner
		default:
		}
	}
	c.Sealed = c.Sealed && c.Parked()
}

// promote makes voters of the learners that have caught up, each in the place
// of a voter if need be, as planner.assessLearners foresees.
// It returns those for which there is no place.
func promote(c *cluster.Config, conditions []condition) (surplus cluster.MemberSet) {
	voter := func(match func(int, cluster.Member) bool) *cluster.Member {
		for i, m := range c.Members {
			if m.Role&cluster.Incoming != 0 && match(i, m) {
				return &c.Members[i]
			}
		}
		return nil
	}
	for i := range c.Members {
		learner, its := &c.Members[i], conditions[i]
		needed := c.Savers(cluster.Incoming) < cluster.SavePools
		if learner.Role != cluster.Learner || learner.Retired || !its.caughtUp || its.expiring || (its.leaving && !needed) {
			continue
		}
		out := voter(func(_ int, m cluster.Member) bool { return m.Pool == learner.Pool })
		if out != nil && (out.Role == cluster.Incoming || its.leaving) {
			continue
		}
		if out == nil && c.Voters(cluster.Incoming) == cluster.Copies {
			if out = voter(func(_ int, m cluster.Member) bool { return m.ID == learner.Replaces }); out == nil {
				out = voter(func(j int, m cluster.Member) bool { return m.Role == cluster.Voter && conditions[j].leaving })
			}
			if out == nil {
				surplus = surplus.With(i)
				continue
			}
		}
		if out != nil {
			out.Role, out.Retired = cluster.Outgoing, true
		}
		learner.Role, learner.Replaces = cluster.Incoming, 0
	}
	return surplus
}
