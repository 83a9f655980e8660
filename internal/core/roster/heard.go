package roster

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// HeardAfter returns how long ago each machine sent its last frame, of those that have sent one after a time.
func (r *Roster) HeardAfter(t time.Duration) map[cluster.NodeID]time.Duration {
	ago := map[cluster.NodeID]time.Duration{}
	for _, p := range r.peers {
		if p.heard > t {
			ago[p.ID] = r.now - p.heard
		}
	}
	return ago
}
