// Package scenarios tests the built program on the simulated provider.
package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "spotkv-test-")
	if err == nil {
		defer os.RemoveAll(dir)
		binary = filepath.Join(dir, "spotkv")
		build := exec.Command("go", "build", "-o", binary, "../cmd/spotkv")
		build.Stderr = os.Stderr
		err = build.Run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build spotkv:", err)
		os.Exit(1)
	}
	m.Run()
}

// workDir returns a directory that is kept if the test fails.
func workDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "spotkv-sim-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and disks are in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

func TestSmallScenarios(t *testing.T) {
	if os.Getenv("SPOTKV_SCENARIOS") != "1" {
		t.Skip("these take about a quarter of an hour: set SPOTKV_SCENARIOS=1")
	}
	paths, _ := filepath.Glob("small/[a-z]*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			if out, err := exec.Command(binary, "sim", "run", path, "--dir", workDir(t)).CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}
