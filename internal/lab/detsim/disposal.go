package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Only a notice or a fault may leave a shard without a lasting copy, and no node may then give up one of the rest, in any cell.
// A verdict on a copy can be on its way for long. So giving it up is wrong only if no other copy
// has lasted, or could have seemed to, at any step since that was sent, or the member was removed.

const (
	copyGivenUp = "the last copy was deleted, or one of the last: no other was on a lasting disk"
	// missedWithin is how long a machine that is lost without notice may still seem to last.
	missedWithin = 5 * time.Second
	// idleStep is how long a node may take no step.
	idleStep = time.Second
)

// seemsToLast reports whether a machine has no notice, or some member's node has yet to hear of it.
func (w *world) seemsToLast(m *machine) bool {
	return m.deadline == 0 || slices.ContainsFunc(w.machines, func(other *machine) bool {
		return other.up() && !slices.Contains(other.heardDoomed, m.id) && w.hasMember(other)
	})
}

func (w *world) hasMember(m *machine) bool {
	for shard := range m.replicas {
		if w.ledger(shard).newest().On(m.id) != nil {
			return true
		}
	}
	return false
}

// noteLasting follows each step of a node.
func (w *world) noteLasting(m *machine) {
	if w.seemsToLast(m) {
		for shard, s := range m.replicas {
			if !s.replica.Hollow() {
				w.ledger(shard).lasted[m] = w.now
			}
		}
	}
}

// stores reports whether some stored states have a shard's rows, as its own or in a forebear that has not split.
func (w *world) stores(states map[cluster.ShardID][]byte, shard cluster.ShardID) bool {
	for within := ^cluster.Depth(0); ; shard, within = w.spec.Parent(shard), w.spec.BornAt(shard) {
		if encoded := states[shard]; encoded != nil {
			state := decodeState(encoded)
			return (!state.Hollow || state.Relic) && state.Config.Depth < within
		}
		if w.spec.BornAt(shard) == 0 {
			return false
		}
	}
}

// checkDisposal judges a node's decision to replace one stored state by some others, or by none.
func (w *world) checkDisposal(m *machine, replaced cluster.ShardID, by map[cluster.ShardID][]byte) {
	before := map[cluster.ShardID][]byte{replaced: m.image.States[replaced]}
	for _, shard := range w.shards() {
		if !w.stores(before, shard) || w.stores(by, shard) {
			continue
		}
		l := w.ledger(shard)
		since := l.needed[m.id]
		if l.newest().On(m.id) != nil && shard != replaced {
			since = w.now
		}
		if !slices.ContainsFunc(w.machines, func(other *machine) bool {
			at, has := l.lasted[other]
			if at += idleStep; other.deadline == 0 {
				at += missedWithin
			}
			return other != m && ((has && at >= since) || (w.seemsToLast(other) && w.stores(other.image.States, shard)))
		}) {
			w.failInside(copyGivenUp, "%s gives up shard %s: %s", m.name, shardName(shard), configText(l.newest()))
		}
	}
}

// noteVerdicts takes in a frame that is sent now, and may tell a node to delete copies.
func (w *world) noteVerdicts(to cluster.NodeID, f *wire.Frame) {
	for i := range f.Shard {
		if m := &f.Shard[i]; m.Kind == wire.Removed && !m.Reject && m.Via == 0 {
			w.ledger(m.Shard).needed[to] = w.now
		}
	}
	for _, c := range f.Control {
		if ack, ok := c.(*wire.ReportAck); ok {
			for _, stray := range ack.Removed {
				w.ledger(stray.Shard).needed[to] = w.now
			}
		}
	}
}
