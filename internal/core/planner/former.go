package planner

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Old disks that could hear nobody who knew better may have elected a leader for a shard's former self. If the shard
// is now in another cell, only that cell's planner can say so. It is asked about them as about any stray.

// formerSelf is a group that is led in this cell, though another cell has later word of its shard.
// After an ordinary handover its leader soon says that it has resigned.
type formerSelf struct {
	shard  cluster.ShardID
	leader cluster.NodeID
	config cluster.Config
}

// noteFormerSelf passes over one from before a recovery. That may be a rival, which only an operator may give up.
func (n *neighbours) noteFormerSelf(f formerSelf, later wire.Holding) {
	if cluster.RecoveryBetween(f.config.Version, later.Version) {
		return
	}
	n.former = append(slices.DeleteFunc(n.former, func(other formerSelf) bool { return other.shard == f.shard }), f)
}

// giveUp forgets a shard of which another cell has later word.
func (n *neighbours) giveUp(s *shard, later wire.Holding) {
	if s.leader != nil {
		n.noteFormerSelf(formerSelf{s.id, s.leader.ID, s.config}, later)
	}
	forget(n.p, s)
}

// resignFormerSelves forgets those that a report may show its node not to lead. Any that it names are noted anew.
func (n *neighbours) resignFormerSelves(from cluster.NodeID, r *wire.Report) {
	n.former = slices.DeleteFunc(n.former, func(f formerSelf) bool {
		return f.leader == from && (r.Full || slices.Contains(r.Resigned, f.shard))
	})
}

// denounceFormerSelves adds their members to the strays of the next tidings.
func (n *neighbours) denounceFormerSelves() {
	machines := n.p.fleet.byID
	n.former = slices.DeleteFunc(n.former, func(f formerSelf) bool {
		return n.p.shard(f.shard) != nil || machines[f.leader] == nil || machines[f.leader].Gone
	})
	for _, f := range n.former {
		for _, member := range f.config.Members {
			if on := machines[member.Node]; on != nil && !on.silent() {
				n.noteStray(on, wire.Stray{Shard: f.shard, Replica: member.ID, History: new(f.config.History())})
			}
		}
	}
}

// disband deletes the followers of a former self whose leader is deleted. In another cell they would elect a new one, and be given more members.
// One on the planner's own node is soon a stray.
func (n *neighbours) disband(f formerSelf) {
	for _, member := range f.config.Members {
		on, stray := n.p.fleet.byID[member.Node], wire.Stray{Shard: f.shard, Replica: member.ID, History: new(f.config.History())}
		if on != nil && on.ID != f.leader && on.ID != n.p.self && mayDelete(n.p, stray, on) {
			n.out = append(n.out, Letter{Cell: on.Cell, To: on.Contact(), Message: &wire.ReportAck{Removed: []wire.Stray{stray}}})
		}
	}
}

// KnowsItsCell reports whether the planner has heard of every shard that is led in its cell.
func KnowsItsCell(p *Planner) bool { return p.informed() }

// KnowsRemoved reports whether a replica is no longer a member of a shard of this cell.
func KnowsRemoved(p *Planner, name wire.ReplicaName) bool {
	s := p.shard(name.Shard)
	return s != nil && name.RemovedBy(&s.config)
}
