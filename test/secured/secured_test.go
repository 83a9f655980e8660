package secured

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

func TestSecuredCluster(t *testing.T) {
	c := startCluster(t)
	t.Run("strangers get nowhere", c.strangersGetNowhere)
	t.Run("alerts and dashboard name real metrics", c.metricsExist)
	t.Run("the password rotates", c.rotatePassword)
	t.Run("the status names hot and large keys", c.statusNamesHotspots)
	t.Run("bench and traffic use TLS", c.toolsUseTLS)
	t.Run("nothing waits for the log's reader", c.lostLogReaders)
	t.Run("rolling restart", c.rollingRestart)
	t.Run("the planner logged the restarts", c.restartsAreLogged)
	t.Run("logs are JSON without secrets", c.logsAreClean)
}

func (c *cluster) status(t *testing.T) (status admin.Status) {
	if err := json.Unmarshal([]byte(c.succeed(t, "status", "--json")), &status); err != nil {
		t.Fatal(err)
	}
	return status
}

func (c *cluster) strangersGetNowhere(t *testing.T) {
	ctx, user := t.Context(), c.redis(t, password, c.tls)
	if err := user.Set(ctx, "order", "paid", 0).Err(); err != nil {
		t.Fatal(err)
	}
	const wrongNode, bareNode = nodes + 1, nodes + 2
	c.start(t, wrongNode, "--secret-file=other-secret")
	c.start(t, bareNode, "--secret-file=")
	c.awaitReadiness(t, wrongNode, http.StatusServiceUnavailable)
	c.awaitReadiness(t, bareNode, http.StatusServiceUnavailable)

	var commands sync.WaitGroup
	for _, secret := range []string{"--secret-file=other-secret", "--secret-file="} {
		for i := range nodes {
			commands.Go(func() {
				out, err := c.run("drain", name(i), "--seed", c.addr(i), secret)
				if err == nil || !strings.Contains(out, "no answer") {
					t.Errorf("drain %s: %v: %s", secret, err, out)
				}
			})
		}
	}
	commands.Wait()
	machines := c.status(t).Machines
	for _, m := range machines {
		if len(machines) != nodes || m.Draining {
			t.Fatalf("a stranger joined or drained a machine: %+v", machines)
		}
	}
	for _, i := range []int{wrongNode, bareNode} {
		if code, body := c.get(i, "/status.json", httpPassword); code != http.StatusServiceUnavailable {
			t.Errorf("a node without the secret read the status: %d %s", code, body)
		}
	}

	for _, wrong := range []string{"", "wrong", httpPassword} {
		stranger := c.redis(t, wrong, c.tls)
		for _, args := range [][]any{{"GET", "order"}, {"DEL", "order"}, {"INFO"}, {"HOTSPOTS"}, {"EVAL", "return 1", 0}} {
			if err := stranger.Do(ctx, args...).Err(); err == nil || !regexp.MustCompile("NOAUTH|WRONGPASS").MatchString(err.Error()) {
				t.Errorf("%v with password %q: %v", args, wrong, err)
			}
		}
	}
	for range 3 {
		if c.redis(t, password, nil).Del(ctx, "order").Err() == nil {
			t.Error("a client without TLS was served")
		}
		if response, err := http.Get("http://" + c.httpAddr(nodes)); err == nil {
			response.Body.Close()
		}
	}
	for _, port := range []string{"clients", "http"} {
		trace := `"a TLS handshake failed","port":"` + port
		c.awaitLog(t, nodes, trace, 1)
		if n := c.logged(nodes, trace); n != 1 {
			t.Errorf("the %s port logged %d failed handshakes", port, n)
		}
	}
	if value, err := user.Get(ctx, "order").Result(); value != "paid" {
		t.Error(value, err)
	}

	for i := range nodes + 1 {
		for _, path := range []string{"/", "/status.json", "/metrics", "/metrics/cluster", "/debug/pprof/goroutine"} {
			for given, want := range map[string]int{"": 401, password: 401, httpPassword: 200} {
				if code, body := c.get(i, path, given); code != want {
					t.Errorf("%s%s with password %q: %d %.100s", name(i), path, given, code, body)
				}
			}
		}
	}
}

