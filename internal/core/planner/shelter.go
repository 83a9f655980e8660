package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A shard without a leader takes no order, and its last holders find a place for it themselves. If no machine
// has the room, they say so, and the planner has spare copies give way on one, in any cell. The holders keep asking them all.

// shelterTime is how long one machine has to make the room, before the choice is made anew.
const shelterTime = 2 * freeingTime

// shelter is the room that is wanted on a machine for one such shard.
type shelter struct {
	shard cluster.ShardID
	// from is the holder that has asked. Another may say that it has a place, which is that holder.
	from, on *machine
	claim    claim
	until    time.Duration
}

type shelters []shelter

// observe takes a stray's word on whether it has found a place.
func (list *shelters) observe(from *machine, stray wire.Stray, f *fleet) {
	same := func(other shelter) bool { return other.shard == stray.Shard }
	if stray.Homeless == 0 {
		list.end(func(other shelter) bool { return same(other) && other.from == from })
		return
	}
	if slices.ContainsFunc(*list, same) {
		return
	}
	room := claim{stray.Homeless, true}
	able := slices.DeleteFunc(slices.Concat(f.machines, f.guests), func(m *machine) bool {
		return (m.guest && !f.willing(m)) || m.horizon() <= from.horizon() || m.sacrifice(room) < 0
	})
	if len(able) > 0 {
		on := slices.MinFunc(able, func(a, b *machine) int {
			return cmp.Or(cmp.Compare(b.horizon(), a.horizon()), cmp.Compare(a.sacrifice(room), b.sacrifice(room)), cmp.Compare(a.wanted, b.wanted))
		})
		on.want(room, +1)
		*list = append(*list, shelter{stray.Shard, from, on, room, f.now + shelterTime})
	}
}

func (list *shelters) end(over func(shelter) bool) {
	*list = slices.DeleteFunc(*list, func(s shelter) bool {
		if over(s) {
			s.on.want(s.claim, -1)
		}
		return over(s)
	})
}
