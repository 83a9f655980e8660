// Package scenarios tests the built program on the simulated provider.
package scenarios

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "spotkv-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "spotkv")
	if out, err := exec.Command("go", "build", "-o", binary, "../cmd/spotkv").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build spotkv: %v\n%s", err, out))
	}
	m.Run()
}

// long leaves a test out of a plain `go test`. CI runs it.
func long(t *testing.T) {
	if os.Getenv("SPOTKV_SCENARIOS") != "1" {
		t.Skip("this one is long: set SPOTKV_SCENARIOS=1")
	}
}

// workDir returns a directory that is kept if the test fails.
func workDir(t *testing.T) string {
	// Go reuses a test's result until something that it read changes, and it
	// does not know that these tests depend on the whole program.
	for _, source := range []string{"../cmd", "../internal"} {
		_ = filepath.WalkDir(source, func(string, fs.DirEntry, error) error { return nil })
	}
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
	long(t)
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
