package planner

import (
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Disks that were reverted in place may have revived a shard that lives on elsewhere: see cluster.History. Both histories may
// have saved writes. So a planner that hears of both halts the shard and keeps every copy, until an operator stops the machines of one.

// historyOf returns what a planner knows of a shard, in whichever cell.
func historyOf(p *Planner, id cluster.ShardID) cluster.History {
	if s := p.shard(id); s != nil {
		return s.config.History()
	}
	return p.lodgers[id].history
}

// disputedBy returns the shard, or its ancestor that has yet to split it off, if what is known of that has parted from a history.
func disputedBy(p *Planner, id cluster.ShardID, h cluster.History) (cluster.ShardID, bool) {
	for splitAt := cluster.Depth(math.MaxUint8); ; id = p.spec.Parent(id) {
		known := historyOf(p, id)
		if known.Depth < splitAt && h.Parted(known) {
			return id, true
		}
		splitAt = p.spec.BornAt(id)
		if splitAt == 0 {
			return 0, false
		}
	}
}

// contest reports whether a leader's report is disputed. Another cell hears of it only if this one has the shard, and claims it.
//
// The leader is asked to repeat its report, which renews the halt while the known history is reported too.
// If that is not, the halt lapses, and a new planner goes by whoever is left.
func contest(p *Planner, from *machine, r *wire.ShardReport) bool {
	known, disputed := disputedBy(p, r.Shard, r.Config.History())
	s := p.shard(known)
	if !disputed || s == nil {
		return false
	}
	from.contested = true
	p.noteKeeper(s, from)
	if p.disputedUntil == 0 || (s.leader != from && p.vouched(s)) {
		haltKin(p, known)
	}
	return true
}

// contestStray reports whether a stray is disputed. Its machine is nil if it is in another cell.
// One that has passed a revival by may be all that is left of the true shard, so it halts the shard for as long as it is reported.
func contestStray(p *Planner, on *machine, stray wire.Stray) bool {
	if stray.History == nil {
		return false
	}
	known, disputed := disputedBy(p, stray.Shard, *stray.History)
	s := p.shard(known)
	if !disputed || s == nil {
		return false
	}
	if on != nil {
		p.noteKeeper(s, on)
	}
	if s.config.History().StraysFrom(*stray.History) {
		haltKin(p, known)
	}
	return true
}

// contestClaim reports whether another cell's claim to a shard is disputed by this cell, or by a third.
// Both are halted if both serve. A planner may repeat any other claim long after the machines of that history were stopped.
func (n *neighbours) contestClaim(cell cluster.CellID, held wire.Holding, h cluster.History, ruling *wire.Ruling) bool {
	p := n.p
	known, disputed := disputedBy(p, held.Shard, h)
	s, other := p.shard(known), p.lodgers[known]
	if s != nil {
		other = lodger{Holding: n.holding(s), cell: p.cell}
	}
	if !disputed || other.cell == cell {
		return false
	}
	if s != nil && p.disputedUntil == 0 { // as in contest
		haltKin(p, known)
	}
	if held.Serves && other.Serves && (s != nil || n.heard(other.cell)) {
		ruling.Forked = append(ruling.Forked, held.Shard)
		if s != nil {
			haltKin(p, known)
		} else {
			n.rule(other.cell, &wire.Ruling{Forked: []cluster.ShardID{known}})
		}
	}
	return true
}

// haltKin halts a shard, and whatever has been split from it.
func haltKin(p *Planner, id cluster.ShardID) {
	hashes := p.spec.Hashes(id, p.spec.BornAt(id))
	p.disputedUntil, p.anyRival = p.now+tidingsFor, true
	for _, s := range p.shards {
		if p.spec.Root(s.id) == p.spec.Root(id) && hashes.Has(p.spec.Hashes(s.id, p.spec.BornAt(s.id)).First) {
			s.formerUntil = p.now + tidingsFor
		}
	}
}

// DisputeEnded reports whether the last halt has lapsed. What the planner knows may then be of the history that was given up.
func DisputeEnded(p *Planner) bool { return p.disputedUntil != 0 && p.now >= p.disputedUntil }
