package node

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// site is what all parts of a node share. It leads to none of them: a part that needs another has a field for it.
type site struct {
	options Options
	env     Env
	out     *wire.Outbox
	now     cluster.Now
	// time is the cell's running time.
	time   cluster.Millis
	spec   cluster.Spec
	owners cluster.Map
	roster *roster.Roster
	// host is nil until there is a cluster.
	host *replica.Host
}

// Self returns what the node says of itself.
func (s *site) Self() cluster.Machine { return s.roster.Self().Machine }

// tell sends a message straight to another process.
func (s *site) tell(to cluster.NodeID, c wire.Control) { s.out.Control(s.roster.Contact(to), c) }

func (s *site) tellSeeds(c wire.Control) {
	for _, seed := range s.options.Seeds {
		s.out.Control(cluster.Contact{Addr: seed}, c)
	}
}
