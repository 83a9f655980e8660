package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// backUpOrder returns a backup of a cluster in which one order has run.
func backUpOrder(t *testing.T, dir Dir) *Manifest { return backUpToken(t, dir, "order") }

func backUpToken(t *testing.T, dir Dir, token string) *Manifest {
	source := commandtest.NewCluster(1).Shard(0)
	source.Evaluate(cluster.Millis(time.Now().UnixMilli()), true, command.Body(command.Words("once", token, "incr", "n")))
	var entries []command.Entry
	exporter := command.Exporter{Emit: func(e *command.Entry) error { entries = append(entries, *e); return nil }}
	source.Rows.All(func(c rows.Change) bool { return exporter.Add(c.Key, c.Value) == nil })
	return writeEntries(t, dir, "b", entries)
}

func TestABackupWithTokensIsOfFormat3(t *testing.T) {
	dir := t.TempDir()
	backUpOrder(t, Dir(dir))
	if text, err := os.ReadFile(filepath.Join(dir, manifestName)); err != nil || !bytes.Contains(text, []byte(`"format": 3`)) {
		t.Errorf("an earlier release would take the backup for damaged: %.40s, %v", text, err)
	}
}

func TestAfterARestoreNoTokenVouchesForAChangeThatMayBeMissing(t *testing.T) {
	const inDoubt = string(command.ErrTokenInDoubt)
	dir := Dir(t.TempDir())
	m := backUpOrder(t, dir)
	for name, c := range map[string]struct {
		before        []string
		existing      Existing
		match         []string
		token, answer string
	}{
		"all into an empty cluster":    {nil, Refuse, nil, "order", "1"},
		"keep in an empty cluster":     {nil, Keep, nil, "order", "1"},
		"some keys":                    {nil, Refuse, []string{"*"}, "order", inDoubt},
		"an older value is kept":       {[]string{"set n 0"}, Keep, nil, "order", inDoubt},
		"a later order is kept":        {[]string{"once later incr n"}, Keep, nil, "later", "1"},
		"a later order is overwritten": {[]string{"set n 5", "once later incr n"}, Overwrite, nil, "later", inDoubt},
		"a later order was deleted":    {[]string{"set n 5", "once later incr n", "del n"}, Refuse, nil, "later", inDoubt},
	} {
		to, o := commandtest.NewCluster(7), testOptions
		send := func(line string) string { return answer(t, to, line) }
		for _, line := range c.before {
			send(line)
		}
		o.Match = c.match
		_, err := m.Restore(t.Context(), dir, to, c.existing, o)
		must(t, err)
		held := send("get n")
		if answer := send("once " + c.token + " incr n"); answer != c.answer || send("get n") != held {
			t.Errorf("%s: the repeat got %s, and the key went from %s to %s", name, answer, held, send("get n"))
		}
	}
}

func TestOverwritingReachesEveryTokenOfALargeShard(t *testing.T) {
	dir, to := Dir(t.TempDir()), commandtest.NewCluster(1)
	m := backUpOrder(t, dir)
	sendAll := func(want error) {
		for i := range 2500 {
			key := fmt.Sprint("k", i)
			if _, err := ask(t.Context(), to, cluster.AllHashes, true, command.Words("once", key, "incr", key)); !errors.Is(err, want) {
				t.Fatalf("%s got %v, want %v", key, err, want)
			}
		}
	}
	sendAll(nil)
	_, err := m.Restore(t.Context(), dir, to, Overwrite, testOptions)
	must(t, err)
	sendAll(command.ErrTokenInDoubt)
}

// answer sends a write on the key n, and returns its reply.
func answer(t *testing.T, c Cluster, line string) string {
	v, err := ask(t.Context(), c, cluster.Point(cluster.Hash([]byte("n"))), true, command.Words(strings.Fields(line)...))
	if err != nil {
		return err.Error()
	}
	return v.String()
}

