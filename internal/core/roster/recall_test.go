package roster

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The machine's connections broke in its pause, so no earlier ping is answered at its end.
func TestAMachineThatHasPausedDoesNotWaitBehindALostPool(t *testing.T) {
	const paused = cluster.NodeID(4)
	m := newMesh()
	m.run(20*time.Second, m.kill(slices.Concat(pool(1), pool(2))...))
	m.run(time.Second, m.kill(paused))
	m.wantVerdicts(t)
	delete(m.dead, paused)
	m.run(1500*ms, nil)
	m.wantVerdicts(t)
}
