package planner

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Spared returns those of some machines' names that the cell can do without just now. Whoever asks has an older status, and a wave may have come since.
// A live machine is needed if it has or is getting a replica, and while any shard wants a rescue. Needy means that another cell's do.
func Spared(p *Planner, names []string, needy bool) []string {
	status := p.Status()
	imperilled := slices.ContainsFunc(status.Shards.BySafeCopies[:cluster.SavePools], func(shards int) bool { return shards > 0 })
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(status.Machines, func(m wire.MachineStatus) bool {
			return m.Name == name && !m.Gone && !m.Fenced && (m.Replicas > 0 || imperilled || needy)
		})
	})
}
