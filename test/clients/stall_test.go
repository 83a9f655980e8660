package clients

import (
	"os"
	"os/exec"
	"testing"
)

func TestWorkersOutlastAStallAndTheirGateway(t *testing.T) {
	story := exec.CommandContext(t.Context(), "python", "../faults/workers_go_on.py")
	story.Env, story.Stdout, story.Stderr = append(os.Environ(), "SPOTKV="+build(t)), t.Output(), t.Output()
	if *onValkey {
		story.Env = append(story.Env, "CONTROL=1")
	}
	check(t, story.Run())
}
