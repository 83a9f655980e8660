package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// The accounts sum to zero, and the queues have fedJobs between them.
const fedAccounts, fedQueues, fedJobs = 24, 4, 40

// fedCluster is a simulation whose changes are shipped to a directory.
type fedCluster struct {
	*simulation
	place string
	// transfers counts the acknowledged transfers of money.
	transfers atomic.Int64
}

// background starts a command, which ends with the test at the latest.
func (s *simulation) background(cmd *exec.Cmd) *exec.Cmd {
	s.must(cmd.Start())
	s.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		s.Log(cmd.Stdout)
	})
	return cmd
}

func (c *fedCluster) ship() *exec.Cmd {
	return c.background(c.operate("backup", "--to", c.place, "--follow", "--every", "4s"))
}

// shipped waits until the feed has every write that has been acknowledged, and returns its last header.
func (c *fedCluster) shipped() (last *feed.Header) {
	now := cluster.Millis(time.Now().UnixMilli())
	c.until("the feed has caught up", func() bool {
		last, _ = feed.Last(c.Context(), backup.Dir(c.place))
		return last != nil && last.Through >= now
	})
	return last
}

// baseAfter waits for a base that began after a segment.
func (c *fedCluster) baseAfter(segment uint64) (m *backup.Manifest, folder backup.Storage) {
	c.until("there is a new base", func() bool {
		m, folder, _ = backup.NewestBase(c.Context(), backup.Dir(c.place), backup.Options{})
		return m != nil && m.Segment >= segment
	})
	return m, folder
}

