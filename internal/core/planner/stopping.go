package planner

import (
	"slices"
	"time"
)

// stopsWithin is twice as long as a node that is told to restart waits for others to take its leads.
const stopsWithin = 10 * time.Second

// stopsWithItsCell reports whether a shard's absent members have most likely only been the first to stop, of a cell that was all told to.
// A repair among the last to stop would gain nothing, and could leave the shard to one zone.
func stopsWithItsCell(p *Planner, s *shard) bool {
	stopped := func(m *machine) bool { return m.silent() && m.Stopping() && p.now-m.SilentSince < stopsWithin }
	carriesOn := func(m *machine) bool { return !m.silent() && !m.Stopping() }
	return slices.ContainsFunc(s.nodes, stopped) && !slices.ContainsFunc(s.nodes, (*machine).Doomed) && !slices.ContainsFunc(p.fleet.machines, carriesOn)
}
