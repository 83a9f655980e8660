package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// These tests are of jobs that meet another job, or an earlier run of themselves.

// job restores or imports some keys.
type job func(context.Context, Cluster, Existing, Options) error

func bothTools(t *testing.T, test func(t *testing.T, jobOf func([]command.Entry) job)) {
	t.Run("restore", func(t *testing.T) {
		test(t, func(entries []command.Entry) job {
			dir := Dir(t.TempDir())
			m := writeEntries(t, dir, newManifest(sampleSpec).ID, entries)
			return func(ctx context.Context, to Cluster, existing Existing, o Options) error {
				_, err := m.Restore(ctx, dir, to, existing, o)
				return err
			}
		})
	})
	t.Run("import", func(t *testing.T) {
		test(t, func(entries []command.Entry) job {
			path := writeRDB(t, entries)
			return func(_ context.Context, to Cluster, existing Existing, o Options) error {
				_, _, err := importFile(t, path, to, nil, existing, o)
				return err
			}
		})
	})
}

// meddled is a cluster as one job sees it. After the job's nth write of keys it calls a function, whose error takes the reply's place.
func meddled(c Cluster, n int, meddle func() error) Cluster {
	front := commandtest.NewCluster(int(c.Spec().Shards))
	front.Shard(0).Format = c.Format()
	front.Intercept = func(call router.Call, _ func() router.Result) router.Result {
		done := make(chan router.Result, 1)
		call.Done = func(r router.Result) { done <- r }
		c.Submit(call)
		result := <-done
		if call.Write && strings.Contains(string(call.Body), "_restore") {
			if n--; n == 0 {
				result.Err = meddle()
			}
		}
		return result
	}
	return front
}

func write(t *testing.T, c Cluster, words ...string) {
	t.Helper()
	if _, err := ask(t.Context(), c, cluster.Point(cluster.Hash([]byte(words[1]))), true, command.Words(words...)); err != nil {
		t.Error(err)
	}
}

func keysOf(t *testing.T, c Cluster) [][]byte {
	keys, err := keyspaceOf(t, c).Keys([]byte("*"))
	if err != nil {
		t.Error(err)
	}
	return keys
}

func TestTwoJobsDoNotMixAKey(t *testing.T) {
	list := func(item string) []command.Entry {
		return []command.Entry{{Kind: command.ListEntry, Name: []byte("jobs"), Values: command.Words(strings.Fields(strings.Repeat(item+" ", 3000))...)}}
	}
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		east, west, target := jobOf(list("east")), jobOf(list("west")), commandtest.NewCluster(1)
		must(t, east(t.Context(), meddled(target, 2, func() error {
			// The other gets just as far.
			if west(t.Context(), meddled(target, 2, func() error { return errors.ErrUnsupported }), Keep, Options{}) == nil {
				t.Error("the second job was not stopped")
			}
			return nil
		}), Keep, Options{}))
		if got := do(t, target, "lrange", "jobs", "0", "-1"); strings.Count(got.String(), "east") != 3000 {
			t.Errorf("the list has %d elements of the other source", strings.Count(got.String(), "west"))
		}
	})
}

func TestASecondJobHidesNoFlush(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		first, second, target := jobOf(numbered("cart", 4000)), jobOf(numbered("menu", 1)), commandtest.NewCluster(3)
		wantError(t, first(t.Context(), meddled(target, 1, func() error {
			return errors.Join(keyspaceOf(t, target).Flush(), second(t.Context(), target, Keep, Options{}))
		}), Refuse, Options{}), "flushed during")
	})
}

func TestJobsSideBySideBothFinish(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		first, second, target := jobOf(numbered("cart", 4000)), jobOf(numbered("menu", 4000)), commandtest.NewCluster(3)
		must(t, first(t.Context(), meddled(target, 1, func() error { return second(t.Context(), target, Keep, Options{}) }), Refuse, Options{}))
		if keys := countKeys(t, target); keys != 8000 {
			t.Errorf("there are %d keys", keys)
		}
	})
}

