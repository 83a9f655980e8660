package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A shard may be parked by the time that a read needs a fence, and could then save none. So after an ErrUnknown
// a router tries unasked to save one, every eagerEvery. It stops after eagerFor, or it would poll every parked shard for as long as that stays so.
const eagerEvery, eagerFor = 500 * time.Millisecond, time.Minute

// eagerness is the shards for which it is trying.
type eagerness struct {
	shards []cluster.ShardID
	due    time.Duration
}

func (r *Router) beEager(id cluster.ShardID) {
	e, f := &r.eager, r.routes.shards[id].fence
	if len(e.shards) == 0 {
		e.due = r.now.Mono + eagerEvery
	}
	if f.eagerUntil == 0 {
		e.shards = append(e.shards, id)
	}
	f.eagerUntil = r.now.Mono + eagerFor
}

// saveFences makes the tries that are due. Each is one attempt, which waits in no lane, so that it holds up no caller's refusal.
func (r *Router) saveFences() {
	e := &r.eager
	if len(e.shards) > 0 && r.now.Mono >= e.due {
		e.due = r.now.Mono + eagerEvery
		e.shards = slices.DeleteFunc(e.shards, func(id cluster.ShardID) bool {
			f := r.routes.shards[id].fence
			if f != nil && (f.bars(f.unknown) || f.eagerUntil <= r.now.Mono) {
				f.eagerUntil = 0
			}
			return f == nil || f.eagerUntil == 0
		})
		for _, id := range e.shards {
			if r.routes.shards[id].writes.first == nil { // any other would do as well
				c := r.open(r.routes.emptyWrite(id), r.routes.shards[id])
				c.eager = true
				r.start(c)
			}
		}
	}
}
