package scenarios

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
)

const (
	// The ballast makes a paced backup last long enough to be disturbed.
	ballastKeys = 400
	writers     = 16
	// counting adds a key and counts it in one step, so a consistent copy has keys 1 to n exactly.
	counting = `local n = redis.call('incr', KEYS[1]); redis.call('set', KEYS[1] .. n, n); return n`
)

var farFuture = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

func (s *simulation) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// operate returns an operator's command, aimed at the on-demand machines.
func (s *simulation) operate(args ...string) *exec.Cmd {
	for _, m := range s.machines(func(m provider.Machine) bool { return m.Role == provider.OnDemand }) {
		args = append(args, "--seed", m.Addr)
	}
	cmd := exec.CommandContext(s.Context(), binary, append(args, "--secret-file", filepath.Join(s.dir, "cluster.secret"))...)
	cmd.Stdout = new(bytes.Buffer)
	cmd.Stderr = cmd.Stdout
	return cmd
}

// ends waits for a command, starting it if need be, and checks its exit code and output.
func (s *simulation) ends(cmd *exec.Cmd, code int, text string) {
	s.Helper()
	if cmd.Process == nil {
		s.must(cmd.Start())
	}
	_ = cmd.Wait()
	out := fmt.Sprint(cmd.Stdout)
	if s.Log(out); cmd.ProcessState.ExitCode() != code || !strings.Contains(out, text) {
		s.Fatalf("%s: %v, want exit code %d and %q", cmd.Args[1], cmd.ProcessState, code, text)
	}
}

func ballast(i int) (key, value string) {
	return fmt.Sprint("ballast:", i), strings.Repeat(fmt.Sprintf("%09d ", i), 1000)
}

func catalogue() map[string]string {
	fields := map[string]string{}
	for i := range 5000 {
		fields[fmt.Sprint("item", i)] = fmt.Sprint(i)
	}
	return fields
}

func (s *simulation) stock() {
	ctx := s.Context()
	_, err := s.client.Pipelined(ctx, func(p redis.Pipeliner) error {
		for i := range ballastKeys {
			key, value := ballast(i)
			p.SetArgs(ctx, key, value, redis.SetArgs{ExpireAt: farFuture})
		}
		p.HSet(ctx, "catalogue", catalogue())
		p.ScriptLoad(ctx, counting)
		return nil
	})
	s.must(err)
}

func (s *simulation) checkStock() {
	ctx := s.Context()
	for i := range ballastKeys {
		key, want := ballast(i)
		if got, err := s.client.Get(ctx, key).Result(); got != want {
			s.Fatalf("%s is %.20q: %v", key, got, err)
		}
		if at, err := s.client.Do(ctx, "pexpiretime", key).Int64(); at != farFuture.UnixMilli() {
			s.Fatalf("%s expires at %d: %v", key, at, err)
		}
	}
	if got, err := s.client.HGetAll(ctx, "catalogue").Result(); !maps.Equal(got, catalogue()) {
		s.Fatalf("the catalogue has %d fields: %v", len(got), err)
	}
	if found, err := redis.NewScript(counting).Exists(ctx, s.client).Result(); err != nil || !found[0] {
		s.Fatalf("the script is not loaded: %v", err)
	}
}

func counter(writer int) string { return fmt.Sprintf("{writer%d}", writer) }

func shardFiles(place string) []string {
	files, _ := filepath.Glob(filepath.Join(place, "*", "shard-*"))
	return files
}

