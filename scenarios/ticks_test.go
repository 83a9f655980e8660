package scenarios

import (
	"os"
	"os/exec"
	"testing"
)

// A node that wakes from a stall answers many polls in one step, and corrects its time among them.
func TestAnswersAreRightInACellThatTicksAndStalls(t *testing.T) {
	long(t)
	t.Parallel()
	run := exec.Command(binary, "sim", "run", "testdata/ticks.yaml", "--dir", workDir(t))
	run.Env = append(os.Environ(), "SPOTKV_TICK=always")
	if out, err := run.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
