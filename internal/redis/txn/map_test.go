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

// unevenMap halves ranges at random, and gives each upper half an id that says nothing of its place.
func unevenMap(t *testing.T, random *rand.Rand) cluster.Map {
	ranges := []cluster.Range{{HashRange: cluster.AllHashes}}
	for i := 1; i < 12; i++ {
		lower := &ranges[random.IntN(i)]
		upper := cluster.Range{HashRange: lower.HashRange, Shard: cluster.ShardID(40 - 3*i)}
		lower.Last = lower.First + (lower.Last-lower.First)/2
		upper.First = lower.Last + 1
		ranges = append(ranges, upper)
	}
	m, err := cluster.NewMap(ranges)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestShardsOfAnyRangesAndIDsAnswerAsOneDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	single, uneven := newWorld(t, 1), worldOf(t, commandtest.NewClusterOf(unevenMap(t, random)))
	for i := 0; i < 300 && !t.Failed(); i++ {
		requests := []Request{one(drawCommand(random)...), one("set", "key"+strconv.Itoa(i), "v")}
		if got, want := uneven.pipeline(requests...)[0], single.pipeline(requests...)[0]; got.Err != nil || !bytes.Equal(got.Reply, want.Reply) {
			t.Errorf("%.60q\ngot  %.200q, %v\nwant %.200q", requests[0].Commands, got.Reply, got.Err, want.Reply)
		}
	}
	keys := func(w *world) command.Args {
		w.settled()
		k := command.Keyspace{Map: w.cluster.Map(), Ask: func(shard cluster.ShardID, write bool, args command.Args) (resp.Value, error) {
			return command.Reply(w.cluster.Shard(shard).Evaluate(cluster.Millis(time.Now().UnixMilli()), write, command.Body(args)))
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
