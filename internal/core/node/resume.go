package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A fetch that is interrupted can go on from where it was, but only with the same source, since each replica has its own tables.

const (
	// leastResumedBytes is the size from which a snapshot is worth resuming. Smaller ones take little longer than their round trips.
	leastResumedBytes = 64 << 10
	// resumePatience is how long a fetch waits for that source. It may have to offer its copy again, or to apply one more entry.
	resumePatience = time.Second
)

// resumable is true of routine snapshots too, since any may become a rescue on its way. A source keeps none that breaks while it is routine.
func (f *fetch) resumable() bool { return f.Bytes >= leastResumedBytes }

func (q *fetches) partlyFetched(shard cluster.ShardID) (source cluster.NodeID, bytes int64) {
	if q.env.PartlyFetched == nil {
		return 0, 0
	}
	return q.env.PartlyFetched(shard)
}

// formerSource returns the machine from which a fetch could go on, or nil. The fetch takes no other until its patience has run out, which
// begins again whenever it has gained something. So a source that is of no more use costs that time once.
func (q *fetches) formerSource(f *fetch) (source *cluster.Machine, usable bool) {
	id, bytes := q.partlyFetched(f.Shard)
	if bytes == 0 || !f.resumable() {
		return nil, false
	}
	if f.class() == wire.RoutineMove || slices.Contains(f.outrun, id) {
		return nil, false
	}
	if bytes != f.keptBytes {
		f.keptBytes, f.awaitsSourceUntil = bytes, q.now.Mono+resumePatience
	}
	p := q.roster.Get(id)
	if p.Silent() {
		return nil, false
	}
	usable = slices.Contains(f.Sources, id) && !slices.Contains(f.failed, id)
	if !usable && q.now.Mono >= f.awaitsSourceUntil {
		return nil, false
	}
	return &p.Machine, usable
}
