package membership

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Prefer returns the configuration with a member first. No quorum depends on the order: it only says which voters are prompt.
func Prefer(c *cluster.Config, id cluster.ReplicaID) (next cluster.Config, ok bool) {
	at := slices.IndexFunc(c.Members, func(m cluster.Member) bool { return m.ID == id })
	if at <= 0 {
		return next, false
	}
	next = c.Next()
	next.Members[0] = c.Members[at]
	copy(next.Members[1:], c.Members[:at])
	return next, true
}
