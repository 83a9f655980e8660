package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Voters that have lost power wait for another cell that has just lost half of its machines, since their shard may have moved there.
// "Where a shard waits" in docs/guarantees.md allows that. This file tells that wait from every other, by the faults alone.

const (
	waitsForCell = "state: voters that lost power wait for a lost cell"

	// givenUpWithin is how soon a lost machine or cell must have been given up. Nobody may wait for it after that.
	givenUpWithin = time.Minute
	// admittedWithin is how long a voter may take to be admitted again after a power loss, with the outage itself.
	admittedWithin = 30 * time.Second
)

// cellLoss is when a cell lost a node for good.
type cellLoss struct {
	cell cluster.CellID
	at   time.Duration
	// halved means that at least half of the nodes that the cell had not given up were then lost.
	halved bool
}

// noteLoss follows the loss of a machine or of its disk.
// One that had a notice has said that it would leave, so nobody waits for it.
func (w *world) noteLoss(lost *machine) {
	joined := func(m *machine) bool { return m.node != nil && m.node.Spec().ID != 0 && m.image.Identity != nil }
	if !joined(lost) || lost.deadline != 0 {
		return
	}
	loss := cellLoss{cell: lost.node.Self().Cell, at: w.now}
	left := len(w.machinesWhere(func(m *machine) bool { return m != lost && joined(m) && m.node.Self().Cell == loss.cell }))
	missed := 1
	for _, earlier := range w.nemesis.losses {
		if earlier.cell == loss.cell && w.now-earlier.at <= givenUpWithin {
			missed++
		}
	}
	loss.halved = missed >= left
	w.nemesis.losses = append(w.nemesis.losses, loss)
}

// mayAwaitLostCell reports whether a machine lost power at about the time at which another cell was halved.
func (w *world) mayAwaitLostCell(m *machine) bool {
	return slices.ContainsFunc(w.nemesis.losses, func(loss cellLoss) bool {
		near := func(powerLoss time.Duration) bool {
			return powerLoss >= loss.at-admittedWithin && powerLoss <= loss.at+givenUpWithin
		}
		return loss.halved && loss.cell != m.node.Self().Cell && slices.ContainsFunc(m.powerLosses, near)
	})
}

// awaitsLostCell reports whether a shard lacks a leader, and cannot elect one without the voters that may wait for a halved cell.
func (w *world) awaitsLostCell(shard cluster.ShardID) bool {
	config := w.ledger(shard).newest()
	var free cluster.MemberSet
	waiting := false
	for i := range config.Members {
		m, s := w.survivor(shard, &config.Members[i], harm{})
		switch {
		case s == nil:
		case !s.doubtful:
			free = free.With(i)
		case w.mayAwaitLostCell(m):
			waiting = true
		}
	}
	return waiting && w.leader(shard) == nil && !w.pastPromise(shard) && !config.Carries(cluster.Tally{Admitted: free})
}

// endWaitsForLostCells recovers the shards that still wait after healTime. That may lose nothing, and their keys stay under every check.
// The recovery must not hide any other shard that is down within the promise.
func (w *world) endWaitsForLostCells() {
	if w.await(healTime, func() bool { return !slices.ContainsFunc(w.shards(), w.awaitsLostCell) }) {
		return
	}
	for _, shard := range w.shards() {
		if w.leader(shard) == nil && !w.awaitsLostCell(shard) && !w.pastPromise(shard) {
			fail("after the faults: a shard has no leader", "and waits for no lost cell: shard %s: %s", shardName(shard), configText(w.ledger(shard).newest()))
		}
	}
	w.note(waitsForCell, "%v", w.nemesis.losses)
	w.recoverCells()
}
