package planner

import "github.com/spotkv/spotkv/internal/base/cluster"

// Spread has one measure, crowding, which is zero while no zone or family has more than two of a shard's copies.
// Its voters' counts far more than that of all six. With none among the six, no promotion can worsen the voters'.

const (
	// maxTogether is how many of a shard's replicas may share a zone or a family
	// without its loss taking the majority.
	maxTogether = cluster.ReplicationFactor / 2
	// zoneCrowded is the crowding of a third copy in a zone, which is more than that of any number in a family.
	zoneCrowded = cluster.ReplicationFactor
	// votersFirst is more than any crowding of all six.
	votersFirst = zoneCrowded * zoneCrowded
)

// label stands for the name of a pool, zone or family. Zero is no name.
type label int32

type labels map[string]label

func (l labels) of(name string) label {
	if name != "" && l[name] == 0 {
		l[name] = label(len(l) + 1)
	}
	return l[name]
}

// site is what a machine shares its fate with.
type site struct {
	pool, zone, family label
	onDemand           bool
}

func (l labels) site(m *cluster.Machine) site {
	s := site{pool: l.of(string(m.Pool)), zone: l.of(string(m.Zone)), onDemand: m.OnDemand}
	if !m.OnDemand { // a shortage in a family takes only its spot machines
		s.family = l.of(m.Family)
	}
	return s
}

// sites are those of some replicas. The rest are zero.
type sites struct {
	at    [cluster.MaxMembers]site
	count int
}

func (c *sites) add(at site) { c.at[c.count], c.count = at, c.count+1 }

func (c *sites) hasPool(pool label) bool {
	for i := range c.count {
		if c.at[i].pool == pool {
			return true
		}
	}
	return false
}

// sharing counts the replicas in the zone and in the family of a site.
func (c *sites) sharing(at site) (zone, family int) {
	for i := range c.count {
		if at.zone != 0 && c.at[i].zone == at.zone {
			zone++
		}
		if at.family != 0 && c.at[i].family == at.family {
			family++
		}
	}
	return zone, family
}

// crowding is what one more replica at a site adds.
func (c *sites) crowding(at site) int {
	zone, family := c.sharing(at)
	return zoneCrowded*max(zone+1-maxTogether, 0) + max(family+1-maxTogether, 0)
}

// company is the other copies of a voter or of a standby. A standby adds nothing to the voters' crowding, so it has none of those.
type company struct {
	voters, all sites
	standby     bool
}

func (c *company) crowding(at site) int {
	return votersFirst*c.voters.crowding(at) + c.all.crowding(at)
}

// spreadGained returns what a move between two machines takes off the crowding.
func (c *company) spreadGained(from, to *machine) int {
	return c.crowding(from.group.site) - c.crowding(to.group.site)
}

// company returns the members that are staying, but for some.
func (s *shard) company(without cluster.MemberSet, standby bool) company {
	c := company{standby: standby}
	for i, m := range s.nodes {
		if ((s.staying | s.standby) &^ without).Has(i) {
			if c.all.add(m.group.site); !standby && s.staying.Has(i) {
				c.voters.add(m.group.site)
			}
		}
	}
	return c
}

// crowdingAdded returns by how much the voters would be more crowded with a machine in the place of one.
func (s *shard) crowdingAdded(voter int, to *machine) int {
	c := s.company(only(voter), false)
	return c.voters.crowding(to.group.site) - c.voters.crowding(s.nodes[voter].group.site)
}

func (s *shard) promotionWorsens(voter int) bool {
	return s.crowdingAdded(voter, s.nodes[first(s.standby)]) > 0
}

// scatter spreads numbers that may be small and close together over all 64 bits.
func scatter(n uint64) uint64 {
	n *= 0x9e3779b97f4a7c15
	return n ^ n>>29
}
