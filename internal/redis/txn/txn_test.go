package txn

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

type world struct {
	*testing.T
	cluster *commandtest.Cluster
	*Coordinator
	// calls and moved count what has been submitted, and the bytes that went either way.
	calls, moved atomic.Int64
	// fault, if it is set and returns an error, fails a call. With lands, the call takes effect all the same.
	fault func(call router.Call, step *wire.Step) (lands bool, err error)
	// order is set by fixOrder.
	order *fixedOrder
}

func newWorld(t *testing.T, shards int) *world { return worldOf(t, commandtest.NewCluster(shards)) }

func worldOf(t *testing.T, shards *commandtest.Cluster) *world {
	w, began := &world{T: t, cluster: shards}, time.Now()
	w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		w.calls.Add(1)
		if w.fault != nil {
			if lands, err := w.fault(call, wire.DecodeStep(call.Body)); err != nil {
				if lands {
					apply()
				}
				return router.Result{Err: err}
			}
		}
		r := apply()
		w.moved.Add(int64(len(call.Body) + len(r.Body)))
		return r
	}
	w.Coordinator = New(w.cluster, Options{Session: 1, Hold: time.Hour, After: func(d time.Duration, do func()) { time.AfterFunc(d, do) }, Now: func() cluster.Now {
		return cluster.Now{Mono: time.Since(began), Wall: cluster.Millis(time.Now().UnixMilli())}
	}})
	return w
}

func one(words ...string) Request {
	return Request{Proto: resp.RESP2, Commands: []command.Args{command.Words(words...)}}
}

func multi(commands ...string) Request {
	r := Request{Proto: resp.RESP2, Exec: true}
	for _, c := range commands {
		r.Commands = append(r.Commands, command.Words(strings.Fields(c)...))
	}
	return r
}

func (w *world) pipeline(requests ...Request) (results []Result) {
	s, done := w.NewStream(), make(chan []Result)
	for len(results) < len(requests) {
		w.order.await("request", w.options.Session, requests[len(results)].Commands)
		s.Run(requests[len(results):], func(some []Result) { done <- some })
		results = append(results, <-done...)
	}
	return results
}

func (w *world) value(r Request) resp.Value {
	w.Helper()
	result := w.pipeline(r)[0]
	v, _, err := resp.Parse(result.Reply)
	if err != nil || result.Err != nil {
		w.Errorf("%.80q: %v, %v", r.Commands, result.Err, err)
	}
	return v
}

func (w *world) want(r Request, want string) {
	w.Helper()
	if got := w.value(r).String(); got != want {
		w.Errorf("%.200q: got %.200s, want %s", r.Commands, got, want)
	}
}

