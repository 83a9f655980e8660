package planner

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// balanceEvery spaces the steps of the sweep, and sweepBudget bounds the shards in one.
	balanceEvery = 50 * time.Millisecond
	sweepBudget  = 256
	// calmAfter is how long after a takeover or a repair replicas are left in place.
	calmAfter = 3 * time.Second

	// weightSlack is the difference between two machines that is not worth a move.
	weightSlack = 0.05
	// Routine copies fill a machine to routineFill of its space at most. Above
	// crampedFill it gives replicas away even if others hold more.
	routineFill = 0.85
	crampedFill = 0.92
)

// balancer sweeps over the shards, making the moves that improve the cell. Each
// lowers, in this order, the use of on-demand machines, the crowding of zones and families by
// voters, that of zones by all copies, the sum of the squares of the weights, or the same
// for voters alone. So the moves come to an end.
type balancer struct {
	// next is the next shard, and left how many to visit before resting.
	next, left int
	stepAt     time.Duration
	// copies counts the routine copies under way.
	copies int
	// wanted is what the moves of this sweep and of the last have asked for.
	wanted [2]demand
	// roomy are the machines that could take a routine copy, and receivers the lightest of each spot group:
	// the space of on-demand machines is kept for waves.
	roomy, receivers []*machine
}

// demand has the highest rank of the moves that want each group, and of those that waited for the
// cell's credit. A move names only its group's lightest machine, which changes with every copy.
type demand struct {
	groups map[site]int
	credit int
	// standbys says that some shard has a place for the standby that it lacks.
	standbys bool
}

func (d *demand) rank(to *machine) int { return max(d.groups[to.group.site], d.credit) }

func (b *balancer) stir(shards int) { b.left = shards }

func (p *Planner) balance() {
	b := &p.balancer
	if b.left == 0 || p.now < b.stepAt || p.anyStale || !p.informed() {
		return
	}
	b.stepAt = p.now + balanceEvery
	p.survey()
	calm := p.repairs.copies == 0 && p.now-p.repairs.lastAt >= calmAfter
	if calm {
		p.startQueuedMoves()
	}
	p.findReceivers()
	leaders := p.newLeaderRound()
	for range min(sweepBudget, len(p.shards)) {
		if b.next == 0 {
			b.wanted = [2]demand{{groups: map[site]int{}}, b.wanted[0]}
		}
		s := &p.shards[b.next]
		b.next = (b.next + 1) % len(p.shards)
		b.left = max(b.left-1, 0)
		if s.load != s.measured {
			p.update(s, func() { p.settleLoad(s) })
			b.stir(len(p.shards))
		}
		// A move that has to wait keeps the sweep going.
		if s.atRest() && (p.now < s.retryAt || leaders.move(s)) {
			b.stir(len(p.shards))
		}
		if p.now < s.retryAt {
			continue
		}
		if p.tendStandby(s) {
			b.stir(len(p.shards))
		}
		if s.atRest() && (p.swapRoles(s) || p.relieve(s) || !calm || s.invited || p.moveReplica(s)) {
			b.stir(len(p.shards))
		}
	}
	if b.copies > 0 || b.wanted[0].standbys || b.wanted[1].standbys {
		b.stir(len(p.shards)) // a lighter machine may have stood aside
	}
}

// informed reports whether the books can be trusted to compare machines.
func (p *Planner) informed() bool {
	if p.now-p.started < calmAfter {
		return false
	}
	if p.known == len(p.shards) {
		return true
	}
	for _, m := range p.machines {
		if m.cond == fit && !m.synced {
			return false
		}
	}
	return true
}

// atRest reports whether a shard has five sound voters and, its standby apart, nothing else going on.
func (s *shard) atRest() bool {
	if !s.known() || s.short() || s.called != 0 || !s.orderable() {
		return false
	}
	for i := range s.nodes {
		if !s.config.Members[i].Standby && (!s.caughtUp(i) || !s.votes(i)) {
			return false
		}
	}
	return true
}

// movable reports whether a shard is at rest, with its standby ready if it has one.
func (s *shard) movable() bool { return s.atRest() && (s.config.Standby() < 0 || s.standbyReady()) }

func (p *Planner) findReceivers() {
	b := &p.balancer
	b.roomy, b.receivers = b.roomy[:0], b.receivers[:0]
	for _, g := range p.groups {
		var lightest *machine
		for _, m := range g.machines {
			if !p.willing(m) || m.fill(0) >= routineFill {
				continue
			}
			b.roomy = append(b.roomy, m)
			// One that is busy stands aside for another that is nearly as light.
			if lightest == nil || p.burden(m) < p.burden(lightest) {
				lightest = m
			}
		}
		if lightest != nil && !g.onDemand {
			b.receivers = append(b.receivers, lightest)
		}
	}
}

func (p *Planner) burden(m *machine) float64 {
	if p.resting(m) || len(m.queuedMoves) > 0 {
		return float64(m.weight) + weightSlack*p.mean.weight
	}
	return float64(m.weight)
}

// resting reports whether a machine must wait for its next routine copy.
func (p *Planner) resting(m *machine) bool {
	return !p.ready(m) || m.queued(cluster.ReplicationFactor).copies > 0
}

// fill returns the share of its space that a machine would use with more bytes.
func (m *machine) fill(more int64) float64 {
	space := cmp.Or(m.space, m.Capacity)
	if space == 0 {
		return 0
	}
	return float64(m.bytes+more) / float64(space)
}