// backupMetrics returns those of a process that takes backups on a schedule, and ships changes.
func (c *cluster) backupMetrics(t *testing.T) string {
	const scheduler = nodes + 3
	backup := c.command(t.Context(), "backup", "--to", "backups", "--follow", "--every", "1h", "--http", c.httpAddr(scheduler),
		"--http-tls-cert", "cert", "--http-tls-key", "key")
	if err := backup.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = backup.Process.Signal(os.Interrupt)
		_ = backup.Wait()
		if out, err := c.command(t.Context(), "backup", "--unfollow").CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	}()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		code, body := c.get(scheduler, "/metrics", httpPassword)
		if code == http.StatusOK && !strings.Contains(body, "\nspotkv_backup_covered_timestamp_seconds 0\n") {
			return body
		}
		if time.Since(start) > patience {
			t.Fatalf("no backup has ended: %d %.200s", code, body)
		}
	}
}

func (c *cluster) metricsExist(t *testing.T) {
	_ = c.redis(t, password, c.tls).Do(t.Context(), "lastsave") // which spotkv lacks, and counts
	served := c.backupMetrics(t)
	for _, path := range []string{"/metrics", "/metrics/cluster"} {
		for _, i := range []int{0, nodes} {
			_, body := c.get(i, path, httpPassword)
			served += body
		}
	}
	if strings.Contains(served, "shard=") {
		t.Error("a metric has a label for each shard")
	}
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/monitoring.md"} {
		named := regexp.MustCompile(`spotkv_[a-z_]+`).FindAllString(string(must(os.ReadFile("../../"+file))), -1)
		if len(named) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, metric := range named {
			if strings.HasPrefix(metric, "spotkv_follow_") || strings.HasPrefix(metric, "spotkv_autoscaler_") {
				continue // a test in cmd/spotkv checks these
			}
			if !regexp.MustCompile(`\n(# TYPE )?` + metric + `[{ ]`).MatchString(served) {
				t.Errorf("%s names %s, which nothing serves", file, metric)
			}
		}
	}
	if !json.Valid(must(os.ReadFile("../../deploy/dashboard.json"))) {
		t.Error("the dashboard is not JSON")
	}
}

func (c *cluster) rollingRestart(t *testing.T) {
	before := c.status(t).Machines
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	client := c.redis(t, password, c.tls)
	for key := range 8 {
		writers.Go(func() {
			for want := int64(1); ; want++ {
				got, err := client.Incr(ctx, fmt.Sprint("counter:", key)).Result()
				if errors.Is(err, context.Canceled) {
					return
				} else if err != nil || got != want {
					t.Errorf("increment %d of counter %d: %d, %v", want, key, got, err)
					return
				}
			}
		})
	}
	for i := range nodes {
		if err := errors.Join(c.processes[i].Process.Signal(syscall.SIGUSR1), c.processes[i].Wait()); err != nil {
			t.Fatal(err)
		}
		if log := string(must(os.ReadFile(c.path(name(i) + ".log")))); !strings.Contains(log, `"msg":"stopping","emptied":false,"leaders":0`) {
			t.Errorf("%s did not keep its replicas and give up leadership:\n%s", name(i), log)
		}
		c.start(t, i)
		c.succeed(t, "wait", "--machine", name(i), "--steady", "1s")
	}
	after := c.status(t).Machines
	for i := range before {
		if len(after) != len(before) || after[i].ID != before[i].ID || after[i].Boot == before[i].Boot {
			t.Fatalf("the same nodes did not all come back: %+v, then %+v", before, after)
		}
	}
}

func (c *cluster) logsAreClean(t *testing.T) {
	secrets := []string{password, httpPassword, strings.TrimSpace(string(must(os.ReadFile(c.path("secret")))))}
	if want := fmt.Sprintf(`"node":"%v"`, c.status(t).Cells[0].Planner); !slices.ContainsFunc(must(filepath.Glob(c.path("*.log"))), func(path string) bool {
		return strings.Contains(string(must(os.ReadFile(path))), want)
	}) {
		t.Errorf("no log has %s", want)
	}
	for _, path := range must(filepath.Glob(c.path("*.log"))) {
		for line := range strings.Lines(string(must(os.ReadFile(path)))) {
			for _, secret := range secrets {
				if !json.Valid([]byte(line)) || strings.Contains(line, secret) {
					t.Fatalf("%s: %s", path, line)
				}
			}
		}
	}
}
