package planner

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	// A destination is given minWindow copies at a time, and up to maxWindow while
	// its link can take them in windowTime. Less urgent ones do not count.
	minWindow  = 2
	maxWindow  = 8
	windowTime = 4 * time.Second
	// spreadAllowance is how long repair may take for the sake of zones and families.
	// Past that every link that keepSpread allows is used, and the spread is mended afterwards.
	spreadAllowance = time.Second
	// poolSlack is how far above the rest of its pool a destination may be.
	poolSlack = 1.06

	// Between destinations that are otherwise alike, these scale the cost.
	crossZoneCost  = 1.3
	sameFamilyCost = 1.1
	hotCost        = 1.2
)

// resort ranks the groups that a shard may use. A later one is used only if no
// machine of an earlier one has room.
type resort int

const (
	spotResort resort = iota
	thinningResort
	onDemandResort
	wavedResort
	noResort
)

func (g *group) resort() resort {
	switch {
	case g.onDemand:
		return onDemandResort
	case g.waved:
		return wavedResort
	case g.thinning:
		return thinningResort
	}
	return spotResort
}

// intake sums up a group's willing machines, for the length of one Plan.
type intake struct {
	// maxFree is the room on the emptiest, or -1 if there is none.
	maxFree int64
	// rate is the sum of their links, count their number, and inbound the weight of the repairs on their way.
	rate, count, inbound float64
	// typical is their mean weight, itself weighted so that a new and empty machine
	// does not make the others look overfull.
	typical float64
	// fullAt is the urgency from which no window is open.
	fullAt int
}

// means are the weight and load of an average spot machine that is staying.
type means struct{ weight, load float64 }

func (p *Planner) survey() {
	var sum means
	count := 0
	p.linkRate = 0
	for _, g := range p.groups {
		g.intake = intake{maxFree: -1, fullAt: math.MaxInt}
		var weights, squares float64
		for _, m := range g.machines {
			if !p.willing(m) {
				continue
			}
			g.maxFree = max(g.maxFree, m.free())
			g.rate, g.count, g.inbound = g.rate+m.rate(), g.count+1, g.inbound+repairsTo(m)
			w := float64(m.weight)
			weights, squares = weights+w, squares+w*w
			if !g.onDemand {
				sum.weight, sum.load = sum.weight+w, sum.load+m.load
				count++
			}
		}
		p.linkRate += g.rate
		g.typical = squares / max(weights, 1)
	}
	n := float64(max(count, 1))
	p.mean = means{max(sum.weight/n, 1), sum.load / n}
}

// barred appends the sites whose pools cannot take a new learner: those of all
// members but the voters that it could replace.
func (s *shard) barred(c company) company {
	for i, m := range s.nodes {
		if !s.failing.Has(i) {
			c = append(c, m.group.site)
		}
	}
	return c
}

// admits checks a machine against the configuration itself, which is what the
// leader goes by, whatever the table says of its members.
func (s *shard) admits(m *machine, replaceable cluster.MemberSet) bool {
	pool := m.Pool
	for i := range s.config.Members {
		if member := &s.config.Members[i]; member.Node == m.ID || (member.Pool == pool && !replaceable.Has(i)) {
			return false
		}
	}
	return true
}

// option is a group that a shard may use, and its cost in spread and risk.
type option struct {
	*group
	penalty int
}

// options appends the groups of the first resort that has room for a shard.
func (p *Planner) options(options []option, s *shard, others company) []option {
	barred := s.barred(make(company, 0, cluster.MaxMembers))
	first := noResort
	for _, g := range p.groups {
		resort := g.resort()
		if resort > first || g.maxFree < s.bytes || barred.hasPool(g.pool) || !p.hasStranger(g, s) {
			continue
		}
		if resort < first {
			first, options = resort, options[:0]
		}
		o := option{g, others.crowding(g.site)}
		if g.shaken {
			o.penalty++
		}
		options = append(options, o)
	}
	return options
}

// hasStranger is false if the only machine of a group with room for a shard is
// the one whose replica has to go.
func (p *Planner) hasStranger(g *group, s *shard) bool {
	if !slices.ContainsFunc(s.nodes, func(m *machine) bool { return m.group == g && m.cond <= suspect }) {
		return true
	}
	return slices.ContainsFunc(g.machines, func(m *machine) bool {
		return p.willing(m) && m.free() >= s.bytes && !m.holds.Test(s.index)
	})
}

// destination returns the machine for a shard's next copy, or nil if it must wait.
func (p *Planner) destination(s *shard, safe int) *machine {
	others := s.company(make(company, 0, cluster.MaxMembers), s.staying)
	options := p.keepSpread(p.options(make([]option, 0, 32), s, others), s, others)

	if m := p.copysetDestination(s, safe, options); m != nil {
		return m
	}
	least, rate := math.MaxInt, 0.0
	for _, o := range options {
		if o.penalty < least {
			least, rate = o.penalty, 0
		}
		if o.penalty == least {
			rate += o.rate
		}
	}
	patient := !p.repairs.hurried && float64(p.repairs.backlog) <= rate*spreadAllowance.Seconds()

	var best *machine
	bestPenalty, bestCost := math.MaxInt, 0.0
	for _, o := range options {
		if safe >= o.fullAt || o.penalty > bestPenalty || (patient && o.penalty > least) {
			continue
		}
		m, cost := p.cheapest(o.group, s, safe)
		if m == nil {
			continue
		}
		if !s.hasSourceIn(o.zone) {
			cost *= crossZoneCost
		}
		if _, family := others.sharing(o.site); family > 0 {
			cost *= sameFamilyCost
		}
		if o.penalty < bestPenalty || cost < bestCost {
			best, bestPenalty, bestCost = m, o.penalty, cost
		}
	}
	return best
}

// cheapest returns the machine of a group that would have a copy soonest, leaning
// to those that hold and serve less.
func (p *Planner) cheapest(g *group, s *shard, safe int) (best *machine, bestCost float64) {
	open := false
	// A machine above its pool's level is passed over only in favour of one below.
	var fallback *machine
	level := false
	for _, m := range g.machines {
		if !p.ready(m) {
			continue
		}
		queued := m.queued(safe)
		full := queued.copies >= maxWindow || (queued.copies >= minWindow && m.timeFor(queued.bytes) >= windowTime)
		heavy := safe >= cluster.SavePools && float64(m.weight) > poolSlack*g.typical
		open = open || (!full && !heavy)
		if m.free() < s.bytes || m.holds.Test(s.index) {
			continue
		}
		level = level || !heavy
		switch {
		case full:
		case heavy:
			if fallback == nil || m.weight < fallback.weight {
				fallback = m
			}
		default:
			if cost := p.cost(m, s, queued); best == nil || cost < bestCost {
				best, bestCost = m, cost
			}
		}
	}
	if !level && fallback != nil {
		best, bestCost = fallback, p.cost(fallback, s, fallback.queued(safe))
	} else if !open {
		g.fullAt = safe
	}
	if best != nil && !s.admits(best, s.failing) {
		return nil, 0
	}
	return best, bestCost
}

func (p *Planner) cost(m *machine, s *shard, queued transfers) float64 {
	wait := float64(queued.bytes+int64(queued.copies)*replicaOverhead+s.weight()) / m.rate()
	cost := wait * (1 + float64(m.weight)/p.mean.weight)
	if m.load > hotCost*p.mean.load {
		cost *= hotCost
	}
	return cost
}

func (s *shard) hasSourceIn(zone label) bool {
	for i, m := range s.nodes {
		if m.group.zone == zone && !m.silent() && !s.behind.Has(i) {
			return true
		}
	}
	return false
}
