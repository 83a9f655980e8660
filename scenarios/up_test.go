package scenarios

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/driver/mark"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const patience = 90 * time.Second

// simulation is a run of `spotkv sim up`.
type simulation struct {
	*testing.T
	dir     string
	process *exec.Cmd
	client  *redis.Client
}

func up(t *testing.T, dir string, flags ...string) *simulation {
	cmd := exec.Command(binary, append([]string{"sim", "up", "--dir", dir, "--port", "0", "--nodes", "7", "--shards", "16"}, flags...)...)
	stdout, err := cmd.StdoutPipe()
	if cmd.Stderr = cmd.Stdout; err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	})
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		t.Log(lines.Text())
		if words := strings.Fields(lines.Text()); strings.HasPrefix(lines.Text(), "ready") {
			// A second try could apply an INCR twice. The timeout outlasts the gateway's holds.
			client := redis.NewClient(&redis.Options{Addr: words[len(words)-1], ClientName: "impatient", MaxRetries: -1, ReadTimeout: 5 * time.Second})
			t.Cleanup(func() { client.Close() })
			return &simulation{t, dir, cmd, client}
		}
	}
	t.Fatal("it never got ready")
	return nil
}

func (s *simulation) do(args ...string) []byte {
	s.Helper()
	out, err := exec.Command(binary, append(append([]string{"sim"}, args...), "--dir", s.dir)...).CombinedOutput()
	if err != nil {
		s.Fatalf("sim %s: %v\n%s", args, err, out)
	}
	return out
}

func query[T any](s *simulation, args ...string) (answer T) {
	s.Helper()
	if err := json.Unmarshal(s.do(append(args, "--json")...), &answer); err != nil {
		s.Fatal(err)
	}
	return answer
}

func (s *simulation) machines(keep func(provider.Machine) bool) []provider.Machine {
	return slices.DeleteFunc(query[[]provider.Machine](s, "machines"), func(m provider.Machine) bool { return !keep(m) })
}

func (s *simulation) expect(id string, state provider.State) {
	s.Helper()
	if found := s.machines(func(m provider.Machine) bool { return m.ID == id }); len(found) != 1 || found[0].State != state {
		s.Fatalf("%s should be %s: %+v", id, state, found)
	}
}

func (s *simulation) until(what string, done func() bool) {
	s.Helper()
	for start := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > patience {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

// shop adds an item to one of some carts, and counts it.
func (s *simulation) shop(n int) {
	s.Helper()
	if err := s.client.HSet(s.Context(), fmt.Sprint("cart:", n%50), n, "tea").Err(); err != nil {
		s.Fatal(err)
	}
	if got, err := s.client.Incr(s.Context(), "items").Result(); err != nil || got != int64(n+1) {
		s.Fatalf("item %d was counted as %d: %v", n+1, got, err)
	}
}

func (s *simulation) checkCarts(items int) {
	s.Helper()
	for n := range items {
		if got, err := s.client.HGet(s.Context(), fmt.Sprint("cart:", n%50), fmt.Sprint(n)).Result(); got != "tea" {
			s.Fatalf("item %d is %q: %v", n, got, err)
		}
	}
}

// stop ends the simulation with a signal, and checks that it takes its processes along.
func (s *simulation) stop(signal syscall.Signal) {
	running := s.machines(func(m provider.Machine) bool { return m.PID != 0 })
	if err := s.process.Process.Signal(signal); err != nil {
		s.Fatal(err)
	}
	if err := s.process.Wait(); err != nil && signal != syscall.SIGKILL {
		s.Fatal(err)
	}
	s.until("every process has ended", func() bool {
		return !slices.ContainsFunc(running, func(m provider.Machine) bool { return syscall.Kill(m.PID, 0) == nil })
	})
	s.until("no mark is left", func() bool { return !slices.ContainsFunc(running, hasMark) })
}

// hasMark reports whether a node has left something in its machine's memory, where it names its directory.
func hasMark(m provider.Machine) bool {
	paths, _ := filepath.Glob(mark.Shared + "/spotkv-*/*")
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		header := codec.NewReader(content)
		return string(header.Bytes()) == m.Data
	})
}

func TestRedisClientWorksThroughAWaveAndAResume(t *testing.T) {
	// This directory is too deep to name a socket in directly.
	dir := filepath.Join(workDir(t), strings.Repeat("deep/", 20))
	s := up(t, dir, "--link-mbit", "100", "--replace-after", "1s")
	items := 0
	shopUntil := func(what string, done func() bool) {
		s.until(what, func() bool {
			s.shop(items)
			items++
			return done()
		})
	}
	shopUntil("the carts are filled", func() bool { return items == 50 })
	s.do("reclaim", "--pool", "pool-1", "--notice", "4s")
	s.expect("spot-1", provider.Doomed)
	shopUntil("replacements are up", func() bool {
		return len(s.machines(func(m provider.Machine) bool { return m.Pool == "pool-1" && m.State == provider.Up })) == 2
	})
	s.expect("spot-7", provider.Gone)
	shopUntil("every shard is healthy", func() bool { return provider.Healthy(query[*admin.Status](s, "status")) })
	if at := query[admin.Location](s, "locate", "--key", "items"); len(at.Voters) != 5 || slices.Contains(at.Voters, "spot-1") {
		t.Errorf("the counter is at %+v", at)
	}
	s.checkCarts(items)

	s.stop(syscall.SIGTERM)
	s = up(t, dir)
	s.expect("spot-1", provider.Gone)
	s.shop(items)
	s.checkCarts(items + 1)
	s.stop(syscall.SIGKILL)
}

func TestCommandsOnPlainLoopback(t *testing.T) {
	s := up(t, workDir(t), "--no-namespaces")
	for i, step := range []struct {
		verb  string
		state provider.State
	}{{"pause", provider.Paused}, {"resume", provider.Up}, {"crash", provider.Down}, {"restart", provider.Up}} {
		s.do(step.verb, "--machine", "spot-2")
		s.expect("spot-2", step.state)
		s.shop(i)
	}
	third := s.machines(func(m provider.Machine) bool { return m.ID == "spot-3" })[0]
	if s.do("crash", "--machine", third.ID); runtime.GOOS == "linux" && !hasMark(third) {
		t.Error("a crash of the process lost its mark")
	}
	if s.do("power-off", "--machine", third.ID); hasMark(third) {
		t.Error("a mark outlived the power")
	}
	s.do("restart", "--machine", third.ID)
	s.do("slow", "--machine", third.ID, "--cpu", "0.05")
	if slow := s.machines(func(m provider.Machine) bool { return m.Slow != nil }); len(slow) != 1 || slow[0].Slow.CPU != 0.05 {
		t.Errorf("the slow machines are %+v", slow)
	}
	s.do("restart", "--machine", "gateway-1")
	s.checkCarts(4)
	for want, args := range map[string][]string{
		"needs network namespaces": {"cut", "--machine", "spot-2"},
		"--slow-disk spot-2":       {"slow", "--machine", "spot-2", "--disk-pause", "100ms"},
		"there is no machine":      {"crash", "--machine", "spot-99"},
		"no machine is in a pool":  {"reclaim", "--pool", "typo", "--notice", "0s"},
		"at least five pools":      {"up", "--port", "0", "--pools", "4"},
		"another simulation":       {"up", "--port", "0"},
	} {
		out, err := exec.Command(binary, append(append([]string{"sim"}, args...), "--dir", s.dir)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("sim %s: %v: %s", args, err, out)
		}
	}
}
