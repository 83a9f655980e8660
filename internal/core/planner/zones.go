package planner

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// zoneWait is how long a fifth copy waits for an absent zone. Four copies in two
// zones outlast any one machine, and a third in one zone has to be moved again.
const zoneWait = 2 * time.Minute

// crowds reports whether one more replica at a site would be a majority in its zone.
func (c company) crowds(at site) bool {
	zone, _ := c.sharing(at)
	return zone >= maxTogether
}

// fullZones are the zones in which a shard has all the replicas that it should, in rising order.
type fullZones [2]label

func (s *shard) fullZones() (full fullZones) {
	others := s.company(make(company, 0, cluster.MaxMembers), s.staying)
	for _, at := range others {
		if others.crowds(at) && at.zone != full[0] && at.zone != full[1] {
			full = fullZones{min(full[1], at.zone), max(full[1], at.zone)}
		}
	}
	return full
}

// keepSpread leaves out the options that would crowd a zone, if the others will do
// or the shard can wait for more. With under three safe copies it takes any link.
func (p *Planner) keepSpread(options []option, s *shard, others company) []option {
	crowds := func(o option) bool { return others.crowds(o.site) }
	spreading := slices.IndexFunc(options, func(o option) bool { return !crowds(o) })
	var rate, count, inbound float64
	for _, g := range p.groups {
		if spreading >= 0 && g.resort() == options[spreading].resort() && !others.crowds(g.site) {
			rate, count, inbound = rate+g.rate, count+g.count, inbound+g.inbound
		}
	}
	// The shards with the same full zones share those links, and should be done in
	// half of the time left. Each that is sent elsewhere brings the rest nearer to that.
	// However few they are, each waits for the copies under way and then uses only one link.
	work := max(float64(p.repairs.backlogBy[s.ticket.full]), inbound+count*float64(s.weight()))
	inTime := s.deadline == 0 || 2*work <= rate*s.deadline.Sub(p.agreed).Seconds()
	if s.safe >= cluster.SavePools && ((spreading >= 0 && inTime) || p.mayAwaitZone(s, others)) {
		return slices.DeleteFunc(options, crowds)
	}
	return options
}

// mayAwaitZone reports whether a shard lacks only its fifth copy and has no doomed member, and a
// machine in an absent zone could hold that without crowding a zone if it came back.
func (p *Planner) mayAwaitZone(s *shard, others company) bool {
	if s.safe < cluster.ReplicationFactor-1 || s.deadline != 0 || p.now-s.shortSince >= zoneWait {
		return false
	}
	return slices.ContainsFunc(p.groups, func(g *group) bool {
		return !others.crowds(g.site) && !others.hasPool(g.pool) && slices.ContainsFunc(g.machines, p.absentWithItsZone)
	})
}

// absentWithItsZone reports whether a machine is silent, and none in its zone has answered all that
// time. One that goes silent among neighbours that do is most likely reclaimed, and not worth a wait.
func (p *Planner) absentWithItsZone(m *machine) bool {
	if !m.silent() || m.Doomed() || m.Draining || m.Fenced || m.Gone {
		return false
	}
	return !slices.ContainsFunc(p.machines, func(n *machine) bool {
		return n.group.zone == m.group.zone && !n.silent() && n.answeringSince < m.SilentSince
	})
}

// awaitsZone reports whether only an absent zone keeps a shard from its next copy.
func (p *Planner) awaitsZone(s *shard) bool {
	others := s.company(nil, s.staying)
	options := p.options(nil, s, others)
	return len(options) > 0 && len(p.keepSpread(options, s, others)) == 0
}

// badlySpread reports whether a shard has a majority of its voters in one zone,
// and a routine move will take one of them to a zone with fewer. It needs a survey.
func (p *Planner) badlySpread(s *shard) bool {
	voters := s.config.Select(func(m *cluster.Member) bool { return m.Role&cluster.Incoming != 0 })
	for i, from := range s.nodes {
		others := s.company(make(company, 0, cluster.MaxMembers), voters&^only(i))
		if !voters.Has(i) || !others.crowds(from.group.site) {
			continue
		}
		takes := func(m *machine) bool {
			return m.cond == fit && !m.AtRisk && m.hasRoutineRoom(s) && p.belowCeiling(m)
		}
		return slices.ContainsFunc(p.groups, func(g *group) bool {
			return !g.onDemand && !others.crowds(g.site) && !others.hasPool(g.pool) && slices.ContainsFunc(g.machines, takes)
		})
	}
	return false
}

func (p *Planner) belowCeiling(m *machine) bool {
	return float64(m.weight) < spreadCeiling*p.mean.weight
}
