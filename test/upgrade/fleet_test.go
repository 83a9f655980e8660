package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

const (
	shards = 24
	// Process i listens on firstPort+i, and serves HTTP on firstHTTPPort+i. The gateways follow the nodes.
	firstPort, firstHTTPPort = 7760, 7800
	oldGateway, newGateway   = 20, 21
	patience                 = 2 * time.Minute
)

// release names one of a fleet's programs.
type release string

const tooOld, older, newer release = "too-old", "old", "new"

// fleet is real processes on one loopback address. Nodes 0 and 1 are the seeds.
type fleet struct {
	*testing.T
	dir, host string
	// processes has those that run.
	processes map[int]*exec.Cmd
	releases  map[int]release
	// olderIsReleased means that it is not built from this tree.
	olderIsReleased bool
}

func newFleet(t *testing.T) *fleet {
	if !*upgrade {
		t.Skip("needs -upgrade")
	}
	f := &fleet{T: t, dir: t.TempDir(), host: network.PickLoopback().String(), processes: map[int]*exec.Cmd{}, releases: map[int]release{}}
	t.Cleanup(func() { // the test's context has killed them
		for _, process := range f.processes {
			_ = process.Wait()
		}
		for i := 0; t.Failed() && i <= newGateway; i++ {
			if log, err := os.ReadFile(f.logPath(i)); err == nil {
				t.Logf("the log of %s ends:\n%s", name(i), log[max(len(log)-3000, 0):])
			}
		}
	})
	return f
}

func (f *fleet) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) addr(i int) string     { return fmt.Sprint(f.host, ":", firstPort+i) }
func (f *fleet) httpAddr(i int) string { return fmt.Sprint(f.host, ":", firstHTTPPort+i) }
func (f *fleet) logPath(i int) string  { return filepath.Join(f.dir, name(i)+".log") }
func name(i int) string                { return fmt.Sprint("process-", i) }

// nodes lists those that run.
func (f *fleet) nodes() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.processes)), func(i int) bool { return i >= oldGateway })
}

// build compiles the tree in a directory.
func (f *fleet) build(r release, tree string, flags ...string) {
	f.Helper()
	args := slices.Concat([]string{"build", "-C", tree, "-o", filepath.Join(f.dir, string(r))}, flags, []string{"./cmd/spotkv"})
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		f.Fatalf("build the %s release: %v\n%s", r, err, out)
	}
}

func (f *fleet) command(ctx context.Context, r release, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(f.dir, string(r)), append(args, "--seed", f.addr(0)+","+f.addr(1))...)
	cmd.Dir, cmd.Env = f.dir, []string{}
	return cmd
}

// operate runs an operator's command.
func (f *fleet) operate(r release, args ...string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), patience)
	defer cancel()
	if out, err := f.command(ctx, r, args...).CombinedOutput(); err != nil {
		f.Fatalf("spotkv %v of the %s release: %v\n%s", args, r, err, out)
	}
}

// poolOf gives each node a pool of its own, but for 4 and 5.
func poolOf(i int) int {
	if i == 5 {
		return 4
	}
	return i
}

// zoneOf keeps five pools in three zones, as nodes 6 to 9 take over from 4, 3, 6 and 7.
func zoneOf(i int) int { return [...]int{0, 1, 2, 0, 1, 1, 1, 0, 1, 0}[i] }

