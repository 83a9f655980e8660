package admin

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// ShardsPerMachine is the advised number of shards for each spot machine.
	ShardsPerMachine = 100
	// FewShardsPerMachine is the number below which data and load cannot be spread evenly.
	FewShardsPerMachine = 10
)

// advise says what only an operator can do about a status.
func (s *Status) advise() (advice []string) {
	if s.Stuck > 0 {
		advice = append(advice, fmt.Sprintf("%d of %d shards cannot elect a leader. Bring back the silent machines. If that cannot be done, or does not help, "+
			"run `%s`, first with --dry-run.", s.Stuck, s.Shards.Total, wire.RecoverCommand))
	}
	for _, cell := range s.Cells {
		if cell.Planner == 0 {
			advice = append(advice, fmt.Sprintf("Cell %d does not answer, so its %d shards count as unavailable. If all its machines are lost, start new ones "+
				"and run `%s`, which recreates those shards empty.", cell.Cell, cell.Shards.Total, wire.RecoverCommand))
		}
	}
	spot, zones := 0, map[cluster.ZoneID]bool{}
	for i := range s.Machines {
		if m := &s.Machines[i]; stayingSpot(m) {
			spot, zones[m.Zone] = spot+1, true
		}
	}
	// On-demand machines elsewhere do not help, since at rest they hold next to nothing.
	if len(zones) == 1 {
		for zone := range zones {
			advice = append(advice, fmt.Sprintf("All spot machines are in one zone, %s, so its loss would take every copy of the data. "+
				"Add pools in two more zones, or check the --zone of each `spotkv node`.", Printable(zone)))
		}
	}
	if replicas := s.Shards.Total*cluster.ReplicationFactor + s.StandbysWanted; replicas < spot {
		advice = append(advice, fmt.Sprintf("There are %d replicas for %d spot machines, so %d or more hold nothing. For more shards, "+
			"use `spotkv backup` and `spotkv restore` into a new cluster.", replicas, spot, spot-replicas))
	}
	return advice
}
