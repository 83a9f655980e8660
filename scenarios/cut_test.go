package scenarios

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// transfers moves money between accounts of all shards, so that they always sum to zero.
type transfers struct {
	*simulation
	accounts []string
	paid     atomic.Int64
	stop     func()
}

func (s *simulation) startTransfers() *transfers {
	b := &transfers{simulation: s}
	for i := range 64 {
		b.accounts = append(b.accounts, fmt.Sprint("account:", i))
	}
	ctx, cancel := context.WithCancel(s.Context())
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				amount := 1 + rand.Int64N(1_000_000)
				if _, err := s.client.TxPipelined(ctx, func(p redis.Pipeliner) error {
					p.DecrBy(ctx, b.accounts[rand.IntN(len(b.accounts))], amount)
					p.IncrBy(ctx, b.accounts[rand.IntN(len(b.accounts))], amount)
					return nil
				}); err == nil {
					b.paid.Add(1)
				}
			}
		})
	}
	b.stop = func() { cancel(); clients.Wait() }
	s.Cleanup(b.stop)
	b.awaitMore()
	return b
}

func (b *transfers) awaitMore() {
	before := b.paid.Load()
	b.until("transfers flow", func() bool { return b.paid.Load() > before+500 })
}

// checkRestored restores a backup into a new cluster, whose accounts must sum to zero.
func (b *transfers) checkRestored(t *testing.T, place string) {
	b.stop()
	b.simulation.stop(syscall.SIGTERM)
	to := up(t, workDir(t), "--no-namespaces")
	to.ends(to.operate("restore", "--from", place), 0, "Restored")
	values, err := to.client.MGet(t.Context(), b.accounts...).Result()
	to.must(err)
	sum := 0
	for i, value := range values {
		balance, err := strconv.Atoi(fmt.Sprint(value))
		if sum += balance; err != nil {
			t.Errorf("%s is %v", b.accounts[i], value)
		}
	}
	if sum != 0 {
		t.Errorf("the accounts sum to %d: %v", sum, values)
	}
}

func (s *simulation) interruptBackup(place string) {
	backup := s.operate("backup", "--to", place, "--rate-mb", "0.5", "--parallel", "1")
	s.must(backup.Start())
	s.until("the backup is under way", func() bool { return len(shardFiles(place)) > 2 })
	s.must(backup.Process.Signal(os.Interrupt))
	s.ends(backup, 1, "No backup was made")
}

func startedAgain(place string) bool {
	abandoned, _ := filepath.Glob(filepath.Join(place, "progress-*"))
	return len(abandoned) > 0
}

// One backup is interrupted, a second runs meanwhile, and the first is resumed long after its cut.
func TestResumedBackupHasWholeTransactions(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces"), t.TempDir()
	s.stock()
	b := s.startTransfers()
	s.interruptBackup(place)
	s.ends(s.operate("backup", "--to", t.TempDir()), 0, "Backed up")
	s.do("reclaim", "--machine", "spot-1", "--notice", "0s")
	b.awaitMore()
	s.ends(s.operate("backup", "--to", place, "--resume"), 0, "Backed up")
	if startedAgain(place) {
		t.Error("it started from the beginning")
	}
	b.checkRestored(t, place)
}

// Replicas keep snapshots for the four latest backups only.
func TestBackupThatHasLostItsCutStartsAgain(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces"), t.TempDir()
	s.stock()
	b := s.startTransfers()
	s.interruptBackup(place)
	b.awaitMore()
	for range 4 {
		s.interruptBackup(t.TempDir())
	}
	s.ends(s.operate("backup", "--to", place, "--resume"), 0, "Backed up")
	if !startedAgain(place) {
		t.Error("it did not start from the beginning")
	}
	b.checkRestored(t, place)
}

// Some shards stop with transactions prepared. They hear of the cut only when they return.
func TestBackupCompletedAfterAnOutageHasWholeTransactions(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces", "--nodes", "12"), filepath.Join(t.TempDir(), "backup")
	b := s.startTransfers()
	var location struct{ Voters []string }
	s.must(json.Unmarshal(s.do("locate", "--key", b.accounts[0], "--json"), &location))
	for _, id := range location.Voters[:3] {
		s.do("pause", "--machine", id)
	}
	s.ends(s.operate("backup", "--to", place, "--patience", "1s", "--parallel", "16"), 1, "the backup is partial")
	for _, id := range location.Voters[:3] {
		s.do("resume", "--machine", id)
	}
	b.awaitMore()
	s.ends(s.operate("backup", "--to", place, "--resume"), 0, "Backed up")
	b.checkRestored(t, place)
}

// A parked shard cannot be told of a cut.
func TestBackupOfParkedShardsHasWholeTransactions(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces"), t.TempDir()
	b := s.startTransfers()
	for _, m := range s.machines(func(m provider.Machine) bool { return m.Role == provider.Spot || m.Pool == "zone-c-on-demand" }) {
		s.do("reclaim", "--machine", m.ID, "--notice", "12s")
	}
	s.until("every shard is parked", func() bool { return query[*admin.Status](s, "status").Shards.Parked == allShards })
	s.ends(s.operate("backup", "--to", place), 0, "Backed up")
	b.checkRestored(t, place)
}
