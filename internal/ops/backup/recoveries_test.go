package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

func TestAJobFailsIfAShardIsRecoveredMeanwhile(t *testing.T) {
	bothTools(t, func(t *testing.T, jobOf func([]command.Entry) job) {
		run, target := jobOf([]command.Entry{{Kind: command.StringEntry, Name: []byte("k"), Values: command.Words("v")}}), commandtest.NewCluster(1)
		err := run(t.Context(), meddled(target, 1, func() error { target.Shard(0).Recovery = 7; return nil }), Refuse, testOptions)
		wantError(t, err, "has been rebuilt")
		must(t, run(t.Context(), target, Keep, testOptions))
	})
}

func TestABackupLeavesOutAShardThatIsRecoveredMeanwhile(t *testing.T) {
	source := commandtest.NewCluster(int(sampleSpec.Shards))
	source.Shard(1).Recovery = 7
	r := &reader{machines: &machines{cluster: source}}
	r.begin(t.Context(), &Cut{})
	m := newManifest(sampleSpec)
	err := m.fill(t.Context(), copyFunc(func(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		state := replica.State{Config: cluster.Config{Skipped: map[cluster.ShardID]cluster.IDRanges{1: {{To: 7}}, 2: {{To: 9}}}[shard]}}
		if err := r.accept(moment{Spec: sampleSpec, Request: wire.SnapshotRequest{Shard: shard, Cut: r.cut.Number}}, &state); err != nil {
			return Copied{}, err
		}
		return copyOf(nil)(ctx, shard, w)
	}), Dir(t.TempDir()), &testOptions)
	if missing := m.Missing(); !errors.Is(err, ErrPartial) || len(missing) != 1 || missing[0] != 2 {
		t.Errorf("it lacks %v: %v", missing, err)
	}
}

func TestARecreatedShardIsNotFilledFromALaterBackup(t *testing.T) {
	dir, target, o := Dir(t.TempDir()), commandtest.NewCluster(int(sampleSpec.Shards)), testOptions
	m := sample(t, dir, "b")
	m.Cluster.ID, m.Shards[2].Recovery, target.Shard(2).Recovery = target.Spec().ID, 7, 7
	o.Hashes = Hashes{sampleSpec.Hashes(2, 0)}
	_, err := m.Restore(t.Context(), dir, target, Keep, o)
	wantError(t, err, "name an earlier backup")
	target.Shard(2).Recovery = 9
	_, err = m.Restore(t.Context(), dir, target, Keep, o)
	must(t, err)
}

func TestABackupThatStartsAgainStillKnowsOfARecoverySinceItBegan(t *testing.T) {
	source := commandtest.NewCluster(int(sampleSpec.Shards))
	r := &reader{machines: &machines{cluster: source}}
	r.begin(t.Context(), &Cut{})
	source.Shard(0).Recovery = 7
	r.begin(t.Context(), r.cut.next())
	state := replica.State{Config: cluster.Config{Skipped: cluster.IDRanges{{To: 7}}}}
	if err := r.accept(moment{Spec: sampleSpec, Request: wire.SnapshotRequest{Cut: r.cut.Number}}, &state); !errors.Is(err, errRebuilt) {
		t.Errorf("got %v", err)
	}
}

func TestARecreatedShardIsNotFilledFromALaterBackupOfAnOlderRelease(t *testing.T) {
	at := time.Now()
	recovery := cluster.ReplicaID(at.UnixMilli()<<10 + cluster.RecoveryLeap)
	for name, c := range map[string]struct {
		finished time.Duration
		index    uint64
		refused  bool
	}{
		"before":                        {-time.Second, 100, false},
		"after":                         {time.Second, 100, true},
		"after, by a clock that trails": {-time.Hour, uint64(recovery) / 64, true},
	} {
		dir, target, o := Dir(t.TempDir()), commandtest.NewCluster(int(sampleSpec.Shards)), testOptions
		m := sample(t, dir, "b")
		m.Cluster.ID, m.Finished, m.Shards[2].Index, target.Shard(2).Recovery = target.Spec().ID, at.Add(c.finished), c.index, recovery
		m.Shards[2].Unrecovered = false
		o.Hashes = Hashes{sampleSpec.Hashes(2, 0)}
		if _, err := m.Restore(t.Context(), dir, target, Keep, o); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnExportFailsWithoutTheKeysOfARecreatedShard(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out.rdb")
	_, err := testOptions.export(t.Context(), sampleSpec, copyFunc(func(_ context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		return Copied{Emptied: shard == 2}, w.begin()
	}), NewFile{path: path}, rdb.Valkey)
	wantError(t, err, "gave up")
	if _, err := os.Stat(path); err == nil {
		t.Error("it has left a file")
	}
}
