package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Holding is a shard's voters, as its cell's planner last heard.
type Holding struct {
	Leader cluster.NodeID
	Voters []*cluster.Machine
}

// Holdings asks a cell's planner where the cell's shards are. It leaves out
// those that the planner has not heard from, and machines that are fenced.
func (c *Client) Holdings(ctx context.Context, cell cluster.CellID) (map[cluster.ShardID]Holding, error) {
	v, err := c.survey(ctx, briefly)
	if err != nil {
		return nil, err
	}
	defer v.close()
	if int(cell) >= len(v.cells) {
		return nil, fmt.Errorf("the cluster has no cell %d", cell)
	}
	routes := map[cluster.ShardID]wire.Route{}
	err = v.followMap(ctx, c.timeout, cell, func(page *wire.MapReply) bool {
		for _, route := range page.Routes {
			routes[route.Shard] = route
		}
		return !page.More
	})
	if err != nil {
		return nil, fmt.Errorf("ask the planner of cell %d for its map: %w", cell, err)
	}
	machines := map[cluster.NodeID]*cluster.Machine{}
	for id, m := range v.cells[cell].machines {
		machines[id] = &m
	}
	holdings := make(map[cluster.ShardID]Holding, len(routes))
	for shard, route := range routes {
		holding := Holding{Leader: route.Leader}
		for _, id := range route.Voters {
			if m := machines[id]; m != nil && !m.Fenced {
				holding.Voters = append(holding.Voters, m)
			}
		}
		holdings[shard] = holding
	}
	return holdings, nil
}

// followMap gives take each page of a cell's map, and then its changes, until take reports true.
func (v *view) followMap(ctx context.Context, timeout time.Duration, cell cluster.CellID, take func(*wire.MapReply) bool) error {
	var query wire.MapQuery
	began := time.Now()
	goRound := func() {
		if time.Since(began) > timeout/3 {
			v.sendThrough(v.cells[cell].contacts, v.cells[cell].planner, &query)
		}
	}
	return v.converse(ctx, timeout, quickResend, func() {
		v.askCell(cell, &query)
		goRound()
	}, func(from cluster.NodeID, reply wire.Control) bool {
		page, ok := reply.(*wire.MapReply)
		if !ok || page.Cell != cell {
			return false
		}
		v.learn(cell, page.Planner, page.Machines, page.Atlas)
		if from != page.Planner || page.Since != query.Since {
			return false
		}
		if query.Since = page.Cursor; page.More {
			v.askPlanner(cell, &query)
			goRound()
		}
		return take(page)
	})
}