func (f *fleet) start(i int, r release) {
	args := []string{"gateway"}
	if i < oldGateway {
		args = []string{"node", "--dir", name(i), "--name", name(i), "--memory-mb", "64",
			"--pool", fmt.Sprint("pool-", poolOf(i)), "--zone", fmt.Sprint("zone-", zoneOf(i))}
	}
	cmd := f.command(f.Context(), r, append(args, "--listen", f.addr(i), "--http", f.httpAddr(i))...)
	log, err := os.OpenFile(f.logPath(i), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	f.check(err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	f.check(cmd.Start())
	f.processes[i], f.releases[i] = cmd, r
}

// join starts a node, and waits for it as docs/operations.md says.
func (f *fleet) join(i int, r release) {
	f.Helper()
	f.start(i, r)
	f.operate(older, "wait", "--machine", name(i), "--steady", "1s")
}

// wait returns how a process ended.
func (f *fleet) wait(i int) error {
	defer delete(f.processes, i)
	return f.processes[i].Wait()
}

func (f *fleet) stop(i int) {
	f.Helper()
	f.check(errors.Join(f.processes[i].Process.Signal(syscall.SIGUSR1), f.wait(i)))
}

func (f *fleet) restart(i int, r release) {
	f.Helper()
	f.stop(i)
	f.join(i, r)
}

// reclaim gives a pool notice, and does something meanwhile. Every replica must get out in time.
func (f *fleet) reclaim(pool int, meanwhile func()) {
	f.Helper()
	began := time.Now()
	doomed := slices.DeleteFunc(f.nodes(), func(i int) bool { return poolOf(i) != pool })
	for _, i := range doomed {
		f.check(f.processes[i].Process.Signal(syscall.SIGTERM))
	}
	meanwhile()
	for _, i := range doomed {
		f.check(f.wait(i))
		// A released node stops a moment after it is empty, even if it is then sent a copy that was ordered before its notice.
		log := f.log(i)
		if f.olderIsReleased && f.releases[i] == older && time.Since(began) < 30*time.Second && strings.Contains(log[strings.LastIndex(log, "terminating;"):], "dropped the last replica") {
			continue
		}
		if lastWords := regexp.MustCompile(`emptied=\w+`).FindAllString(f.log(i), -1); lastWords[len(lastWords)-1] != "emptied=true" {
			f.Fatalf("%s still had replicas at its deadline", name(i))
		}
	}
	f.operate(older, "wait", "--steady", "1s")
}

func (f *fleet) log(i int) string {
	text, err := os.ReadFile(f.logPath(i))
	f.check(err)
	return string(text)
}

func (f *fleet) until(what string, happened func() bool) {
	f.Helper()
	for start := time.Now(); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			f.Fatal("it never happened that", what)
		}
	}
}

func (f *fleet) awaitLog(i int, pattern string) {
	f.Helper()
	f.until(fmt.Sprintf("%s logged %q", name(i), pattern), func() bool { return regexp.MustCompile(pattern).MatchString(f.log(i)) })
}

// format returns the cluster's format, as a node sees it.
func (f *fleet) format(i int) cluster.Format {
	f.Helper()
	response, err := http.Get("http://" + f.httpAddr(i) + "/metrics")
	f.check(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	f.check(err)
	found := regexp.MustCompile(`(?m)^spotkv_node_format (\d+)$`).FindSubmatch(metrics)
	if found == nil {
		f.Fatalf("%s shows no format", name(i))
	}
	format, err := strconv.Atoi(string(found[1]))
	f.check(err)
	return cluster.Format(format)
}

func (f *fleet) awaitFormat(want cluster.Format) {
	f.Helper()
	for _, i := range f.nodes() {
		f.until(fmt.Sprint("the format rose to ", want), func() bool { return f.format(i) == want })
	}
}

// tableFiles lists a node's files of tables.
func (f *fleet) tableFiles(i int) []string {
	files, err := filepath.Glob(filepath.Join(f.dir, name(i), "replicas", "tables", "*"))
	f.check(err)
	return files
}

// load sends checked traffic through both gateways until the function that it returns is called.
func (f *fleet) load() (finish func() *traffic.Result) {
	generator, err := traffic.New(traffic.Config{
		Workload: traffic.Workload{Rate: 400}, Gateways: []string{f.addr(oldGateway), f.addr(newGateway)},
		Spec: cluster.Spec{Shards: shards, Cells: 1}, DataBytes: 6e6, Seed: 1,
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