// The first run dies without the reply to its last write, so only the cluster knows what it wrote.
func TestASecondRunUndoesNoWrite(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run := jobOf(numbered("key", 4000))
		for _, c := range []struct {
			existing Existing
			change   string
			refused  bool
		}{
			{Refuse, "del %s", true}, {Refuse, "set %s newer", false},
			{Overwrite, "del %s", true}, {Overwrite, "set %s newer", true}, {Overwrite, "get %s", false},
			{Keep, "set %s newer", false},
		} {
			target := commandtest.NewCluster(3)
			wantError(t, run(t.Context(), meddled(target, 1, func() error { return errors.ErrUnsupported }), c.existing, Options{}), "incomplete")
			for _, key := range keysOf(t, target) {
				write(t, target, strings.Fields(fmt.Sprintf(c.change, key))...)
			}
			changed := fmt.Sprint(countKeys(t, target))
			write(t, target, "set", "health", "ok")
			err := run(t.Context(), target, c.existing, Options{})
			newer := 0
			for _, key := range keysOf(t, target) {
				if string(do(t, target, "get", string(key)).Text) == "newer" {
					newer++
				}
			}
			switch keys := countKeys(t, target) - 1; {
			case (err != nil) != c.refused, c.refused && fmt.Sprint(keys) != changed, !c.refused && keys != 4000:
				t.Errorf("%+v: %s keys became %d, with the error %v", c, changed, keys, err)
			case strings.HasSuffix(c.change, "newer") && fmt.Sprint(newer) != changed:
				t.Errorf("%+v: %d of %s newer values are left", c, newer, changed)
			}
		}
	})
}

func TestAWriteThatIsSentAgainUndoesNoWrite(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		target, deleted := commandtest.NewCluster(3), 0
		must(t, jobOf(numbered("key", 100))(t.Context(), meddled(target, 1, func() error {
			for _, key := range keysOf(t, target) {
				write(t, target, "del", string(key))
				deleted++
			}
			return router.ErrUnknown
		}), Refuse, Options{Patience: testOptions.Patience}))
		if keys := countKeys(t, target); deleted == 0 || int(keys) != 100-deleted {
			t.Errorf("%d of 100 keys were deleted, and there are %d", deleted, keys)
		}
	})
}

// The note of a run of the third release names no marks.
func TestARunOfAnOlderReleaseIsFollowedOnlyIfThatIsAskedFor(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run, target := jobOf(numbered("key", 4000)), commandtest.NewCluster(1)
		wantError(t, run(t.Context(), meddled(target, 1, func() error { return errors.ErrUnsupported }), Overwrite, Options{}), "incomplete")
		text, err := ingest.RestoreNote(keyspaceOf(t, target))
		must(t, err)
		_, err = ingest.SetRestoreNote(keyspaceOf(t, target), note{id: parseNote(text).id, rule: Overwrite, began: time.Now().Unix(), format: 2}.String())
		must(t, err)
		for _, existing := range []Existing{Refuse, Overwrite} {
			if err := run(t.Context(), target, existing, Options{}); !errors.Is(err, ErrCannotResume) {
				t.Errorf("with %s: %v", existing, err)
			}
		}
		if err := run(t.Context(), target, Overwrite, Options{Afresh: true}); err != nil || countKeys(t, target) != 4000 {
			t.Errorf("afresh it left %d keys: %v", countKeys(t, target), err)
		}
	})
}

