package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// A team gives shards away once it has been heavy, or had hotTeam times the mean load, for unevenTime. That moves
	// bytes, so it is slower to act than a transfer of leadership. A busy shard has busyShard times the mean.
	hotTeam    = 1.1
	unevenTime = 30 * time.Second
	busyShard  = 2
)

// team is the planner's intent. Nodes know only its effect: the first three voters of each configuration.
type team struct {
	seats []*machine
	// ended means that its shards must join others.
	ended                bool
	hotSince, heavySince time.Duration

	share
	// holds is the weight of its shards that each machine will have.
	holds map[*machine]int64
}

// share sums up some shards.
type share struct {
	shards int
	weight int64
	load   float64
}

func (sh *share) add(s *shard, sign int) {
	sh.shards, sh.weight, sh.load = sh.shards+sign, sh.weight+int64(sign)*s.weight(), sh.load+float64(sign)*s.load
}

func (t *team) hold(m *machine, weight int64) {
	if t.holds[m] += weight; t.holds[m] == 0 {
		delete(t.holds, m)
	}
}

// trio returns the first three spot machines among the voters.
func (s *shard) trio() (trio []*machine) {
	for i, m := range s.nodes {
		if s.votes(i) && !m.OnDemand && !m.guest && len(trio) < teamSize {
			trio = append(trio, m)
		}
	}
	return trio
}

// seated reports whether a machine is in the shard's team.
func (s *shard) seated(m *machine) bool { return s.team != nil && m.team == s.team }

// familiar returns how much of the shard's team a machine holds. The fewer machines
// hold a team's shards, the rarer it is that chance failures meet in one of them.
func (s *shard) familiar(m *machine) int64 {
	if s.team == nil {
		return 0
	}
	return s.team.holds[m]
}

// burden is a machine's weight, with what it has yet to get of its team's.
func (m *machine) burden() int64 {
	if m.team == nil {
		return m.weight
	}
	return m.weight + m.team.weight - m.team.holds[m]
}

// burdenBeside is a machine's burden for a move from another. The spread may keep some of a team's shards from a seat for good,
// and those must not leave the rest of its pool heavier. So within a pool they count only while the seat is new or taking copies.
func (f *fleet) burdenBeside(from, to *machine) int64 {
	if from.group == to.group && !f.newcomer(to) && to.queued(cluster.ReplicationFactor).copies == 0 {
		return to.weight
	}
	return to.burden()
}

// seatOr returns a seat of the shard's team for an opening, if that is as good a place as another machine.
func (p *Planner) seatOr(s *shard, o *opening, other *machine) *machine {
	if s.team != nil && other != nil {
		for _, seat := range s.team.seats {
			if slices.Contains(seat.group.takers, seat) && p.fits(seat, s, o) && o.spreadGained(other, seat) >= 0 {
				return seat
			}
		}
	}
	return other
}

// teamFor returns the team that a shard should be in. Quiet shards even out the teams' bytes, and busy ones their load.
func (f *fleet) teamFor(s *shard) *team {
	if !s.known() || len(f.teams) == 0 {
		return nil
	}
	own := s.team
	if own == nil || own.ended {
		trio := s.trio()
		for i, m := range trio {
			if m.team != nil && slices.ContainsFunc(trio[:i], func(mate *machine) bool { return mate.team == m.team }) {
				return m.team
			}
		}
		return f.nearestTeam(s, f.evenWeight())
	}
	if f.teamless > 0 {
		return own
	}
	if s.load > busyShard*max(f.all.load/float64(f.all.shards), minCountLoad) {
		coolest := slices.MinFunc(f.teams, func(a, b *team) int { return cmp.Compare(a.load, b.load) })
		if own.hotSince != 0 && f.now-own.hotSince >= unevenTime && f.hot(own) && own.load-coolest.load > s.load+heatSlack*coolest.load {
			return coolest
		}
		return own
	}
	if to := f.lighterTeam(own, s.weight()); to != nil && own.heavySince != 0 && f.now-own.heavySince >= unevenTime {
		return to
	}
	return own
}

// lighterTeam returns the one that should take some weight off a team, or nil.
func (f *fleet) lighterTeam(t *team, weight int64) *team {
	to := slices.MinFunc(f.teams, func(a, b *team) int { return cmp.Compare(a.weight, b.weight) })
	if even := f.evenWeight(); float64(t.weight) > even && float64(t.weight-to.weight-weight) > 2*weightSlack*even {
		return to
	}
	return nil
}

