package txn

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A machine that is down to its last room goes by StoredBytes.
func TestStagedChangesTellARemovalFromAnOverwrite(t *testing.T) {
	inFewCalls(t, func(w *world, a, b string) {
		stored := func(call string) (bytes int64) {
			w.want(one("eval", "for _, k in ipairs(KEYS) do redis.call("+call+") end return 1", "2", a, b), "1")
			time.Sleep(time.Second)
			for id := range cluster.ShardID(4) {
				if last := w.cluster.Shard(id).Last; len(last.Tx.Changes()) > 0 {
					bytes += last.StoredBytes
				}
			}
			return bytes
		}
		stored("'HSET', k, 'kept', 1, 'gone', 1")
		if overwrite, removal := stored("'HSET', k, 'kept', 2"), stored("'HDEL', k, 'gone'"); overwrite == 0 || removal != 0 {
			t.Errorf("an overwrite stores %d bytes, and a removal %d", overwrite, removal)
		}
	})
}
