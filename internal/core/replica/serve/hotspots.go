package serve

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/hotspots"
)

// sample counts a few of the requests to this node's leaders by their keys.
func (f *Front) sample(q *request) {
	if !hotspots.Picks(q.from, q.Seq) || f.FirstKey == nil || q.Watch != 0 {
		return
	}
	if s := f.host.Shard(q.Shard); s != nil && s.leader != nil {
		if db, key, ok := f.FirstKey(q.Body); ok {
			f.sampler.Count(q.from, &q.Request, db, key)
		}
	}
}

// weigh counts the bytes of a request and its reply by its key.
func (f *Front) weigh(q *request, replyBytes int) {
	samples := f.weigher.Add(len(q.Body) + replyBytes)
	if samples == 0 || f.FirstKey == nil || f.host.ClusterFormat() < cluster.Format8 {
		return
	}
	db, key, ok := f.FirstKey(q.Body)
	if ok {
		f.weigher.Count(q.Shard, db, key, samples)
	}
}
