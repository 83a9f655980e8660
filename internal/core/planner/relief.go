package planner

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A full machine stops the growth of every shard that it holds. So the moves that relieve it
// are repairs: they wait for no calm, have a repair's deadline, and may use any resort.

// reliefUrgency is that of a shard which is one copy short.
const reliefUrgency = cluster.ReplicationFactor - 1

// needsRelief reports whether a machine is full, and the moves under way will not be enough.
func (m *machine) needsRelief() bool {
	if !m.Full {
		return false
	}
	leaving := m.bytes + int64(m.replicas)*replicaOverhead - m.weight
	return leaving <= 0 || float64(m.bytes-leaving) > crampedFill*float64(m.space)
}

// relieve reports whether a shard can leave a full machine, and starts that move unless it must wait.
func (p *Planner) relieve(s *shard) bool {
	var to *machine
	var from, toCrowding int
	for i, source := range s.nodes {
		if !source.needsRelief() || !s.votes(i) {
			continue
		}
		others := s.company(make(company, 0, cluster.ReplicationFactor), s.staying&^only(i))
		for _, m := range p.balancer.roomy {
			if others.hasPool(m.group.pool) || !m.hasRoutineRoom(s) || !s.admits(m, only(i)) {
				continue
			}
			crowding := others.crowding(m.group.site)
			if to == nil || cmp.Or(cmp.Compare(m.group.resort(), to.group.resort()), cmp.Compare(crowding, toCrowding), cmp.Compare(m.weight, to.weight)) < 0 {
				from, to, toCrowding = i, m, crowding
			}
		}
	}
	if to != nil && p.ready(to) && to.queued(reliefUrgency).copies < maxWindow && p.mayOrder() {
		p.startMove(s, from, to, reliefUrgency)
	}
	return to != nil
}
