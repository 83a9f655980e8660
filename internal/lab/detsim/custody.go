package detsim

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// A write must outlast a wave though the machine that stays crashes at the worst moment. So no member's disk there may ever
// have the shard without a write that was acknowledged in the wave, while only doomed disks have that.
// The check goes by the true disks. It takes only the notices from the leader, which cannot heed one before it has heard it.

const (
	writeAtRisk  = "a saved write died, or would in a crash: only doomed disks have it, beside a copy that stays"
	writePledged = "state: a copy is stored with writes that no other lasting disk has"
)

// diskHolders returns the nodes that have ever made an entry durable.
func (l *ledger) diskHolders(e entryID) []cluster.NodeID {
	holders := slices.Clone(l.synced[e])
	for id, applied := range l.checkpointed {
		if applied >= e.index {
			holders = append(holders, id)
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// noteNotices ends a node's step. One that it hears within a step may come after that step's answers.
func (w *world) noteNotices(m *machine, replicas []*replica.Replica) {
	m.heardDoomed = m.heardDoomed[:0]
	for _, other := range w.machines {
		if other.deadline != 0 && len(replicas) > 0 && replicas[0].KnowsDoomed(other.id) {
			m.heardDoomed = append(m.heardDoomed, other.id)
		}
	}
}

// checkCustody judges a write's first acknowledgement. A member that has no copy yet comes to owe the write.
func (w *world) checkCustody(at *machine, leader *replica.Replica, e entryID) {
	l, config := w.ledger(leader.Shard()), leader.Config()
	holders := l.diskHolders(e)
	if slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return !leader.KnowsDoomed(id) || !slices.Contains(at.heardDoomed, id) }) {
		return
	}
	for _, member := range config.Members {
		m := w.homes[member.Node]
		if m.gone || m.id != member.Node || m.deadline != 0 || leader.KnowsDoomed(member.Node) {
			continue
		}
		if state := m.image.States[leader.Shard()]; state != nil && decodeState(state).Replica == member.ID && !decodeState(state).Hollow {
			w.failInside(writeAtRisk, "%+v is on %v, and not on %s: %v", e, holders, m.name, leader)
		}
		l.owed[member.ID] = e
	}
}

// checkArrival judges a copy that a disk has just stored.
func (w *world) checkArrival(m *machine, l *ledger, state *replica.State) {
	e, owes := l.owed[state.Replica]
	if delete(l.owed, state.Replica); !owes || state.Hollow || m.deadline != 0 {
		return
	}
	holders := l.diskHolders(e)
	lasting := slices.DeleteFunc(slices.Clone(holders), func(id cluster.NodeID) bool { return w.homes[id].gone || w.homes[id].deadline != 0 })
	if len(lasting) == 0 {
		w.failInside(writeAtRisk, "%+v is on %v, and %s has stored a copy that ends at %d", e, holders, m.name, state.Applied+uint64(len(state.Tail)))
	}
	w.reachedIf(len(lasting) == 1 && e.index > state.Applied, writePledged)
}
