package scenarios

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/spotkv/spotkv/internal/lab/report"
)

// The program is its own other build, so its own commands found the cluster and give the status.
func TestAnotherBuildPlaysOnUnevenHosts(t *testing.T) {
	long(t)
	dir := workDir(t)
	out, err := exec.Command(binary, "sim", "run", "testdata/weather.yaml", "--dir", dir, "--servers", binary).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	r, err := report.Load(filepath.Join(dir, "report.json"))
	if err != nil {
		t.Fatal(err)
	}
	if nodes := 10; len(r.Stopped) != nodes || r.Stopped.Mean() == 0 {
		t.Errorf("the %d nodes were stopped for %v of their time\n%s", nodes, r.Stopped, out)
	}
}