func TestBackUpThroughReclamationsAndRestoreIntoAnotherShape(t *testing.T) {
	from, place := up(t, workDir(t), "--no-namespaces"), filepath.Join(t.TempDir(), "backup")
	from.stock()
	var acknowledged [writers]atomic.Int64
	var load sync.WaitGroup
	loading, stopLoad := context.WithCancel(t.Context())
	defer load.Wait()
	defer stopLoad()
	for w := range writers {
		load.Go(func() {
			for ; loading.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if n, err := from.client.Eval(loading, counting, []string{counter(w)}).Int64(); err == nil {
					acknowledged[w].Store(n)
				}
			}
		})
	}
	var promised [writers]int64
	for w := range writers {
		from.until("writes flow", func() bool { return acknowledged[w].Load() > 20 })
	}
	backup := from.operate("backup", "--to", place, "--rate-mb", "1", "--parallel", "4")
	for w := range writers {
		promised[w] = acknowledged[w].Load()
	}
	from.must(backup.Start())
	from.until("the backup is under way", func() bool { return len(shardFiles(place)) > 0 })
	// A paused machine sends no reset, like one that is reclaimed without notice.
	from.do("pause", "--machine", "spot-3")
	from.do("reclaim", "--machine", "spot-1", "--notice", "1s")
	from.ends(backup, 0, "Backed up")
	stopLoad()
	from.ends(from.operate("backup", "--to", place), 1, "already holds a backup")
	from.ends(from.operate("restore", "--from", place), 1, "the cluster is not empty")
	from.stop(syscall.SIGTERM)

	to := up(t, workDir(t), "--no-namespaces", "--nodes", "12", "--shards", "23", "--cells", "2")
	interrupted := to.operate("restore", "--from", place, "--rate-mb", "0.2")
	to.must(interrupted.Start())
	to.until("the restore is under way", func() bool { return to.client.DBSize(t.Context()).Val() > 0 })
	to.must(interrupted.Process.Kill())
	to.ends(interrupted, -1, "The backup has 16 shards")
	restore := to.operate("restore", "--from", place, "--rate-mb", "2")
	to.must(restore.Start())
	to.do("reclaim", "--machine", "spot-2", "--notice", "0s")
	to.ends(restore, 0, "Restored")

	to.checkStock()
	total := int64(ballastKeys + 1)
	for w := range writers {
		n, err := to.client.Get(t.Context(), counter(w)).Int64()
		if err != nil || n < promised[w] {
			t.Fatalf("writer %d had %d writes acknowledged, and %d were restored: %v", w, promised[w], n, err)
		}
		keys := make([]string, n)
		for i := range keys {
			keys[i] = fmt.Sprint(counter(w), i+1)
		}
		values, err := to.client.MGet(t.Context(), keys...).Result()
		to.must(err)
		for i, value := range values {
			if value != strconv.Itoa(i+1) {
				t.Fatalf("%s is %v, though the count is %d", keys[i], value, n)
			}
		}
		total += 1 + n
	}
	if keys := to.client.DBSize(t.Context()).Val(); keys != total {
		t.Errorf("%d keys were restored, and the counts add up to %d", keys, total)
	}

	to.ends(to.operate("restore", "--from", place, "--verify-only"), 0, "Every file is whole")
	to.must(os.Truncate(shardFiles(place)[5], 10))
	to.ends(to.operate("restore", "--from", place, "--verify-only"), 1, "shard-0000005.zst is cut short")
}

func TestBackUpToS3AndRestore(t *testing.T) {
	server, place := s3test.Start(t), "s3://"+s3test.Bucket+"/nightly"
	s := up(t, workDir(t), "--no-namespaces", "--allow-flush")
	s.stock()
	s.ends(s.operate("backup", "--to", place, "--s3-endpoint", server.Endpoint), 0, "401 keys, 1 scripts")
	s.must(s.client.FlushAll(t.Context()).Err())
	s.ends(s.operate("restore", "--from", place, "--s3-endpoint", server.Endpoint), 0, "Restored 401 keys")
	s.checkStock()
}

func TestUnfinishedBackupIsNoBackup(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces"), t.TempDir()
	s.stock()
	start := func(place string) *exec.Cmd {
		backup := s.operate("backup", "--to", place, "--rate-mb", "0.5", "--parallel", "1", "--patience", "1s")
		s.must(backup.Start())
		s.until("the backup is under way", func() bool { return len(shardFiles(place)) > 0 })
		return backup
	}
	interrupted := start(place)
	s.must(interrupted.Process.Signal(os.Interrupt))
	s.ends(interrupted, 1, "No backup was made")
	s.ends(s.operate("restore", "--from", place, "--verify-only"), 1, "never finished")
	s.ends(s.operate("backup", "--to", place), 0, "401 keys")
	s.ends(s.operate("restore", "--from", place, "--verify-only"), 0, "Every file is whole")

	orphaned := start(t.TempDir())
	s.stop(syscall.SIGTERM)
	s.ends(orphaned, 1, "gave up")
}

func TestBackUpInAnOutage(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces", "--nodes", "12"), filepath.Join(t.TempDir(), "backup")
	s.stock()
	var location struct{ Voters []string }
	s.must(json.Unmarshal(s.do("locate", "--key", "catalogue", "--json"), &location))
	for _, id := range location.Voters[:3] {
		s.do("pause", "--machine", id)
	}
	s.ends(s.operate("backup", "--to", place, "--patience", "1s", "--parallel", "16"), 1, "the backup is partial")
	s.ends(s.operate("restore", "--from", place, "--verify-only"), 1, "pass --partial")
	s.ends(s.operate("restore", "--from", place, "--verify-only", "--partial"), 1, "Every file is whole")
	for _, id := range location.Voters[:3] {
		s.do("resume", "--machine", id)
	}
	s.ends(s.operate("backup", "--to", place, "--resume"), 0, "401 keys, 1 scripts")
}
