package planner

import "github.com/spotkv/spotkv/internal/base/wire"

// ShardLoads lists the shards that have a leader and at least a request a second.
func (p *Planner) ShardLoads() (loads []wire.ShardLoad) {
	for i := range p.shards {
		if s := p.shards[i]; s.leader != nil && s.measured >= 1 {
			loads = append(loads, wire.ShardLoad{Shard: s.id, Leader: s.leader.ID, Load: s.measured})
		}
	}
	return loads
}
