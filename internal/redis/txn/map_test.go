package txn

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// unevenMap halves ranges at random.
func unevenMap(random *rand.Rand) cluster.Map {
	m := cluster.Spec{Shards: 1, Cells: 1}.FoundingMap()
	for i := 1; i < 12; i++ {
		r := m.Ranges()[random.IntN(i)]
		m = m.With(r.Shard, r.Depth+1)
	}
	return m
}

func TestShardsOfAnyRangesAndIDsAnswerAsOneDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	single, uneven := newWorld(t, 1), worldOf(t, commandtest.NewClusterOf(unevenMap(random)))
	for i := 0; i < 300 && !t.Failed(); i++ {
		requests := []Request{one(drawCommand(random)...), one("set", "key"+strconv.Itoa(i), "v")}
		if got, want := uneven.pipeline(requests...)[0], single.pipeline(requests...)[0]; got.Err != nil || !bytes.Equal(got.Reply, want.Reply) {
			t.Errorf("%.60q\ngot  %.200q, %v\nwant %.200q", requests[0].Commands, got.Reply, got.Err, want.Reply)
		}
	}
	keys := func(w *world) command.Args {
		w.settled()
		k := command.Keyspace{Map: w.cluster.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
			return command.Reply(w.cluster.Shard(w.cluster.Map().ShardOf(shard.First)).Evaluate(cluster.Millis(time.Now().UnixMilli()), write, command.Body(args)))
		}}
		all, err := k.Keys([]byte("*"))
		census, _ := k.Census(false)
		if some, _ := k.RandomKey(random); err != nil || census[0].Keys != int64(len(all)) || some == nil {
			t.Errorf("%d keys are listed and %d counted, and %q is drawn: %v", len(all), census[0].Keys, some, err)
		}
		return all
	}
	if got, want := keys(uneven), keys(single); !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("it lists %d keys, want %d", len(got), len(want))
	}
}

// A request that a leader refuses as misrouted gets NOTAPPLIED, so no mistake in a command may look like that.
func TestNoCommandNeedsAShardThatItsKeysDoNotName(t *testing.T) {
	random, w := rand.New(rand.NewPCG(5, 6)), newWorld(t, 64)
	words := []string{"a", "b", "c", "0", "1", "2", "3", "-1", "left", "min", "count", "limit", "db", "weights", "usage", "encoding", "ex", "mset", "del", "return 1"}
	for _, spec := range command.All() {
		for tries := 0; tries < 300 && spec.OnShard(); tries++ {
			args := command.Words(spec.Name)
			for range random.IntN(7) {
				args = append(args, []byte(words[random.IntN(len(words))]))
			}
			if _, err := command.Find(args); err == nil {
				if r := w.pipeline(Request{Proto: resp.RESP2, Commands: []command.Args{args}})[0]; r.Err != nil || bytes.Contains(r.Reply, []byte(commandtest.Moved)) {
					t.Fatalf("%q got %q, %v", args, r.Reply, r.Err)
				}
			}
		}
	}
}
