package backup

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// backUpRows adds a backup of a cluster to a series. A shard that has been recovered was recreated.
func backUpRows(t *testing.T, c *commandtest.Cluster, place Storage) error {
	to, _, err := seriesOptions.findPlace(t.Context(), place, sampleSpec, false)
	must(t, err)
	defer seriesOptions.keepRunning(t.Context(), to)()
	return newManifest(sampleSpec).fill(t.Context(), copyFunc(func(_ context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		copied := &received{newer: []*rows.Layer{c.Shard(shard).Rows}, rest: func(int) error { return nil }}
		if copied.state.Ledger.Keys = c.Shard(shard).Keys; c.Shard(shard).Recovery != 0 {
			copied.state.Config.Skipped = cluster.IDRanges{{}, {From: 1, To: c.Shard(shard).Recovery}}
		}
		return moment{Spec: sampleSpec, Request: wire.SnapshotRequest{Shard: shard}}.encode(copied, w, func(replica.State) ([]wire.TxnID, error) { return nil, nil })
	}), to, &seriesOptions)
}

func TestNoBackupIsWholeUntilARecreatedShardIsRefilledOrGivenUp(t *testing.T) {
	lost := sampleSpec.Hashes(2, 0)
	for name, c := range map[string]struct {
		restore *Options
		accept  bool
		want    error
	}{
		"nothing is done":        {nil, false, errNotRefilled},
		"its keys return":        {&Options{Hashes: Hashes{lost}}, false, nil},
		"all keys return":        {&Options{}, false, nil},
		"some keys return":       {&Options{Match: []string{"key1*"}}, false, errNotRefilled},
		"some hashes return":     {&Options{Hashes: Hashes{{First: lost.First, Last: lost.Last - 1}}}, false, errNotRefilled},
		"a stranger's keys come": {&Options{}, false, errNotRefilled},
		"the loss is accepted":   {nil, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			place, shards := Dir(t.TempDir()), commandtest.NewCluster(int(sampleSpec.Shards))
			for _, e := range numbered("key", 100) {
				write(t, shards, "set", string(e.Name), "tea")
			}
			must(t, backUpRows(t, shards, place))
			*shards.Shard(2) = *commandtest.NewShard(lost)
			shards.Shard(2).Recovery = 7
			wantError(t, backUpRows(t, shards, place), Hashes{lost}.String())
			prune(t, place, 1)
			from, err := Newest(t.Context(), place, false, testOptions)
			must(t, err)
			m, err := ReadManifest(t.Context(), from, testOptions)
			must(t, err)
			if total, _ := m.Total(); total.Keys != 100 {
				t.Errorf("the newest whole backup has %d keys", total.Keys)
			}
			if strings.Contains(name, "stranger") {
				m.Cluster.ID++
			}
			if c.restore != nil {
				_, err = m.Restore(t.Context(), from, shards, Keep, *c.restore)
			} else if c.accept {
				err = AcceptLosses(t.Context(), shards, testOptions)
			}
			must(t, err)
			if err := backUpRows(t, shards, place); !errors.Is(err, c.want) {
				t.Errorf("the next backup got %v", err)
			}
		})
	}
}

// loseKeys does to a shard what a recovery beside a bad block does, but for dropping the keys.
func loseKeys(t *testing.T, shard *commandtest.Shard, lost ...cluster.HashRange) {
	call := &eval.Call{Span: shard.Span, Writable: true, Format: cluster.Format9}
	call.Tx.Begin(rows.Overlay{Top: shard.Rows, Base: rows.Empty{}})
	new(command.Evaluator).NoteLost(call, lost, shard.Recovery != 0)
	must(t, call.Err)
	shard.Recovery += 7
}

func TestNoBackupIsWholeUntilTheKeysOfBadBlocksReturn(t *testing.T) {
	first := sampleSpec.Hashes(2, 0).First
	one, two := cluster.HashRange{First: first + 100, Last: first + 199}, cluster.HashRange{First: first + 500, Last: first + 599}
	place, shards := Dir(t.TempDir()), commandtest.NewCluster(int(sampleSpec.Shards))
	write(t, shards, "set", "key", "tea")
	restore := func(hashes ...cluster.HashRange) {
		from, err := Newest(t.Context(), place, false, testOptions)
		must(t, err)
		m, err := ReadManifest(t.Context(), from, testOptions)
		must(t, err)
		_, err = m.Restore(t.Context(), from, shards, Keep, Options{Hashes: hashes})
		must(t, err)
	}
	lacks := func(hashes ...cluster.HashRange) {
		t.Helper()
		wantError(t, backUpRows(t, shards, place), "(--hashes "+Hashes(hashes).String()+")")
	}
	must(t, backUpRows(t, shards, place))

	loseKeys(t, shards.Shard(2), one)
	lacks(one)
	loseKeys(t, shards.Shard(2), two)
	lacks(one, two)
	restore(two)
	lacks(one)
	restore(one)
	must(t, backUpRows(t, shards, place))

	must(t, AcceptLosses(t.Context(), shards, testOptions))
	loseKeys(t, shards.Shard(2), two)
	lacks(two)
}
