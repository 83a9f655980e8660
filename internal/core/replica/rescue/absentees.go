package rescue

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// An absentee is a member that was dropped in a wave while it was silent or ailing, to make way for another copy. Its disk may
// still be the last with the shard, so it counts as a survivor that is away. The configuration names it for as long as any
// member is doomed, so that every later leader knows of it too.

// absenteeOutlasts reports whether the disk of some absentee outlasts a deadline.
func (l *Leader) absenteeOutlasts(due cluster.Millis) bool {
	n := l.node
	return slices.ContainsFunc(l.config.Absent, func(node cluster.NodeID) bool { return n.diskOutlasts(n.roster.Get(node), due) })
}

// absenteesAfter returns the absentees that the next configuration leaves.
func (l *Leader) absenteesAfter(next *cluster.Config) []cluster.NodeID {
	if l.shard.doomed(next) == 0 {
		return nil
	}
	n := l.node
	nodes := slices.Clone(l.config.Absent)
	for _, m := range l.config.Members {
		p := n.roster.Get(m.Node)
		if next.Member(m.ID) == nil && (p.Silent() || p.Ailing) {
			nodes = append(nodes, m.Node)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return !n.diskOutlasts(n.roster.Get(node), n.time) })
}

// AbsenteesAreStale reports whether a wave has ended with no change that would have struck them out, as when notices are withdrawn.
func (l *Leader) AbsenteesAreStale() bool {
	c := l.config
	return len(c.Absent) > 0 && !c.Joint() && !c.Parked() && l.shard.doomed(c) == 0
}
