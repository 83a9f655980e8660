package txn

import (
	"errors"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

// A plan keeps to the map that it was made by, and its calls name their shards' whole ranges. So one that meets a split is refused
// for good, like any try that finds a lock. The attempt is given up as usual, and the batch begins again by the new map.

// placeBy finds the shards of some items anew, if they are by another map.
func placeBy(owners cluster.Map, items []*item) {
	for _, it := range items {
		if it.mapVersion != owners.Version() {
			anew := newItem(owners, it.Request)
			it.mapVersion, it.where, it.commands, it.shards, it.computed = anew.mapVersion, anew.where, anew.commands, anew.shards, it.computed || anew.computed
		}
	}
}

func (f failure) isSplit() bool {
	return errors.Is(f.err, cluster.ErrSplit) && errors.Is(f.err, router.ErrNotApplied)
}

// regroup ends a job that has met a split, and has had no effect. No shard is to blame, and its requests get no new hold.
func (j *job) regroup() {
	if j.isCarrier() {
		j.stream.finish(j.run)
		return
	}
	j.unless(j.obstacle(), func() { j.stream.start(j.run) })
}
