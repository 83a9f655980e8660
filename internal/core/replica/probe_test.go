package replica

import "testing"

func TestProbesOfTheDiskLeadToACheckpoint(t *testing.T) {
	n := newFollower5(t)
	for range n.Memory.Checkpoint / 32 {
		n.ProbeDisk(func() {})
	}
	if n.Flush(); !n.checkpoints.checkpointing {
		t.Error("the log only grows")
	}
}
