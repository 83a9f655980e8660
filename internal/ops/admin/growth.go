package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
)

const (
	// A cluster of smallCluster machines or more is founded with shardsPerFounder for each.
	smallCluster, shardsPerFounder = 16, 16
	// A smaller one gets fewPerFounder for each, since fewer shards gather more requests in an entry. See journal/cost-at-the-peak.md.
	fewPerFounder = 4
)

// firstShards returns how many shards to found a cluster with. A small one whose shards will not split needs room to grow.
func firstShards(machines int, splits bool) int {
	if machines < smallCluster && splits {
		return fewPerFounder * max(machines, cluster.ReplicationFactor)
	}
	return shardsPerFounder * max(machines, smallCluster)
}

// specFor fills in the counts that the operator has left open.
func (o *InitOptions) specFor(id cluster.ID, machines int) cluster.Spec {
	spec := cluster.Spec{ID: id, Shards: o.Shards, Cells: o.Cells}
	if spec.Shards == 0 {
		spec.Shards = uint32(max(firstShards(machines, o.Growth.SplitBytes > 0), int(o.Cells)))
	}
	if spec.Cells == 0 {
		full := max(o.Growth.CellMachines, cluster.DefaultGrowth.CellMachines)
		spec.Cells = uint16(min((max(machines, 1)+full-1)/full, int(spec.Shards)))
	}
	return spec
}

// fits reports whether a cluster was founded with whichever counts the operator has named.
func (o *InitOptions) fits(spec cluster.Spec) bool {
	return spec.ID != 0 && (o.Shards == 0 || o.Shards == spec.Shards) && (o.Cells == 0 || o.Cells == spec.Cells)
}

// SetGrowth says how the cluster grows from now on. It tells no cell unless all answer.
func (c *Client) SetGrowth(ctx context.Context, growth cluster.Growth) error {
	status, err := c.status(ctx, fully)
	if err != nil {
		return err
	}
	return c.tellPlanners(ctx, status, &wire.SetGrowth{Growth: growth})
}

// GrowthText says in a sentence how the cluster grows.
func (s *Status) GrowthText() string {
	if s.Growth == (cluster.Growth{}) {
		return "Growth is off"
	}
	shards, cells := "No shard splits", "no cell is added"
	if s.Growth.SplitBytes > 0 {
		shards = fmt.Sprintf("Shards split by %g MB", float64(s.Growth.SplitBytes)/1e6)
	}
	if s.Growth.CellMachines > 0 {
		cells = fmt.Sprintf("a cell is added once each has %d machines", s.Growth.CellMachines)
	}
	return shards + ", and " + cells
}

// shardsIn returns how many a cell last said that it had, or else its roots.
func shardsIn(spec cluster.Spec, atlas cluster.Atlas, cell int) int {
	founded := int(spec.Cells)
	if cell < len(atlas) && (atlas[cell].Shards > 0 || len(atlas) > founded) {
		return atlas[cell].Shards
	}
	return (int(spec.Shards) - cell + founded - 1) / founded
}

func (s *Status) adviseOnGrowth(atlas cluster.Atlas) (advice []string) {
	if last := len(s.Cells) - 1; last < len(atlas) && last >= atlas.Homes(s.Spec) && s.Cells[last].Planner != 0 {
		advice = append(advice, fmt.Sprintf("Cell %d is new. It takes shards once it has %d spot machines, in five pools.", last, planner.Opening(s.Growth.CellMachines)))
	}
	if slices.ContainsFunc(atlas, func(row cluster.CellSummary) bool { return row.Apart }) {
		advice = append(advice, "The cells' running times differ, as after an outage that one could not measure. While they do, no cell is added. They still rescue each other.")
	}
	return advice
}
