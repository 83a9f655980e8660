package roster

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Machine 2 sends all along, but for a second hears nothing from machine 1, whose pings thin out meanwhile.
func TestNoVerdictRestsOnPingsFromBeforeALinkHealed(t *testing.T) {
	m := newMesh()
	watcher := m.rosters[0]
	listen := func(d time.Duration) {
		for end := m.now + d; m.now < end; m.run(10*ms, nil) {
			if watcher.Heard(2).Silent() {
				t.Fatalf("it is silent at %v", m.now)
			}
		}
	}
	m.slow(func(from, to cluster.NodeID) bool { return from == 1 && to == 2 }, 0)
	for !watcher.Get(2).Probed() {
		watcher.Check(2)
		m.run(ms, nil)
	}
	listen(1200 * ms)
	m.slow(func(_, _ cluster.NodeID) bool { return false }, 0)
	listen(time.Second)
}
