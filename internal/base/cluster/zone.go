package cluster

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// CompareInZone orders the voters that a shard has in one zone. Equals go in the order of the configuration, which
// routes keep and the planner steers, so sort stably. The first is the zone's prompt voter, unless the leader is there:
// it gets each write at once, and is polled first. The others are lazy, and an anchor comes last.
func CompareInZone(a, b *Machine) int {
	return cmp.Or(cmp.Compare(codec.Flag(b.Prompt()), codec.Flag(a.Prompt())), cmp.Compare(codec.Flag(a.OnDemand), codec.Flag(b.OnDemand)))
}
