package command_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func nth(i int) string { return fmt.Sprintf("member:%09d", i) }

// fillWith gives a key n members, in a sorted set scored by their number.
func (s *shard) fillWith(family, key string, n int) {
	for i := 0; i < n; {
		words := []string{map[string]string{"hash": "hset", "set": "sadd", "zset": "zadd", "list": "rpush"}[family], key}
		for stop := min(i+5000, n); i < stop; i++ {
			if family == "zset" {
				words = append(words, strconv.Itoa(i))
			}
			if words = append(words, nth(i)); family == "hash" {
				words = append(words, "value")
			}
		}
		if reply := s.do(words...); reply[0] == '-' {
			s.t.Fatal(reply)
		}
	}
}

func (s *shard) texts(words ...string) (texts []string) {
	v, err := s.ask(cluster.AllHashes, true, command.Words(words...))
	if err != nil {
		s.t.Fatal(words[0], err)
	}
	for _, item := range v.Items {
		texts = append(texts, string(item.Text))
	}
	return texts
}

// watched passes on a shard's rows, and counts or withholds them.
type watched struct {
	rows.Reader
	read int
	// withhold, if set, is asked about each read.
	withhold func() bool
}

func (w *watched) Get(key []byte) ([]byte, bool) {
	if w.read++; w.withhold != nil && w.withhold() {
		return nil, false
	}
	return w.Reader.Get(key)
}

func (w *watched) ScanAll(span rows.Span, visit func(key, value []byte) bool) {
	if w.withhold == nil || !w.withhold() {
		rows.ScanAll(w.Reader, span, func(key, value []byte) bool { w.read++; return visit(key, value) })
	}
}

// try evaluates a command on the event loop, and throws its changes away.
func (s *shard) try(w *watched, call *eval.Call, words []string) []byte {
	*call = eval.Call{}
	return s.tryIn(w, call, words)
}

// tryIn is try in the call's lane.
func (s *shard) tryIn(w *watched, call *eval.Call, words []string) []byte {
	w.Reader = &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}
	*call = eval.Call{Span: s.Span, Writable: true, Now: s.now, Stamp: 1 << 40, Keys: s.Keys, Lane: call.Lane, Format: s.Format}
	call.Tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: w})
	return command.NewEvaluator(script.New).Evaluate(call, command.Body(words))
}

// shortCommands fills a shard with collections of n members, and returns commands that each name only a few.
func (s *shard) shortCommands(n int) (all [][]string) {
	for _, family := range []string{"hash", "set", "zset", "list"} {
		s.fillWith(family, "{t}"+family, n)
	}
	s.fillWith("hash", "{t}timed", n)
	for i := 0; i < n; i += 2 {
		s.do("hpexpire", "{t}timed", strconv.Itoa(1+i*1000), "fields", "1", nth(i))
	}
	s.now = s.now.Add(time.Duration(n) * time.Second / 4)
	s.fillWith("zset", "{t}lex", n) // its names are in the order of its scores
	s.fillStream("{t}stream", n, n*3/4)
	s.do("sadd", "{t}few", nth(1), nth(2))
	names := strings.NewReplacer("MEMBER", nth(n/2), "LATER", nth(n/2+9), "MID", strconv.Itoa(n/2), "NEAR", strconv.Itoa(n/2+9), "@", "{t}")
	for line := range strings.SplitSeq(names.Replace(`hset @hash MEMBER v; hrandfield @hash 3; hscan @hash 2000000000; hexpire @hash 100 fields 1 MEMBER;
		hlen @timed; hget @timed MEMBER; hset @timed MEMBER v; hdel @timed MEMBER; hsetex @timed ex 100 fields 1 new v; httl @timed fields 1 MEMBER;
		sadd @set new; srem @set MEMBER; spop @set; srandmember @set -3; sinter @set @few; sdiff @few @set; smove @set @few MEMBER; del @set;
		zadd @zset 1.5 MEMBER; zadd @zset MID new; zrem @zset MEMBER; zrank @zset MEMBER; zcount @zset 5 MID; zrange @zset MID NEAR; zrevrange @zset 0 9;
		zrangebyscore @zset MID NEAR; zrevrangebyscore @zset +inf -inf limit MID 10; zpopmin @zset; zpopmax @zset 5; zrandmember @zset 3;
		zremrangebyscore @zset MID NEAR; zremrangebyrank @zset 0 -1; zinter 2 @zset @few; zrangebylex @lex [MEMBER [LATER; zremrangebylex @lex [MEMBER [LATER;
		lpush @list e; rpush @list e; lpop @list; rpop @list 5; lindex @list MID; lset @list MID e; lrange @list MID NEAR; lrange @list -10 -1;
		ltrim @list 3 -3; ltrim @list MID NEAR; lmove @list @list left right; rename @list {t}other; move @zset 1; memory usage @zset;
		xadd @stream * f v; xadd @stream minid 5 * f v; xlen @stream; xrange @stream MID NEAR; xrevrange @stream + - count 3; xread count 3 streams @stream MID;
		xdel @stream 1 MID; xsetid @stream 9999999; xreadgroup group g ann count 3 streams @stream >; xreadgroup group g ann count 2 streams @stream MID;
		xack @stream g MID; xpending @stream g; xpending @stream g MID + 3 ann; xclaim @stream g bob 0 MID; xautoclaim @stream g bob 0 MID count 2;
		xinfo stream @stream; xinfo stream @stream full count 2; xinfo groups @stream; xinfo consumers @stream g; xgroup create @stream h $`), ";") {
		all = append(all, strings.Fields(line))
	}
	return all
}

