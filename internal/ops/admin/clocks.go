package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// adviseOnClocks names the cells whose keys do not expire by their clocks.
func (s *Status) adviseOnClocks() (advice []string) {
	for _, cell := range s.Cells {
		if held := cell.expiryHeld().Round(time.Second); held > 0 {
			advice = append(advice, fmt.Sprintf("Most clocks of cell %d have jumped by %v. So that no key expires early, new lifetimes last that much longer. "+
				"If the clocks are wrong, mend them. If they are right, run `spotkv trust-clocks`.", cell.Cell, held))
		}
	}
	return advice
}

func (c CellStatus) expiryHeld() time.Duration {
	return time.Duration(c.ExpiryHeldMillis) * time.Millisecond
}

// TrustClocks has keys expire by the clocks again in each cell where those have jumped, and returns these cells.
// One that refuses holds up no other.
func (c *Client) TrustClocks(ctx context.Context) (told []CellStatus, err error) {
	status, err := c.status(ctx, fully)
	if err != nil {
		return nil, err
	}
	if status.anyCellSilent() {
		return nil, errors.New("some cell does not answer: see `spotkv status`")
	}
	for _, cell := range status.Cells {
		if cell.ExpiryHeldMillis == 0 {
			continue
		}
		at := slices.IndexFunc(status.Machines, func(m wire.MachineStatus) bool { return m.ID == cell.Planner })
		if at < 0 {
			err = errors.Join(err, fmt.Errorf("the planner of cell %d has just started: try again", cell.Cell))
		} else if failure := c.command(ctx, status.Spec.ID, status.Machines[at].Contact(), commandTimeouts*c.timeout, &wire.TrustClocks{}); failure != nil {
			err = errors.Join(err, fmt.Errorf("tell cell %d: %w", cell.Cell, failure))
		} else {
			told = append(told, cell)
		}
	}
	return told, err
}
