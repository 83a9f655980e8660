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
	// Every is the pause between rounds.
	Every time.Duration
	Seeds Seeds

	owner              owner
	unfilled, unjoined spells
	peaks              map[string]*peak
	// refused has the sizes that the cloud has not taken, by group. They count as orders, and are sent again.
	refused map[string]int
}

// Seeds are the nodes that are never drained. An on-demand machine stands in for each that is lost.
type Seeds struct {
	Count int
	// Addrs are their addresses, and all that their names stand for.
	Addrs []string
	// Unresolved are the names that stand for nothing just now. Any node may be such a seed.
	Unresolved []string
}

func (s *Seeds) mayInclude(node *wire.MachineStatus) bool {
	return slices.Contains(s.Addrs, node.Addr) || (len(s.Unresolved) > 0 && node.OnDemand)
}

// Verb is what a step does.
type Verb string

// The steps. A Remove is only for a machine that holds nothing, which the Loop checks once more after it has retired the machine.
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
	// Late names the machines that are no node of the cluster, and have had the time to join.
	Late []string
	// Withheld counts the machines that MaxMachines leaves out.
	Withheld int
	// LostSeeds counts the seeds that no group replaces by its minimum. A stand-in does not bring back a seed's address.
	LostSeeds int
	// Trouble says what the plan leaves undone for lack of knowledge.
	Trouble error
}

func (p *Plan) stepsTo(verb Verb) []Step {
	return slices.DeleteFunc(slices.Clone(p.Steps), func(s Step) bool { return s.Verb != verb })
}

var errCellSilent = errors.New("a cell does not answer, so no machine is drained or ended")

// Decide takes one look at the cluster and the cloud.
func (p *Policy) Decide(now time.Time, status *admin.Status, groups []Group) (*Plan, error) {
	err := checkGroups(groups)
	if err != nil {
		return nil, err
	}
	pools, err := survey(status, p.Sizing, groups)
	if err != nil {
		return nil, err
	}
	plan := &Plan{}
	pools, plan.Trouble = p.owner.choose(pools)
	p.countRefused(pools)
	plan.Dry, plan.LostSeeds = p.findDry(now, pools), p.lostSeeds(status, pools)
	setTargets(pools, livePools(status), plan.LostSeeds)
	ordered, withheld := sizes(pools, p.MaxMachines)
	plan.Withheld = withheld
	for _, pool := range pools {
		plan.Late = append(plan.Late, pool.late...)
		if ordered[pool] > pool.Size || p.refused[pool.Name] > 0 {
			why := fmt.Sprintf("%d should stay, %d do, and %d are leaving", pool.target, len(pool.staying), pool.unusable())
			plan.Steps = append(plan.Steps, Step{Verb: Grow, Group: pool.Name, Size: ordered[pool], Why: why})
		}
	}
	if slices.ContainsFunc(status.Cells, admin.CellStatus.Silent) {
		plan.Trouble = errors.Join(plan.Trouble, errCellSilent)
		return plan, nil
	}
	p.giveBack(now, plan, pools, ordered, status.Sound())
	return plan, nil
}

// giveBack adds the removals and the drains to a plan.
func (p *Policy) giveBack(now time.Time, plan *Plan, pools []*pool, ordered map[*pool]int, sound bool) {
	if len(p.Seeds.Unresolved) > 0 {
		plan.Trouble = errors.Join(plan.Trouble, fmt.Errorf("the seeds' names %q do not resolve, so no machine is drained", p.Seeds.Unresolved))
	}
	for _, pool := range pools {
		plan.Steps = append(plan.Steps, p.removals(pool, ordered[pool], sound)...)
		spare := p.spare(now, pool)
		if sound && spare > 0 && !pool.dry && len(pool.leaving) == 0 && len(p.Seeds.Unresolved) == 0 {
			plan.Steps = append(plan.Steps, p.drains(pool, spare)...)
		}
	}
}

// NoteRefusal takes a Grow that has failed. Its group then becomes dry, as if the cloud had taken the order and left it unfilled.
func (p *Policy) NoteRefusal(step Step) { p.refused[step.Group] = step.Size }

// countRefused adds the refused orders to the sizes, and forgets those that the cloud has taken since.
func (p *Policy) countRefused(pools []*pool) {
	refused := map[string]int{}
	for _, pool := range pools {
		if size := min(p.refused[pool.Name], pool.Max); size > pool.Size {
			pool.Size, refused[pool.Name] = size, size
		}
	}
	p.refused = refused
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
		mayBeSeed := m.OnDemand || slices.Contains(p.Seeds.Addrs, m.Addr)
		if mayBeSeed && stays(m) && !inOnDemandGroup[m.ID] {
			present++
		}
	}
	return max(p.Seeds.Count-present, 0)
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
		mayBeBooting := func(machine string) bool { return !p.unjoined.lasted(machine, now, p.DryAfter) }
		pool.late = slices.DeleteFunc(slices.Clone(pool.strangers), mayBeBooting)
		pool.dry = p.unfilled.lasted(pool.Name, now, p.DryAfter) || len(pool.late) > 0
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
	needed, known := p.peaks[pool.Name].observe(now, pool.target, window, p.Every+roundLimit)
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
	candidates := slices.DeleteFunc(slices.Clone(pool.staying), func(m member) bool { return slices.Contains(p.Seeds.Addrs, m.node.Addr) })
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
func (p *Policy) removals(pool *pool, size int, sound bool) (steps []Step) {
	for _, m := range pool.leaving {
		why := ""
		switch {
		case size-len(steps) <= pool.Min: // the cloud would refuse
		case p.Seeds.mayInclude(m.node) && !m.node.Draining: // it may only be rebooting or slow, and its address cannot be bought again
		case sound && (m.node.Gone || m.node.Fenced):
			why = "it is dead, and no shard needs it"
		case !isLost(m.node) && m.node.Replicas == 0:
			why = "it is leaving, and empty"
		}
		if why != "" {
			steps = append(steps, Step{Verb: Remove, Group: pool.Name, Machine: m.name, Node: m.node, Why: why})
		}
	}
	return steps
}