func TestAnotherJobHidesNoInterruptedRun(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		first, other := jobOf(numbered("session", 4000)), jobOf(numbered("cart", 4000))
		interrupt := func(run job, target Cluster, existing Existing) {
			wantError(t, run(t.Context(), meddled(target, 1, func() error { return errors.ErrUnsupported }), existing, Options{}), "incomplete")
		}
		for _, otherEnds := range []bool{true, false} {
			target := commandtest.NewCluster(3)
			interrupt(first, target, Overwrite)
			deleted := string(keysOf(t, target)[0])
			if otherEnds {
				must(t, other(t.Context(), target, Keep, Options{}))
			} else {
				interrupt(other, target, Keep)
			}
			write(t, target, "del", deleted)
			before := countKeys(t, target)
			if err := first(t.Context(), target, Overwrite, Options{}); !errors.Is(err, errKeyGone) || countKeys(t, target) != before {
				t.Errorf("the other ended: %t. %d keys became %d, with the error %v", otherEnds, before, countKeys(t, target), err)
			}

			// A job is forgotten once it has finished, and after a flush.
			must(t, first(t.Context(), target, Overwrite, Options{Afresh: true}))
			write(t, target, "del", deleted)
			interrupt(first, target, Overwrite)
			must(t, keyspaceOf(t, target).Flush())
			must(t, other(t.Context(), target, Refuse, Options{}))
			if err := first(t.Context(), target, Refuse, Options{}); !errors.Is(err, ErrNotEmpty) {
				t.Errorf("after a flush: %v", err)
			}
		}

		target := commandtest.NewCluster(3)
		interrupt(first, target, Refuse)
		must(t, other(t.Context(), target, Keep, Options{}))
		if err := first(t.Context(), target, Refuse, Options{}); err != nil || countKeys(t, target) != 8000 {
			t.Errorf("the second run left %d keys: %v", countKeys(t, target), err)
		}
	})
}

// One job is held up after each of its requests in turn, while the other runs to its end.
func TestOnlyOneOfTwoJobsGetsAnEmptyCluster(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		east, west := jobOf(numbered("key", 20)), jobOf(numbered("key", 21))
		for at, reached := 1, true; reached; at++ {
			target, front := commandtest.NewCluster(1), commandtest.NewCluster(1)
			calls, other := 0, error(nil)
			front.Intercept = func(call router.Call, _ func() router.Result) router.Result {
				done := make(chan router.Result, 1)
				call.Done = func(r router.Result) { done <- r }
				target.Submit(call)
				result := <-done
				if calls++; calls == at {
					other = west(t.Context(), target, Refuse, Options{Parallel: 1})
				}
				return result
			}
			err := east(t.Context(), front, Refuse, Options{Parallel: 1})
			if reached = calls >= at; reached && ((err == nil) == (other == nil) || !errors.Is(errors.Join(err, other), ErrNotEmpty)) {
				t.Fatalf("held up after request %d, one ended with %v and the other with %v", at, err, other)
			}
			// Neither stands in the way afterwards.
			for _, key := range keysOf(t, target) {
				write(t, target, "del", string(key))
			}
			must(t, jobOf(numbered("third", 1))(t.Context(), target, Refuse, Options{}))
		}
	})
}

// Each step of a flush is tried alone, as of one that began before the job, or is given up, or is still under way.
func TestNoStepOfAFlushGoesUnnoticed(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run := jobOf(numbered("key", 4000))
		for shard := range cluster.ShardID(3) {
			target := commandtest.NewCluster(3)
			err := run(t.Context(), meddled(target, 7, func() error {
				_, err := ask(t.Context(), target, target.Map().Start(shard), true, command.Words("_flush", "", "all"))
				return err
			}), Keep, Options{})
			if keys := countKeys(t, target); err == nil && keys != 4000 {
				t.Errorf("after a step in shard %d, it ended well with %d keys", shard, keys)
			}
		}
	})
}

func TestAFlushThatIsCutShortFailsAJob(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		const shards = 512
		target := commandtest.NewCluster(shards)
		wantError(t, jobOf(numbered("key", 100))(t.Context(), meddled(target, 50, func() error {
			var asked atomic.Bool
			k := keyspaceOf(t, target)
			cut := command.Keyspace{Map: k.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
				if asked.Swap(true) {
					return resp.Value{}, context.Canceled
				}
				return k.Ask(shard, write, args)
			}}
			wantError(t, cut.Flush(), "canceled")
			return nil
		}), Keep, Options{}), "flushed during")
	})
}