// settled waits until no shard has a transaction open.
func (w *world) settled() {
	for w.cluster.Open() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// keysApart returns keys of different shards.
func (w *world) keysApart(n int) (keys []string) {
	seen := map[cluster.ShardID]bool{}
	for i := 0; len(keys) < n; i++ {
		if key := "k" + strconv.Itoa(i); !seen[w.shardOf(key)] {
			seen[w.shardOf(key)], keys = true, append(keys, key)
		}
	}
	return keys
}

func (w *world) shardOf(key string) cluster.ShardID {
	return w.cluster.Map().ShardOf(cluster.Hash([]byte(key)))
}

// checkTotals compares each shard's totals with its rows, once the garbage is gone, and returns the number of keys.
func (w *world) checkTotals() (keys int64) {
	w.settled()
	for id := range w.cluster.Spec().Shards {
		s := w.cluster.Shard(cluster.ShardID(id))
		for from := s.Sweep(cluster.Millis(time.Now().UnixMilli()), nil, 1000); from != nil; {
			from = s.Sweep(cluster.Millis(time.Now().UnixMilli()), from, 1000)
		}
		var size, exported int64
		exporter := command.Exporter{Rows: &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, Emit: func(e *command.Entry) error {
			if e.Offset == 0 && e.IsKey() {
				exported++
			}
			return nil
		}}
		s.Rows.All(func(c rows.Change) bool {
			if c.Value != nil {
				if size += int64(c.Size()); exporter.Add(c.Key, c.Value) != nil || !s.Span.Contains(c.Key) {
					w.Errorf("shard %d has the row %q", id, c.Key)
				}
			}
			return true
		})
		if err := exporter.Finish(); err != nil || size != s.Bytes || exported != s.Keys {
			w.Errorf("shard %d counts %d keys and %d bytes, and has %d and %d: %v", id, s.Keys, s.Bytes, exported, size, err)
		}
		keys += s.Keys
	}
	return keys
}

// drawCommand returns a command whose reply does not depend on chance or on the time.
func drawCommand(random *rand.Rand) []string {
	key := func(kind string) string {
		if random.IntN(12) == 0 {
			kind = "sLSZH"[random.IntN(5):][:1]
		}
		return kind + strconv.Itoa(random.IntN(4))
	}
	member := func() string { return "member-" + strconv.Itoa(random.IntN(3000)) }
	many := func(words []string, scored bool) []string {
		for range 1 + random.IntN(3)*random.IntN(700) {
			if scored {
				words = append(words, strconv.Itoa(random.IntN(100)))
			}
			words = append(words, member())
		}
		return words
	}
	anyKey := func() string { return key("sLSZH"[random.IntN(5):][:1]) }
	kind := "sLSZH"[random.IntN(5):][:1]
	all := [][]string{
		{"mset", key("s"), member(), key("s"), member(), key("s"), member()}, {"msetnx", key("s"), "1", key("s"), "2"}, {"mset", key("s"), "1", key("s")},
		{"mget", key("s"), key("s"), key("s"), key("s")}, {"del", anyKey(), anyKey()}, {"exists", anyKey(), anyKey(), anyKey()},
		{"rename", key(kind), key(kind)}, {"renamenx", key(kind), key(kind)}, {"copy", key(kind), key(kind), "replace"}, {"copy", key(kind), key(kind), "db", "1"},
		{"move", anyKey(), "1"}, {"append", key("s"), "x"}, {"expireat", anyKey(), "9999999999"}, {"expiretime", anyKey()},
		many([]string{"rpush", key("L")}, false), {"lmove", key("L"), key("L"), "left", "right"}, {"lmpop", "2", key("L"), key("L"), "left", "count", "300"},
		{"ltrim", key("L"), "5", "200"}, {"lrange", key("L"), "0", "-1"},
		many([]string{"sadd", key("S")}, false), {"smove", key("S"), key("S"), member()}, {"sunionstore", key("S"), key("S"), key("S")},
		{"sdiffstore", key("S"), key("S"), key("S")}, {"sintercard", "2", key("S"), key("S")},
		many([]string{"zadd", key("Z")}, true), {"zunionstore", key("Z"), "2", key("Z"), key("S")}, {"zinter", "2", key("Z"), key("Z"), "withscores"},
		{"zrangestore", key("Z"), key("Z"), "3", "500"}, {"zremrangebyrank", key("Z"), "10", "-10"},
		many([]string{"hset", key("H")}, true), {"hexpireat", key("H"), "9999999999", "fields", "2", "1", "2"}, {"hlen", key("H")},
		{"eval", "local n = 0 for i = 1, 150 do local v = redis.call('lpop', KEYS[1]) if v then n = n + redis.call('sadd', KEYS[2], v) end end return n", "2", key("L"), key("S")},
		{"eval", "local n = redis.call('incr', '{' .. KEYS[1] .. '}n') redis.call('select', 2) return redis.call('append', '{' .. KEYS[2] .. '}' .. n, 'x')", "2", key("s"), key("s")},
		{"eval", "redis.call('set', KEYS[1], 'undone') return redis.call('get', 'undeclared')", "2", key("s"), key("s")},
		{"eval_ro", "return {redis.call('llen', KEYS[1]), redis.call('zrange', KEYS[2], 7, 9)}", "2", key("L"), key("Z")},
	}
	return all[random.IntN(len(all))]
}

func TestManyShardsAnswerAsOneDoes(t *testing.T) {
	for seed := range uint64(2) {
		random, single, sharded := rand.New(rand.NewPCG(seed, 1)), newWorld(t, 1), newWorld(t, 16)
		for round := 0; round < 250 && !t.Failed(); round++ {
			requests := make([]Request, 1+random.IntN(6))
			for i := range requests {
				r := one(drawCommand(random)...)
				for r.Exec = random.IntN(3) == 0; r.Exec && random.IntN(4) > 0; {
					next := [][]string{drawCommand(random), drawCommand(random), drawCommand(random), {"select", strconv.Itoa(random.IntN(2))}, {"ping"}}
					r.Commands = append(r.Commands, command.Words(next[random.IntN(len(next))]...))
				}
				r.Proto, r.DB = []resp.Proto{resp.RESP2, resp.RESP3}[round%2], command.DB(random.IntN(5)/4)
				requests[i] = r
			}
			got, want := sharded.pipeline(requests...), single.pipeline(requests...)
			for i := range want {
				if got[i].Err != nil || !bytes.Equal(got[i].Reply, want[i].Reply) {
					t.Errorf("seed %d round %d: %.60q\ngot  %.300q, %v\nwant %.300q", seed, round, requests[i].Commands, got[i].Reply, got[i].Err, want[i].Reply)
				}
			}
		}
		if got, want := sharded.checkTotals(), single.checkTotals(); got != want {
			t.Errorf("seed %d: %d keys, want %d", seed, got, want)
		}
		census := func(w *world) string {
			return fmt.Sprint(command.Keyspace{Map: w.cluster.Map, Ask: func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
				return command.Reply(w.cluster.Shard(w.cluster.Map().ShardOf(shard.First)).Evaluate(cluster.Millis(time.Now().UnixMilli()), write, command.Body(args)))
			}}.Census(false))
		}
		if got, want := census(sharded), census(single); got != want {
			t.Errorf("seed %d: the databases have %s keys, want %s", seed, got, want)
		}
	}
}

