package serve

import "github.com/spotkv/spotkv/internal/core/hotspots"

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