func TestASecondRunUnderAnotherRuleIsRefused(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run := jobOf(numbered("key", 4000))
		for _, rules := range [][2]Existing{{Refuse, Overwrite}, {Keep, Overwrite}, {Overwrite, Refuse}} {
			target := commandtest.NewCluster(3)
			wantError(t, run(t.Context(), meddled(target, 1, func() error { return errors.ErrUnsupported }), rules[0], Options{}), "incomplete")
			before := countKeys(t, target)
			if err := run(t.Context(), target, rules[1], Options{}); !errors.Is(err, ErrCannotResume) || countKeys(t, target) != before {
				t.Errorf("%v: %d keys became %d, with the error %v", rules, before, countKeys(t, target), err)
			}
			must(t, run(t.Context(), target, Overwrite, Options{Afresh: true}))
		}
	})
}

func TestASecondRunSeesWhatChangedDuringTheFirst(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run := jobOf(numbered("key", 4000))
		for _, c := range []struct {
			change  string
			refused bool
		}{{"get %s", false}, {"set %s spoilt", true}} {
			target := commandtest.NewCluster(1)
			changing := meddled(target, 1, func() error {
				write(t, target, strings.Fields(fmt.Sprintf(c.change, keysOf(t, target)[0]))...)
				return nil
			})
			wantError(t, run(t.Context(), meddled(changing, 3, func() error { return errors.ErrUnsupported }), Overwrite, Options{}), "incomplete")
			if err := run(t.Context(), target, Overwrite, Options{}); errors.Is(err, ErrCannotResume) != c.refused || (err != nil) != c.refused {
				t.Errorf("%+v: %v", c, err)
			}
		}
	})
}

func TestASecondRunLooksForALargeHashIfAnyFieldLives(t *testing.T) {
	// Its first and last entries have only expired fields.
	hash := func(lasting bool) (entries []command.Entry) {
		for part := range 4 {
			e := command.Entry{Kind: command.TimedHashEntry, Name: []byte("events"), Offset: part, More: part < 3}
			field := rdb.Member{Name: fmt.Append(nil, part), Value: make([]byte, command.RestoreWeight), Expiry: 1}
			if lasting && part > 0 && e.More {
				field.Expiry = 0
			}
			e.AddMember(field)
			entries = append(entries, e)
		}
		return entries
	}
	for _, lasting := range []bool{true, false} {
		dir, target := Dir(t.TempDir()), commandtest.NewCluster(1)
		m := writeEntries(t, dir, newManifest(sampleSpec).ID, hash(lasting))
		_, err := m.Restore(t.Context(), dir, meddled(target, 4, func() error { return errors.ErrUnsupported }), Overwrite, Options{})
		wantError(t, err, "incomplete")
		if written := countKeys(t, target) == 1; written != lasting {
			t.Fatalf("written: %t", written)
		}
		write(t, target, "del", "events")
		write(t, target, "set", "health", "ok")
		if _, err = m.Restore(t.Context(), dir, target, Overwrite, Options{}); errors.Is(err, errKeyGone) != lasting || (err != nil) != lasting {
			t.Errorf("with a lasting field: %t. The second run ended with %v", lasting, err)
		}
	}
}

func TestAJobOfManyDaysIsNotTakenForFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, target, began := Dir(t.TempDir()), commandtest.NewCluster(12), time.Now()
		m := writeEntries(t, dir, newManifest(sampleSpec).ID, numbered("key", 1200))
		target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if call.Write && strings.Contains(string(call.Body), "_restore") {
				time.Sleep(time.Hour)
			}
			return apply()
		}
		_, err := m.Restore(t.Context(), dir, target, Keep, Options{Parallel: 1})
		if took := time.Since(began); err != nil || took < 2*command.NoteLife {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestKeepingDoesNotMakeARunningOverwriteSkipItsKeys(t *testing.T) {
	dir, target := Dir(t.TempDir()), commandtest.NewCluster(3)
	m := sample(t, dir, "b")
	for i := range 300 {
		do(t, target, "set", fmt.Sprint("key", i), "spoilt")
	}
	_, err := m.Restore(t.Context(), dir, meddled(target, 1, func() error {
		_, err := m.Restore(t.Context(), dir, target, Keep, testOptions)
		return err
	}), Overwrite, Options{Parallel: 1})
	must(t, err)
	checkSample(t, target)
}

// A rerun would be refused, since the note that admits it is gone.
func TestAJobIsCompleteThoughItsLastWriteLosesItsReply(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run := jobOf([]command.Entry{{Kind: command.StringEntry, Name: []byte("k"), Values: command.Words("v")}})
		last := 0
		for range 2 { // the first run only counts
			target, writes := commandtest.NewCluster(1), 0
			target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				result := apply()
				if call.Write {
					if writes++; writes == last {
						return router.Result{Err: router.ErrUnknown}
					}
				}
				return result
			}
			must(t, run(t.Context(), target, Refuse, Options{}))
			if last != 0 && writes != last {
				t.Fatalf("it made %d writes, and then %d", last, writes)
			}
			last = writes
		}
	})
}

// The first run stalls after one write, and goes on only when its rerun has ended and the application has begun.
func TestARunThatWasTakenOverUndoesNoWrite(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		for _, c := range []struct {
			first, second Existing
			afresh        bool
		}{
			{Refuse, Refuse, false}, {Overwrite, Overwrite, false}, {Keep, Keep, false},
			{Refuse, Overwrite, true}, {Overwrite, Keep, true}, {Keep, Keep, true},
		} {
			run, target := jobOf(numbered("key", 2000)), commandtest.NewCluster(1)
			var stalled atomic.Bool
			target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				result := apply()
				if isLoad(call) && stalled.CompareAndSwap(false, true) {
					target.Split(0)
					must(t, run(t.Context(), target, c.second, Options{Afresh: c.afresh}))
					target.Split(0)
					for _, key := range keysOf(t, target) {
						write(t, target, "del", string(key))
					}
				}
				return result
			}
			err := run(t.Context(), target, c.first, Options{})
			if revived := len(keysOf(t, target)); revived > 0 || err == nil {
				t.Errorf("%+v: the first run revived %d keys, and ended with %v", c, revived, err)
			}
		}
	})
}

func TestARunThatStallsBeforeItsFirstWriteUndoesNothingAfterItsRerun(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		for _, rule := range []Existing{Keep, Overwrite} {
			run, target := jobOf(numbered("key", 20)), commandtest.NewCluster(1)
			var stalled atomic.Bool
			target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if call.Write && stalled.CompareAndSwap(false, true) {
					must(t, run(t.Context(), target, rule, Options{}))
					for _, key := range keysOf(t, target) {
						write(t, target, "del", string(key))
					}
				}
				return apply()
			}
			err := run(t.Context(), target, rule, Options{})
			if revived := len(keysOf(t, target)); revived > 0 || err == nil {
				t.Errorf("with %s the first run revived %d keys, and ended with %v", rule, revived, err)
			}
		}
	})
}

// The keep begins to write while the overwrite still checks its source, and then stalls.
func TestAnOverwriteTakesOverFromAKeepThatBeganMeanwhile(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run, target := jobOf(numbered("key", 2000)), commandtest.NewCluster(1)
		var phase atomic.Int32
		stalled, wake, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if call.Write && phase.CompareAndSwap(0, 1) {
				go func() { ended <- run(t.Context(), target, Keep, Options{}) }()
				<-stalled
			}
			result := apply()
			if isLoad(call) && phase.CompareAndSwap(1, 2) {
				close(stalled)
				<-wake
			}
			return result
		}
		must(t, run(t.Context(), target, Overwrite, Options{Afresh: true}))
		for _, key := range keysOf(t, target) {
			write(t, target, "del", string(key))
		}
		close(wake)
		if err := <-ended; err == nil || len(keysOf(t, target)) > 0 {
			t.Errorf("the keep revived %d keys, and ended with %v", len(keysOf(t, target)), err)
		}
	})
}
