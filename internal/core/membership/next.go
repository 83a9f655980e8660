// Package membership decides who a shard's members are: the next configuration, which
// steps are safe, and which incarnation speaks for each member. It needs no memory
// beyond the log, so any leader finishes what another began.
package membership

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Condition is what matters about a member when choosing the next configuration.
type Condition struct {
	// Able members can acknowledge entries, and CaughtUp ones have nearly all.
	Able, CaughtUp bool
	// Leaving ones should be replaced, and Expiring ones are about to vanish.
	Leaving, Expiring bool
	// Departing ones are leaving by their machine's own word, and are not only silent.
	Departing bool
	// Horizon is until when its machine can keep it.
	Horizon cluster.Millis
	// Needed ones are retired, but may still hold the third copy of a saved write.
	Needed bool
	// Stranded ones are in a cell that is being shut down. They may all return.
	Stranded bool
	// Awaited is true of an anchor that is away, and expected back.
	Awaited bool
	// Refused learners are on a node that will not take them, or are standbys that cost too much.
	Refused bool
	// Lingering ones have only a signal, and time to spare.
	Lingering bool
	Zone      cluster.ZoneID
}

// Next returns the configuration that should follow, if any.
func Next(c *cluster.Config, leader cluster.ReplicaID, conditions []Condition) (cluster.Config, bool) {
	next := c.Next()
	if c.Joint() {
		leaveJoint(&next)
		return next, next.Member(leader).Role == cluster.Voter // or it hands over first
	}
	surplus := promote(&next, conditions)
	demote(&next, conditions)
	park(&next, conditions)
	next.Sealed = next.Sealed && next.Parked()
	if !slices.Equal(next.Members, c.Members) && next.Quorum(able(conditions)) {
		return next, true
	}
	next.Members, next.Sealed = next.Members[:0], c.Sealed
	for i, m := range c.Members {
		if m.Role != cluster.Learner || conditions[i].Needed || (!m.Retired && !conditions[i].Refused && !surplus.Has(i)) {
			next.Members = append(next.Members, m)
		}
	}
	return next, len(next.Members) < len(c.Members)
}

func able(conditions []Condition) (set cluster.MemberSet) {
	for i := range conditions {
		if conditions[i].Able {
			set = set.With(i)
		}
	}
	return set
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
// of a voter if need be. An anchor that is away becomes the standby.
// It returns those for which there is no place.
func promote(c *cluster.Config, conditions []Condition) (surplus cluster.MemberSet) {
	anchor := -1
	for i := range c.Members {
		learner, its := &c.Members[i], conditions[i]
		if learner.Role != cluster.Learner || learner.Retired || !its.CaughtUp || its.Expiring {
			continue
		}
		out, samePool := Target(c, i)
		if learner.Standby {
			expiring, due := lastCall(c, conditions)
			if !due || (samePool && !conditions[out].Leaving) {
				continue
			} else if !samePool {
				out = expiring
			}
		} else if !samePool {
			out = firstToGo(c, conditions, out)
		}
		// One that is leaving too is worth a voter that it outlasts, or the end of parking.
		outlasts := out >= 0 && its.Horizon > conditions[out].Horizon
		switch {
		case its.Leaving && !outlasts && (samePool || c.Savers(cluster.Incoming) >= cluster.SavePools):
			continue
		case samePool:
		case c.Voters(cluster.Incoming) < cluster.ReplicationFactor:
			out = -1
		case out < 0:
			surplus = surplus.With(i)
			continue
		}
		// One that this very step promotes can be replaced only in the next.
		if out >= 0 && (c.Members[out].Role == cluster.Incoming || (crowdsZone(c, conditions, i, out) && mayLinger(c, conditions, out))) {
			continue
		}
		if swap(c, i, out); out >= 0 && conditions[out].Awaited {
			anchor = out
		}
	}
	if anchor >= 0 {
		standBy(c, anchor)
	}
	return surplus
}

// swap makes a learner an incoming voter, and retires the voter at position out, unless that is -1.
func swap(c *cluster.Config, in, out int) {
	if out >= 0 {
		c.Members[out].Role, c.Members[out].Retired = cluster.Outgoing, true
	}
	learner := &c.Members[in]
	learner.Role, learner.Replaces, learner.Standby = cluster.Incoming, 0, false
}

// Target returns the position of the voter that a learner is to replace, or -1. That is the one
// in its pool, which it must replace, or else the one that it names, if there are five.
func Target(c *cluster.Config, learner int) (voter int, samePool bool) {
	l, named := &c.Members[learner], -1
	for i := range c.Members {
		switch m := &c.Members[i]; {
		case m.Role&cluster.Incoming == 0:
		case m.Pool == l.Pool:
			return i, true
		case m.ID == l.Replaces:
			named = i
		}
	}
	return named, false
}

// firstToGo returns the voter whose place is worth most, given the one that a learner names, or -1. Notices may have come
// since it was named, so a departing voter yields to one that departs sooner. Without a name any that is leaving will do.
func firstToGo(c *cluster.Config, conditions []Condition, named int) int {
	first := named
	for i, its := range conditions {
		rival := its.Leaving && (named < 0 || (its.Departing && conditions[named].Departing))
		if c.Members[i].Role == cluster.Voter && rival && (first < 0 || its.Horizon < conditions[first].Horizon) {
			first = i
		}
	}
	return first
}

func firstVoter(c *cluster.Config, conditions []Condition, match func(Condition) bool) int {
	for i := range c.Members {
		if c.Members[i].Role == cluster.Voter && match(conditions[i]) {
			return i
		}
	}
	return -1
}

// demote makes the only voters of the three that a deadline leaves. As three of five or of four, each would be
// needed for a majority, so that one crash would stop the shard for good. Every write needs all three either way.
func demote(c *cluster.Config, conditions []Condition) {
	var lost cluster.MemberSet
	remaining, doomed := 0, false
	for i, its := range conditions {
		switch {
		case c.Members[i].Role&cluster.Incoming == 0:
		case its.Able && !its.Expiring:
			remaining++
		default:
			lost, doomed = lost.With(i), doomed || (its.Expiring && !its.Stranded)
		}
	}
	for i := range c.Members {
		if doomed && remaining == cluster.SavePools && lost.Has(i) {
			c.Members[i].Role = cluster.Outgoing
		}
	}
}

// park is the last resort before deadlines that would leave fewer than three
// voters: those that will remain become the only ones, and so keep a majority.
// Two would each be needed, so a doomed voter breaks their tie for as long as it answers.
func park(c *cluster.Config, conditions []Condition) {
	remaining, staying, threatened, tieBreaker, lagging := 0, 0, false, -1, -1
	for i := range c.Members {
		m, its := &c.Members[i], conditions[i]
		was := m.TieBreaker
		switch m.TieBreaker = false; {
		case m.Role&cluster.Incoming == 0:
		case !its.Able:
			threatened = threatened || was
		case its.Expiring:
			if threatened = true; was || (tieBreaker < 0 && its.CaughtUp) {
				tieBreaker = i
			}
			lagging = i
		case its.CaughtUp:
			remaining, staying = remaining+1, staying+1
		default:
			remaining++
		}
	}
	if !threatened || staying == 0 || remaining >= cluster.SavePools {
		return
	}
	if tieBreaker < 0 {
		tieBreaker = lagging // its vote is worth as much
	}
	for i := range c.Members {
		if m := &c.Members[i]; i == tieBreaker && staying == 2 {
			m.TieBreaker = true
		} else if m.Role == cluster.Voter && (conditions[i].Expiring || !conditions[i].CaughtUp) {
			m.Role = cluster.Outgoing
		}
	}
}
