package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

// Plan is a scenario with every choice made.
type Plan struct {
	// Machines are there at the start. Roster has them, and then those that come later.
	Machines, Roster []provider.Spec
	// Steps are in order of time, and none is after Duration.
	Steps    []Step
	Duration time.Duration
	// Hosts has each node's weather. It is empty on quiet hosts.
	Hosts map[string]weather.Host

	pools map[string]string // of every machine, replacements too
}

// Step is one thing for the provider to do.
type Step struct {
	At time.Duration
	provider.Action
	Kind report.EventKind
	// Text follows the machines' names to make a sentence.
	Text string
	// Times goes with Rate.
	Times float64
}

// PlannerPrefix starts a stand-in for the id of whichever machine is the planner
// when the stand-in is first used. It is the one choice that a seed cannot make.
const PlannerPrefix = "planner#"

// These verbs are the traffic's to carry out, and not the provider's.
const (
	HotKey provider.Verb = "hot-key"
	Rate   provider.Verb = "rate"
)

// oldDiskAge is how long before a crash an old disk's image is taken.
const oldDiskAge = 10 * time.Second

// unit is a machine as the timetable sees it.
type unit struct {
	provider.Spec
	arrives time.Duration
	// busy is when its last fault ends, and taken says that it is to be reclaimed.
	busy  time.Duration
	taken bool
}

type timetable struct {
	*Scenario
	random *rand.Rand
	units  []*unit
	spots  int
	steps  []Step
	// gatewaysApart counts the units that are on the gateways' own boxes.
	gatewaysApart int
}

