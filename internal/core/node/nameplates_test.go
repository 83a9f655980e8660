package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestANewcomerToALostCellKnowsWhatItsMachinesAreCalled(t *testing.T) {
	w, tables := newTown(t), make([][]cluster.Machine, 2)
	machine := func(i int) cluster.Machine {
		m := citizen(cluster.NodeID(i+1), cluster.CellID(min(i/5, 1)))
		m.Name, m.Pool, m.Zone = fmt.Sprint("vm", i), cluster.PoolID(rune('a'+i%5)), "z"
		return m
	}
	for i := range 10 {
		tables[i/5] = append(tables[i/5], machine(i))
	}
	for _, m := range slices.Concat(tables...) {
		w.start(m, tables[m.Cell], atlasOf(cluster.Format8, tables...))
	}
	w.pass(30 * time.Second)
	for _, n := range slices.Clone(w.nodes[5:]) {
		w.stop(n)
	}
	w.pass(20 * time.Second)
	if rows := w.nodes[0].cells.silentRows(); len(rows) != 1 || len(rows[0].Contacts) != len(tables[1]) {
		t.Errorf("the other cell takes these for silent: %+v", rows)
	}
	newcomer := w.start(machine(10), nil, w.nodes[0].cells.atlas)
	w.pass(30 * time.Second) // in which it rewrites the row
	for _, lost := range tables[1] {
		if named := slices.ContainsFunc(newcomer.describe().Machines, func(m cluster.Machine) bool {
			return m.ID == lost.ID && m.Name == lost.Name && m.Pool == lost.Pool && m.Zone == lost.Zone
		}); !named {
			t.Errorf("the newcomer does not name %s", lost.Name)
		}
	}
	row := newcomer.currentPlanner().Summary()
	row.Leaderless = false // a shard has moved in
	newcomer.cells.writeRow(row)
	w.pass(30 * time.Second)
	for _, lost := range tables[1] {
		if !slices.ContainsFunc(newcomer.describeAll().Machines, func(m cluster.Machine) bool { return m.ID == lost.ID && m.Name == lost.Name }) {
			t.Errorf("once the cell has a shard, a recovery is not told of %s", lost.Name)
		}
		newcomer.roster.Condemn([]cluster.NodeID{lost.ID}, true)
	}
	if w.pass(30 * time.Second); len(w.nodes[0].cells.atlas[1].Unmet) > 0 {
		t.Error("the row keeps machines that are fenced")
	}
}