// load sends transfers, moves of jobs, ordered pipelines, tokens and keys that expire, until it is stopped. Failures are expected.
func (c *fedCluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	for client := range 6 {
		clients.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				c.request(rand.Perm(fedAccounts), fmt.Sprint(client, ":", n))
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return func() { cancel(); clients.Wait() }
}

func (c *fedCluster) request(pair []int, name string) {
	ctx := c.Context()
	switch rand.IntN(6) {
	case 0:
		_, err := c.client.TxPipelined(ctx, func(p redis.Pipeliner) error {
			p.DecrBy(ctx, fmt.Sprint("account:", pair[0]), int64(pair[2]))
			p.IncrBy(ctx, fmt.Sprint("account:", pair[1]), int64(pair[2]))
			return nil
		})
		if err == nil {
			c.transfers.Add(1)
		}
	case 1:
		c.client.LMove(ctx, fmt.Sprint("queue:", pair[0]%fedQueues), fmt.Sprint("queue:", pair[1]%fedQueues), "left", "right")
	case 2:
		_, _ = c.client.Pipelined(ctx, func(p redis.Pipeliner) error {
			for _, i := range pair[:1+pair[0]%8] {
				p.HSet(ctx, fmt.Sprint("cart:", i), fmt.Sprint("item", pair[1]), strings.Repeat(name, 20))
				p.Get(ctx, fmt.Sprint("account:", i))
			}
			return nil
		})
	case 3:
		c.client.Do(ctx, "once", "token-"+name, "incr", fmt.Sprint("orders:", pair[0]))
	case 4:
		c.client.Set(ctx, "session:"+name, name, time.Duration(1+pair[0])*20*time.Millisecond)
	default:
		c.client.XAdd(ctx, &redis.XAddArgs{Stream: fmt.Sprint("log:", pair[0]%2), MaxLen: 100, Values: []string{"by", strings.Repeat(name, 10)}})
	}
}

func (c *fedCluster) loadBase(m *backup.Manifest, folder backup.Storage) *feedtest.Mirror {
	mirror := feedtest.NewMirror()
	c.must(backup.EachEntry(c.Context(), folder, m, 0, backup.Options{}, func(e command.Entry) error { return mirror.Add(&e) }, func(int) error { return nil }))
	return mirror
}

// rebuild replays the feed on a base, and requires what a later backup has. It returns at how many moments it has checked the totals.
func (c *fedCluster) rebuild(m *backup.Manifest, folder backup.Storage, totals bool) (moments int) {
	c.until("the sessions have expired and been swept", func() bool {
		time.Sleep(time.Second)
		last := c.shipped()
		final, finalFolder := c.baseAfter(last.Number)
		mirror := c.loadBase(m, folder)
		moments = c.replay(mirror, m, c.shipped().Number, totals)
		got, err := mirror.Contents()
		want, wantErr := c.loadBase(final, finalFolder).Contents()
		c.must(errors.Join(err, wantErr))
		swept := func(name feedtest.Name, _ feedtest.Value) bool { return strings.HasPrefix(name.Name, "session:") }
		sessions := len(got)
		maps.DeleteFunc(got, swept)
		maps.DeleteFunc(want, swept)
		if differences := got.Differences(want, 1000); differences != nil {
			c.Fatalf("the base %s and the feed give %d differences:\n%s", folder, len(differences), strings.Join(differences[:min(len(differences), 5)], "\n"))
		}
		return sessions == len(got)
	})
	return moments
}

func (c *fedCluster) replay(mirror *feedtest.Mirror, base *backup.Manifest, upTo uint64, totals bool) (moments int) {
	// Until the base's last shard was copied, its shards are of different moments.
	settled := false
	for chain := feed.At(backup.Dir(c.place), base.Segment+1); chain.Next() <= upTo; {
		segment, err := chain.Read(c.Context(), cluster.AllHashes)
		c.must(err)
		if segment.Gaps != nil {
			c.Fatalf("segment %d has gaps: %v", segment.Number, segment.Gaps)
		}
		for _, step := range segment.Steps {
			for i := range step {
				c.must(step[i].EachRecord(func(r *change.Record) error {
					if base.Has(&step[i], r.Hash) {
						return nil
					}
					return mirror.Apply(r)
				}))
			}
			if totals && settled && len(step) > 1 {
				c.checkTotals(fmt.Sprint("within segment ", segment.Number), func(name, key string) int64 {
					reply, _ := command.Reply(mirror.Read(name, key))
					n, _ := strconv.ParseInt(string(reply.Text), 10, 64)
					return n + reply.Int
				})
				moments++
			}
		}
		settled = int64(segment.Through) > base.Finished.UnixMilli()
	}
	return moments
}

// checkTotals takes a function that runs a command with a number for its reply.
func (c *fedCluster) checkTotals(when string, number func(name, key string) int64) {
	var money, jobs int64
	for i := range fedAccounts {
		money += number("get", fmt.Sprint("account:", i))
	}
	for i := range fedQueues {
		jobs += number("llen", fmt.Sprint("queue:", i))
	}
	if money != 0 || jobs != fedJobs {
		c.Fatalf("%s the accounts sum to %d, and there are %d jobs", when, money, jobs)
	}
}

// restoreMoney spoils the accounts and the queues, and gets them back as they were at a time.
func (c *fedCluster) restoreMoney(at time.Time) {
	for i := range fedAccounts {
		c.insist("del", fmt.Sprint("account:", i), fmt.Sprint("queue:", i))
	}
	c.ends(c.operate("restore", "--from", c.place, "--until", at.Format(time.RFC3339Nano), "--existing", "keep"), 0, "requests since that backup")
	c.checkTotals("after the restore", func(name, key string) int64 {
		n, _ := c.client.Do(c.Context(), name, key).Int64()
		return n
	})
}

// insist repeats a write that may be repeated.
func (c *fedCluster) insist(args ...any) {
	c.until(fmt.Sprint(args[0], " works"), func() bool { return c.client.Do(c.Context(), args...).Err() == nil })
}

func (c *fedCluster) shards() int { return query[admin.Status](c.simulation, "status").Shards.Total }

func (c *fedCluster) awaitHealth() {
	c.until("every shard is healthy", func() bool {
		n := query[admin.Status](c.simulation, "status").Shards
		return n.Healthy == n.Total
	})
}

// loseMajority takes three voters of a key's shard at once, and recovers.
func (c *fedCluster) loseMajority(key string) {
	voters := query[struct{ Voters []string }](c.simulation, "locate", "--key", key).Voters
	lost := c.machines(func(m provider.Machine) bool { return m.Role == provider.Spot && slices.Contains(voters, m.ID) })[:3]
	args := []string{"recover", "--lost-are-off", "--accept-data-loss", "--all-silent"}
	for _, m := range lost {
		c.must(syscall.Kill(m.PID, syscall.SIGSTOP))
	}
	for _, m := range lost {
		c.do("reclaim", "--machine", m.ID, "--notice", "0s")
	}
	c.until("the recovery is done", func() bool {
		cmd := c.operate(args...)
		err := cmd.Run()
		c.Log(cmd.Stdout)
		return err == nil && c.client.Get(c.Context(), key).Err() == nil
	})
}

// addCell returns once a new cell has some of the shards.
func (c *fedCluster) addCell() {
	c.Log("a cell is added")
	c.ends(c.operate("growth", "on", "--cell-machines", "6", "--split-mb", "1"), 0, "")
	pools := map[string]bool{}
	for _, m := range c.machines(func(m provider.Machine) bool { return m.Role == provider.Spot }) {
		pools[m.Pool] = true
	}
	for pool := range pools {
		c.do("add", "--pool", pool, "--count", "4")
	}
	c.until("the new cell has a shard", func() bool {
		cells := query[admin.Status](c.simulation, "status").Cells
		return len(cells) > 1 && cells[1].Shards.Total > 0
	})
}

func (c *fedCluster) changes(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.Context(), binary, append([]string{"changes", "--from", c.place, "--until", "now", "--match", "marker"}, args...)...)
	cmd.Stdout = new(bytes.Buffer)
	cmd.Stderr = cmd.Stdout
	return cmd
}

