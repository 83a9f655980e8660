package traffic

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// lane is a shard's reads or its writes. A parked shard fails only the writes.
type lane struct {
	shard cluster.ShardID
	reads bool
}

// stalls has the time at which each failing lane's first failed request fell due.
type stalls map[lane]time.Duration

// observe takes requests as they end, and returns the stall that each shows.
func (s stalls) observe(l lane, due, ended time.Duration, failed bool) Stall {
	since, failing := s[l]
	switch {
	case !failed:
		delete(s, l)
	case failing && since < due:
		due = since
	default:
		s[l] = due
	}
	return Stall{Shard: l.shard, At: due, Length: ended - due}
}
