package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// SetStandbys turns the standbys of every cell on or off. It tells no cell unless all answer.
func (c *Client) SetStandbys(ctx context.Context, on bool) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if status.anyCellSilent() {
		return errors.New("some cell does not answer: see `spotkv status`")
	}
	for told, cell := range status.Cells {
		at := slices.IndexFunc(status.Machines, func(m wire.MachineStatus) bool { return m.ID == cell.Planner })
		if at < 0 || status.Machines[at].Formats.Newest < cluster.Format2 {
			return fmt.Errorf("the planner of cell %d runs a release without standbys: finish the upgrade first", cell.Cell)
		}
		if err := c.command(ctx, status.Spec.ID, status.Machines[at].Contact(), commandTimeouts*c.timeout, &wire.SetStandbys{On: on}); err != nil {
			return fmt.Errorf("tell cell %d, after %d others were told: %w", cell.Cell, told, err)
		}
	}
	return nil
}
