package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A shard is planned by the cell of its leader, so it always has a planner. It goes to its home in three ordinary steps:
//
//  1. The home offers a machine, and the shard's planner moves one voter there.
//  2. That voter is given the lead, and so reports to the home's planner.
//  3. That planner replaces the members that are its guests. An anchor stays until the home has room for one.
//
// Nothing records a handover. If an election takes the lead back, the second step is repeated. If the home
// is no longer fit, the old cell takes the third step itself. A cell that is not fit gives its shards to any that is.
// Rescues do not wait for that: see berths.go, and journal/added-cells.md.

const (
	// An added cell opens with 1/openingShare of a full one's machines. It takes shards once gateways have had learnTime to hear of it.
	openingShare = 8
	learnTime    = 8 * time.Second
	// A cell takes no more while it has guestsPerMachine copies to fetch for each of its spot machines.
	guestsPerMachine = 4
	// A cell gives shards to one whose machines hold up to heavierBy times as much as its own.
	heavierBy = 1.1
)

// handover moves shards between this cell and others.
type handover struct {
	p *Planner
	// full is cluster.Growth's CellMachines.
	full int
	// These count the machines that are staying, and the spot ones and their pools.
	staying, spot, pools int
	// fit says that the cell has the pools for a shard's voters.
	fit bool
	// needed says that some cell cannot keep its shards. Until needUntil this one cannot: see berths.go.
	needed    bool
	needUntil time.Duration
	// mayAsk says that there are other cells, and that all understand a call for help.
	mayAsk bool
	// homeSince is when the planner first saw that shards belong in its cell.
	homeSince time.Duration
	// offered and exported are turns among the machines and the shards.
	offered, exported int
}

func (h *handover) review() {
	p, pools := h.p, map[label]bool{}
	h.staying, h.spot = 0, 0
	for _, m := range p.fleet.machines {
		if m.listed && m.cond < leaving {
			if h.staying++; !m.OnDemand {
				h.spot, pools[m.group.pool] = h.spot+1, true
			}
		}
	}
	h.pools, h.fit = len(pools), len(pools) >= cluster.ReplicationFactor
	h.homeSince = p.since(h.homeSince, int(p.cell) < p.homes && !slices.Contains(p.vacant, p.cell))
}

// opens reports whether this is an added cell that has enough machines for shards, is needed for them, or has been given one by a recovery.
// A founded one opens when it first needs the others.
func (h *handover) opens() bool {
	if uint16(h.p.cell) < h.p.spec.Cells {
		return h.mayAsk && h.inNeed()
	}
	return (h.fit && h.spot >= Opening(h.full)) || (h.needed && slices.ContainsFunc(h.p.fleet.machines, h.p.fleet.willing)) || h.p.known > 0
}

// Opening returns how many spot machines an added cell needs before it takes shards, given the size of a full one.
func Opening(full int) int { return max(full/openingShare, cluster.ReplicationFactor) }

// offer adds to some tidings their share of the machines that would take another shard now. A cell in need is always offered some.
func (h *handover) offer(t *wire.Tidings, inNeed bool) {
	p, f := h.p, &h.p.fleet
	room := guestsPerMachine * cmp.Or(h.spot, h.staying)
	for _, m := range f.guests {
		room -= int(truth(!m.OnDemand && !inNeed)) * m.replicas
	}
	if room <= 0 || !p.informed() || (!inNeed && (!h.calm() || p.now-h.homeSince < learnTime)) {
		return
	}
	t.Weight = truth(h.staying < h.full || h.full == 0) * f.meanWeight
	most := 1 + room/(2*cluster.ReplicationFactor*(p.homes-1))
	for range f.machines {
		h.offered++
		m := f.machines[h.offered%len(f.machines)]
		if f.ready(m) && m.cond == fit && m.FitToLead() && m.takes(p.largest, cluster.StandbyFill) &&
			(!h.fit || (!m.OnDemand && float64(m.weight) < cluster.SpreadCeiling*f.meanWeight)) {
			if t.Offers = append(t.Offers, m.Machine.Machine); len(t.Offers) == most {
				return
			}
		}
	}
}

func (h *handover) calm() bool { return h.p.now >= h.p.calmAt && !h.p.splits.wave }

// export takes the first step for as many of the shards that belong in another cell as that has offered machines.
func (h *handover) export(t *wire.Tidings) {
	p := h.p
	if !p.Neighbours.takes(t.Cell) || !p.informed() || !h.calm() || t.Weight > heavierBy*p.fleet.meanWeight {
		return
	}
	offers := slices.Clone(t.Offers)
	for n := len(p.shards); n > 0 && len(offers) > 0; n-- {
		h.exported++
		s := p.shards[h.exported%len(p.shards)]
		goes := s.home == t.Cell && s.atRest() && p.pacing.moves.credit >= 1
		if !goes || !s.orderable() || p.forked(s) || p.mayBeForked(s) || len(s.nodes) == cluster.MaxMembers || s.onItsWay() {
			continue
		}
		if i := slices.IndexFunc(offers, func(to cluster.Machine) bool { return h.send(s, &to) }); i >= 0 {
			offers = slices.Delete(offers, i, i+1)
		}
	}
}

