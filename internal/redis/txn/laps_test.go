package txn

import (
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestRowsThatTakeSeveralLapsAreAllSeen(t *testing.T) {
	for _, format := range []cluster.Format{cluster.Format5, cluster.Format6} {
		synctest.Test(t, func(t *testing.T) {
			shards := commandtest.NewCluster(4)
			for id := range cluster.ShardID(4) {
				shards.Shard(id).Format = format
			}
			w := worldOf(t, shards)
			k := w.keysApart(3)
			w.load("sadd", k[0], 3000, 100)
			w.load("sadd", k[1], 3000, 101)
			w.want(one("zunionstore", k[2], "2", k[0], k[1]), "6000")
			const script = "local n = 0 for i = 1, 50 do n = n + redis.call('srem', KEYS[1], redis.call('zrange', KEYS[2], -9 * i, -9 * i)[1]) end return n"
			w.want(one("eval", script, "2", k[0], k[2]), "50")
			w.checkTotals()
		})
	}
}
