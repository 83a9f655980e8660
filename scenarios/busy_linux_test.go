package scenarios

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/lab/report"
)

// These fill 8 processors, so they run alone. Their limits are counts, and not times.
func TestBusyCell(t *testing.T) {
	const processors = 8
	long(t)
	if runtime.NumCPU() < processors {
		t.Skipf("a busy cell needs %d processors, and this machine has %d", processors, runtime.NumCPU())
	}
	// An open bug excuses only the limit that it breaks.
	for _, run := range []struct{ name, breaks, openBug string }{
		{name: "cell-storm.yaml"},
		{name: "cell-overload.yaml", breaks: "Client errors", openBug: "in a saturated cell some writes outlast their hold (journal/bugs/unknown-under-overload.md)"},
	} {
		t.Run(run.name, func(t *testing.T) {
			dir := workDir(t)
			keepThreadTo(t, processors)
			out, err := exec.Command(binary, "sim", "run", filepath.Join("counted", run.name), "--dir", dir).CombinedOutput()
			if err == nil {
				return
			}
			path := filepath.Join(dir, "report.json")
			seconds, _ := exec.Command(binary, "sim", "seconds", path).CombinedOutput()
			if t.Logf("%v\n%s\n%s", err, out, seconds); slices.Equal(brokenLimits(t, path), []string{run.breaks}) {
				t.Skip("expected to fail: " + run.openBug)
			}
			t.Fail()
		})
	}
}

func brokenLimits(t *testing.T, path string) (names []string) {
	r, err := report.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range r.Verdicts {
		if !v.Held {
			names = append(names, v.Name)
		}
	}
	return names
}

// keepThreadTo leaves some processors to the test's thread, and so to the programs that it starts.
// The thread is never unlocked, so it ends with the test.
func keepThreadTo(t *testing.T, processors int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; set.Count() > processors; cpu++ {
		set.Clear(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		t.Fatal(err)
	}
}