// onItsWay reports whether a spot machine of its home votes in a shard, or is about to.
func (s *shard) onItsWay() bool {
	for i, m := range s.nodes {
		if m.Cell == s.home && !m.OnDemand && s.staying.Has(i) {
			return true
		}
	}
	return false
}

// send reports whether it has ordered a voter of a shard to a machine of another cell. The move crowds no zone.
func (h *handover) send(s *shard, offer *cluster.Machine) bool {
	p := h.p
	to := p.fleet.machine(offer.ID)
	if !to.guest || offer.Newer(&to.Machine.Machine) { // nothing else renews the record of a former guest
		p.setMachine(to, &Machine{Machine: *offer, Guest: to.guest})
		to.cond = p.fleet.conditionOf(to)
	}
	var move step
	for i, from := range s.nodes {
		o := s.opening(only(i), false, cluster.ReplicationFactor)
		if s.votes(i) && !from.OnDemand && s.admits(to, o.vacated) && o.keepsZones(from, to) {
			move = step{class: mending, order: o.order(to, s.idOf(i))} // the last is the laziest
		}
	}
	if move.class == none || to.cond != fit || to.swamped(to.queued(cluster.ReplicationFactor)) {
		return false
	}
	p.send(s, move)
	return true
}

func (o *opening) keepsZones(from, to *machine) bool {
	return o.asVoter(to)/zoneCrowded <= o.asVoter(from)/zoneCrowded
}

func (s *shard) hasGuest() bool {
	return slices.ContainsFunc(s.nodes, func(m *machine) bool { return m.guest })
}

// next returns the second or third step, or one of no class.
func (h *handover) next(s *shard) step {
	if !s.hasGuest() {
		return step{}
	}
	for _, cell := range [...]cluster.CellID{s.home, s.majorityCell(h.p.cell)} {
		if !h.p.Neighbours.takes(cell) {
			continue
		} else if cell == h.p.cell {
			break
		}
		if move := h.passLead(s, func(m *machine) bool { return m.Cell == cell && !m.OnDemand }); move.class != none {
			return move
		}
	}
	return cmp.Or(h.refuge(s), h.replaceGuest(s))
}

// majorityCell returns the cell that has most of a shard's voters, or else some other.
func (s *shard) majorityCell(otherwise cluster.CellID) cluster.CellID {
	for _, one := range s.nodes {
		voters := 0
		for i, m := range s.nodes {
			voters += int(truth(s.votes(i) && m.guest && m.Cell == one.Cell))
		}
		if voters > maxTogether {
			return one.Cell
		}
	}
	return otherwise
}

// refuge leaves a shard to any cell that is fit, if this one is not.
func (h *handover) refuge(s *shard) step {
	return h.passLead(s, func(m *machine) bool {
		return !h.fit && m.guest && h.p.Neighbours.takes(m.Cell) && (!m.OnDemand || s.safe <= cluster.SavePools)
	})
}

func (h *handover) passLead(s *shard, wanted func(*machine) bool) step {
	for i, m := range s.nodes {
		if wanted(m) && s.votes(i) && s.caughtUp(i) && m.FitToLead() {
			class := leadership
			if s.short() {
				class = rescue
			}
			return step{class: class, order: order{action: wire.MoveLeader, to: m}}
		}
	}
	return step{}
}

// replaceGuest prefers a move that can start now. A cell that has no sixth pool for a shard does without its standby.
func (h *handover) replaceGuest(s *shard) (best step) {
	p := h.p
	if !s.atRest() || (s.lapsed != 0 && !s.awaitsAnchor(p.now)) || (s.standby != 0 && !s.standbyReady()) {
		return best
	}
	for i, from := range s.nodes {
		if !from.guest || s.lapsed.Has(i) || (s.standby.Has(i) && s.anchorAside) {
			continue
		}
		o := s.opening(only(i), s.standby.Has(i), cluster.ReplicationFactor)
		o.anchor = from.OnDemand && !s.squats(i) && !o.standby
		o.homing = !o.standby
		to := p.destination(s, &o)
		if !o.anchor {
			to = p.seatOr(s, &o, to)
		}
		switch {
		case to != nil && o.keepsZones(from, to):
			if best = (step{class: mending, order: o.order(to, s.idOf(i))}); p.fleet.open(to, s, o.safe) {
				return best
			}
		case best.class == none && h.fit && !from.OnDemand && s.standby != 0 && h.pools <= cluster.ReplicationFactor && !s.anchored() &&
			o.keepsZones(from, s.nodes[first(s.standby)]):
			best = step{class: mending, order: s.drop(s.standby)}
		}
	}
	return best
}

// lodge sorts a machine among the guests or the cell's own. Guests have groups of their own.
func (f *fleet) lodge(m *machine, guest bool) {
	if guest == m.guest {
		return
	}
	from, to := &f.machines, &f.guests
	if !guest {
		from, to = to, from
	}
	*from, *to = slices.DeleteFunc(*from, func(other *machine) bool { return other == m }), append(*to, m)
	slices.SortFunc(*to, func(a, b *machine) int { return cmp.Compare(a.ID, b.ID) })
	m.guest, m.loss, m.group = guest, loss{}, &group{site: f.labels.site(&m.Machine.Machine)}
	if guest {
		m.group, m.joined = f.groupAbroad(m.group.site), 0
	}
}
