package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/core/replica/replication"
)

// floor is a leader's word on how far every voter that answers has the log. Only a leader knows who lags, but any
// follower may be the next. If that had trimmed two entries too many, the voter would need the whole shard again.
type floor struct {
	index uint64
	heard time.Duration
}

// lower returns the index after which a follower keeps the log, if it would otherwise keep it after another.
// The last append of a shard that has gone quiet is never followed by a higher floor, so the word lapses.
func (f floor) lower(keep uint64, now time.Duration) uint64 {
	if f.index == 0 || now-f.heard >= replication.SilenceBorne {
		return keep
	}
	return min(keep, f.index)
}
