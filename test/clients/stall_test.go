package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestWorkersOutlastAStallAndTheirGateway(t *testing.T) {
	story := exec.CommandContext(t.Context(), "python", "../faults/workers/workers_go_on.py")
	sharedModules, err := filepath.Abs("../faults")
	check(t, err)
	modules := sharedModules + string(os.PathListSeparator) + os.Getenv("PYTHONPATH")
	story.Env = append(os.Environ(), "SPOTKV="+build(t), "PYTHONPATH="+modules)
	story.Stdout, story.Stderr = t.Output(), t.Output()
	if *onValkey {
		story.Env = append(story.Env, "CONTROL=1")
	}
	check(t, story.Run())
}
