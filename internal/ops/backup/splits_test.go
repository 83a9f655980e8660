package backup

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// splitSource is a cluster whose copies are of one map, while another is expected.
type splitSource struct {
	copyFunc
	guess cluster.Map
}

func (s splitSource) expected() cluster.Map { return s.guess }

func splitCopies(entries []command.Entry, atCut, guess cluster.Map, down ...cluster.ShardID) splitSource {
	return splitSource{func(_ context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		if slices.Contains(down, shard) {
			return Copied{}, errNoReplica
		} else if !atCut.Has(shard) {
			return Copied{}, errBornLate
		}
		c, err := Copied{Index: 1, Depth: atCut.Range(shard).Depth}, w.begin()
		for i := range entries {
			if atCut.ShardOf(entries[i].Hash()) == shard {
				c.add(contentsOf(&entries[i]))
				err = errors.Join(err, w.add(&entries[i]))
			}
		}
		return c, err
	}, guess}
}

func TestABackupGoesByTheDepthsOfItsCopies(t *testing.T) {
	entries, founded := numbered("key", 300), sampleSpec.FoundingMap()
	atCut := founded.With(13, 3).With(2, 1)
	for name, guess := range map[string]cluster.Map{"behind": founded, "ahead": atCut.With(5, 4).With(3, 2)} {
		dir, source, m := Dir(t.TempDir()), splitCopies(entries, atCut, guess), newManifest(sampleSpec)
		must(t, m.fill(t.Context(), source, dir, &testOptions))
		tally, err := restoreFrom(t.Context(), dir, commandtest.NewCluster(3), Refuse)
		if err != nil || tally != (command.Tally{Written: 300}) || len(m.Shards) != atCut.Len() {
			t.Errorf("with a map that is %s: %d files, %+v, %v", name, len(m.Shards), tally, err)
		}
		file := NewFile{path: filepath.Join(t.TempDir(), "dump.rdb")}
		if total, err := testOptions.export(t.Context(), sampleSpec, source, file, rdb.Valkey); err != nil || total.Keys != 300 {
			t.Errorf("with a map that is %s it exports %d keys: %v", name, total.Keys, err)
		}
		for _, spoil := range []func([]ShardFile) []ShardFile{
			func(f []ShardFile) []ShardFile { return f[:len(f)-1] },
			func(f []ShardFile) []ShardFile { f[2].Depth, f[3].Depth = 0, 1; return f },
			func(f []ShardFile) []ShardFile { f[0].Depth = 200; return f },
		} {
			spoilt := *m
			spoilt.Shards = spoil(slices.Clone(m.Shards))
			must(t, spoilt.write(t.Context(), dir, manifestName, &testOptions))
			if _, err := ReadManifest(t.Context(), dir, testOptions); !errors.Is(err, ErrDamaged) {
				t.Errorf("a manifest that does not tile gives %v", err)
			}
		}
	}
}

func TestTheChildrenOfAShardThatIsDownAreCopied(t *testing.T) {
	entries, owners, dir, o := numbered("key", 300), sampleSpec.FoundingMap().With(1, 2), Dir(t.TempDir()), &Options{}
	m := newManifest(sampleSpec)
	if err := m.fill(t.Context(), splitCopies(entries, owners, owners, 1), dir, o); !errors.Is(err, ErrPartial) || !slices.Equal(m.Missing(), []cluster.ShardID{1}) {
		t.Fatalf("it lacks %v: %v", m.Missing(), err)
	}
	m, err := o.startManifest(t.Context(), sampleSpec, dir, true)
	must(t, err)
	owners = owners.With(1, 3).With(0, 1)
	must(t, m.fill(t.Context(), splitCopies(entries, owners, owners), dir, o))
	if tally, err := restoreFrom(t.Context(), dir, commandtest.NewCluster(3), Refuse); err != nil || tally != (command.Tally{Written: 300}) {
		t.Errorf("once resumed it has %+v: %v", tally, err)
	}
}

func isLoad(call router.Call) bool {
	return call.Write && bytes.Contains(call.Body, []byte("_restore"))
}

// A write whose reply is lost is repeated after a split. Meanwhile somebody has deleted its keys, which must stay so.
func TestAWriteAppliesOnceThoughItsShardSplitsBeforeItIsRepeated(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		target, deleted := commandtest.NewCluster(1), 0
		var once atomic.Bool
		target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			result := apply()
			if !isLoad(call) || once.Swap(true) {
				return result
			}
			for _, key := range keysOf(t, target) {
				write(t, target, "del", string(key))
				target.Split(cluster.Hash(key))
				deleted++
			}
			return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
		}
		must(t, jobOf(numbered("key", 200))(t.Context(), target, Refuse, Options{Patience: testOptions.Patience}))
		if left := len(keysOf(t, target)); deleted == 0 || left != 200-deleted {
			t.Errorf("%d keys are left after %d were deleted", left, deleted)
		}
	})
}

func TestAClusterThatKeepsSplittingGetsEveryKey(t *testing.T) {
	dir, target := Dir(t.TempDir()), commandtest.NewCluster(2)
	sample(t, dir, "b")
	target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if isLoad(call) && rand.N(3) == 0 {
			target.Split(call.To.Last)
		}
		return apply()
	}
	target.Split(0)
	tally, err := restoreFrom(t.Context(), dir, target, Refuse)
	if err != nil || tally != (command.Tally{Written: 301}) || len(keysOf(t, target)) != 301 || do(t, target, "hlen", "big").Int != 3000 {
		t.Errorf("got %+v, %v", tally, err)
	}
}

func TestAJobGoesOnFromWhereItWasBeforeItsShardsSplit(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		for meddle, want := range map[string]error{"": nil, "del": errKeyGone, "append": errKeyChanged} {
			run, target := jobOf(numbered("key", 2000)), commandtest.NewCluster(1)
			var writes atomic.Int32
			target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if isLoad(call) && writes.Add(1) == 2 {
					return router.Result{Err: context.Canceled}
				}
				return apply()
			}
			wantError(t, run(t.Context(), target, Overwrite, Options{}), "incomplete")
			written := keysOf(t, target)
			for _, key := range written[len(written)-5:] {
				target.Split(cluster.Hash(key))
			}
			if last := string(written[len(written)-1]); meddle == "del" {
				write(t, target, meddle, last)
			} else if meddle != "" {
				write(t, target, meddle, last, "more")
			}
			if err := run(t.Context(), target, Overwrite, Options{}); !errors.Is(err, want) || (err == nil && len(keysOf(t, target)) != 2000) {
				t.Errorf("after %q: %v", meddle, err)
			}
		}
	})
}