func TestAShortCommandDoesNotCostAWholeCollection(t *testing.T) {
	s := newShard(t)
	written := map[bool]int{false: 8 << 10, true: 12 << 10} // a claim changes a stream's tree in four places
	for _, words := range s.shortCommands(50_000) {
		var w watched
		var call eval.Call
		if reply := s.try(&w, &call, words); reply[0] == '-' || w.read > 40 || call.Tx.Size() > written[words[0][0] == 'x'] {
			t.Errorf("%s read %d rows and wrote %d bytes: %.50q", words, w.read, call.Tx.Size(), reply)
		}
	}
}

// On the event loop a row that is not in memory reads as missing, and the request is given up.
func TestACommandSurvivesRowsThatAreNotInMemory(t *testing.T) {
	s := newShard(t)
	for _, words := range s.shortCommands(5000) {
		for missing, more := 0, true; more; missing++ {
			var call eval.Call
			reads := 0
			s.try(&watched{withhold: func() bool {
				if reads++; reads == missing+1 {
					call.Defer(eval.Light)
				}
				return reads == missing+1
			}}, &call, words)
			if more = reads > missing; call.Panic != "" {
				t.Fatalf("%s without read %d: %s", words, missing, call.Panic)
			}
		}
	}
}

func TestAListOfManyLevelsMatchesASlice(t *testing.T) {
	for seed := range uint64(4) {
		s, random := newShard(t), rand.New(rand.NewPCG(seed, 0))
		var model []string
		for step := range 1500 {
			element := strconv.Itoa(step) + strings.Repeat("e", random.IntN([]int{10, 300, 300, 2000}[seed]))
			i, n := random.IntN(len(model)+1), random.IntN(100)
			switch action := random.IntN(8); {
			case action < 2 && step < 1000:
				s.do(append([]string{"rpush", "l"}, slices.Repeat([]string{element}, n+1)...)...)
				model = append(model, slices.Repeat([]string{element}, n+1)...)
			case i == len(model):
			case action == 2:
				s.do("lset", "l", strconv.Itoa(i), element)
				model[i] = element
			case action == 3:
				s.do("linsert", "l", "before", model[i], element)
				model = slices.Insert(model, slices.Index(model, model[i]), element)
			case action == 4 && step%3 == 0:
				gone := model[i]
				s.do("lrem", "l", "0", gone)
				model = slices.DeleteFunc(model, func(e string) bool { return e == gone })
			case action == 5:
				s.do("ltrim", "l", strconv.Itoa(n/8), "-2")
				model = model[min(n/8, len(model)-1) : len(model)-1]
			default:
				if got := s.texts("lrange", "l", strconv.Itoa(i), strconv.Itoa(i+n)); !slices.Equal(got, model[i:min(i+n+1, len(model))]) {
					t.Fatalf("seed %d, step %d: the elements from %d differ", seed, step, i)
				}
			}
		}
		if got := s.export()["l"].Values; !slices.EqualFunc(got, model, func(a []byte, b string) bool { return string(a) == b }) {
			t.Fatalf("seed %d: exported %d elements, which are not the model's %d", seed, len(got), len(model))
		}
		for s.do("lpop", "l", "37") != "nil" {
			continue
		}
		if s.storedBytes() != 0 || s.Bytes != 0 {
			t.Errorf("seed %d: %d bytes are left", seed, s.storedBytes())
		}
	}
}

