package router

import (
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Shards move between cells, once one has been added or is in need. A shard counts as of its leader's cell. While some voter
// of its last route answers, that shows the way, as after any move. Otherwise the other cells are asked too.

// Cells counts those that have shards.
func (r *Router) Cells() int { return len(r.fleet.cells) }

func (d *directory) grown() bool { return len(d.fleet.cells) > 1 }

// followLeader puts a shard in its leader's cell.
func (d *directory) followLeader(s *shard) {
	p := d.fleet.byID[s.leader]
	if p == nil || d.fleet.cells[p.Cell] == s.cell {
		return
	}
	from, to := s.cell, d.fleet.cells[p.Cell]
	if s.cell, from.shards, to.shards = to, from.shards-1, to.shards+1; s.routed {
		from.routed, to.routed = from.routed-1, to.routed+1
	}
	d.setOwners(d.owners.WithCell(s.id, p.Cell))
}

// seekElsewhere has the other planners asked for a shard whose route leads nowhere, once in a wire.MapInterval.
func (d *directory) seekElsewhere(s *shard) {
	if !d.grown() || d.fleet.now.Mono < s.seekAt || !d.allRefused(s) {
		return
	}
	s.seekAt = d.fleet.now.Mono + wire.MapInterval
	home := d.fleet.cells[d.spec.HomeOf(s.id, len(d.fleet.cells))]
	for _, c := range d.fleet.cells {
		if c == s.cell || len(c.sought) == wire.MaxRoutesWanted {
			continue
		}
		if c.sought = append(c.sought, s.id); c == home && d.fleet.mayReact(c, vital) {
			c.askBy(c.asked + wire.MapInterval/mapHurry)
		}
	}
}

// cellToSearch returns a shard's last known cell for half of the tries, and any for the rest.
func (d *directory) cellToSearch(s *shard) *cell {
	if !d.grown() || d.fleet.rand.IntN(2) == 0 {
		return s.cell
	}
	return d.fleet.cells[d.fleet.rand.IntN(len(d.fleet.cells))]
}