func (m *machine) hasRoutineRoom(s *shard) bool {
	return m.fill(s.bytes) <= routineFill && m.free() >= s.bytes
}

func (m *machine) cramped() bool { return m.Full || m.fill(0) > crampedFill }

// gain is what a move improves, the more important first.
type gain struct {
	rank   int
	weight int64
}

// handBack is the rank of a move off an on-demand machine, which is above any gain in spread.
const handBack = 100

func (g gain) beats(h gain) bool { return g.rank > h.rank || (g.rank == h.rank && g.weight > h.weight) }

// moveReplica reports whether a shard has a move worth making, and starts it if it can.
func (p *Planner) moveReplica(s *shard) bool {
	if !s.movable() {
		return false
	}
	from, to, g := p.bestMove(s)
	if to == nil {
		return false
	}
	if p.deferred(s, from) {
		return true
	}
	wanted := &p.balancer.wanted[0]
	wanted.groups[to.group.site] = max(wanted.groups[to.group.site], g.rank)
	if !p.mayOrder() {
		wanted.credit = max(wanted.credit, g.rank)
	}
	if len(to.queuedMoves) == 0 && !p.mustWait(to) && !p.outranked(s, from, to, g) {
		p.invite(s, s.nodes[from], to)
		p.startMove(s, from, to, cluster.ReplicationFactor)
		p.findReceivers()
	}
	return true
}

// outranked reports whether a move should leave its destination to more important ones.
// One that frees a cramped disk never does.
func (p *Planner) outranked(s *shard, from int, to *machine, g gain) bool {
	return (g.rank < max(p.balancer.wanted[0].rank(to), p.balancer.wanted[1].rank(to)) && !s.nodes[from].cramped()) || p.deferred(s, from)
}

// deferred reports whether moving a member should wait for the standbys to be rebuilt, which may make it
// needless. Only those go ahead that free a disk or an on-demand machine, or take a third voter out of a zone.
func (p *Planner) deferred(s *shard, member int) bool {
	d := s.without(member)
	return p.rebuilding() && !d.from.cramped() && !d.from.OnDemand && !d.voters.crowds(d.from.group.site)
}

func (p *Planner) mustWait(to *machine) bool { return p.resting(to) || !p.mayOrder() }

func (p *Planner) startMove(s *shard, from int, to *machine, safe int) {
	if s.standby.Has(from) {
		p.startStandby(s, to)
	} else {
		p.send(s, order{action: wire.AddReplica, to: to, replica: s.config.Members[from].ID, safe: safe})
	}
}

// departure is a member that might move, and the company that it would keep elsewhere.
type departure struct {
	from *machine
	// voters are the other voters, or none if it is the standby. All are the other copies, or none without a standby.
	voters, all company
	standby     bool
}

func (s *shard) without(member int) departure {
	d := departure{from: s.nodes[member], standby: s.standby.Has(member)}
	if !d.standby {
		d.voters = s.company(make(company, 0, cluster.ReplicationFactor), s.staying&^only(member))
	}
	if s.standby != 0 {
		d.all = s.company(make(company, 0, cluster.ReplicationFactor), (s.staying|s.standby)&^only(member))
	}
	return d
}

// bestMove returns the member to move and its destination, or a nil machine.
func (p *Planner) bestMove(s *shard) (from int, to *machine, best gain) {
	for i := range s.nodes {
		d := s.without(i)
		for _, m := range p.balancer.receivers {
			if g := p.gainOf(s, d, m, weightSlack); g.beats(best) && s.admits(m, only(i)) {
				from, to, best = i, m, g
			}
		}
	}
	return from, to, best
}

// gainOf returns zero for a move that is not worth making: one that improves
// nothing but the weights, and those by no more than some slack.
func (p *Planner) gainOf(s *shard, d departure, to *machine, slack float64) gain {
	from, others := d.from, d.voters
	gap := from.weight - to.weight - s.weight()
	levels := float64(gap) > slack*float64(from.weight)
	crowding, crowdingOfAll := others.crowding(from.group.site), d.all.zoneCrowding(from.group.site)
	cramped := from.cramped()
	if !levels && !cramped && crowding == 0 && crowdingOfAll == 0 && !from.OnDemand {
		return gain{}
	}
	if others.hasPool(to.group.pool) || d.all.hasPool(to.group.pool) || !to.hasRoutineRoom(s) || (d.standby && !p.hasStandbyRoom(to, s)) {
		return gain{}
	}
	spread, spreadOfAll := crowding-others.crowding(to.group.site), crowdingOfAll-d.all.zoneCrowding(to.group.site)
	switch {
	case to.group.thinning && others.crowds(from.group.site) && !others.crowds(to.group.site) && p.belowCeiling(to):
		return gain{1, gap} // it may have to move again, so any other way to mend a zone is better
	case to.group.thinning:
		return gain{}
	case from.OnDemand:
		return gain{handBack + spread, gap}
	case !cramped && (spread < 0 || (spread == 0 && spreadOfAll < 0) || (to.group.shaken && !from.group.shaken)):
		return gain{}
	case spread > 0 && p.belowCeiling(to):
		return gain{spread, gap}
	case levels || cramped || (spreadOfAll > 0 && p.belowCeiling(to)):
		return gain{0, max(gap, 1)}
	}
	return gain{}
}
