package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// The child may have kept the member that its parent has removed, and may need its vote.
func TestAReplicaThatIsSetAsideBearsAChildThatVotes(t *testing.T) {
	for _, wasBlank := range []bool{false, true} {
		w := newStory(t)
		w.do("cluster", []string{"5", "5"})
		h := w.machine("2").host
		parent := h.Replica(0)
		parent.voice.beginDoubt(wasBlank)
		h.SetAside(wire.ReplicaName{Replica: parent.ID()})
		division, err := parent.serving.DivideNow()
		if err != nil {
			t.Fatal(err)
		}
		parent.state.Config.Depth++
		if child := halve(parent, parent.log.end(), division).Facts(); !child.Doubtful || child.Damaged != wasBlank {
			t.Errorf("blank before: %t. Its child is doubtful: %t, and blank: %t", wasBlank, child.Doubtful, child.Damaged)
		}
	}
}
