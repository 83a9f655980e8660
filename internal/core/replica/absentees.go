package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// An absentee is a member that was dropped in a wave while it was silent or ailing, to make way for another copy. Its disk may
// still be the last with the shard, so it counts as a survivor that is away. The configuration names it for as long as any
// member is doomed, so that every later leader knows of it too.

// absentees returns those that a replica knows of.
func absentees(r *Replica) []cluster.NodeID {
	return append(slices.Clip(r.state.Config.Absent), r.unlisted...)
}

func absenteeOutlasts(r *Replica, due cluster.Millis) bool {
	return slices.ContainsFunc(absentees(r), func(node cluster.NodeID) bool { return r.host.diskOutlasts(r.host.Roster.Get(node), due) })
}

func inWave(r *Replica, c *cluster.Config) bool {
	return c.Select(func(m *cluster.Member) bool { return r.KnowsDoomed(m.Node) }) != 0
}

// absenteesAfter returns those that the next configuration leaves.
func absenteesAfter(r *Replica, next *cluster.Config) []cluster.NodeID {
	if !inWave(r, next) {
		return nil
	}
	nodes := slices.Clone(absentees(r))
	for _, m := range r.state.Config.Members {
		if p := r.host.Roster.Get(m.Node); next.Member(m.ID) == nil && p != nil && (p.Silent() || p.Ailing) {
			nodes = append(nodes, m.Node)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return !r.host.diskOutlasts(r.host.Roster.Get(node), r.host.time) })
}

func listsAbsentees(r *Replica) bool { return r.host.Format >= cluster.Format7 }

// listAbsentees completes a configuration that is about to be proposed.
func listAbsentees(r *Replica, next *cluster.Config) {
	if listsAbsentees(r) {
		next.Absent = absenteesAfter(r, next)
	}
}

// noteAbsentees is for one that is about to be applied. Before Format7 it names none, and each replica remembers what it has seen.
func noteAbsentees(r *Replica, next *cluster.Config) {
	if !listsAbsentees(r) {
		r.unlisted = absenteesAfter(r, next)
	} else {
		r.unlisted = nil
	}
}

// absenteesAreStale reports whether a wave has ended with no change that would have struck them out, as when notices are withdrawn.
func absenteesAreStale(r *Replica) bool {
	c := &r.state.Config
	return len(c.Absent) > 0 && listsAbsentees(r) && !c.Joint() && !c.Parked() && !inWave(r, c)
}
