package planner

import "github.com/spotkv/spotkv/internal/base/cluster"

const (
	// maxTogether is how many of a shard's replicas may share a zone or a family
	// without its loss taking the majority.
	maxTogether = cluster.ReplicationFactor / 2
	// spreadCeiling is the most that a machine holds, against the cell's mean, for
	// the sake of spread. Past that the fleet does not allow it.
	spreadCeiling = cluster.SpreadCeiling
)

// label stands for the name of a pool, zone or family. Zero is no name.
type label int32

type labels map[string]label

func (l *labels) of(name string) label {
	if name == "" {
		return 0
	}
	if *l == nil {
		*l = labels{}
	}
	if (*l)[name] == 0 {
		(*l)[name] = label(len(*l) + 1)
	}
	return (*l)[name]
}

// site is what a machine shares its fate with.
type site struct {
	pool, zone, family label
	onDemand           bool
}

func (l *labels) site(m *cluster.Machine) site {
	s := site{pool: l.of(string(m.Pool)), zone: l.of(string(m.Zone)), onDemand: m.OnDemand}
	if !m.OnDemand { // a shortage in a family takes only its spot machines
		s.family = l.of(m.Family)
	}
	return s
}

// company is the sites of a shard's other replicas.
type company []site

func (c company) hasPool(pool label) bool {
	for i := range c {
		if c[i].pool == pool {
			return true
		}
	}
	return false
}

// sharing counts the replicas in the zone and in the family of a site.
func (c company) sharing(at site) (zone, family int) {
	for i := range c {
		if at.zone != 0 && c[i].zone == at.zone {
			zone++
		}
		if at.family != 0 && c[i].family == at.family {
			family++
		}
	}
	return zone, family
}

// crowding is what one more replica at a site costs in spread: zero if neither
// its zone nor its family is full. A zone counts for more than any family.
func (c company) crowding(at site) int {
	zone, family := c.sharing(at)
	return cluster.ReplicationFactor*excess(zone) + excess(family)
}

// zoneCrowding is the same for zones alone, which is what a standby goes by.
// With no more than two of six copies in a zone, any promotion keeps the voters' spread.
func (c company) zoneCrowding(at site) int {
	zone, _ := c.sharing(at)
	return excess(zone)
}

// excess returns by how much one more replica, beside some others, would pass maxTogether.
func excess(others int) int { return max(others+1-maxTogether, 0) }
