package planner

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Shards with the same machines are kin. The fewer distinct sets of machines a
// cell uses, the rarer it is that chance failures meet in one shard. So kin move
// together where that costs little; otherwise each move would make a new set.

const (
	// kinWindow bounds the copies lined up for one machine to keep kin together.
	kinWindow = 32
	// kinSlack is how far above the rest of its pool that may take the machine.
	kinSlack = 1.09
	// kinShare is how long a small repair may take to keep kin together, as a share
	// of the time that one link needs for a whole machine. A large one gets no longer.
	kinShare = 0.05
)

// kinOf returns a digest of the machines of some members.
func (s *shard) kinOf(members cluster.MemberSet) (kin uint64) {
	for i, m := range s.nodes {
		if members.Has(i) {
			id := uint64(m.ID) * 0x9e3779b97f4a7c15 // ids may be small numbers
			kin += id ^ id>>29
		}
	}
	return kin
}

// kinDestination returns the machine that the last of a shard's kin was sent to,
// if that is among its options and would not hold the repair up.
func (p *Planner) kinDestination(s *shard, safe int, options []option) *machine {
	r := &p.repairs
	m := r.lastTo
	if m == nil || r.lastKin != s.kin || safe < cluster.SavePools {
		return nil
	}
	allowed := slices.ContainsFunc(options, func(o option) bool { return o.group == m.group })
	if !allowed || !p.ready(m) || m.free() < s.bytes || !s.admits(m, s.failing) || float64(m.weight) > kinSlack*m.group.typical {
		return nil
	}
	remaining := time.Duration(float64(r.backlog) / p.linkRate * float64(time.Second))
	grace := m.timeFor(int64(kinShare*p.mean.weight)) - (p.now - r.since)
	if queued := m.queued(safe); queued.copies >= kinWindow || m.timeFor(queued.bytes) > max(remaining, grace) {
		return nil
	}
	return m
}

// invite lines up the kin of a shard to follow it from one machine to another.
func (p *Planner) invite(s *shard, from, to *machine) {
	to.guestsFrom = from
	for i, ok := from.holds.NextSet(0); ok && len(to.guests) < kinWindow; i, ok = from.holds.NextSet(i + 1) {
		if kin := &p.shards[i]; kin != s && kin.kin == s.kin && !kin.invited {
			kin.invited = true
			to.guests = append(to.guests, kin)
		}
	}
}

// admitGuests starts the next move of each machine that has invited some kin, and
// forgets those that are no longer worth making.
func (p *Planner) admitGuests() {
	for _, to := range p.machines {
		for len(to.guests) > 0 {
			s := to.guests[0]
			from, worthwhile := p.stillWorthMoving(s, to.guestsFrom, to)
			if worthwhile && p.mustWait(to) {
				p.balancer.stir(len(p.shards))
				break
			}
			s.invited, to.guests = false, to.guests[1:]
			if worthwhile {
				p.startMove(s, from, to, cluster.Copies)
			}
		}
	}
}

func (p *Planner) stillWorthMoving(s *shard, source, to *machine) (from int, ok bool) {
	if !s.atRest() || !p.willing(to) || to.group.resort() != spotResort {
		return 0, false
	}
	for i, m := range s.nodes {
		if m == source {
			others := s.company(make(company, 0, cluster.Copies), s.staying&^only(i))
			g := p.gainOf(s, source, to, others, 0)
			return i, g.beats(gain{}) && !p.outranked(source, to, g) && s.admits(to, only(i))
		}
	}
	return 0, false
}
