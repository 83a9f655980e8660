package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestAPlanNamesTheSoundShardsWhoseTransactionsItMayDrop(t *testing.T) {
	f := newFleet(t, twoCells, 3, 4, 5) // which loses shard 0
	f.change(func() {
		for _, shards := range [][]cluster.ShardID{{0, 1}, {2, 0, 3}, {4, 5}} {
			for i, shard := range shards {
				try := &wire.Step{Kind: wire.Try, Home: shards[0], Body: []byte("changes"), Locks: [][]byte{command.KeyRow(0, fmt.Append(nil, "k", shard))}}
				if i == 0 {
					try.Shards = shards[1:]
				}
				f.pending = append(f.pending, new(txns.Table).Apply(try, 1).Pending(shard)...)
			}
		}
	})
	plan, err := f.Recover(t.Context(), RecoverOptions{AllSilent: true, DryRun: true})
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(plan.Stranded); got != "map[1:[k1] 2:[k2] 3:[k3]]" || !strings.Contains(plan.String(), "Release shard 3") {
		t.Errorf("it names %s:\n%v", got, plan)
	}
}
