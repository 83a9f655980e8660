package autoscale

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// Policy decides what to buy and what to give back. All that it remembers only makes it wait, so a new one is safe.
type Policy struct {
	Sizing admin.Sizing
	// MaxMachines, unless zero, bounds the sum of the groups' sizes.
	MaxMachines int
	// DryAfter is how long an order may go unfilled, or a machine take to join, before its pool counts as dry.
	// An on-demand machine is given back once it has been spare for as long.
	DryAfter time.Duration
	// ShrinkAfter is how long a spot machine must have been spare.
	ShrinkAfter time.Duration
	// Seeds are the addresses, with names resolved, of nodes that are never drained.
	Seeds []string
	// SeedCount is how many seeds there are. An on-demand machine stands in for each that is lost.
	SeedCount int

	unfilled, unjoined spells
	peaks              map[string]*peak
}

// Verb is what a step does.
type Verb string

// The steps. A Remove is only for a machine that holds nothing, which the Loop checks once more.
const (
	Grow   Verb = "grow"
	Drain  Verb = "drain"
	Remove Verb = "remove"
)

// Step is one thing to do.
type Step struct {
	Verb  Verb
	Group string
	// Size is for Grow. Machine and Node are for the others.
	Size    int
	Machine string
	Node    *wire.MachineStatus
	Why     string
}

func (s Step) String() string {
	if s.Verb == Grow {
		return fmt.Sprintf("grow %s to %d: %s", s.Group, s.Size, s.Why)
	}
	return fmt.Sprintf("%s %s of %s: %s", s.Verb, s.Machine, s.Group, s.Why)
}

// Plan is the outcome of one round.
type Plan struct {
	Steps []Step
	// Dry names the groups whose orders go unfilled.
	Dry []string
	// Withheld counts the machines that MaxMachines leaves out.
	Withheld int
	// LostSeeds counts the seeds that no group replaces by its minimum. A stand-in does not bring back a seed's address.
	LostSeeds int
}

var errCellSilent = errors.New("a cell does not answer, so nobody knows which machines are needed")

// Decide takes one look at the cluster and the cloud.
func (p *Policy) Decide(now time.Time, status *admin.Status, groups []Group) (Plan, error) {
	err := checkGroups(groups)
	if err != nil {
		return Plan{}, err
	}
	if slices.ContainsFunc(status.Cells, admin.CellStatus.Silent) {
		return Plan{}, errCellSilent
	}
	pools, err := survey(status, p.Sizing, groups)
	if err != nil {
		return Plan{}, err
	}
	plan := Plan{Dry: p.findDry(now, pools), LostSeeds: p.lostSeeds(status, pools)}
	setTargets(pools, livePools(status), plan.LostSeeds)
	ordered, withheld := sizes(pools, p.MaxMachines)
	plan.Withheld = withheld
	sound := status.Shards.Healthy == status.Shards.Total && status.Unknown == 0
	for _, pool := range pools {
		if ordered[pool] > pool.Size {
			why := fmt.Sprintf("%d should stay, %d do, and %d are leaving", pool.target, len(pool.staying), len(pool.leaving))
			plan.Steps = append(plan.Steps, Step{Verb: Grow, Group: pool.Name, Size: ordered[pool], Why: why})
		}
		plan.Steps = append(plan.Steps, pool.removals(ordered[pool], sound)...)
		spare := p.spare(now, pool)
		if sound && spare > 0 && !pool.dry && len(pool.leaving) == 0 {
			plan.Steps = append(plan.Steps, p.drains(pool, spare)...)
		}
	}
	return plan, nil
}

// lostSeeds counts machines rather than addresses, since a seed may be reached at another address than its node's own.
func (p *Policy) lostSeeds(status *admin.Status, pools []*pool) int {
	present := 0
	inOnDemandGroup := map[cluster.NodeID]bool{}
	for _, pool := range pools {
		if !pool.OnDemand {
			continue
		}
		present += pool.Min
		for _, m := range pool.staying {
			inOnDemandGroup[m.node.ID] = true
		}
	}
	for i := range status.Machines {
		m := &status.Machines[i]
		mayBeSeed := m.OnDemand || slices.Contains(p.Seeds, m.Addr)
		if mayBeSeed && stays(m) && !inOnDemandGroup[m.ID] {
			present++
		}
	}
	return max(p.SeedCount-present, 0)
}

// findDry marks the pools that have waited too long for a machine, and returns their names.
func (p *Policy) findDry(now time.Time, pools []*pool) (dry []string) {
	var unfilled, unjoined []string
	for _, pool := range pools {
		if pool.Size > len(pool.Machines) {
			unfilled = append(unfilled, pool.Name)
		}
		unjoined = append(unjoined, pool.strangers...)
	}
	p.unfilled = p.unfilled.observe(now, unfilled)
	p.unjoined = p.unjoined.observe(now, unjoined)
	for _, pool := range pools {
		late := func(machine string) bool { return p.unjoined.lasted(machine, now, p.DryAfter) }
		pool.dry = p.unfilled.lasted(pool.Name, now, p.DryAfter) || slices.ContainsFunc(pool.strangers, late)
		if pool.dry {
			dry = append(dry, pool.Name)
		}
	}
	return dry
}

// spare returns how many of a pool's machines have not been needed for long enough.
func (p *Policy) spare(now time.Time, pool *pool) int {
	window := p.ShrinkAfter
	if pool.OnDemand {
		window = p.DryAfter
	}
	if p.peaks == nil {
		p.peaks = map[string]*peak{}
	}
	if p.peaks[pool.Name] == nil {
		p.peaks[pool.Name] = &peak{}
	}
	needed, known := p.peaks[pool.Name].observe(now, pool.target, window)
	if !known {
		return 0
	}
	return len(pool.staying) - needed
}

// drains chooses a tenth of the spare machines, from the cells that have the most. Two autoscalers choose the same.
func (p *Policy) drains(pool *pool, spare int) (steps []Step) {
	inCell := map[cluster.CellID]int{}
	for _, m := range pool.staying {
		inCell[m.node.Cell]++
	}
	candidates := slices.DeleteFunc(slices.Clone(pool.staying), func(m member) bool { return slices.Contains(p.Seeds, m.node.Addr) })
	for range min((spare+9)/10, len(candidates)) {
		chosen := slices.MaxFunc(candidates, func(a, b member) int {
			return cmp.Or(cmp.Compare(inCell[a.node.Cell], inCell[b.node.Cell]), cmp.Compare(a.name, b.name))
		})
		inCell[chosen.node.Cell]--
		candidates = slices.DeleteFunc(candidates, func(m member) bool { return m == chosen })
		why := fmt.Sprintf("%d stay, and %d would do", len(pool.staying), len(pool.staying)-spare)
		steps = append(steps, Step{Verb: Drain, Group: pool.Name, Machine: chosen.name, Node: chosen.node, Why: why})
	}
	return steps
}

// removals gives back the leaving machines that hold nothing. A dead one may have a disk that
// a shard needs, unless the cluster has given it up and every shard is healthy.
func (p *pool) removals(size int, sound bool) (steps []Step) {
	for _, m := range p.leaving {
		why := ""
		switch {
		case size-len(steps) <= p.Min: // the cloud would refuse
		case sound && (m.node.Gone || m.node.Fenced):
			why = "it is dead, and no shard needs it"
		case !isLost(m.node) && m.node.Replicas == 0:
			why = "it is leaving, and empty"
		}
		if why != "" {
			steps = append(steps, Step{Verb: Remove, Group: p.Name, Machine: m.name, Node: m.node, Why: why})
		}
	}
	return steps
}