func TestContendingTransfersKeepTheTotal(t *testing.T) {
	w := newWorld(t, 8)
	accounts := w.keysApart(4)
	const script = "redis.call('decr', KEYS[1]) return redis.call('incr', KEYS[2])"
	var group sync.WaitGroup
	for worker := range 12 {
		group.Go(func() {
			for range 100 {
				pair := rand.Perm(len(accounts))
				switch from, to := accounts[pair[0]], accounts[pair[1]]; worker % 3 {
				case 0:
					w.value(multi("decr "+from, "incr "+to))
				case 1:
					w.value(one("eval", script, "2", from, to))
				default:
					total := int64(0)
					for _, v := range w.value(one(append([]string{"mget"}, accounts...)...)).Items {
						n, _ := resp.ParseInt(v.Text)
						total += n
					}
					if total != 0 {
						t.Errorf("the accounts add up to %d", total)
					}
				}
			}
		})
	}
	group.Wait()
	if counts := w.Counts(); counts.Committed+counts.Carried-counts.Trains < 800 {
		t.Errorf("%+v", counts)
	}
	w.checkTotals()
}

func TestAReadNoticesAKeyThatCameAndWent(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(2)
	w.want(one("set", k[1], "v"), `+"OK"`)
	// The value is always under the other name when one shard is read.
	var reads atomic.Int64
	var turn sync.Mutex
	apply := w.cluster.Intercept
	w.cluster.Intercept = func(call router.Call, run func() router.Result) router.Result {
		if call.Write || !bytes.Contains(call.Body, []byte("_read")) && !bytes.Contains(call.Body, []byte("_check")) {
			return apply(call, run)
		}
		turn.Lock()
		defer turn.Unlock()
		reads.Add(1)
		if w.cluster.ShardOf(call) == w.shardOf(k[0]) {
			w.value(multi("del "+k[0], "set "+k[1]+" v"))
		} else {
			w.value(multi("del "+k[1], "set "+k[0]+" v"))
		}
		return run()
	}
	if w.want(one("exists", k[0], k[1]), "1"); reads.Load() < 4 {
		t.Errorf("only %d reads were made", reads.Load())
	}
}

// On a simulated clock, since a starved machine would outlast the shards' patience, and so add an attempt's calls.
func TestOnlyTheRowsThatAreUsedTravel(t *testing.T) { synctest.Test(t, moveOnlyUsedRows) }

func moveOnlyUsedRows(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(4)
	for batch := range 20 {
		elements := make([]string, 20_000)
		for i := range elements {
			elements[i] = fmt.Sprintf("%0100d", batch*len(elements)+i)
		}
		w.value(one(append([]string{"rpush", k[0]}, elements...)...))
		if w.value(one(append([]string{"sadd", k[1]}, elements...)...)); batch < 3 {
			w.value(one(append([]string{"sadd", k[2]}, elements...)...))
		}
	}
	for _, r := range []Request{
		multi("lpop "+k[0], "sadd "+k[1]+" new"),
		one("lmove", k[0], k[3], "left", "right"),
		one("eval", "return redis.call('srem', KEYS[2], redis.call('rpop', KEYS[1]))", "2", k[0], k[1]),
	} {
		w.moved.Store(0)
		if v := w.value(r); v.Err() != nil || w.moved.Load() > 64<<10 {
			t.Errorf("%q moved %d bytes: %v", r.Commands, w.moved.Load(), v)
		}
	}
	// Each lookup depends on the last, or there are very many.
	const chain = "local n = 1 for i = 1, 1000 do n = n + redis.call('sismember', KEYS[1], '0' .. string.format('%099d', n)) if n <= i then break end end return n"
	const many = "local n = 0 for i = 0, 19999 do n = n + redis.call('sismember', KEYS[1], '0' .. string.format('%099d', i)) end return n"
	for want, r := range map[string]Request{"1001": one("eval", chain, "2", k[2], k[3]), "20000": one("eval", many, "2", k[2], k[3])} {
		w.settled()
		w.calls.Store(0)
		if w.want(r, want); w.calls.Load() > 25 {
			t.Errorf("%.80q took %d calls", r.Commands, w.calls.Load())
		}
	}
	w.want(one("rename", k[2], k[3]), `+"OK"`)
	w.want(multi("scard "+k[2], "scard "+k[3]), "*[0 60000]")
	if err := w.value(one("rename", k[1], k[2])).Err(); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
		t.Errorf("a key of 50 MB was renamed: %v", err)
	}
	w.want(multi("scard "+k[1], "exists "+k[2]), "*[400000 0]")
	w.checkTotals()
}

