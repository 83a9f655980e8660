package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// An absentee is a member that was dropped in a wave while it was silent or ailing, to make way for another copy. Its disk may
// still be the last with the shard, so it counts as a survivor that is away. The configuration names it for as long as any
// member is doomed, so that every later leader knows of it too.

// absenteeOutlasts reports whether the disk of some absentee outlasts a deadline.
func absenteeOutlasts(r *Replica, due cluster.Millis) bool {
	h := r.host
	return slices.ContainsFunc(r.state.Config.Absent, func(node cluster.NodeID) bool { return h.diskOutlasts(h.Roster.Get(node), due) })
}

func inWave(r *Replica, c *cluster.Config) bool {
	return c.Select(func(m *cluster.Member) bool { return r.KnowsDoomed(m.Node) }) != 0
}

// absenteesAfter returns those that the next configuration leaves.
func absenteesAfter(r *Replica, next *cluster.Config) []cluster.NodeID {
	if !inWave(r, next) {
		return nil
	}
	nodes := slices.Clone(r.state.Config.Absent)
	for _, m := range r.state.Config.Members {
		p := r.host.Roster.Get(m.Node)
		if next.Member(m.ID) == nil && (p.Silent() || p.Ailing) {
			nodes = append(nodes, m.Node)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return !r.host.diskOutlasts(r.host.Roster.Get(node), r.host.time) })
}

// listAbsentees completes a configuration that is about to be proposed.
func listAbsentees(r *Replica, next *cluster.Config) {
	next.Absent = absenteesAfter(r, next)
}

// absenteesAreStale reports whether a wave has ended with no change that would have struck them out, as when notices are withdrawn.
func absenteesAreStale(r *Replica) bool {
	c := &r.state.Config
	return len(c.Absent) > 0 && !c.Joint() && !c.Parked() && !inWave(r, c)
}
