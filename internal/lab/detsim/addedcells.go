package detsim

import (
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// growthEvery says in which seeds the fleet outgrows its cells: its multiples, but for the sieges.
	growthEvery = 5
	// fullCell is how many machines a cell has in those, before another is added.
	fullCell = 6
	// handoverTime is how long the shards may take to reach their homes, once the faults have stopped.
	handoverTime = 5 * time.Minute

	fleetGrows       = "fault: the fleet outgrows its cells"
	straddles        = "hazard: faults begin while a shard has members in two cells"
	newCellReclaimed = "fault: an added cell loses its machines while it takes shards"
	cellsParted      = "fault: the cells are cut off from each other"
	handedOver       = "state: a shard has moved to an added cell"
)

// atlasWide returns the most that any running node's atlas shows of something.
func (w *world) atlasWide(count func(cluster.Atlas) int) cluster.CellID {
	most := int(w.spec.Cells)
	for _, m := range w.running() {
		most = max(most, count(m.node.Atlas()))
	}
	return cluster.CellID(most)
}

// cells counts those that take shards.
func (w *world) cells() cluster.CellID {
	return w.atlasWide(func(a cluster.Atlas) int { return a.Homes(w.spec) })
}

// grown reports whether shards may cross between cells: one has been added, or a founded one has needed the others.
func (w *world) grown() bool {
	return slices.ContainsFunc(w.running(), func(m *machine) bool {
		atlas := m.node.Atlas()
		return atlas[:atlas.Homes(w.spec)].Mingled(w.spec)
	})
}

func (w *world) staysOneCell() bool { return w.spec.Cells == 1 && w.reached[fleetGrows] == 0 }

// cellOf returns the cell that plans for a shard.
func (w *world) cellOf(shard cluster.ShardID) cluster.CellID {
	if m := w.leader(shard); m != nil {
		return m.node.Self().Cell
	}
	return w.spec.HomeOf(shard, int(w.cells()))
}

// around returns the running machines that may hold a cell's shards.
func (w *world) around(cell cluster.CellID) (machines []*machine) {
	for other := range w.cells() {
		if other == cell || w.grown() {
			machines = append(machines, w.inCell(other)...)
		}
	}
	return machines
}

// guestsOf returns the members of a shard that are outside a cell.
func (w *world) guestsOf(shard cluster.ShardID, cell cluster.CellID) []*machine {
	return slices.DeleteFunc(w.members(shard), func(m *machine) bool { return m.node == nil || m.node.Self().Cell == cell })
}

func (w *world) straddling() bool {
	return slices.ContainsFunc(w.shards(), func(shard cluster.ShardID) bool {
		return slices.ContainsFunc(w.guestsOf(shard, w.cellOf(shard)), func(m *machine) bool { return !m.facts.OnDemand })
	})
}

// addCell lets the cluster add cells, and starts the machines for one.
func (w *world) addCell(onDemand int) {
	w.note(fleetGrows, "")
	planner := w.homes[insist[*wire.Description](w, w.inCell(0)[0], &wire.Describe{}).Planner]
	growth, _ := planner.node.Atlas().Growth()
	growth.CellMachines = fullCell
	w.order(planner, &wire.SetGrowth{Growth: growth})
	w.pass(7 * time.Second) // until every cell has heard
	for i := range max(w.setup.pools, fullCell) {
		w.addMachine(spotMachine(i % w.setup.pools))
	}
	for i := range onDemand {
		w.addMachine(onDemandMachine(i))
	}
}

// outgrow adds a cell, and returns at some point between its birth and the end of a handover.
func (w *world) outgrow() {
	w.addCell(pick(w, 0, 0, 1, 3))
	if w.chance(0.2) || !w.await(time.Minute, w.straddling) {
		return
	}
	w.pass(w.between(0, 4*(w.setup.copyTime+time.Second)))
	w.reachedIf(w.straddling(), straddles)
	if p := w.setup.profile; p == mixed || p == beyond {
		pick(w, w.reclaimNewCell, w.partCells, func() {}, func() {})()
	}
}

// reclaimNewCell takes all machines of the last cell: silently if the promises allow that, and otherwise after a notice.
func (w *world) reclaimNewCell() {
	lost := w.inCell(w.cells() - 1)
	w.note(newCellReclaimed, "%v", lost)
	if w.withinPromise(harm{lost: lost}) && w.chance(0.5) {
		for _, m := range lost {
			w.destroy(m)
		}
		return
	}
	notice := 30 * time.Second
	for _, m := range lost {
		w.evict(m, notice, w.reclaim)
	}
	w.pass(notice + time.Second)
}

func (w *world) partCells() {
	c := &cut{inside: hostsOf(w.inCell(w.cells() - 1)), in: true, out: true}
	w.note(cellsParted, "%v", c.inside)
	w.network.cuts = append(w.network.cuts, c)
	w.undoAfter(w.outage(), func() { w.mend(c) })
}

// awaitHomes requires every shard to be led in its home, and to have no member elsewhere but an anchor.
func (w *world) awaitHomes() {
	var away string
	if !w.await(handoverTime, func() bool {
		away = ""
		for _, shard := range w.shards() {
			home := w.spec.HomeOf(shard, int(w.cells()))
			arrived := w.cellOf(shard) == home && !slices.ContainsFunc(w.guestsOf(shard, home), func(m *machine) bool { return !m.facts.OnDemand })
			if !arrived && len(w.inCell(home)) >= fullCell { // a smaller one takes only its machines' share
				away = fmt.Sprintf("shard %s belongs in cell %d: %s", shardName(shard), home, configText(w.ledger(shard).newest()))
			}
			w.reachedIf(arrived && home >= cluster.CellID(w.spec.Cells) && w.reached[handedOver] == 0, handedOver)
		}
		if away != "" {
			w.supplyMissingPools()
			w.pass(20 * time.Second)
		}
		return away == ""
	}) {
		fail("a shard does not reach its home", "%s", away)
	}
	w.awaitHealth("after the handovers", healTime)
}
