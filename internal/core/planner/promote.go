package planner

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// promotionTime is how long a wave's promotions are spread over. Each takes three
	// entries, and all at once they would keep the cell's processors from requests.
	promotionTime = 3500 * time.Millisecond
	// leastPromotions a second are allowed however few are due.
	leastPromotions = 50
	// promotionBatch is how many a leader is given at once. Their messages share frames and syncs, which are most of their cost.
	promotionBatch = 16
	// promotionsPerMachine bounds those under way. A cell that is slow to finish them is then slow to get more.
	promotionsPerMachine = 1.25
)

// promotions is the shards whose standbys are called up, and await the order.
type promotions struct {
	// hasty are those of due that do not wait their turn.
	due, hasty bitset.BitSet
	// peak is the most that have been due since none was.
	peak uint
	// credit is how many may be ordered, as of creditAt. A batch may overdraw it.
	credit   float64
	creditAt time.Duration
	// turn counts round the machines, each of which is given a batch of the shards that it leads.
	turn int
	// started are the promotions that may be under way.
	started []sentOrder
}

func (t *promotions) enlist(s *shard) {
	due := s.called != 0 && s.orderable()
	t.due.SetTo(s.index, due)
	t.hasty.SetTo(s.index, due && s.hasty)
}

// promote orders the promotions that are due, at a steady rate.
func (p *Planner) promote() {
	t := &p.promotions
	if t.due.None() {
		t.peak, t.credit, t.creditAt, t.started = 0, 1, p.now, nil
		return
	}
	t.peak = max(t.peak, t.due.Count())
	rate := max(float64(t.peak)/promotionTime.Seconds(), leastPromotions)
	t.credit, t.creditAt = min(t.credit+rate*(p.now-t.creditAt).Seconds(), rate*balanceEvery.Seconds()), p.now
	p.orderPromotions(&t.hasty, orderBudget)
	t.started = slices.DeleteFunc(t.started, func(o sentOrder) bool {
		return (!o.shard.ordered() && !o.shard.config.Joint()) || p.now-o.at >= orderTimeout
	})
	for range p.machines {
		if t.credit < 1 || float64(len(t.started)) >= promotionsPerMachine*float64(len(p.machines)) {
			break
		}
		t.turn = (t.turn + 1) % len(p.machines)
		t.credit -= float64(p.orderPromotions(t.due.Intersection(&p.machines[t.turn].leads), promotionBatch))
	}
}

// orderPromotions orders at most so many of some, and returns how many.
func (p *Planner) orderPromotions(shards *bitset.BitSet, most int) (ordered int) {
	for i, ok := shards.NextSet(0); ok && ordered < most; i, ok = shards.NextSet(i + 1) {
		if s := &p.shards[i]; p.now >= s.retryAt && !p.stale.Test(i) {
			p.send(s, order{action: wire.Promote, replica: s.relieved})
			p.promotions.started = append(p.promotions.started, sentOrder{s, p.now})
			ordered++
		}
	}
	return ordered
}

// swapRoles reports whether a shard at rest would gain from its standby changing places with a voter, and orders
// that unless it must wait. No byte moves, so it comes before any other way to relieve a machine or mend the spread.
func (p *Planner) swapRoles(s *shard) bool {
	if !s.standbyReady() {
		return false
	}
	to, voter, best := s.nodes[first(s.standby)], -1, gain{}
	for i := range s.nodes {
		if g := p.gainOfSwap(s, i, to); g.beats(best) {
			voter, best = i, g
		}
	}
	if voter < 0 {
		return false
	}
	if levels := best.rank == 0; p.mayOrder() && (!levels || (!p.young(to) && !p.rebuilding())) {
		p.send(s, order{action: wire.Promote, replica: s.config.Members[voter].ID, standby: true})
	}
	return true
}

// gainOfSwap is as gainOf, for a standby on some machine that takes the place of a member.
func (p *Planner) gainOfSwap(s *shard, i int, to *machine) gain {
	from := s.nodes[i]
	if !s.votes(i) || to.AtRisk || to.cramped() {
		return gain{}
	}
	others := s.company(make(company, 0, cluster.ReplicationFactor), s.staying&^only(i))
	spread := others.crowding(from.group.site) - others.crowding(to.group.site)
	gap := from.voting() - to.voting() - s.weight()
	switch {
	case from.cramped() || (from.OnDemand && !to.group.thinning):
		return gain{handBack + spread, gap}
	case spread > 0:
		return gain{spread, gap}
	case spread == 0 && from != s.leader && to.eligible() && !to.group.thinning && float64(gap) > weightSlack*float64(from.voting()):
		return gain{0, gap}
	}
	return gain{}
}

// voting returns the weight of a machine's voters.
func (m *machine) voting() int64 { return m.weight - m.standing }
