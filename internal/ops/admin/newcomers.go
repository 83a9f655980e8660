package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func errMembershipChanged(cell cluster.CellID) error {
	return fmt.Errorf("the membership in cell %d changed meanwhile: run this again", cell)
}

// addNewcomers takes the census again after the fence, and makes survivors of the machines that have come since the first.
// Until they were off, the lost machines may have handed shards to those.
func (c *Client) addNewcomers(ctx context.Context, cells []*cellRecovery) error {
	if !slices.ContainsFunc(cells, func(cell *cellRecovery) bool { return !cell.onlySpares() }) {
		return nil
	}
	again, _, err := c.findLost(ctx, RecoverOptions{AllSilent: true})
	if err != nil {
		return err
	}
	for _, cell := range cells {
		if cell.onlySpares() {
			continue
		}
		at := slices.IndexFunc(again, func(now *cellRecovery) bool { return slices.Equal(now.shards.Roots, cell.shards.Roots) })
		if at < 0 || slices.ContainsFunc(again[at].lost, func(id cluster.NodeID) bool { return !slices.Contains(cell.lost, id) && !has(cell.quiet, id) }) {
			return errMembershipChanged(cell.cell)
		}
		before := len(cell.answering)
		for _, m := range again[at].answering {
			if !has(cell.answering, m.ID) && !slices.Contains(cell.lost, m.ID) {
				cell.answering = append(cell.answering, m)
			}
		}
		if len(cell.answering) == before {
			continue
		}
		if err := c.gather(ctx, cell); err != nil {
			return err
		} else if err := c.fence(ctx, cell); err != nil {
			return err
		}
	}
	return nil
}

func has(machines []cluster.Machine, id cluster.NodeID) bool {
	return slices.ContainsFunc(machines, func(m cluster.Machine) bool { return m.ID == id })
}
