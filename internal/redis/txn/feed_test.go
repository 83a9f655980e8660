package txn

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// fedWorld is a world whose shards keep their changes.
type fedWorld struct {
	*world
	mu sync.Mutex
	// records has each key's, as feedtest.Describe gives them.
	records map[string][]string
	bytes   int
	mirror  *feedtest.Mirror
}

func newFedWorld(t *testing.T) *fedWorld {
	const shards = 8
	w := &fedWorld{world: newWorld(t, shards), records: map[string][]string{}, mirror: feedtest.NewMirror()}
	w.local.evaluator = command.NewEvaluator(script.New)
	for id := range cluster.ShardID(shards) {
		w.cluster.Shard(id).Fed = w.take
	}
	return w
}

func (w *fedWorld) take(records []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bytes += len(records)
	err := (&change.Change{Records: records}).EachRecord(func(r *change.Record) error {
		w.records[string(r.Key)] = append(w.records[string(r.Key)], feedtest.Describe(r))
		return w.mirror.Apply(r)
	})
	if err != nil {
		w.Error(err)
	}
}

func (w *fedWorld) wantRecords(key string, values ...string) {
	w.Helper()
	w.settled()
	var want []string
	for _, value := range values {
		want = append(want, strings.TrimSpace(key+" "+value))
	}
	if !slices.Equal(w.records[key], want) {
		w.Errorf("the records are %q, and should be %q", w.records[key], want)
	}
}

func (w *fedWorld) fill(list string) {
	w.want(one(append([]string{"rpush", list}, slices.Repeat([]string{strings.Repeat(".", 100)}, 5000)...)...), "5000")
	w.bytes = 0
}

func TestEachRequestOfATrainHasItsOwnRecords(t *testing.T) {
	for _, computed := range []bool{false, true} {
		w := newFedWorld(t)
		k := w.keysApart(3)
		set := func(value string) Request {
			return multi("set "+k[0]+" passing", "set "+k[1]+" "+value, "set "+k[0]+" "+value)
		}
		requests := []Request{set("placed"), set("paid"), multi("del "+k[0], "set "+k[2]+" held"), multi("del "+k[2], "get "+k[1]), set("again")}
		if computed {
			requests = append(requests, one("copy", k[1], k[2], "db", "0"), multi("del "+k[2], "get "+k[1]))
		}
		w.pipeline(requests...)
		w.wantRecords(k[0], "placed", "paid", "", "again")
		w.wantRecords(k[1], "placed", "paid", "again")
		if computed {
			w.wantRecords(k[2], "held", "", "again", "")
		} else {
			w.wantRecords(k[2], "held", "")
		}
	}
}

func TestAPushThatTheGatewayRunsShipsNoCollection(t *testing.T) {
	w := newFedWorld(t)
	k := w.keysApart(2)
	w.fill(k[1])
	w.want(one("eval", "redis.call('set', KEYS[1], 'placed') return redis.call('rpush', KEYS[2], KEYS[1])", "2", k[0], k[1]), "5001")
	w.settled()
	if w.bytes > 200 {
		t.Errorf("its records take %d bytes", w.bytes)
	}
}

func TestATrainThatEditsARenamedCollectionRebuildsIt(t *testing.T) {
	w := newFedWorld(t)
	k := w.keysApart(2)
	order := fmt.Sprintf("{%s}order", k[0])
	w.fill(k[0])
	results := w.pipeline(
		multi("lpop "+k[0], "incr "+k[1]), multi("rename "+k[0]+" "+order, "incr "+k[1]),
		multi("rpush "+order+" last", "incr "+k[1]), multi("rpush "+k[0]+" new", "incr "+k[1]))
	for _, r := range results {
		if r.Err != nil || r.Reply[0] != '*' {
			t.Errorf("a request got %q, %v", r.Reply, r.Err)
		}
	}
	w.wantRecords(k[1], "1", "2", "3", "4")
	for list, want := range map[string]string{order: ":5000\r\n", k[0]: ":1\r\n"} {
		if got := string(w.mirror.Read("llen", list)); got != want {
			t.Errorf("the length of %s is %q", list, got)
		}
	}
}
