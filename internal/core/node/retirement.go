package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
)

// An autoscaler has a machine retired before it ends it. The machine may be dead, and come back on any disk,
// so the word is kept in the atlas, where every planner and every node that lets machines in can see it.

var errRetired = errors.New("an autoscaler has retired this machine, and is about to end it")

// narrowToSpared leaves out of an order to retire the machines that a shard has come to need. The autoscaler then finds them not retired.
func (n *Node) narrowToSpared(wish wire.Control) wire.Control {
	order, retires := wish.(*wire.Retire)
	if !retires {
		return wish
	}
	needy := slices.ContainsFunc(n.cells.atlas, func(row cluster.CellSummary) bool { return row.Needy && row.Shards > 0 })
	return &wire.Retire{Names: planner.Spared(n.currentPlanner(), order.Names, needy)}
}

// retire adds machines to a renewed row of this cell.
func (c *cells) retire(row cluster.CellSummary, names []string) error {
	if format := c.format(); format < cluster.Format9 {
		return fmt.Errorf("the cluster is at format %d, and retires machines only from format %d on: finish the upgrade", format, cluster.Format9)
	}
	if len(names) == 0 {
		return nil
	}
	added := make([]cluster.Retirement, len(names))
	for i, name := range names {
		added[i] = cluster.Retirement{Name: name, Until: row.Stamp.Add(cluster.RetirementLife)}
	}
	row.Retired = cluster.MergeRetirements(row.Stamp, row.Retired, added)
	c.merge([]cluster.CellSummary{row})
	c.tellAll(row)
	return nil
}

// heedRetirements has the roster mark the machines that a row retires. That ends a little before the row lets the name
// in again, since nodes get the next row at different times, and one that is late would retire the newcomer.
func (c *cells) heedRetirements(row *cluster.CellSummary) {
	c.roster.Retire(row.Cell, cluster.MergeRetirements(c.time.Add(time.Minute), row.Retired))
}

// retirementsOf returns the rows that retire a name, each with nothing else.
func retirementsOf(name string, rows []cluster.CellSummary) (found []cluster.CellSummary) {
	for i := range rows {
		if retirement, retired := rows[i].Retirement(name); retired {
			found = append(found, cluster.CellSummary{Cell: rows[i].Cell, Retired: []cluster.Retirement{retirement}})
		}
	}
	return found
}
