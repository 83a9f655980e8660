package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestBackupResumesOnlyWhenAsked(t *testing.T) {
	var entries []command.Entry
	for i := range 100 {
		entries = append(entries, command.Entry{Kind: command.StringEntry, Name: fmt.Append(nil, "key", i), Values: command.Words("v")})
	}
	dir, o := Dir(t.TempDir()), &Options{Parallel: 1}
	// run fails at a shard, and checks which it copied.
	run := func(resume bool, failAt cluster.ShardID, want ...cluster.ShardID) *Manifest {
		t.Helper()
		m, err := o.startManifest(t.Context(), sampleSpec, dir, resume)
		must(t, err)
		var copied []cluster.ShardID
		err = m.fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
			if shard == failAt {
				return Copied{}, local(errors.ErrUnsupported)
			}
			copied = append(copied, shard)
			return copyOf(entries)(ctx, shard, w)
		}), dir, o)
		if (err == nil) != (uint32(failAt) == sampleSpec.Shards) || !slices.Equal(copied, want) {
			t.Fatalf("it copied %v, want %v: %v", copied, want, err)
		}
		return m
	}
	run(true, 3, 0, 1, 2)
	first := run(false, 2, 0, 1)
	run(true, 3, 2)
	_, err := o.startManifest(t.Context(), cluster.Spec{ID: 2, Shards: 4, Cells: 1}, dir, true)
	wantError(t, err, "of another cluster")
	must(t, os.Remove(filepath.Join(string(dir), fileName(first.part(1).Run, 1))))
	if last := run(true, 4, 1, 3); !last.Started.Equal(first.Started) {
		t.Errorf("it claims the writes up to %v, with a shard from %v", last.Started, first.Started)
	}
	if tally, err := restoreFrom(t.Context(), dir, commandtest.NewCluster(2), Refuse); err != nil || tally.Written != 100 {
		t.Errorf("%+v, %v", tally, err)
	}
}

func TestRestoreTakesOnlyWhatMatches(t *testing.T) {
	dir, target := Dir(t.TempDir()), commandtest.NewCluster(2)
	m := sample(t, dir, "b")
	tally, err := m.Restore(t.Context(), dir, target, Keep, Options{Match: []string{"key2?", "b*"}})
	if must(t, err); tally.Written != 11 || countKeys(t, target) != 11 || do(t, target, "hlen", "big").Int != 3000 {
		t.Errorf("%+v, and %d keys", tally, countKeys(t, target))
	}
}

func TestAnOutageLeavesAPartialBackup(t *testing.T) {
	entries, dir := numbered("key", 100), Dir(t.TempDir())
	o := &Options{Parallel: 1, Patience: 50 * time.Millisecond}
	var tried []cluster.ShardID
	run := func(resume bool, down ...cluster.ShardID) error {
		m, err := o.startManifest(t.Context(), sampleSpec, dir, resume)
		if tried = nil; err != nil {
			return err
		}
		return m.fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
			if tried = append(tried, shard); slices.Contains(down, shard) {
				return Copied{}, errors.New("no leader")
			}
			return copyOf(entries)(ctx, shard, w)
		}), dir, o)
	}
	if err := run(false, 0, 1, 2, 3); err == nil || errors.Is(err, ErrPartial) {
		t.Fatalf("with every shard down: %v", err)
	}
	wantError(t, run(false, 0, 2), "partial: it lacks every key of 2 of the 4 shards (0 2). On the last of them it gave up after 50ms: no leader")
	if !slices.Equal(tried[:5], []cluster.ShardID{0, 1, 2, 3, 0}) {
		t.Errorf("it tried %v", tried)
	}
	wantError(t, run(false), "holds a partial backup")

	target := commandtest.NewCluster(2)
	if _, err := restoreFrom(t.Context(), dir, target, Refuse); !errors.Is(err, ErrPartial) || countKeys(t, target) != 0 {
		t.Fatalf("it was taken for whole: %v", err)
	}
	m, err := ReadAnyManifest(t.Context(), dir, *o)
	must(t, err)
	tally, err := m.Restore(t.Context(), dir, target, Refuse, *o)
	if want := m.Shards[1].Keys + m.Shards[3].Keys; err != nil || want == 0 || tally.Written != want {
		t.Errorf("%+v, %v", tally, err)
	}

	if must(t, run(true)); !slices.Equal(tried, []cluster.ShardID{0, 2}) {
		t.Errorf("it resumed with %v", tried)
	}
	if _, err := restoreFrom(t.Context(), dir, target, Keep); err != nil || countKeys(t, target) != 100 {
		t.Errorf("%d keys: %v", countKeys(t, target), err)
	}
}

// The reader has no cluster, so to ask one would panic.
func TestNoShardIsAskedForWhileNoNodeAnswers(t *testing.T) {
	gone := errors.New("no node answers")
	r := &reader{machines: &machines{cluster: commandtest.NewCluster(1)}, cutOff: func() error { return gone }}
	if _, err := r.copyShard(t.Context(), 0, nil); !errors.Is(err, gone) {
		t.Error(err)
	}
}

// A shard whose transaction's home is down serves a partial backup, and is copied again for a whole one.
func TestAnUndecidedCopyIsKeptOnlyForAPartialBackup(t *testing.T) {
	entries, dir, o := numbered("key", 100), Dir(t.TempDir()), &Options{Parallel: 1}
	run := func(undecided cluster.ShardID) (copied []cluster.ShardID, err error) {
		m, err := o.startManifest(t.Context(), sampleSpec, dir, true)
		must(t, err)
		err = m.fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
			c, err := copyOf(entries)(ctx, shard, w)
			if copied = append(copied, shard); shard == undecided {
				c.Undecided, err = true, errors.New("no leader")
			}
			return c, err
		}), dir, o)
		return copied, err
	}
	_, err := run(2)
	wantError(t, err, "partial: shard 2 may lack its part of a transaction")
	if _, err := ReadManifest(t.Context(), dir, *o); !errors.Is(err, ErrPartial) {
		t.Fatalf("it was taken for whole: %v", err)
	}
	m, err := ReadAnyManifest(t.Context(), dir, *o)
	must(t, err)
	if tally, err := m.Restore(t.Context(), dir, commandtest.NewCluster(2), Refuse, *o); err != nil || tally.Written != 100 {
		t.Errorf("%+v, %v", tally, err)
	}
	if copied, err := run(4); err != nil || !slices.Equal(copied, []cluster.ShardID{2}) {
		t.Errorf("it resumed with %v: %v", copied, err)
	}
}