// watched is a cluster as one job sees it. Each call first goes to a function, whose error keeps it from the cluster.
func watched(c Cluster, before func(body string) error) Cluster {
	front := commandtest.NewCluster(int(c.Spec().Shards))
	front.Intercept = func(sent router.Call, _ func() router.Result) router.Result {
		if err := before(string(sent.Body)); err != nil {
			return router.Result{Err: err}
		}
		done := make(chan router.Result, 1)
		sent.Done = func(r router.Result) { done <- r }
		c.Submit(sent)
		return <-done
	}
	return front
}

var justN = []command.Entry{{Kind: command.StringEntry, Name: []byte("n"), Values: command.Words("0")}}

// Before each of a job's requests an order runs, and the job may be killed at any. So each time, every earlier order is sent again.
func TestAtNoMomentOfAJobDoesATokenVouchForAChangeThatIsGone(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run := jobOf(justN)
		for existing, order := range map[Existing]string{Overwrite: "set n 1", Keep: "del n"} {
			to, orders, undone := commandtest.NewCluster(1), 0, 0
			write(t, to, "set", "other", "1")
			var mu sync.Mutex // for a renewal
			must(t, run(t.Context(), watched(to, func(string) error {
				mu.Lock()
				defer mu.Unlock()
				if string(do(t, to, "get", "n").Text) == "0" {
					undone = orders
				}
				for i := range undone {
					if got := answer(t, to, fmt.Sprint("once o", i, " ", order)); got != string(command.ErrTokenInDoubt) {
						t.Errorf("%s: order %d is undone, and its repeat got %s", existing, i, got)
					}
				}
				answer(t, to, fmt.Sprint("once o", orders, " ", order))
				orders++
				return nil
			}), existing, Options{}))
			if first := answer(t, to, "once after incr n"); undone == 0 || answer(t, to, "once after incr n") != first {
				t.Errorf("%s: %d orders were undone, and a later one should keep its reply", existing, undone)
			}
		}
	})
}

func TestABackupsTokenGetsItsReplyOnlyWithItsKey(t *testing.T) {
	dir := Dir(t.TempDir())
	m := backUpOrder(t, dir)
	for _, meanwhile := range []string{"get n", "set n 0 nx"} {
		for killedAt, finished := 1, false; !finished; killedAt++ {
			to := commandtest.NewCluster(1)
			var calls atomic.Int64
			_, err := m.Restore(t.Context(), dir, watched(to, func(string) error {
				if calls.Add(1) >= int64(killedAt) {
					return errors.ErrUnsupported
				}
				return nil
			}), Refuse, Options{})
			finished = err == nil
			restored := answer(t, to, "exists n") == "1"
			answer(t, to, meanwhile)
			_, err = m.Restore(t.Context(), dir, to, Keep, Options{})
			must(t, err)
			got, held := answer(t, to, "once order incr n"), answer(t, to, "incrby n 0")
			if doubted := got == string(command.ErrTokenInDoubt); (held != "1" && !doubted) || (held == "1" && !restored && got != "1") {
				t.Errorf("killed at call %d, before %q: the repeat got %s, and the key has %s", killedAt, meanwhile, got, held)
			}
		}
	}
}

func TestAJobThatOutsleepsItsLeaseDoubtsTheTokensOfThatTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, to := Dir(t.TempDir()), commandtest.NewCluster(3)
		var asleep, slept atomic.Bool
		_, err := writeEntries(t, dir, "b", justN).Restore(t.Context(), dir, watched(to, func(body string) error {
			if asleep.Load() {
				return errors.ErrUnsupported
			} else if strings.Contains(body, "_restore") && !slept.Swap(true) {
				asleep.Store(true)
				defer asleep.Store(false)
				time.Sleep(command.DoubtTerm)
				if first, again := answer(t, to, "once o incr n"), answer(t, to, "once o incr n"); again != first {
					t.Errorf("the doubt has outlasted its term: %s", again)
				}
			}
			return nil
		}), Overwrite, Options{})
		must(t, err)
		if got := answer(t, to, "once o incr n"); got != string(command.ErrTokenInDoubt) || answer(t, to, "incrby n 0") != "0" {
			t.Errorf("the repeat got %s", got)
		}
	})
}

