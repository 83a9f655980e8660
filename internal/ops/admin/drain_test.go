package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// With a wrong address or a hung disk, a machine is in its cell and does not answer the command.
func TestAMachineThatDoesNotAnswerIsDrainedThroughOthers(t *testing.T) {
	f := newFleet(t, cluster.Spec{ID: 1, Shards: 1, Cells: 1}, 3)
	f.change(func() { f.replicas = 0 })
	if err := f.Drain(t.Context(), []string{"m3"}, nil); err != nil {
		t.Error(err)
	}
}
