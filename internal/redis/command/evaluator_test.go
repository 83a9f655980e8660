package command_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var oneShard = cluster.Spec{ID: 1, Shards: 1, Cells: 1}

// shard is a whole cluster's keys, under a clock that the test moves.
type shard struct {
	*commandtest.Shard
	t   testing.TB
	now cluster.Millis
}

func newShard(t testing.TB) *shard { return &shard{commandtest.NewShard(cluster.AllHashes), t, 1e12} }

func (s *shard) ask(_ cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
	return command.Reply(s.Evaluate(s.now, write, command.Body(args)))
}

func (s *shard) watch(key string) ([]byte, error) {
	tokens, err := command.Watch(0, command.Words(key), func(_ uint64, write bool, body []byte) ([]byte, error) {
		return s.Evaluate(s.now, write, body), nil
	})
	return tokens[0], err
}

func (s *shard) keyspace() command.Keyspace {
	return command.Keyspace{Map: oneShard.FoundingMap, Ask: s.ask}
}

func (s *shard) do(words ...string) string {
	v, _ := s.ask(cluster.AllHashes, true, command.Words(words...))
	return strings.ReplaceAll(v.String(), `"`, "")
}

func (s *shard) expect(want string, words ...string) {
	s.t.Helper()
	if got := s.do(words...); got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
		s.t.Fatalf("%.40q: got %.200s, want %s", words[:min(len(words), 4)], got, want)
	}
}

func (s *shard) fill(key string, fields int) {
	for chunk := range slices.Chunk(rand.Perm(fields), 10_000) {
		words := []string{"hset", key}
		for _, i := range chunk {
			words = append(words, "item:"+strconv.Itoa(i), "0123456789")
		}
		s.do(words...)
	}
}

// sweep goes over the shard once, and returns the next expiry that it reports.
func (s *shard) sweep(limit int) (next cluster.Millis) {
	for from := s.Sweep(s.now, nil, limit); ; from = s.Sweep(s.now, from, limit) {
		if n := len(s.Last.Tx.Changes()); n > limit+600 {
			s.t.Fatalf("a step of %d changed %d rows", limit, n)
		}
		if next = cluster.Earliest(next, s.Last.NextExpiry); from == nil {
			return next
		}
	}
}

func (s *shard) storedBytes() (total int64) {
	s.Rows.All(func(c rows.Change) bool {
		if c.Value != nil {
			total += int64(c.Size())
		}
		return true
	})
	return total
}

