package planner

import "github.com/spotkv/spotkv/internal/base/cluster"

// Voters returns the nodes that last were reported to vote in a shard of this cell.
func (p *Planner) Voters(id cluster.ShardID) []cluster.NodeID {
	if s := p.shard(id); s != nil {
		return s.config.VoterNodes()
	}
	return nil
}
