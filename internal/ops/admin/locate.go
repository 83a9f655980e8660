package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Location says where a key is, by the names of machines.
type Location struct {
	Shard cluster.ShardID `json:"shard"`
	// Leader is empty if the shard has none.
	Leader string   `json:"leader"`
	Voters []string `json:"voters"`
}

// Locate asks the planner of a key's home. Once cells have been added, the shard or some of its voters may be in others.
func (c *Client) Locate(ctx context.Context, key []byte) (*Location, error) {
	v, err := c.survey(ctx, briefly)
	if err != nil {
		return nil, err
	}
	defer v.close()
	hash, homes := cluster.Hash(key), max(v.seeds[0].Atlas.Homes(v.spec), int(v.spec.Cells))
	home, grown := int(v.spec.Home(hash, homes)), homes > 1 && v.mingled()
	var route *wire.Route
	for i := range homes {
		err = errors.Join(err, v.followMap(ctx, c.timeout, cluster.CellID((home+i)%homes), func(page *wire.MapReply) bool {
			found := slices.IndexFunc(page.Routes, func(r wire.Route) bool {
				return v.spec.Valid(r.Shard, r.Depth) && v.spec.Hashes(r.Shard, r.Depth).Has(hash)
			})
			if found < 0 {
				return grown && !page.More
			}
			route = &page.Routes[found]
			return route.Leader != 0
		}))
		if !grown || (route != nil && route.Leader != 0 && !slices.ContainsFunc(route.Voters, func(id cluster.NodeID) bool { return v.name(id) == id.String() })) {
			break
		}
	}
	if route == nil {
		return nil, fmt.Errorf("find the key's shard, which the planner of cell %d may not have heard from: %w", home, cmp.Or(err, errNoAnswer))
	}
	location := &Location{Shard: route.Shard, Voters: []string{}}
	if route.Leader != 0 {
		location.Leader = v.name(route.Leader)
	}
	for _, id := range route.Voters {
		location.Voters = append(location.Voters, v.name(id))
	}
	return location, nil
}