func TestTotalsStayExactAndNothingLeaks(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newShard(t), rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		key := func() string { return pick("{t}a", "{t}b", "{t}c", "other") }
		in := func() []string { return []string{"_in", pick("0", "0", "1")} }
		some := func(score string) (words []string) {
			for range 1 + random.IntN(400) {
				words = append(words, strings.Fields(score+" item:"+strconv.Itoa(random.IntN(400)))...)
			}
			return words
		}
		for range 500 {
			field, value := "item:"+strconv.Itoa(random.IntN(4)), strings.Repeat("v", random.IntN(600))
			actions := []func(){
				func() { s.do("set", key(), value, "px", "50") },
				func() { s.do("append", key(), value) },
				func() { s.do("hset", key(), field, value, "item:0", value) },
				func() { s.do("hdel", key(), field, "item:0") },
				func() { s.fill(key(), random.IntN(400)) },
				func() { s.do("pexpire", key(), pick("0", "20")) },
				func() { s.do(pick("del", "persist", "getdel", "incr"), key()) },
				func() { s.do("rename", key(), key()) },
				func() { s.do("eval", "redis.call('del', KEYS[1]) error('undo')", "1", key()) },
				func() { _, _ = s.watch(key()) },
				func() { s.now += 15 },
				func() {
					s.do(slices.Concat(in(), []string{pick("sadd", "rpush", "lpush", "srem", "zrem"), key()}, some(""))...)
				},
				func() { s.do(slices.Concat(in(), []string{"zadd", key()}, some(pick("1", "2")))...) },
				func() { s.do(pick("ltrim", "zremrangebyrank"), key(), pick("0", "3", "100"), pick("5", "-2", "-1")) },
				func() { s.do(pick("spop", "lpop", "zpopmax"), key(), pick("1", "50", "1000")) },
				func() { s.do(pick("sunionstore", "rpoplpush"), key(), key()) },
				func() { s.do("zunionstore", key(), "2", key(), key()) },
				func() { s.do(append(in(), "copy", key(), key(), "db", pick("0", "1"), "replace")...) },
				func() { s.do(append(in(), "move", key(), pick("0", "1"))...) },
				func() {
					fields := some("")
					s.do(append([]string{"hpexpire", key(), pick("0", "10", "40"), "fields", strconv.Itoa(len(fields))}, fields...)...)
				},
				func() { s.Sweep(s.now, nil, 2) },
			}
			if actions[random.IntN(len(actions))](); s.Bytes != s.storedBytes() {
				t.Fatalf("seed %d: counted %d bytes, stored %d", seed, s.Bytes, s.storedBytes())
			}
		}
		s.export()
		s.sweep(3)
		var listed int64
		for k := s.keyspace(); k.DB < 2; k.DB++ {
			keys, err := k.Keys([]byte("*"))
			census, _ := k.Census(false)
			if listed += int64(len(keys)); err != nil || int64(len(keys)) != census[k.DB].Keys {
				t.Fatalf("seed %d: counted %v, listed %q, %v", seed, census, keys, err)
			}
		}
		if listed != s.Keys {
			t.Fatalf("seed %d: counted %d keys, listed %d", seed, s.Keys, listed)
		}
		if err := s.keyspace().Flush(); err != nil {
			t.Fatal(err)
		}
		for s.now = s.now.Add(time.Hour); s.sweep(3) != 0; {
			s.now++
		}
		if s.Keys != 0 || s.Bytes != 0 || s.storedBytes() != 0 {
			t.Fatalf("seed %d: %d keys and %d bytes are left", seed, s.Keys, s.storedBytes())
		}
	}
}

func TestALargeHashCostsOnlyWhatIsTouched(t *testing.T) {
	s := newShard(t)
	s.fill("{c}", 5000)
	for _, words := range [][]string{{"hset", "{c}", "item:7", "2"}, {"expire", "{c}", "60"}, {"rename", "{c}", "{c}2"}, {"del", "{c}2"}} {
		if s.do(words...); s.Last.Tx.Size() == 0 || s.Last.Tx.Size() > 128 {
			t.Errorf("%s wrote %d bytes", words[0], s.Last.Tx.Size())
		}
	}
	s.fill("{c}2", 200)
	s.sweep(100)
	s.expect("200", "hlen", "{c}2")
	if s.expect("1", "del", "{c}2"); s.storedBytes() != 0 {
		t.Errorf("%d bytes are left", s.storedBytes())
	}
}

func TestHScanPagesThroughALargeHash(t *testing.T) {
	s := newShard(t)
	s.fill("h", 1000)
	seen, pages := map[string]int{}, 0
	for cursor := "0"; cursor != "0" || pages == 0; pages++ {
		v, _ := s.ask(cluster.AllHashes, false, command.Words("hscan", "h", cursor, "novalues"))
		cursor = string(v.Items[0].Text)
		for _, field := range v.Items[1].Items {
			if seen[string(field.Text)]++; seen[string(field.Text)] > 1 {
				t.Fatalf("%s came twice", field.Text)
			}
		}
	}
	if len(seen) != 1000 || pages != 100 {
		t.Errorf("%d fields in %d pages", len(seen), pages)
	}
}

func TestEveryReplyThatReliesOnAnExpirySaysSo(t *testing.T) {
	for _, words := range [][]string{{"get", "k"}, {"exists", "k"}, {"hlen", "k"}, {"_scan", ""}, {"rename", "k", "{k}2"}, {"eval_ro", "return redis.call('ttl', KEYS[1])", "1", "k"}} {
		s := newShard(t)
		s.do("set", "k", "v", "px", "100")
		expiry := s.now + 100
		if s.Last.NextExpiry != expiry || s.sweep(10) != expiry {
			t.Fatal("the expiry was not reported")
		}
		s.now = expiry - 1
		s.expect("$v", "get", "k")
		s.now = expiry + 50
		if s.do(words...); s.Last.Expired != expiry {
			t.Errorf("%s reported %d, want %d", words[0], s.Last.Expired, expiry)
		}
	}
}