// A gateway repeats a worker's write under a hidden token, at any moment of a restore.
func TestNoJobTakesAWorkersReply(t *testing.T) {
	hidden := func(name any) command.Args { return command.Words("once", fmt.Sprint(command.HiddenPrefix, name)) }
	// The OKs in two places would give a client's transaction a second record.
	queued := [][]byte{command.Append(nil, "set", "{n}a", "1"), command.Append(nil, "incr", "{n}b")}
	requests := func(i int) (all []command.Args) {
		single, _ := command.WithToken(command.Words("incr", "{n}c"), hidden(2*i), false, cluster.Format8)
		multi, _ := command.WithToken(command.Transaction(nil, queued), hidden(2*i+1), false, cluster.Format8)
		return []command.Args{single, multi}
	}
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		to := commandtest.NewCluster(1)
		var replies []string
		var mu sync.Mutex // for a renewal
		must(t, jobOf(justN)(t.Context(), watched(to, func(string) error {
			mu.Lock()
			defer mu.Unlock()
			var again []string
			for i := range len(replies)/2 + 1 {
				for _, args := range requests(i) {
					v, err := ask(t.Context(), to, cluster.AllHashes, true, args)
					again = append(again, fmt.Sprint(v, err))
				}
			}
			if !slices.Equal(again[:len(replies)], replies) {
				t.Errorf("the replies were %q, and the repeats got %q", replies, again)
			}
			replies = again
			return nil
		}), Overwrite, Options{}))
	})
}

func TestAWorkersTokenComesOutOfABackupWithItsReply(t *testing.T) {
	dir, token := Dir(t.TempDir()), command.HiddenPrefix+"1"
	m := backUpToken(t, dir, token)
	for _, match := range [][]string{nil, {"*"}} {
		to := commandtest.NewCluster(1)
		write(t, to, "set", "other", "1")
		_, err := m.Restore(t.Context(), dir, to, Keep, Options{Match: match})
		must(t, err)
		if got := answer(t, to, "once "+token+" incr n"); got != "1" {
			t.Errorf("with --match %q the repeat got %s", match, got)
		}
	}
}

// The first run has found the cluster empty, and stalls before one of the steps of its lease. A client then creates
// the backup's key, which a rerun keeps. The first run wakes before any one of the rerun's requests.
func TestAStalledRunDoesNotMakeItsRerunVouchForAKeptKey(t *testing.T) {
	dir := Dir(t.TempDir())
	m := backUpOrder(t, dir)
	for stallAt := int64(1); stallAt <= 3; stallAt++ {
		for wakeAt, woken := int64(1), true; woken; wakeAt++ {
			to := commandtest.NewCluster(1)
			asleep, wake, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
			var steps, calls atomic.Int64
			go func() {
				defer close(ended)
				_, _ = m.Restore(t.Context(), dir, watched(to, func(body string) error {
					if strings.Contains(body, "_lease") && steps.Add(1) == stallAt {
						close(asleep)
						<-wake
					}
					return nil
				}), Keep, Options{})
			}()
			<-asleep
			answer(t, to, "setnx n 0")
			resume := sync.OnceFunc(func() { close(wake); <-ended })
			_, _ = m.Restore(t.Context(), dir, watched(to, func(string) error {
				if calls.Add(1) == wakeAt {
					resume()
				}
				return nil
			}), Keep, Options{})
			woken = calls.Load() >= wakeAt
			resume()
			if answer(t, to, "once order incr n") == "1" && answer(t, to, "incrby n 0") == "0" {
				t.Errorf("stalled at step %d until call %d: the token vouches for a change that is missing", stallAt, wakeAt)
			}
		}
	}
}
