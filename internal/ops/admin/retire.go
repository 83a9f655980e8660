package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Retire has the cluster give some machines of a status no replica ever again. It leaves out those that a shard has come to need.
func (c *Client) Retire(ctx context.Context, status *Status, machines []*wire.MachineStatus) (err error) {
	for _, cell := range status.Cells {
		order := &wire.Retire{}
		for _, m := range machines {
			if m.Cell == cell.Cell {
				order.Names = append(order.Names, m.Name)
			}
		}
		if len(order.Names) > 0 {
			err = errors.Join(err, c.retireIn(ctx, status, cell, order))
		}
	}
	return err
}

func (c *Client) retireIn(ctx context.Context, status *Status, cell CellStatus, order *wire.Retire) error {
	planner, err := status.plannerOf(cell)
	if err != nil {
		return err
	}
	if planner.Formats.Newest < cluster.Format9 { // it would not answer
		return fmt.Errorf("the planner of cell %d runs a release that cannot retire machines: finish the upgrade", cell.Cell)
	}
	err = c.tellPlanner(ctx, status, planner, order)
	if err != nil {
		return fmt.Errorf("retire machines of cell %d: %w", cell.Cell, err)
	}
	return nil
}

// Sound reports whether every cell has answered, and every shard is healthy.
func (s *Status) Sound() bool {
	return s.Shards.Healthy == s.Shards.Total && s.Unknown == 0 && !s.anyCellSilent()
}

// MayEnd reports whether the machine of a name is retired and holds nothing that a shard needs. That then stays so.
// The machine may have run several nodes. A dead one may have a disk that a shard needs, unless the status is sound.
func (c *Client) MayEnd(ctx context.Context, status *Status, name string) bool {
	nodes := slices.DeleteFunc(slices.Clone(status.Machines), func(m wire.MachineStatus) bool { return m.Name != name })
	needed := func(m wire.MachineStatus) bool {
		switch {
		case !m.Retired:
			return true
		case m.Gone || m.Fenced:
			return !status.Sound()
		}
		return m.Silent || !c.IsEmpty(ctx, status, &m)
	}
	return len(nodes) > 0 && !status.anyCellSilent() && !slices.ContainsFunc(nodes, needed)
}
