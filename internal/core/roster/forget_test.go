package roster

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestANodeThatMayBeCutOffKeepsOnlySoManyOfTheGone(t *testing.T) {
	r := New(cluster.Machine{ID: 1}, nil, nil, time.Second)
	for id := range cluster.NodeID(2 * maxGone) {
		r.RestoreGone([]cluster.Machine{{ID: id + 2, Gone: true}})
	}
	r.Advance(2 * forgetAfter)
	if r.forget(); len(r.Peers()) != 1+maxGone || r.Clocks(false) != 1+maxGone {
		t.Errorf("it lists %d machines, and counts %d clocks", len(r.Peers()), r.Clocks(false))
	}
}