func (f *fleet) evenWeight() float64 { return float64(f.all.weight) / float64(len(f.teams)) }

// nearestTeam returns the one that has most of a shard's machines, among those under some weight if there are any.
func (f *fleet) nearestTeam(s *shard, under float64) *team {
	near := func(t *team) (seats int) {
		if float64(t.weight+s.weight()/2) > under {
			return -1
		}
		for _, m := range t.seats {
			seats += int(truth(m.holds.Test(s.index)))
		}
		return seats
	}
	return slices.MinFunc(f.teams, func(a, b *team) int { return cmp.Or(near(b)-near(a), cmp.Compare(a.weight, b.weight)) })
}

func (f *fleet) hot(t *team) bool {
	mean := max(f.all.load, 0) / float64(len(f.teams))
	return t.load > hotTeam*mean+math.Sqrt(mean)
}

// gather returns the best step that brings a shard at rest closer to its team.
func (p *Planner) gather(s *shard) (best gain) {
	if s.team == nil {
		return best
	}
	for _, seat := range s.team.seats {
		for i := range s.nodes {
			if g := p.yieldTo(s, i, seat); g.beats(best) && p.keepsSpread(s, i, seat, g.spread) {
				best = g
			}
		}
	}
	return best
}

// yieldTo weighs a member's giving way to a seat, which first gets a copy, then a vote, and then its place in front.
func (p *Planner) yieldTo(s *shard, member int, seat *machine) gain {
	from, at := s.nodes[member], s.position(seat)
	take := func(o order, spread int) gain {
		return gain{step{class: levelling, order: o}, forTeam, spread, float64(from.weight)}
	}
	switch {
	case s.seated(from) || s.lapsed.Has(member):
	case at < 0:
		o := s.opening(only(member), s.standby.Has(member), cluster.ReplicationFactor)
		takes := !seat.group.thinning && slices.Contains(seat.group.takers, seat) && !p.displacesStandby(s, seat)
		if takes && !from.OnDemand && !p.fleet.mightLeadUntrusted(s, from) && p.fits(seat, s, &o) {
			return take(o.order(seat, s.idOf(member)), o.spreadGained(from, seat))
		}
	case !s.votes(member) || !p.fleet.trusted(seat):
	case s.standby.Has(at) && !from.OnDemand && from.fill(p.largest) <= cluster.StandbyFill: // or it may not stay as the standby
		return take(order{action: wire.Promote, replica: s.idOf(member), standby: true}, -votersFirst*s.crowdingAdded(member, seat))
	case s.votes(at) && at > member:
		return take(order{action: wire.Prefer, replica: s.idOf(at)}, 0)
	}
	return gain{}
}

// keepsSpread reports whether a seat may take a member's place, given what that takes off the crowding. Spread outranks teams. But in
// a fleet of few families two copies must often change together, so it may crowd a family if one step of a lazy copy then mends that.
func (p *Planner) keepsSpread(s *shard, member int, seat *machine, gained int) bool {
	if gained >= 0 || len(p.fleet.awaited) > 0 || seat.group.zone != s.nodes[member].group.zone {
		return gained >= 0
	}
	mender := menderAfter(p, s, member, seat, gained)
	return mender != nil && !s.seated(mender)
}

// menderAfter foresees the step that would follow a machine's taking a member's place. If that
// wins back the spread that the first has lost, it returns the machine that then gives way.
func menderAfter(p *Planner, s *shard, member int, to *machine, gained int) *machine {
	after := *s
	after.nodes, after.config = slices.Clone(s.nodes), s.config.Next()
	put := func(i int, m *machine) {
		after.nodes[i], after.config.Members[i].Node, after.config.Members[i].Pool = m, m.ID, m.Pool
	}
	if at := s.position(to); at >= 0 {
		put(at, s.nodes[member])
	}
	put(member, to)
	mend := p.improvement(&after, classes)
	if mend.action == wire.Promote {
		mend.spread *= votersFirst
	}
	if mend.class == none || mend.spread+gained < 0 {
		return nil
	}
	return p.fleet.byID[after.config.Member(mend.replica).Node]
}