func TestFieldsExpireWhetherOrNotTheyAreSwept(t *testing.T) {
	for seed := range uint64(12) {
		s, random := newShard(t), rand.New(rand.NewPCG(seed, 0))
		model, fields := map[string]cluster.Millis{}, []int{3, 40, 600}[seed%3]
		for step := range 3000 {
			field, life := nth(random.IntN(fields)), 1+random.IntN(4*fields)
			_, exists := model[field]
			switch action := random.IntN(20); {
			case action == 0 && seed%2 == 0:
				s.expect(map[bool]string{false: "1", true: "0"}[exists], "hset", "h", field, "1")
				model[field] = 0
			case action == 1:
				s.expect(map[bool]string{false: "0", true: "1"}[exists], "hdel", "h", field)
				delete(model, field)
			case action == 2 && seed%2 == 0:
				if s.do("hincrby", "h", field, "0"); !exists {
					model[field] = 0
				}
			case action == 3 && seed%4 < 2:
				s.sweep(10)
			case action < 8:
				s.now += cluster.Millis(random.IntN(4) + 5*fields*(random.IntN(200)/199))
				maps.DeleteFunc(model, func(_ string, at cluster.Millis) bool { return at != 0 && at <= s.now })
			default:
				s.do("hsetex", "h", "px", strconv.Itoa(life), "fields", "1", field, "1")
				model[field] = s.now + cluster.Millis(life)
			}
			s.expect(strconv.Itoa(len(model)), "hlen", "h")
			s.expect(strconv.Itoa(min(len(model), 1)), "exists", "h")
			if n, _ := s.keyspace().Count(); n != int64(min(len(model), 1)) {
				t.Fatalf("seed %d, step %d: DBSIZE is %d with %d fields", seed, step, n, len(model))
			}
			if step%50 == 0 && !slices.Equal(slices.Sorted(slices.Values(s.texts("hkeys", "h"))), slices.Sorted(maps.Keys(model))) {
				t.Fatalf("seed %d, step %d: the fields differ", seed, step)
			}
		}
		s.sweepAfter(time.Hour)
		maps.DeleteFunc(model, func(_ string, at cluster.Millis) bool { return at != 0 })
		if e := s.export()["h"]; len(e.Values) != 2*len(model) {
			t.Errorf("seed %d: %d values are stored for %d fields", seed, len(e.Values), len(model))
		}
	}
}

func TestAReplyThatReliesOnAFieldsExpirySaysSo(t *testing.T) {
	s := newShard(t)
	s.do("hset", "h", "stays", "v")
	for _, life := range []string{"10", "20", "30"} {
		s.do("hsetex", "h", "px", life, "fields", "1", life, "v")
	}
	start := s.now
	if s.Last.NextExpiry != start+10 || s.sweep(10) != start+10 {
		t.Fatal("the expiry was not reported")
	}
	s.now += 25
	if s.expect("2", "hlen", "h"); s.Last.Expired != start+20 || s.Last.Unexpired != start+30 {
		t.Errorf("took %d for past and %d for to come", s.Last.Expired-start, s.Last.Unexpired-start)
	}
}

func TestEveryMemberIsDrawnAtRandom(t *testing.T) {
	const n = 300
	for family, name := range map[string]string{"hash": "hrandfield", "set": "srandmember", "zset": "zrandmember"} {
		s, drawn := newShard(t), map[string]int{}
		s.fillWith(family, "k", n)
		for range 3000 {
			picks := s.texts(name, "k", "10")
			if slices.Sort(picks); len(slices.Compact(picks)) != 10 {
				t.Fatalf("%s gave %q", name, picks)
			}
			for _, pick := range picks {
				drawn[pick]++
			}
		}
		if counts := slices.Sorted(maps.Values(drawn)); len(counts) != n || counts[0] < 10 || counts[n-1] > 300 {
			t.Errorf("%s drew %d members, from %d to %d times where 100 is fair", name, len(counts), counts[0], counts[len(counts)-1])
		}
	}
}

func TestAScriptsNameCannotReachAKey(t *testing.T) {
	s := newShard(t)
	key := "{t}" + strings.Repeat("k", 36)
	s.do("_in", "1", "set", key, "return 1")
	if source, err := s.keyspace().Script("\x01" + key); source != nil || err != nil {
		t.Errorf("got %q, %v", source, err)
	}
}

func TestARestoreInPiecesCanRepeatItsLastCall(t *testing.T) {
	s := newShard(t)
	var want []string
	for i := range 4 {
		want = append(want, nth(i))
		piece := []command.Entry{{Kind: command.ListEntry, Name: []byte("l"), Values: command.Words(nth(i)), Offset: i, More: i < 3}}
		for range 2 {
			if _, err := ingest.Restore(s.keyspace(), cluster.AllHashes, piece, ingest.Load{Overwrite: true}); err != nil {
				t.Fatal(err)
			}
			s.expect(strconv.Itoa(i/3), "exists", "l")
		}
	}
	if got := s.texts("lrange", "l", "0", "-1"); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	gap := []command.Entry{{Kind: command.SetEntry, Name: []byte("s"), Values: command.Words("m"), Offset: 1}}
	if _, err := ingest.Restore(s.keyspace(), cluster.AllHashes, gap, ingest.Load{Overwrite: true}); err == nil || s.do("exists", "s") != "0" {
		t.Errorf("a key without its first entry: %v", err)
	}
}

func BenchmarkCollections(b *testing.B) {
	for _, n := range []int{5000, 500_000} {
		s := newShard(b)
		for _, words := range s.shortCommands(n) {
			b.Run(fmt.Sprint(n, words), func(b *testing.B) {
				var w watched
				var call eval.Call
				for b.Loop() {
					w.read = 0
					if reply := s.try(&w, &call, words); resp.Kind(reply[0]) == resp.Failure {
						b.Fatalf("%s", reply)
					}
				}
				b.ReportMetric(float64(w.read), "rows-read/op")
				b.ReportMetric(float64(call.Tx.Size()), "B-logged/op")
			})
		}
	}
}
