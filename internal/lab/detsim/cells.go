package detsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	onDemandReplaced = "fault: several cells lose their on-demand machines for good"
	addressesSwapped = "fault: machines restart at each other's addresses"
	// meetTime is how long the machines of a cell may take to find each other.
	meetTime = 30 * time.Second
)

// seeding is what newcomers and gateways are given as seeds.
type seeding struct {
	// fixed are addresses that stay in use, as an operator's seeds would.
	fixed []string
	// only leaves out the few random members that are otherwise added.
	only bool
}

// swapAddresses restarts some machines on their own disks, each at the address of the next.
func (w *world) swapAddresses(m *machine) {
	share := pick(w, 0.2, 0.2, 1)
	moved := w.machinesWhere(func(other *machine) bool { return other == m || (other.up() && w.chance(share)) })
	if len(moved) > 1 && w.withinPromise(harm{restarted: moved}) {
		w.powerOff(addressesSwapped, moved...)
		w.rotateAddresses(moved)
	}
}

func (w *world) rotateAddresses(machines []*machine) {
	w.rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	for i := 1; i < len(machines); i++ {
		a, b := &machines[i-1].facts, &machines[i].facts
		a.Addr, b.Addr = b.Addr, a.Addr
	}
}

// replaceOnDemand takes away every on-demand machine at once. The replacements have
// new addresses and are given one live node of any cell. They are the seeds from
// then on, and gateways that know no other must reach every key.
func (w *world) replaceOnDemand() {
	lost := w.machinesWhere(func(m *machine) bool { return m.facts.OnDemand })
	if len(lost) == 0 || !w.withinPromise(harm{lost: lost}) {
		return
	}
	w.note(onDemandReplaced, "%v", lost)
	w.vanish(lost...)
	w.pass(w.between(0, 6*time.Second))
	joined := w.machinesWhere(func(m *machine) bool { return m.up() && m.node.Spec().ID != 0 })
	w.seeds.fixed = w.addThrough(pick(w, joined...), max(len(lost), seedMachines), onDemandMachine)
	w.awaitWholeCells()
	w.seeds.only = true
	for _, g := range w.gateways {
		w.bootGateway(g)
	}
	w.seeds.only = false
	for _, k := range w.traffic.keys {
		w.mustServe(cellOrphaned, meetTime, pick(w, w.gateways...), k, k.read)
	}
}

// vanish takes machines away for good, with their addresses.
func (w *world) vanish(machines ...*machine) {
	for _, m := range machines {
		w.crash(m)
		w.wipe(m)
		m.gone = true
	}
}

// addThrough starts machines with one seed, and returns their addresses.
func (w *world) addThrough(seed *machine, count int, facts func(int) cluster.Machine) (addrs []string) {
	defer func(before seeding) { w.seeds = before }(w.seeds)
	w.seeds = seeding{fixed: []string{seed.facts.Addr}, only: true}
	for i := range count {
		w.addMachine(facts(i))
		addrs = append(addrs, w.machines[len(w.machines)-1].facts.Addr)
	}
	return addrs
}

const cellOrphaned = "a cell was orphaned or split in two"

// awaitWholeCells requires every running machine to be in a cell, and to know all the others of that cell at
// their present addresses. Two machines have meetTime for that, from when the later of them is seen to run.
func (w *world) awaitWholeCells() {
	deadlines := map[*machine]time.Duration{}
	for whole := false; !whole; {
		for _, m := range w.running() {
			deadlines[m] = cmp.Or(deadlines[m], w.now+meetTime)
		}
		w.pass(500 * time.Millisecond)
		whole = true
		for _, m := range w.running() {
			for _, other := range w.strangersTo(m) {
				whole = false
				if deadlines[m] != 0 && deadlines[other] != 0 && w.now > max(deadlines[m], deadlines[other]) {
					fail(cellOrphaned, "%s does not hear %s", m.name, other.name)
				}
			}
		}
	}
}

// strangersTo returns the machines of its cell that a machine does not hear. One that is in no cell is a stranger to itself.
func (w *world) strangersTo(m *machine) []*machine {
	d, ok := ask[*wire.Description](w, m, &wire.Describe{})
	if !ok || d.Spec.ID == 0 {
		return []*machine{m}
	}
	return slices.DeleteFunc(w.inCell(d.Self.Cell), func(other *machine) bool {
		listed := slices.ContainsFunc(d.Machines, func(known cluster.Machine) bool { return known.ID == other.id && known.Addr == other.facts.Addr })
		return listed && !slices.Contains(d.Silent, other.id)
	})
}
