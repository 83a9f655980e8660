package txn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// followStray starts a job afresh, after one of its scripts has come to a tag that it has not declared. Any in that shard may be the one.
func (j *job) followStray() {
	for _, it := range j.items {
		there := j.blamed == nil || slices.ContainsFunc(it.shards, func(shard cluster.ShardID) bool { return slices.Contains(j.blamed, shard) })
		if there && it.has(func(s *command.Spec) bool { return s.Has(command.Script | command.Wraps) }) {
			it.computed, it.strayed = true, true
		}
	}
	if j.blamed = nil; j.isCarrier() {
		j.stream.finish(j.run)
	} else {
		j.stream.start(j.run)
	}
}
