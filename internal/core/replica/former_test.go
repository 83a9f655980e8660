package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A child inherits the term on its parent's disk, though its own begin at the split's.
func TestALeaderListsItsRevivalOnceInAnyTerm(t *testing.T) {
	w := newStory(t)
	w.narrate("OK", "cluster 5 5", "send 1 SET k v")
	for _, m := range w.machines {
		r := m.host.Replica(0)
		m.host.Format, r.outset.unlisted, r.outset.term = cluster.Format7, true, 100
	}
	w.narrate("OK", "send 1 SET k v", "wait 300ms")
	for _, m := range w.machines {
		if c := m.host.Replica(0).Config(); len(c.Revivals) != 1 {
			t.Fatalf("version %d lists %d revivals", c.Version, len(c.Revivals))
		}
	}
}
