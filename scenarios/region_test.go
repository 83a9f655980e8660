package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func newRegion(t *testing.T, flags ...string) *fedCluster {
	c := &fedCluster{simulation: up(t, workDir(t), append([]string{"--no-namespaces", "--nodes", "6"}, flags...)...)}
	c.place = filepath.Join(t.TempDir(), "place")
	return c
}

func (c *fedCluster) follow(source *fedCluster, flags ...string) *exec.Cmd {
	return c.operate(append([]string{"import", "--follow", source.place}, flags...)...)
}

// awaitSame waits until the cluster has a write that the source takes now, and all before it.
func (c *fedCluster) awaitSame(source *fedCluster) {
	mark := fmt.Sprint(time.Now().UnixNano())
	source.shipped()
	source.insist("set", "latest", mark)
	c.until("the follower has caught up", func() bool { return c.getStale("latest").Val() == mark })
}

// getStale reads a key of a cluster that follows.
func (c *fedCluster) getStale(key string) *redis.StringCmd {
	commands := c.client.Pipeline()
	commands.ReadOnly(c.Context())
	get := commands.Get(c.Context(), key)
	commands.ReadWrite(c.Context())
	_, _ = commands.Exec(c.Context()) // whose error the GET has too
	return get
}

// contents returns all that a backup has, but for what expires at once, and for the gateways' own tokens.
func (c *fedCluster) contents(flags ...string) feedtest.Contents {
	dir := filepath.Join(c.TempDir(), "backup")
	c.ends(c.operate(append([]string{"backup", "--to", dir}, flags...)...), 0, "Backed up")
	m, err := backup.ReadManifest(c.Context(), backup.Dir(dir), backup.Options{})
	c.must(err)
	all, err := c.loadBase(m, backup.Dir(dir)).Contents()
	c.must(err)
	maps.DeleteFunc(all, func(name feedtest.Name, _ feedtest.Value) bool {
		return strings.HasPrefix(name.Name, "session:") || command.IsGatewaysToken(name.Kind, []byte(name.Name))
	})
	return all
}

// checkSame backs the cluster up with some flags.
func (c *fedCluster) checkSame(source *fedCluster, flags ...string) {
	c.Helper()
	got, want := c.contents(flags...), source.contents()
	differences := got.Differences(want, 1000)
	if differences != nil || len(got) != len(want) {
		c.Fatalf("the clusters have %d and %d keys, with %d differences:\n%s", len(got), len(want), len(differences), strings.Join(differences[:min(len(differences), 5)], "\n"))
	}
}

func (c *fedCluster) checkOwnTotals(when string) {
	c.checkTotals(when, func(name, key string) (n int64) {
		c.until(key+" is read", func() bool {
			var err error
			n, err = c.client.Do(c.Context(), name, key).Int64()
			return err == nil || err.Error() == "redis: nil"
		})
		return n
	})
}

func (c *fedCluster) checkShut() {
	c.Helper()
	c.until("a write is refused", func() bool {
		err := c.client.Set(c.Context(), "marker", "too late", 0).Err()
		if err == nil {
			c.Fatal("the cluster has taken a write")
		}
		return strings.HasPrefix(err.Error(), "READONLY")
	})
}

func TestARegionIsCutOverAndBack(t *testing.T) {
	long(t)
	t.Parallel()
	a, b := newRegion(t, "--shards", "6"), newRegion(t, "--shards", "4")
	for job := range fedJobs {
		a.must(a.client.RPush(t.Context(), "queue:0", fmt.Sprint(job, strings.Repeat(".", 300))).Err())
	}
	a.insist("script", "load", "return 7")
	stop := a.load()
	shipper := a.ship()
	a.baseAfter(1)
	a.ends(a.follow(a), 1, "own feed")
	follower := b.background(b.follow(a))
	b.awaitSame(a)
	b.checkShut()
	b.ends(b.follow(a, "--cut-over"), 1, "has not ended its feed")

	t.Log("a planned cut-over under load, whose follower has just died")
	a.must(follower.Process.Kill())
	a.insist("once", "paid", "incr", "payments")
	a.ends(a.operate("backup", "--to", a.place, "--cut-over"), 0, "the feed has ended with all")
	a.ends(shipper, 0, "the feed has ended with all")
	a.checkShut()
	for range 2 {
		b.ends(b.follow(a, "--cut-over"), 0, "has every write that the source has acknowledged")
	}
	stop()
	b.checkSame(a)
	b.ends(b.follow(a), 0, "has been cut over")
	if n, err := b.client.Do(t.Context(), "once", "paid", "incr", "payments").Int(); n != 1 {
		t.Errorf("a repeat with its token got %d, %v", n, err)
	}

	t.Log("the first cluster follows the second, over its old keys")
	b.insist("del", "payments")
	stop = b.load()
	shipper = b.ship()
	b.baseAfter(1)
	follower = a.background(a.follow(b))
	a.awaitSame(b)
	if err := a.getStale("payments").Err(); !errors.Is(err, redis.Nil) {
		t.Errorf("a key that the base lacks gives %v", err)
	}

	t.Log("an unplanned cut-over, while the source's shipper is away")
	b.must(shipper.Process.Kill())
	_ = shipper.Wait()
	b.insist("set", "unshipped", "order")
	a.ends(a.follow(b, "--cut-over", "--accept-data-loss"), 0, "Later ones may be lost")
	a.ends(follower, 0, "has been cut over")
	a.checkOwnTotals("after the cut-over")
	a.insist("set", "marker", "open again")
	b.ends(b.ship(), 0, "A second region has taken over")
	b.checkShut()
	stop()
	lost := exec.CommandContext(t.Context(), binary, "changes", "--from", filepath.Join(b.place, "lost"), "--since", "start", "--match", "unshipped")
	lost.Stdout = new(bytes.Buffer)
	b.ends(lost, 0, `"after":"order"`)
	b.ends(b.follow(a), 1, "may be older than the cluster's keys")
	a.ends(a.ship(), 1, "has moved on since")
	a.insist("set", "marker", "still open")
}
