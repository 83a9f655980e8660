package scenarios

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/report"
)

const threeBoxes = `
fleet:
  pools:
    - {name: a, zone: zone-a, nodes: 2}
    - {name: b, zone: zone-b, nodes: 1}
    - {name: c, zone: zone-c, nodes: 1}
    - {name: d, zone: zone-a, nodes: 1}
    - {name: e, zone: zone-b, nodes: 1}
    - {name: f, zone: zone-c, nodes: 1}
  gateways_in_all: 2
data: {replicas_per_node: 10, mb_per_node: 1}
traffic: {rate: 100, pipeline: 1, transactions: 0}
duration: 4s
heal_within: 6s
events:
  - {at: 1s, do: reclaim, pool: a, notice: 2s}
limits: {majority_kept: true}
`

// Loopback addresses stand for the boxes. The second has no gateway.
func TestThreeBoxesPlayOneScenario(t *testing.T) {
	if os.Getenv("SPOTKV_SCENARIOS") != "1" || runtime.GOOS != "linux" {
		t.Skip("this keeps to a timetable of 45 s, on Linux: set SPOTKV_SCENARIOS=1")
	}
	t.Parallel()
	dir := workDir(t)
	run := func(command string) (string, error) {
		cmd := exec.Command(binary, strings.Fields(command)...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	mustRun := func(command string) {
		if out, err := run(command); err != nil {
			t.Errorf("%s: %v\n%s", command, err, out)
		}
	}
	if err := os.WriteFile(filepath.Join(dir, "s.yaml"), []byte(threeBoxes), 0o600); err != nil {
		t.Fatal(err)
	}
	mustRun("secret secret")
	shared := fmt.Sprintf("sim run s.yaml --no-namespaces --boxes 127.%[1]d.0.2,127.%[1]d.0.3,127.%[1]d.0.4 --seed 1 --secret-file secret --linger 5s --start %d",
		1+rand.IntN(254), time.Now().Add(30*time.Second).Unix())
	var boxes sync.WaitGroup
	for box := range 3 {
		boxes.Go(func() { mustRun(fmt.Sprintf("%s --box %d --dir box%[2]d", shared, box)) })
	}
	boxes.Wait()
	if out, err := run("sim merge box0/part.json.gz --report r.json"); err == nil {
		t.Errorf("one box's part passed for the whole run:\n%s", out)
	}
	mustRun("sim merge box1/part.json.gz box2/part.json.gz box0/part.json.gz --report r.json")
	r, err := report.Load(filepath.Join(dir, "r.json"))
	if err != nil {
		t.Fatal(err)
	}
	if last := r.Samples[len(r.Samples)-1].Machines; r.Shaped || last["gone"] != 2 || last["up"] != 10 || r.Headline.Operations < 800 {
		t.Errorf("the run ended with machines %v:\n%s", last, r.Text())
	}
}
