package roster

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The machine's last round trips were as long as everyone's. They must not put its verdict off once the others' are short.
func TestADeathJustAsCongestionEndsIsFoundSoon(t *testing.T) {
	m := newMesh()
	for delay := 10 * ms; delay <= 400*ms; delay += 30 * ms {
		m.slow(func(_, _ cluster.NodeID) bool { return true }, delay)
		m.run(400*ms, everyone())
	}
	m.run(2*time.Second, everyone())
	m.wantVerdicts(t)
	m.kill(20)
	m.slow(func(_, _ cluster.NodeID) bool { return false }, 0)
	m.run(1900*ms, everyone())
	m.wantVerdicts(t)
}
