// Package upgrade runs this build and a later one in one cluster, as real processes.
package upgrade

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
	"github.com/spotkv/spotkv/internal/lab/traffic"
	"github.com/spotkv/spotkv/test/overlay"
)

var upgrade = flag.Bool("upgrade", false, "build a later release, and upgrade a cluster to it")

const (
	nodes, shards = 6, 24
	// Process i listens on firstPort+i. The two gateways follow the nodes.
	firstPort              = 7760
	oldGateway, newGateway = nodes, nodes + 1
	patience               = 2 * time.Minute
	// mixedFor is several times what the cluster's format takes to rise.
	mixedFor = 12 * time.Second
)

type fleet struct {
	*testing.T
	dir, host string
	processes map[int]*exec.Cmd
}

func (f *fleet) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) addr(i int) string { return fmt.Sprint(f.host, ":", firstPort+i) }
func name(i int) string            { return fmt.Sprint("process-", i) }

func (f *fleet) build(release string, flags ...string) {
	args := append(append([]string{"build"}, flags...), "-o", filepath.Join(f.dir, release), "../../cmd/spotkv")
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		f.Fatalf("build %s: %v\n%s", release, err, out)
	}
}

func (f *fleet) command(ctx context.Context, release string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(f.dir, release), append(args, "--seed", f.addr(0)+","+f.addr(1))...)
	cmd.Dir, cmd.Env = f.dir, []string{}
	return cmd
}

// operate runs an operator's command, of the old release.
func (f *fleet) operate(args ...string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), patience)
	defer cancel()
	out, err := f.command(ctx, "old", args...).CombinedOutput()
	if err != nil {
		f.Fatalf("spotkv %v: %v\n%s", args, err, out)
	}
}

func (f *fleet) start(i int, release string) {
	args := []string{"node", "--dir", name(i), "--name", name(i), "--pool", fmt.Sprint("pool-", i), "--zone", fmt.Sprint("zone-", i%3), "--memory-mb", "64"}
	if i >= nodes {
		args = []string{"gateway"}
	}
	cmd := f.command(f.Context(), release, append(args, "--listen", f.addr(i))...)
	log, err := os.OpenFile(filepath.Join(f.dir, name(i)+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	f.check(err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	f.check(cmd.Start())
	f.processes[i] = cmd
}

func (f *fleet) stop(i int) {
	f.Helper()
	if err := errors.Join(f.processes[i].Process.Signal(syscall.SIGUSR1), f.processes[i].Wait()); err != nil {
		f.Fatalf("%s: %v\n%s", name(i), err, f.log(i))
	}
}

// restart does what docs/operations.md says.
func (f *fleet) restart(i int, release string) {
	f.Helper()
	f.stop(i)
	f.start(i, release)
	f.operate("wait", "--machine", name(i), "--steady", "1s")
}

func (f *fleet) log(i int) string {
	text, err := os.ReadFile(filepath.Join(f.dir, name(i)+".log"))
	f.check(err)
	return string(text)
}

func (f *fleet) awaitLog(i int, text string) {
	f.Helper()
	for start := time.Now(); !strings.Contains(f.log(i), text); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			f.Fatalf("%s never logged %q:\n%s", name(i), text, f.log(i))
		}
	}
}

// load sends checked traffic through both gateways until the function that it returns is called.
func (f *fleet) load() (finish func() *traffic.Result) {
	generator, err := traffic.New(traffic.Config{
		Workload: traffic.Workload{Rate: 400}, Gateways: []string{f.addr(oldGateway), f.addr(newGateway)},
		Spec: cluster.Spec{Shards: shards, Cells: 1}, DataBytes: 2e6, Seed: 1,
	})
	f.check(err)
	f.check(generator.Preload(f.Context()))
	ctx, stop := context.WithCancel(f.Context())
	ended := make(chan error, 1)
	go func() { ended <- generator.Run(ctx, time.Now()) }()
	return func() *traffic.Result {
		stop()
		f.check(<-ended)
		result, err := generator.Finish(f.Context())
		f.check(err)
		return result
	}
}

func TestUpgradeNodeByNode(t *testing.T) {
	if !*upgrade {
		t.Skip("needs -upgrade")
	}
	f := &fleet{T: t, dir: t.TempDir(), host: network.PickLoopback().String(), processes: map[int]*exec.Cmd{}}
	t.Cleanup(func() { // the test's context has killed them
		for _, process := range f.processes {
			_ = process.Wait()
		}
	})
	f.build("old")
	f.build("new", "-overlay", overlay.Write(t, later))
	for i := range newGateway {
		f.start(i, "old")
	}
	f.start(newGateway, "new")
	f.operate("init", "--shards", fmt.Sprint(shards), "--machines", fmt.Sprint(nodes))
	f.operate("wait", "--steady", "1s")
	f.awaitLog(oldGateway, "gateway ready")
	f.awaitLog(newGateway, "gateway ready")
	finish := f.load()

	for i := range nodes - 1 {
		f.restart(i, "new")
	}
	time.Sleep(mixedFor)
	f.restart(0, "old") // there is still a way back
	f.restart(0, "new")
	for i := range nodes {
		if strings.Contains(f.log(i), laterItem) {
			t.Fatalf("%s applied the later format while a node could not read it", name(i))
		}
	}
	f.restart(nodes-1, "new")
	for i := range nodes {
		f.awaitLog(i, laterItem)
	}

	// Now there is none. The old release must say so, and leave the data for the new one.
	f.stop(2)
	f.start(2, "old")
	f.awaitLog(2, "run a newer release")
	if f.processes[2].Wait() == nil {
		t.Error("the old release exited as if all were well")
	}
	f.start(2, "new")
	f.operate("wait", "--machine", name(2))

	r := finish()
	t.Logf("%d operations checked, %d keys read back; the longest stall was %+v", r.Checked, r.ReadBack, r.Stall)
	if r.ErrorCount()+r.Violations+r.Lost+r.Unread+r.Inconclusive > 0 || r.Checked == 0 || r.ReadBack == 0 {
		t.Errorf("errors %v %v; %d keys violated, %d lost, %d unread, %d inconclusive: %+v", r.Errors, r.ErrorSamples, r.Violations, r.Lost, r.Unread, r.Inconclusive, r.Findings)
	}
	for i := range nodes {
		if log := f.log(i); strings.Contains(log, "set the data aside") || strings.Contains(log, "panic") {
			t.Errorf("%s:\n%s", name(i), log)
		}
	}
}
