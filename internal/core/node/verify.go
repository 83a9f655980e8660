package node

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A shard that is rebuilt from a copy with a bad block can never gain a member, and has none to be mended from.
// So a recovery first has the copy read through, and mended while the other survivors are still members.

// maxVerifiers is how many recoveries at once are remembered for a shard.
const maxVerifiers = 4

// verify reports whether any of some replicas is still to be read for a token, or may soon be mended.
func (q *mends) verify(token uint64, shards []cluster.ShardID) (pending bool) {
	if len(shards) == 0 {
		return false
	}
	q.token, q.queue = token, shards
	q.verifyNext()
	return slices.ContainsFunc(shards, func(shard cluster.ShardID) bool {
		// The first try at a mend may come before its sources have applied what they need.
		r := q.host.Replica(shard)
		return r != nil && (!slices.Contains(q.read[shard], token) || (r.NeedsMend() && q.failed[shard].pause <= leastMendPause))
	})
}

func (q *mends) verifyNext() {
	for !q.reading && len(q.queue) > 0 {
		shard, token := q.queue[0], q.token
		r := q.host.Replica(shard)
		if q.queue = q.queue[1:]; r == nil || slices.Contains(q.read[shard], token) {
			continue
		}
		q.reading = true
		r.Verify(func() {
			earlier := q.read[shard]
			q.read[shard], q.reading = append(earlier[max(len(earlier)+1-maxVerifiers, 0):], token), false
			delete(q.failed, shard) // a source may have returned since
			q.verifyNext()
		})
	}
}