func TestWatchAbortsOnlyOnAChange(t *testing.T) {
	const ran, aborted = "*[]", "nil"
	for _, tt := range []struct{ before, between, want string }{
		{"set k 1", "get k; set {k}2 1; set k 2 nx; persist k; watch; wait 1h", ran},
		{"", "del k; set {k}2 1; flush; watch; wait 4m", ran},
		{"", "wait 6m; watch; wait 6m", ran},
		{"set k 1 px 5; wait 1s", "wait 1s", ran},
		{"set k 1", "set k 1", aborted},
		{"set k 1", "flush", aborted},
		{"set k 1", "del k; watch", aborted},
		{"set k 1 px 5", "wait 1s", aborted},
		{"", "set k 1; del k", aborted},
		{"", "set k 1; del k; watch", aborted},
		{"", "set k 1 px 5; wait 1s", aborted},
		{"", "hset k f 1; hdel k f", aborted},
		{"hset k f 1 g 2; hpexpire k 5 fields 1 f", "pass 1s", aborted},
		{"hset k f 1 g 2; hpexpire k 5 fields 1 f; pass 1s", "wait 1s", ran},
		{"sadd k m", "sadd k m; srem k other; _in 1 set k 1", ran},
		{"zadd k 1 m", "zadd k 1 m; zremrangebyscore k 2 3", ran},
		{"", "lpop k; spop k; zadd k xx 1 m; sunionstore k {k}2", ran},
		{"", "_in 1 set k 1; _in 1 move k 0; move k 1", aborted},
		{"", "set {k}2 1; rename {k}2 k; rename k {k}2", aborted},
		{"", "wait 11m", "-EXECABORT"},
	} {
		s := newShard(t)
		play := func(story string) {
			for step := range strings.SplitSeq(story, "; ") {
				switch words := strings.Split(step, " "); words[0] {
				case "watch":
					_, _ = s.watch("k")
				case "flush":
					_ = s.keyspace().Flush()
				case "wait", "pass":
					d, _ := time.ParseDuration(words[1])
					if s.now = s.now.Add(d); words[0] == "wait" {
						s.sweep(10)
					}
				default:
					s.do(words...)
				}
			}
		}
		play(tt.before)
		token, _ := s.watch("k")
		play(tt.between)
		if got := s.do("_exec", string(token)); !strings.HasPrefix(got, tt.want) {
			t.Errorf("%q, WATCH, %q: got %s, want %s", tt.before, tt.between, got, tt.want)
		}
	}
}

func TestLimitsRefuseAndChangeNothing(t *testing.T) {
	s := newShard(t)
	big := strings.Repeat("v", command.MaxValueBytes)
	s.expect("+OK", "set", "{t}big", big)
	s.expect("3", "hset", "{t}h", "a", big, "b", big, "c", big)
	for range command.MaxCollectionBytes/command.MaxValueBytes - 1 {
		s.do("rpush", "{t}l", big)
	}
	for left := command.MaxMembers; left > 0; left -= 50_000 {
		s.do(append([]string{"rpush", "{t}wide"}, make([]string, 50_000)...)...)
	}
	before := s.Bytes
	for _, words := range [][]string{
		{"set", "k", big + "v"},
		{"set", strings.Repeat("k", command.MaxKeyBytes+1), "v"},
		{"append", "{t}big", "v"},
		{"setrange", "k", "9223372036854775807", "v"},
		{"rpush", "{t}l", "small", big},
		{"lpush", "{t}wide", "one more"},
		{"sadd", "k", "small", strings.Repeat("m", command.MaxKeyBytes+1)},
		{"zadd", "k", "0", "small", "0", strings.Repeat("m", command.MaxKeyBytes+1)},
		{"lrange", "{t}l", "0", "-1"},
		{"lpop", "{t}l", "6"},
		{"copy", "{t}l", "{t}copy"},
		{"mget", "{t}big", "{t}big", "{t}big", "{t}big", "{t}big", "{t}big"},
		{"hrandfield", "{t}h", "-100000", "withvalues"},
		{"eval", "for i = 1, 10 do redis.call('expire', KEYS[1], 100) end", "1", "{t}big"},
		{"eval", "redis.call('set', KEYS[1], 1) while true do end", "1", "k"},
	} {
		if got := s.do(words...); !strings.Contains(got, "exceed") || len(s.Last.Tx.Changes()) > 0 || s.Bytes != before {
			t.Errorf("%.20q: got %.100s and %d changes", words, got, len(s.Last.Tx.Changes()))
		}
	}
	if most := command.MaxRequestBytes + 10*command.MaxArgs; most > wire.MaxRequestBytes {
		t.Errorf("a body may take %d bytes, more than a node accepts", most)
	}
}

