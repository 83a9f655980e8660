package replica

import "github.com/spotkv/spotkv/internal/core/hotspots"

// sample counts a few of the requests to this node's leaders by their keys.
func (h *Host) sample(q *request) {
	if !hotspots.Picks(q.from, q.Seq) || h.FirstKey == nil {
		return
	}
	if r := h.Replica(q.Shard); r != nil && r.leader != nil {
		if db, key, ok := h.FirstKey(q.Body); ok {
			h.sampler.Count(q.from, &q.Request, db, key)
		}
	}
}