// watch returns the tokens of some keys, joined.
func (w *world) watch(keys ...string) []byte {
	tokens, err := command.Watch(0, command.Words(keys...), func(tag uint64, write bool, body []byte) ([]byte, error) {
		done := make(chan []byte)
		w.cluster.Submit(router.Call{Tag: tag, Write: write, Body: body, Done: func(r router.Result) { done <- r.Body }})
		return <-done, nil
	})
	if err != nil {
		w.Fatal(err)
	}
	return slices.Concat(tokens...)
}

func TestAWatchInAnyShardStopsAllOfATransaction(t *testing.T) {
	for changed := range 3 {
		for _, last := range []string{"set %s new", "rename %s other"} {
			w := newWorld(t, 8)
			k := w.keysApart(3)
			r := multi("set written new", fmt.Sprintf(last, k[1]))
			r.Watches = w.watch(k...)
			w.value(one("set", k[changed], "old"))
			if v := w.value(r); v.Kind != resp.Nil {
				t.Errorf("key %d changed, and the transaction replied %v", changed, v)
			}
			w.want(one("exists", "written", "other"), "0")
		}
	}
}

var (
	errRefused = &router.Error{Outcome: router.ErrNotApplied, Reason: "refused"}
	errLost    = &router.Error{Outcome: router.ErrUnknown, Reason: "lost"}
)

// On a simulated clock, since a starved machine would add calls.
func TestAPipelineTakesAFewCallsForEachShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 16)
		w.fixOrder(0)
		requests := make([]Request, 1000)
		for i := range requests {
			requests[i] = one("incr", strconv.Itoa(i/2))
		}
		for i, r := range w.pipeline(requests...) {
			if want := resp.AppendInt(nil, int64(i%2+1)); !bytes.Equal(r.Reply, want) {
				t.Fatalf("request %d: %q, %v", i, r.Reply, r.Err)
			}
		}
		if w.settled(); w.calls.Load() != 3*16 {
			t.Errorf("%d calls", w.calls.Load())
		}
	})
}

func TestEachRequestOfAPipelineFailsAlone(t *testing.T) {
	w := newWorld(t, 8)
	k, large := w.keysApart(4), strings.Repeat("x", 3<<20)
	w.value(one("mset", k[0], "parked", k[1], large))
	w.settled()
	w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
		if call.Write && w.cluster.ShardOf(call) == w.shardOf(k[0]) {
			return false, errRefused
		}
		return false, nil
	}
	round := []Request{one("incr", k[2]), one("set", k[0], "new"), one("get", k[0]), one("lpop", k[2]), one("get", k[1]), one("incr", k[3])}
	for i, r := range w.pipeline(slices.Repeat(round, 10)...) {
		count := ":" + strconv.Itoa(i/len(round)+1) + "\r"
		want := []string{count, "", "$6\r\nparked", "-WRONGTYPE", "$3145728\r\nxx", count}[i%len(round)]
		if !bytes.HasPrefix(r.Reply, []byte(want)) || errors.Is(r.Err, router.ErrNotApplied) != (want == "") {
			t.Errorf("request %d: got %.20q, %v, want %q", i, r.Reply, r.Err, want)
		}
	}
}

func TestRepliesAreBoundedOnlyInAll(t *testing.T) {
	w := newWorld(t, 64)
	k, large := w.keysApart(30), strings.Repeat("x", 4<<20)
	for i, key := range k[:6] {
		if w.value(one("set", key, large)); i == 3 {
			if v := w.value(one(append([]string{"mget"}, k...)...)); len(v.Items) != len(k) || len(v.Items[3].Text) != len(large) {
				t.Errorf("got %.80v", v.String())
			}
		}
	}
	if err := w.value(one(append([]string{"mget"}, k...)...)).Err(); !errors.Is(err, command.ErrReplySize) {
		t.Errorf("got %v", err)
	}
}
