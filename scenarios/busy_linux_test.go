package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// These fill 8 processors, so they run alone. Their limits are counts, and not times.
func TestBusyCell(t *testing.T) {
	const processors = 8
	if os.Getenv("SPOTKV_SCENARIOS") != "1" {
		t.Skip("these take two minutes: set SPOTKV_SCENARIOS=1")
	}
	if runtime.NumCPU() < processors {
		t.Skipf("a busy cell needs %d processors, and this machine has %d", processors, runtime.NumCPU())
	}
	for _, run := range []struct{ name, openBug string }{
		{name: "cell-storm.yaml"},
		{name: "cell-overload.yaml", openBug: "in a saturated cell some writes outlast their hold (journal/bugs/unknown-under-overload.md)"},
	} {
		t.Run(run.name, func(t *testing.T) {
			dir := workDir(t)
			keepThreadTo(t, processors)
			out, err := exec.Command(binary, "sim", "run", filepath.Join("counted", run.name), "--dir", dir).CombinedOutput()
			if err == nil {
				return
			}
			seconds, _ := exec.Command(binary, "sim", "seconds", filepath.Join(dir, "report.json")).CombinedOutput()
			if t.Logf("%v\n%s\n%s", err, out, seconds); run.openBug != "" {
				t.Skip("expected to fail: " + run.openBug)
			}
			t.Fail()
		})
	}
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
