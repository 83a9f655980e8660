package store

import (
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// The manifest cannot tell a damaged or lost tail from a torn one. So the log names the
// manifest's position before it holds anything that may rest on it, and a proof that the
// log is current covers the manifest too.

// manifestShard is no shard. A record of it has the manifest's position as its Life.
const manifestShard cluster.ShardID = math.MaxUint32 - 2

// vouch begins a batch's records with the manifest's position, if that has moved.
func (l *logWriter) vouch(body []byte) []byte {
	position := l.store.catalog.position.Load()
	if position == l.vouched {
		return body
	}
	l.vouched = position
	return appendRecord(body, &disk.LogRecord{Shard: manifestShard, Life: position})
}

// checkManifest takes those records out of a log, and reports whether one is beyond the manifest.
// An earlier release moves it to a random position at each start, and then far from any of them.
func checkManifest(log []disk.LogRecord, position uint64) (rest []disk.LogRecord, forgot bool) {
	rest = slices.DeleteFunc(log, func(r disk.LogRecord) bool {
		if ahead := r.Life - position; r.Shard == manifestShard && ahead != 0 && ahead <= math.MaxUint32 {
			forgot = true
		}
		return r.Shard == manifestShard
	})
	return rest, forgot
}
