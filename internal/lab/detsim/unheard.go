package detsim

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Voters that have lost power wait for a cell that has lost half of its machines, since their shard may have moved there.
// That is a known issue, and the last row of "Where a shard waits" in docs/guarantees.md.

const waitsForCell = "state: voters that lost power wait for a lost cell"

// noteHalvedCell follows the loss of a machine.
func (w *world) noteHalvedCell(lost *machine) {
	joined := func(m *machine) bool { return m.node != nil && m.node.Spec().ID != 0 }
	if !joined(lost) {
		return
	}
	cell, margin := lost.node.Self().Cell, 0
	for _, m := range w.machinesWhere(func(m *machine) bool { return joined(m) && m.node.Self().Cell == cell }) {
		if !m.gone {
			margin++
		} else if m.deadline == 0 {
			margin--
		}
	}
	if margin <= 0 {
		w.nemesis.halved = append(w.nemesis.halved, cell)
	}
}

// awaitsLostCell reports whether a shard lacks a leader, most of its voters have lost power, and one of those may have to hear a halved cell.
func (w *world) awaitsLostCell(shard cluster.ShardID) bool {
	config, sure, elsewhere := w.ledger(shard).newest(), cluster.MemberSet(0), false
	for i := range config.Members {
		if m, s := w.survivor(shard, &config.Members[i], harm{}); s != nil && !s.doubtful {
			sure = sure.With(i)
		} else if s != nil {
			elsewhere = elsewhere || slices.ContainsFunc(w.nemesis.halved, func(cell cluster.CellID) bool { return cell != m.node.Self().Cell })
		}
	}
	return elsewhere && w.leader(shard) == nil && !w.pastPromise(shard) && !config.Carries(cluster.Tally{Admitted: sure})
}

// endWaitsForLostCells recovers the shards that still wait after healTime. That may lose nothing, and their keys stay under every check.
func (w *world) endWaitsForLostCells() {
	if w.nemesis.halved == nil || w.await(healTime, func() bool { return !slices.ContainsFunc(w.shards(), w.awaitsLostCell) }) {
		return
	}
	w.note(waitsForCell, "%v", w.nemesis.halved)
	w.recoverCells()
}
