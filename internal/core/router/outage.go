package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// outage is the last time that a call failed on a shard which had served nothing for a whole hold. A command that was then waiting
// behind its connection's others has had its hold too. If each got another, a pipeline would take one for each command.
type outage struct {
	// at is zero if the shard has served since.
	at       time.Duration
	obstacle obstacle
}

// noteOutage takes in that a call has failed on such a shard.
func (r *Router) noteOutage(c *call) {
	s, o := c.shard, outage{r.now.Mono, c.obstacle}
	if c.obstacle.leaderless() {
		s.outages = [2]outage{o, o}
	} else if c.obstacle != locked { // which concerns only its keys
		s.outages[c.kind()] = o
	}
}

func (o obstacle) leaderless() bool { return o == noVoter || o == noLeader || o == silentLeader }

// waitedOut returns an error if a new call's command has waited through an outage. A write must have waited for its whole hold.
func (r *Router) waitedOut(c *Call, id cluster.ShardID) error {
	if c.Waited == 0 || (c.Write && c.Waited < r.options.WriteHold-holdSlack) {
		return nil
	}
	o := r.routes.shards[id].outages[codec.Flag(c.Write)]
	if o.at == 0 || o.at < r.now.Mono-c.Waited {
		return nil
	}
	return &Error{Outcome: ErrNotApplied, Reason: o.obstacle.describe(id) + ", as an earlier command has found", Blame: OnShard, Shard: id}
}
