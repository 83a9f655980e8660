package planner

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A copyset is the machines of one shard. The fewer distinct copysets a cell uses,
// the rarer it is that chance failures meet in one shard. So the shards of a copyset
// move together where that costs little; otherwise each move would make a new one.

const (
	// copysetWindow bounds the copies lined up for one machine to keep a copyset together.
	copysetWindow = 32
	// copysetSlack is how far above the rest of its pool that may take the machine.
	copysetSlack = 1.09
	// copysetShare is how long a small repair may take to keep a copyset together, as a share
	// of the time that one link needs for a whole machine. A large one gets no longer.
	copysetShare = 0.05
	// scatterBytes is the size above which the shards of a copyset do not stand together in the line.
	scatterBytes = 1 << 20
)

// copysetOf returns a digest of the machines of some members.
func (s *shard) copysetOf(members cluster.MemberSet) (copyset uint64) {
	for i, m := range s.nodes {
		if members.Has(i) {
			copyset += scatter(uint64(m.ID))
		}
	}
	return copyset
}

// scatter spreads numbers that may be small and close together over all 64 bits.
func scatter(n uint64) uint64 {
	n *= 0x9e3779b97f4a7c15
	return n ^ n>>29
}

// copysetDestination returns the machine that the last shard of this copyset was sent to,
// if that is among its options and would not hold the repair up.
func (p *Planner) copysetDestination(s *shard, safe int, options []option) *machine {
	r := &p.repairs
	m := p.byID[r.sentTo[s.copyset]]
	if m == nil || safe < cluster.SavePools {
		return nil
	}
	allowed := slices.ContainsFunc(options, func(o option) bool { return o.group == m.group })
	if !allowed || !p.ready(m) || m.free() < s.bytes || !s.admits(m, s.failing) || float64(m.weight) > copysetSlack*m.group.typical {
		return nil
	}
	remaining := time.Duration(float64(r.backlog) / p.linkRate * float64(time.Second))
	grace := m.timeFor(int64(copysetShare*p.mean.weight)) - (p.now - r.since)
	if queued := m.queued(safe); queued.copies >= copysetWindow || m.timeFor(queued.bytes) > max(remaining, grace) {
		return nil
	}
	return m
}

// invite lines up the rest of a shard's copyset to follow it from one machine to another.
func (p *Planner) invite(s *shard, from, to *machine) {
	to.queuedFrom = from
	for i, ok := from.holds.NextSet(0); ok && len(to.queuedMoves) < copysetWindow; i, ok = from.holds.NextSet(i + 1) {
		if other := &p.shards[i]; other != s && other.copyset == s.copyset && !other.invited {
			other.invited = true
			to.queuedMoves = append(to.queuedMoves, other)
		}
	}
}

// startQueuedMoves starts the next move of each machine that has some queued, and
// forgets those that are no longer worth making.
func (p *Planner) startQueuedMoves() {
	for _, to := range p.machines {
		for len(to.queuedMoves) > 0 {
			s := to.queuedMoves[0]
			from, worthwhile := p.stillWorthMoving(s, to.queuedFrom, to)
			if worthwhile && p.mustWait(to) {
				p.balancer.stir(len(p.shards))
				break
			}
			s.invited, to.queuedMoves = false, to.queuedMoves[1:]
			if worthwhile {
				p.startMove(s, from, to, cluster.ReplicationFactor)
			}
		}
	}
}

func (p *Planner) stillWorthMoving(s *shard, source, to *machine) (from int, ok bool) {
	if !s.movable() || !p.willing(to) || to.group.resort() != spotResort {
		return 0, false
	}
	for i, m := range s.nodes {
		if m == source {
			g := p.gainOf(s, s.without(i), to, 0)
			return i, g.beats(gain{}) && !p.outranked(s, i, to, g) && s.admits(to, only(i))
		}
	}
	return 0, false
}