func TestAPrefixBodyStopsCleanly(t *testing.T) {
	s := newShard(t)
	s.do("set", "big", strings.Repeat("v", command.PrefixReplyBytes))
	body := command.AppendHeader(nil, resp.RESP2, command.Prefix)
	body = command.Append(command.Append(command.Append(body, "incr", "n"), "getdel", "big"), "incr", "n")
	if reply := s.Evaluate(s.now, true, body); string(reply) != ":1\r\n" {
		t.Fatalf("got %.50q", reply)
	}
	s.expect("1", "exists", "big")
	s.expect("$1", "get", "n")
}

func TestScriptsStayWithinTheirTag(t *testing.T) {
	s := newShard(t)
	s.expect("1", "eval", "return redis.call('incr', '{t}undeclared')", "1", "{t}k")
	s.expect("-CROSSSLOT", "eval", "return redis.call('incr', 'other')", "1", "{t}k")
	s.expect("-CROSSSLOT", "eval", "return redis.call('incr', 'other')", "0")
	s.expect("-ERR Unknown command", "eval", "return redis.call('_flush', '')", "0")
	s.expect("-ERR This command is not allowed", "eval", "return redis.call('eval', 'return 1', 0)", "0")
	s.expect("-ERR This command is not allowed", "eval", "return redis.call('unwatch')", "0")
}

// FuzzEvaluate gives one shard of two any bytes for a body.
func FuzzEvaluate(f *testing.F) {
	for _, spec := range command.All() {
		for _, key := range []string{"a", "b"} {
			f.Add(command.Body([]string{"hset", key, "f", "1"}, []string{spec.Name, key, "1", "1"}[:min(max(spec.Arity, -spec.Arity), 4)]), true)
		}
	}
	for _, name := range []string{"_exec", "_scan", "_flush", "_watch", "_load", "_script"} {
		f.Add(command.Body([]string{"set", "a", "1"}, []string{name, "\xff"}), false)
	}
	f.Add([]byte{9, 2, 0, 1}, true)
	f.Fuzz(func(t *testing.T, body []byte, write bool) {
		s := commandtest.NewShard(cluster.HashRange{First: 1 << 63, Last: 1<<64 - 1})
		if _, err := command.Replies(s.Evaluate(1e12, write, body)); err != nil {
			t.Fatal(err)
		}
		for _, change := range s.Last.Tx.Changes() {
			if !write || !s.Span.Contains(change.Key) {
				t.Fatalf("wrote %q", change.Key)
			}
		}
	})
}

func BenchmarkEvaluate(b *testing.B) {
	s := newShard(b)
	value := strings.Repeat("v", 256)
	s.do("set", "session", value)
	for _, fields := range []int{8, 50, 5000} {
		s.fill(fmt.Sprint("cart", fields), fields)
	}
	for _, words := range [][]string{
		{"get", "session"}, {"set", "session", value, "ex", "60"},
		{"hgetall", "cart8"}, {"hgetall", "cart50"}, {"hgetall", "cart5000"},
		{"hset", "cart8", "item:1", "2"}, {"hset", "cart50", "item:1", "2"}, {"hset", "cart5000", "item:1", "2"},
		{"eval", "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end", "1", "lock", "token"},
	} {
		b.Run(fmt.Sprintf("%s %.8s", words[0], words[1]), func(b *testing.B) {
			body := command.Body(words)
			for b.ReportAllocs(); b.Loop(); {
				s.Evaluate(s.now, true, body)
			}
			b.ReportMetric(float64(s.Last.Tx.Size()), "B-logged/op")
		})
	}
}