func TestTheFeedThroughSplitsWavesAndRecoveries(t *testing.T) {
	long(t)
	t.Parallel()
	c := &fedCluster{simulation: up(t, workDir(t), "--no-namespaces", "--shards", "6", "--split-mb", "1", "--allow-flush", "--replace-after", "1s")}
	c.place = filepath.Join(t.TempDir(), "place")
	second := newRegion(t, "--shards", "3", "--split-mb", "2")
	for job := range fedJobs {
		c.must(c.client.RPush(t.Context(), "queue:0", fmt.Sprint(job, strings.Repeat(".", 300))).Err())
	}
	c.insist("set", "marker", "before the feed")
	shipper := c.ship()
	first, firstFolder := c.baseAfter(1)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	c.ends(c.changes("--since", "start", "--checkpoint", checkpoint), 0, "before the feed")
	second.background(second.follow(c))
	stop := c.load()

	t.Log("shards split while the only shipper is dead")
	c.must(shipper.Process.Kill())
	for i := range 900 {
		c.insist("set", fmt.Sprint("ballast:", i), strings.Repeat(fmt.Sprint(i%10), 10_000))
	}
	c.until("shards have split", func() bool { return c.shards() > 8 })

	t.Log("a wave comes while two shippers pause in turn")
	shippers := []*exec.Cmd{c.ship(), c.ship()}
	c.do("reclaim", "--pool", c.machines(func(m provider.Machine) bool { return m.Role == provider.Spot })[0].Pool, "--notice", "3s")
	for _, paused := range shippers {
		c.shipped()
		c.must(paused.Process.Signal(syscall.SIGSTOP))
		c.shipped()
		c.must(paused.Process.Signal(syscall.SIGCONT))
	}
	busy, busyFolder := c.baseAfter(c.shipped().Number)

	if os.Getenv("SPOTKV_FEED_CELL") == "1" { // which takes 24 more processes
		c.addCell()
	}

	t.Log("a database is flushed, and old carts are restored")
	c.shipped()
	underLoad := time.Now()
	c.insist("copy", "queue:0", "copied", "db", 1, "replace")
	c.insist("copy", "ballast:1", "copied too", "db", 1, "replace")
	other := redis.NewClient(&redis.Options{Addr: c.client.Options().Addr, DB: 1})
	defer other.Close()
	c.until("the flush works", func() bool { return other.FlushDB(t.Context()).Err() == nil })
	c.ends(c.operate("restore", "--from", busyFolder.String(), "--existing", "overwrite", "--match", "cart:*"), 0, "Restored")
	// Most transfers are between two shards, and so are moments.
	for n := int64(100); n <= 1500; n += 100 {
		c.until("there are more transfers", func() bool { return c.transfers.Load() >= n })
	}
	stop()
	moments := c.rebuild(first, firstFolder, true)
	c.rebuild(busy, busyFolder, true)
	t.Logf("the totals hold at %d moments", moments)
	if moments < 1000 {
		t.Error("those are too few")
	}

	t.Log("a moment under load is restored")
	c.restoreMoney(underLoad)
	second.awaitSame(c)
	second.checkSame(c, "--accept-data-loss") // since it follows

	t.Log("a recovery makes a gap, and a base makes up for it")
	c.awaitHealth()
	c.insist("set", "marker", "before the gap")
	c.shipped()
	c.loseMajority("marker")
	c.shipped()
	c.insist("set", "marker", "after the gap")
	stop = c.load()
	healing, healingFolder := c.baseAfter(c.shipped().Number)
	c.shipped()
	stop()
	c.rebuild(healing, healingFolder, false) // a recovery may lose part of a transaction
	failing := c.changes("--checkpoint", checkpoint)
	c.ends(failing, 1, "the feed has a gap")
	if out := fmt.Sprint(failing.Stdout); !strings.Contains(out, `"before the gap"`) || strings.Contains(out, `"after the gap"`) {
		t.Error("it should have printed just the lines before the gap")
	}
	c.ends(c.changes("--checkpoint", checkpoint, "--skip-gaps"), 0, `"op":"gap"`)
	c.ends(c.operate("status"), 0, "The last gap is in segment")

	second.awaitSame(c)
	second.checkSame(c, "--accept-data-loss") // since it follows

	t.Log("pruning leaves the feed to a new shipper, and not to an old reader")
	for _, shipper := range shippers {
		c.must(shipper.Process.Kill())
	}
	c.must(os.WriteFile(checkpoint, []byte(strings.Replace(readFile(c.simulation, checkpoint), `"segment":`, `"segment":2,"since_ms":`, 1)), 0o600))
	prune := exec.Command(binary, "prune", "--in", c.place, "--keep", "1")
	prune.Stdout = new(bytes.Buffer)
	c.ends(prune, 0, "")
	c.ship()
	c.shipped()
	if first, err := feed.First(t.Context(), backup.Dir(c.place)); err != nil || first > 2 {
		c.ends(c.changes("--checkpoint", checkpoint), 1, "has been pruned")
	}
	c.ends(c.changes("--since", "start"), 0, "after the gap")
}

func readFile(s *simulation, path string) string {
	text, err := os.ReadFile(path)
	s.must(err)
	return string(text)
}
