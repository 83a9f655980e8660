package planner

import (
	"iter"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A former self that has changed its members or split cannot be told by its version. Whichever planner hears of both
// histories goes by their revivals, and its verdict has every node delete the former self and all its children.

// charge is the revival of a former self, and the shard that shows it to be one.
type charge struct {
	revival cluster.Revival
	shard   cluster.ShardID
}

// court is a planner's part in that.
type court struct {
	// Disproved is for the node to set.
	Disproved cluster.Disproved
	// charges wait for their true shards to serve. Until then a recovery may need their rows.
	charges  []charge
	verdicts []cluster.Revival
	disputes disputes
	doubles  []double
}

// historyOf returns what a planner knows of a shard, in whichever cell.
func historyOf(p *Planner, id cluster.ShardID) cluster.History {
	if s := p.shard(id); s != nil {
		return s.config.History()
	}
	return p.lodgers[id].history
}

// lineOf yields what is known of a shard, and of those of its ancestors that have yet to split it off.
func lineOf(p *Planner, id cluster.ShardID) iter.Seq2[cluster.ShardID, cluster.History] {
	return func(yield func(cluster.ShardID, cluster.History) bool) {
		for parted := cluster.Depth(math.MaxUint8); ; id = p.spec.Parent(id) {
			if known := historyOf(p, id); known.Depth < parted && !yield(id, known) {
				return
			}
			if parted = p.spec.BornAt(id); parted == 0 {
				return
			}
		}
	}
}

func (c *court) accuse(r cluster.Revival, by cluster.ShardID) {
	if !slices.Contains(c.charges, charge{r, by}) {
		c.charges = append(c.charges, charge{r, by})
	}
}

// isFormer reports whether a history of a shard is known to be that of a former self.
func isFormer(p *Planner, id cluster.ShardID, h cluster.History) bool {
	if p.Court.Disproved.Has(h) {
		return true
	}
	for kin, known := range lineOf(p, id) {
		if r, strays := h.StraysFrom(known); strays {
			p.Court.accuse(r, kin)
			return true
		}
	}
	return false
}

// believe reports whether word of a shard counts. If that shows the planner to have gone by a former self, it forgets that.
func believe(p *Planner, id cluster.ShardID, h cluster.History, serves bool) bool {
	if isFormer(p, id, h) {
		return false
	}
	known := historyOf(p, id)
	if r, strays := known.StraysFrom(h); strays {
		if serves {
			p.Court.verdicts = append(p.Court.verdicts, r)
		} else {
			p.Court.accuse(r, id)
		}
		if delete(p.lodgers, id); p.shard(id) != nil {
			forget(p, p.shard(id))
		}
	}
	return true
}

// believeStray reports whether a stray counts. One that shows its shard to be a former self halts that, as does a later voter that disputes it. It cannot serve in that one's
// place, and the operator may have started the snapshots on purpose.
func believeStray(p *Planner, stray wire.Stray) bool {
	if stray.History == nil {
		return true
	}
	if s := p.shard(stray.Shard); s != nil && (s.config.History().Yields(*stray.History) || (stray.Votes && stray.History.Version > s.config.Version && s.config.History().Undecided(*stray.History))) {
		s.formerUntil, p.anyRival = p.now+tidingsFor, true
	}
	return !isFormer(p, stray.Shard, *stray.History)
}

// Verdicts returns the revivals that have been disproved since the last call.
func Verdicts(p *Planner) []cluster.Revival {
	c := &p.Court
	given := c.verdicts
	c.verdicts, c.charges = nil, slices.DeleteFunc(c.charges, func(accused charge) bool {
		l := p.lodgers[accused.shard]
		serves := l.Serves && p.Neighbours.heard(l.cell)
		if s := p.shard(accused.shard); s != nil {
			serves = p.Neighbours.holding(s).Serves
		}
		if known := historyOf(p, accused.shard); serves && !slices.Contains(known.Revivals, accused.revival) {
			given = append(given, accused.revival)
		}
		return serves
	})
	return given
}
