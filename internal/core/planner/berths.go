package planner

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A cell's border means nothing to a rescue. Each planner tells each other of its berths: the machines that would take a copy.
// They are ranked with the cell's own, and filled through the same queue and windows, wherever its own are not as good:
// for a rescue, and for any repair, anchor or spread over zones that it has no place for.

// needFor is how long a cell goes on saying that it is in need.
const needFor = 10 * time.Second

// berths lists this cell's for another. One that is not in need hears only of the on-demand machines, and of the best in each other group.
func (f *fleet) berths(cell cluster.CellID, all bool) (list []wire.Berth) {
	for _, g := range f.groups {
		for _, m := range g.willing {
			if !f.ready(m) {
				continue
			}
			b := wire.Berth{Machine: m.Machine.Machine, Room: m.free(), Space: m.space, Others: m.bytes + m.others, Spare: m.spare}
			if b.Spare[cluster.ReplicationFactor] += m.freeing; int(cell) < len(m.lodged) {
				b.Others -= m.lodged[cell]
			}
			if list = append(list, b); !all && !g.onDemand {
				break
			}
		}
	}
	return list
}

// takeBerths makes guests of another cell's.
func (n *neighbours) takeBerths(t *wire.Tidings) {
	p := n.p
	for _, b := range t.Berths {
		if b.Machine.ID == 0 || b.Machine.Cell == p.cell {
			continue
		}
		m := p.fleet.machine(b.Machine.ID)
		if m.listed {
			continue
		}
		if !m.guest {
			p.setMachine(m, &Machine{Machine: b.Machine})
		} else if b.Machine.Newer(&m.Machine.Machine) || !m.Guest {
			p.setMachine(m, &Machine{Machine: b.Machine, Guest: m.Guest})
		}
		if cond := p.fleet.conditionOf(m); cond != m.cond {
			m.cond = cond
			p.markStale(&m.holds)
		}
		m.spareAtHome = b.Spare
		if m.heardAt, m.reported, m.room, m.space, m.others = p.now, true, b.Room, b.Space, b.Others; m.room == 0 {
			m.room = -1 // zero would mean no limit
		}
	}
	p.fleet.survey()
}

// wants lists the room that is awaited in another cell. Its planner knows nothing of the copies that are on their way, so those count too.
func (f *fleet) wants(cell cluster.CellID) (list []wire.Shortage) {
	for _, m := range f.guests {
		if m.Cell == cell && m.wanted > 0 {
			first, all := m.wantedFirst+m.queued(0).bytes, m.wanted+m.queued(cluster.ReplicationFactor).bytes
			list = append(list, wire.Shortage{Node: m.ID, Bytes: first, First: true}, wire.Shortage{Node: m.ID, Bytes: all - first})
		}
	}
	return list
}

// takeWants has spare copies give way to another cell's rescues, as to this one's, until that cell's next tidings.
func (n *neighbours) takeWants(t *wire.Tidings) {
	list := &n.sheltered[t.Cell]
	list.end(func(shelter) bool { return true })
	for _, want := range t.Wants {
		if m := n.p.fleet.byID[want.Node]; m != nil && m.listed && want.Bytes > 0 {
			room := claim{want.Bytes, want.First}
			m.want(room, +1)
			*list = append(*list, shelter{on: m, claim: room, until: n.p.now + tidingsFor})
		}
	}
}

// engaged lists the machines that are fetching first copies.
func (f *fleet) engaged() (ids []cluster.NodeID) {
	for _, m := range slices.Concat(f.machines, f.guests) {
		if m.queued(0).copies > 0 {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// engage has another cell's first copies close windows to all that is less urgent, as this one's do, until that cell's next tidings.
// A shard changes its planner with its first copy, so no one queue has both it and those that still wait.
func (f *fleet) engage(t *wire.Tidings) {
	for _, m := range slices.Concat(f.machines, f.guests) {
		if slices.Contains(t.Engaged, m.ID) {
			m.engagedBy, m.engagedUntil = t.Cell, f.now+tidingsFor
		} else if m.engagedBy == t.Cell {
			m.engagedUntil = 0
		}
	}
}

// groupAbroad returns the group of the guests at a site.
func (f *fleet) groupAbroad(at site) *group {
	i := slices.IndexFunc(f.abroad, func(g *group) bool { return g.site == at })
	if i < 0 {
		i, f.abroad = len(f.abroad), append(f.abroad, &group{site: at})
	}
	return f.abroad[i]
}

func (f *fleet) surveyAbroad() {
	for _, g := range f.abroad {
		g.machines = g.machines[:0]
	}
	for _, m := range f.guests {
		m.group.machines = append(m.group.machines, m)
	}
	for _, g := range f.abroad {
		f.surveyGroup(g)
	}
}

// noteNeed takes in a shard's next step. The cell is in need if its own machines cannot keep three of the shard's voters, or end a drain.
func (h *handover) noteNeed(s *shard, next step) {
	if !s.short() || (next.why != whyNoPlace && next.why != whyNoRoom && (next.to == nil || (!next.to.guest && next.to.cond != leaving))) {
		return
	}
	if s.safe < cluster.SavePools || (s.failing != 0 && s.nodes[first(s.failing)].Draining) {
		h.needUntil = h.p.now + needFor
	}
}

func (h *handover) inNeed() bool { return h.p.now < h.needUntil }

// Awaited reports whether a rescue waits for a change to the cell's row in the atlas.
func (n *neighbours) Awaited(row *cluster.CellSummary) bool {
	h := &n.p.handover
	return h.mayAsk && ((h.inNeed() && !row.Needy) || ((h.needed || h.inNeed()) && h.opens() && !row.Open))
}
