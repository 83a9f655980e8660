package follow

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// forgetful is a cluster of which one shard can be recreated empty.
type forgetful struct {
	*commandtest.Cluster
	empty     *commandtest.Cluster
	shard     cluster.ShardID
	recreated atomic.Bool
}

func (c *forgetful) Submit(calls ...router.Call) {
	for _, call := range calls {
		if c.recreated.Load() && c.ShardOf(call) == c.shard {
			c.empty.Submit(call)
		} else {
			c.Cluster.Submit(call)
		}
	}
}

func TestAShardThatIsRecreatedDuringAFollow(t *testing.T) {
	for shard := range cluster.ShardID(2) {
		for _, follower := range []string{"runs", "restarts", "is abandoned"} {
			t.Run(fmt.Sprint(shard, " ", follower), func(t *testing.T) {
				t.Parallel()
				b, source := newBench(t, 2), startValkey(t)
				c := &forgetful{Cluster: b.shards, empty: commandtest.NewCluster(2), shard: shard}
				c.empty.Shard(shard).Shut()
				b.Cluster = c
				source.do("debug populate 20 cart")
				r := b.follow(named(source))
				if follower != "runs" {
					r.kill()
				}
				c.recreated.Store(true)
				switch follower {
				case "is abandoned":
					must(t, Abandon(t.Context(), b.Target))
					for i := range 20 {
						b.want(fmt.Sprint("incr order:", i), ":1")
					}
					return
				case "restarts":
					if r = b.launch(&Follower{From: named(source)}); shard == 0 { // which had the plan
						r.wantEnd("needs an empty one")
						return
					}
				}
				for i := range 20 {
					source.do(fmt.Sprint("incr order:", i))
				}
				for i := range 20 {
					r.awaitKey(fmt.Sprint("cart:", i))
					b.want(fmt.Sprint("del cart:", i), "-READONLY")
				}
				r.copied()
				must(t, b.cutOver(named(source), false))
				await(t, "the follower to end", r.hasEnded)
				must(t, r.err)
			})
		}
	}
}

func TestAFollowIsAbandonedThoughNoShardKnowsOfIt(t *testing.T) {
	b := newBench(t, 1)
	b.shards.Shard(0).Shut()
	b.want("incr n", "-READONLY")
	must(t, Abandon(t.Context(), b.Target))
	b.want("incr n", ":1")
}