// Plan makes the choices that a seed decides.
func (s *Scenario) Plan(seed uint64) (*Plan, error) {
	t := &timetable{Scenario: s, random: rand.New(rand.NewPCG(seed, 0))}
	for _, spec := range provider.SteadyMachines(s.Fleet.OnDemand, s.gatewayCount()) {
		t.newUnit(spec, 0)
	}
	for _, pool := range s.Fleet.Pools {
		for range pool.Nodes {
			t.newSpot(pool.Name, 0)
		}
	}
	plan := &Plan{Duration: s.scaled(s.Duration), pools: map[string]string{}}
	for _, u := range t.units {
		plan.Machines = append(plan.Machines, u.Spec)
	}
	var chosen []*unit
	for i, e := range s.Events {
		switch e.Do {
		case "chaos":
			t.chaos(e)
		case "arrive":
			t.grow(e)
		case "backup":
			t.add(e.At, t.gateways()[:1], provider.Action{Do: provider.Backup}, report.Work, "began a backup")
		case "hot-key":
			t.add(e.At, t.gateways(), provider.Action{Do: HotKey}, report.Work, fmt.Sprintf("began to get %.0f%% of the reads for one key", 100*s.Traffic.HotReads))
		case "rate":
			if t.changeRate(e.At, e.Times, report.Work); e.For > 0 {
				t.changeRate(e.At+e.For, 1, report.Arrival)
			}
		case "replay":
			if t.replay(e) == 0 {
				return nil, s.mistake(fmt.Sprint("events.", i), "the trace loses too little in this time to take any machine: change from or speed")
			}
		default:
			if chosen = t.choose(e, chosen); len(chosen) == 0 {
				return nil, s.mistake(fmt.Sprint("events.", i), "no machine is left that fits this event")
			}
			t.spread(e, chosen)
		}
	}
	if len(t.units) > provider.MaxMachines {
		return nil, s.mistake("duration", "this would start %d machines, over the limit of %d", len(t.units), provider.MaxMachines)
	}
	for _, u := range t.units {
		plan.pools[u.ID], plan.Roster = u.Pool, append(plan.Roster, u.Spec)
	}
	slices.SortStableFunc(t.steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	plan.Steps = slices.DeleteFunc(t.steps, func(step Step) bool { return step.At > plan.Duration })
	if s.Aftermath > 0 && len(plan.Steps) > 0 {
		plan.centre(s.scaled(s.Aftermath))
	}
	t.dealWeather(seed, plan)
	return plan, nil
}

// centre moves the steps so that they and their aftermath are the second half of the plan.
func (p *Plan) centre(aftermath time.Duration) {
	first := p.Steps[0].At
	half := p.Steps[len(p.Steps)-1].At - first + aftermath
	for i := range p.Steps {
		p.Steps[i].At += half - first
	}
	p.Duration = 2 * half
}

// SlowDisks returns the machines whose disks some step slows.
func (p *Plan) SlowDisks() (ids []string) {
	for _, step := range p.Steps {
		if step.Slowness.Disk != (provider.DiskSlowness{}) {
			ids = append(ids, step.Machines...)
		}
	}
	return ids
}

// HotFrom returns when the traffic's hot key, if it has one, becomes hot.
func (p *Plan) HotFrom() time.Duration {
	if i := slices.IndexFunc(p.Steps, func(s Step) bool { return s.Do == HotKey }); i >= 0 {
		return p.Steps[i].At
	}
	return 0
}

// RateChanges returns those of the traffic.
func (p *Plan) RateChanges() (changes []loadgen.RateChange) {
	for _, step := range p.Steps {
		if step.Do == Rate {
			changes = append(changes, loadgen.RateChange{At: step.At, Times: step.Times})
		}
	}
	return changes
}

func (t *timetable) changeRate(at time.Duration, times float64, kind report.EventKind) {
	t.add(at, t.gateways(), provider.Action{Do: Rate}, kind, fmt.Sprintf("began to get %.0f operations a second", times*float64(t.Traffic.Rate)))
	t.steps[len(t.steps)-1].Times = times
}

func (t *timetable) gateways() []*unit {
	return slices.DeleteFunc(slices.Clone(t.units), func(u *unit) bool { return u.Role != provider.Gateway })
}

// grow deals new machines round the event's pools.
func (t *timetable) grow(e Event) {
	pools := e.Pools
	if e.Pool != "" {
		pools = []string{e.Pool}
	}
	for i := range e.Count {
		t.arrive(pools[i%len(pools)], e.At+provider.Spread(e.Over, i, e.Count))
		t.steps[len(t.steps)-1].Kind = report.Work
	}
}

func (s *Scenario) scaled(d time.Duration) time.Duration {
	return time.Duration(float64(d) / s.Speed).Round(time.Millisecond)
}

func (t *timetable) between(least, most time.Duration) time.Duration {
	return least + time.Duration(t.random.Int64N(int64(max(most-least, 0))+1))
}

func (t *timetable) newSpot(poolName string, arrives time.Duration) *unit {
	pool := t.Fleet.Pools[slices.IndexFunc(t.Fleet.Pools, func(p Pool) bool { return p.Name == poolName })]
	t.spots++
	spec := provider.Spec{ID: provider.MachineID(provider.Spot, t.spots), Role: provider.Spot, Pool: pool.Name, Zone: pool.Zone, Family: pool.Family}
	return t.newUnit(spec, arrives)
}

func (t *timetable) newUnit(spec provider.Spec, arrives time.Duration) *unit {
	u := &unit{Spec: t.equip(spec), arrives: arrives}
	u.Box = t.nextBox(spec.Role)
	t.units = append(t.units, u)
	return u
}

// nextBox deals machines round the boxes. If the gateways have boxes of their own, those are the last.
func (t *timetable) nextBox(role provider.Role) int {
	own := t.Fleet.GatewayBoxes
	if own > 0 && role == provider.Gateway {
		t.gatewaysApart++
		return t.boxes - 1 - (t.gatewaysApart-1)%own
	}
	return (len(t.units) - t.gatewaysApart) % (t.boxes - own)
}

func (t *timetable) arrive(pool string, at time.Duration) {
	u := t.newSpot(pool, at)
	t.add(at, []*unit{u}, provider.Action{Do: provider.Arrive, Spec: u.Spec}, report.Arrival, "arrived in "+pool)
}

func (t *timetable) add(at time.Duration, units []*unit, action provider.Action, kind report.EventKind, text string) {
	action.Machines = ids(units)
	t.steps = append(t.steps, Step{At: t.scaled(at), Action: action, Kind: kind, Text: text})
}

func ids(units []*unit) (names []string) {
	for _, u := range units {
		names = append(names, u.ID)
	}
	return names
}

func (e *Event) fits(u *unit) bool {
	is := func(want, have string) bool { return want == "" || want == have }
	role := is(cmp.Or(e.Role, string(provider.Spot)), string(u.Role)) || e.Role == roleAll ||
		(e.Role == roleNew && u.arrives > 0) || (e.Role == "" && e.Machine != "")
	return role && !u.taken && u.arrives <= e.At &&
		is(e.Machine, u.ID) && is(e.Zone, u.Zone) && is(e.Family, u.Family) && is(e.Pool, u.Pool) &&
		(e.NotInPool == "" || e.NotInPool != u.Pool) && (len(e.Pools) == 0 || slices.Contains(e.Pools, u.Pool))
}

// choose returns an event's machines in random order.
func (t *timetable) choose(e Event, before []*unit) []*unit {
	if e.Role == rolePlanner {
		return []*unit{{Spec: provider.Spec{ID: fmt.Sprint(PlannerPrefix, len(t.steps))}}}
	}
	var units []*unit
	if e.Same {
		units = slices.Clone(before)
	} else {
		units = slices.DeleteFunc(slices.Clone(t.units), func(u *unit) bool { return !e.fits(u) })
	}
	t.random.Shuffle(len(units), func(i, j int) { units[i], units[j] = units[j], units[i] })
	wanted := cmp.Or(e.Count, int(math.Ceil(cmp.Or(e.Share, 1)*float64(len(units))-1e-9)))
	if units = units[:min(wanted, len(units))]; e.WholeBox {
		return t.onBoxesOf(units, e.At)
	}
	return units
}

// onBoxesOf returns the machines that, at some time, share a box with any of some.
func (t *timetable) onBoxesOf(some []*unit, at time.Duration) (all []*unit) {
	boxes := map[int]bool{}
	for _, u := range some {
		boxes[u.Box] = true
	}
	for _, u := range t.units {
		if boxes[u.Box] && !u.taken && u.arrives <= at {
			all = append(all, u)
		}
	}
	return all
}

func (t *timetable) spread(e Event, units []*unit) {
	if e.Over == 0 {
		t.happen(e, units)
		return
	}
	for i := range units {
		one := e
		one.At += provider.Spread(e.Over, i, len(units))
		t.happen(one, units[i:i+1])
	}
}

// happen adds the steps of an event that meets some machines at one instant.
func (t *timetable) happen(e Event, units []*unit) {
	fault := func(action provider.Action, kind report.EventKind, text string, undo provider.Verb, undone string) {
		t.add(e.At, units, action, kind, text)
		if e.For > 0 {
			t.add(e.At+e.For, units, provider.Action{Do: undo}, report.Arrival, undone)
		}
	}
	for _, u := range units {
		u.busy = max(u.busy, e.At+e.For)
	}
	switch e.Do {
	case "reclaim":
		t.reclaim(e, units)
		t.replace(e, units)
	case "notice":
		notice := t.scaled(e.Notice)
		fault(provider.Action{Do: provider.Notice, Notice: notice}, report.Notice, fmt.Sprintf("got %s of notice", notice), provider.Withdraw, "had the notice withdrawn")
	case "hint":
		fault(provider.Action{Do: provider.Hint}, report.Notice, "got a rebalance recommendation", provider.Withdraw, "had the recommendation withdrawn")
	case "crash":
		if e.Disk == "old" {
			youngest := slices.MaxFunc(units, func(a, b *unit) int { return cmp.Compare(a.arrives, b.arrives) })
			t.add(max(e.At-oldDiskAge, youngest.arrives), units, provider.Action{Do: provider.SaveDisk}, report.Fault, "froze while an image of the disk was taken")
		}
		action, back := provider.Action{Do: provider.Crash}, "restarted"
		if e.Disk != "" {
			action, back = provider.Action{Do: diskFaults[e.Disk], Seed: t.random.Uint64()}, "restarted, disk "+e.Disk
		}
		fault(action, report.Fault, "crashed", provider.Restart, back)
	case "restart":
		t.add(e.At, units, provider.Action{Do: provider.Restart}, report.Fault, "crashed and restarted at once")
	case "power-off":
		fault(provider.Action{Do: provider.PowerOff}, report.Fault, "lost power", provider.Restart, "rebooted")
	case "slow":
		fault(provider.Action{Do: provider.Slow, Slowness: e.slowness()}, report.Fault, "became slow: "+e.slowness().String(), provider.Slow, "stopped being slow")
	case "pause":
		fault(provider.Action{Do: provider.Pause}, report.Fault, "froze", provider.Resume, "woke")
	case "cut":
		action, text := provider.Action{Do: provider.CutBoth}, "lost the network"
		if e.OneWay && t.random.IntN(2) == 0 {
			action.Do, text = provider.CutIn, "stopped receiving"
		} else if e.OneWay {
			action.Do, text = provider.CutOut, "stopped sending"
		}
		fault(action, report.Fault, text, provider.Heal, "got the network back")
	case "partition":
		// Gateways that were not chosen stay on neither side, and reach both.
		others := slices.DeleteFunc(slices.Clone(t.units), func(u *unit) bool {
			return u.Role == provider.Gateway || u.arrives >= e.At || slices.Contains(units, u)
		})
		text := "lost touch with the other nodes"
		if e.OneWay {
			text = "stopped being heard by the other nodes"
		}
		fault(provider.Action{Do: provider.Partition, Others: ids(others), OneWay: e.OneWay}, report.Fault, text, provider.Heal, "rejoined")
	case "throttle":
		fault(provider.Action{Do: provider.Throttle, Mbit: e.Mbit}, report.Fault, fmt.Sprintf("slowed to %g Mbit/s", e.Mbit), provider.Throttle, "got full speed back")
	case "metadata":
		fault(provider.Action{Do: provider.Misbehave, Fault: e.Fault}, report.Fault, "got the metadata fault "+string(e.Fault), provider.Misbehave, "got good metadata again")
	}
}

func (e *Event) lossAt() time.Duration { return e.At + cmp.Or(e.KillAfter, e.Notice) }

func (t *timetable) reclaim(e Event, units []*unit) {
	notice, loss := t.scaled(e.Notice), "vanished without notice"
	if notice > 0 {
		action, text := provider.Action{Do: provider.Notice, Notice: notice}, fmt.Sprintf("got %s of notice", notice)
		if e.Sigterm {
			action.Do, text = provider.Sigterm, fmt.Sprintf("got SIGTERM, with %s to live", notice)
		}
		t.add(e.At, units, action, report.Notice, text)
		loss = "went: network cut, process killed, disk deleted"
	}
	t.add(e.lossAt(), units, provider.Action{Do: provider.Destroy}, report.Loss, loss)
	for _, u := range units {
		u.taken = true
	}
}

func (t *timetable) replace(e Event, units []*unit) {
	for _, u := range units {
		if r := t.Replacements; r.After > 0 && u.Role == provider.Spot {
			t.arrive(cmp.Or(r.Pool, u.Pool), e.lossAt()+t.between(r.After, r.UpTo))
		}
	}
}

// Sentence says what a step did.
func (p *Plan) Sentence(s Step) string {
	names := s.Machines
	var pools []string
	for _, id := range names {
		if pool := p.pools[id]; pool != "" && !slices.Contains(pools, pool) {
			pools = append(pools, pool)
		}
	}
	who := strings.Join(names, ", ")
	switch {
	case len(names) > 3 && len(pools) == 0:
		who = fmt.Sprintf("%d gateways", len(names))
	case len(names) > 3 && len(pools) > 3:
		who = fmt.Sprintf("%d machines in %d pools", len(names), len(pools))
	case len(names) > 3:
		who = fmt.Sprintf("%d machines in %s", len(names), strings.Join(pools, ", "))
	case len(pools) == 1 && s.Do != provider.Arrive:
		who += " (" + pools[0] + ")"
	}
	return who + " " + s.Text
}
