package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
	"github.com/spotkv/spotkv/internal/redis/script/scripttest"
)

// fuzzCPU allows for the fuzzer's instrumentation, and for the garbage collector's threads.
const fuzzCPU = 4 * time.Second

// checked runs a command, which must give one reply within the limit. It returns the error in it.
func (s *shard) checked(words ...string) error {
	s.t.Helper()
	reply := s.Evaluate(s.now, true, command.Body(words))
	v, rest, err := resp.Parse(reply)
	if err != nil || len(rest) > 0 || len(reply) > command.MaxReplyBytes {
		s.t.Fatalf("%.40q: the reply is %d bytes: %.200q", words, len(reply), reply)
	}
	return v.Err()
}

func FuzzEval(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(scripttest.Fragment(seed), "0042")
	}
	for _, spec := range command.All() {
		f.Add("for i = 1, 3 do redis.call('"+spec.Name+"', KEYS[1], ARGV[1], i) end", "1")
	}
	f.Add("#!lua flags=no-writes\nredis.setresp(3) return redis.call('hgetall', KEYS[2])", "")
	f.Add("redis.call('setrange', KEYS[1], 4e6, 'x') while true do redis.pcall('get', KEYS[1]) end", "")
	f.Fuzz(func(t *testing.T, source, arg string) {
		// What a script holds is bounded by MaxBytes, but it and its commands also make garbage.
		scripttest.Within(t, fuzzCPU, 16*script.MaxBytes, func() {
			s := newShard(t)
			s.do("hset", "{t}h", "f", "1")
			err := s.checked("eval", source, "2", "{t}s", "{t}h", arg, arg)
			if err != nil && strings.HasSuffix(err.Error(), "script: "+script.SHA([]byte(source))) && len(s.Last.Tx.Changes()) > 0 {
				t.Fatalf("the script changed rows, and then failed with %v", err)
			}
		})
	})
}

// fuzzKeys are one of each type, and of each collection one too large for a single row.
var fuzzKeys = []string{"s", "hash", "set", "zset", "list", "Hash", "Set", "Zset", "List", "stream", "k"}

func newFuzzShard(t testing.TB) *shard {
	s := newShard(t)
	s.do("set", "s", "10", "px", "1500")
	for add, key := range map[string]string{"hset": "hash", "sadd": "set", "zadd": "zset", "rpush": "list"} {
		s.do(add, key, "1", "1", "2", "f")
		s.do(add, strings.ToUpper(key[:1])+key[1:], "1", "1", "2", "f", "3", strings.Repeat("m", 5000))
	}
	s.do("xadd", "stream", "1", "f", strings.Repeat("m", 5000))
	s.do("xgroup", "create", "stream", "f", "0")
	s.do("xreadgroup", "group", "f", "f", "streams", "stream", ">")
	return s
}

// fuzzWords splits a line. A word such as "@list" stands for that key's DUMP.
func (s *shard) fuzzWords(line string) []string {
	words := strings.Split(line, " ")
	for i, word := range words {
		if key, ok := strings.CutPrefix(word, "@"); ok {
			payload, _ := s.ask(cluster.AllHashes, false, command.Words("dump", key))
			words[i] = string(payload.Text)
		}
	}
	return words
}

// fuzzSeeds returns, for each command on keys, a few lines that it accepts and one that it may not.
func fuzzSeeds(t testing.TB) (lines []string) {
	shapes := []string{
		"K", "K f", "K 1", "K 1 2", "K 0 -1", "K 1 f", "K - +", "K K", "K K f", "K K 0 -1", "1 K", "K 1 K", "1 K left", "1 K min", "0 1 K left", "0 1 K min", "K K left right", "K before f 1",
		"K fields 1 f", "K fields 1 f 1", "K 9 fields 1 f", "encoding K", "usage K", "k 0 @K", "K f 9223372036854775807", "K -1 4194303",
		"K * f 1", "streams K 0", "K maxlen 0", "destroy K f", "group f f streams K 0", "K f 1", "K f c 0 1", "stream K full",
		"K 1 1", "and K K", "K 1 2 f", "K 1 2 3 km", "K f 3 km", "K fromlonlat 1 2 bybox 3 4 km", "K K frommember f byradius 1e300 m",
	}
	for _, spec := range command.All() {
		lines = append(lines, spec.Name+" "+strings.ToLower(spec.Syntax))
		for _, key := range fuzzKeys {
			s := newFuzzShard(t)
			for _, shape := range shapes {
				line := spec.Name + " " + strings.ReplaceAll(shape, "K", key)
				words := s.fuzzWords(line)
				if found, _ := command.Find(command.Words(words...)); found != nil && s.checked(words...) == nil {
					lines = append(lines, line)
					break
				}
			}
		}
	}
	return lines
}

func TestFuzzSeedsReachEveryCommandOnKeys(t *testing.T) {
	accepted := map[string]int{}
	for _, line := range fuzzSeeds(t) {
		name, _, _ := strings.Cut(line, " ")
		accepted[name]++
	}
	for _, spec := range command.All() {
		if accepted[spec.Name] < 2 && strings.Contains(spec.Syntax, "key") && !spec.Has(command.Script) && spec.OnShard() {
			t.Errorf("no seed runs %s without an error", spec.Name)
		}
	}
}

// FuzzCommands runs a few commands, one to a line, on one shard as time passes.
func FuzzCommands(f *testing.F) {
	for _, line := range fuzzSeeds(f) {
		f.Add(line + "\n" + line)
	}
	// Those stop at the first arguments that a command accepts, and so seldom reach a huge number.
	for _, spec := range command.All() {
		for _, args := range []string{" s", " hash f", " k 1", " k 1 2", " hash 1 9223372036854775807", " s -1 4194303"} {
			f.Add(spec.Name + args + "\n" + spec.Name + args)
		}
	}
	f.Fuzz(func(t *testing.T, lines string) {
		scripttest.Within(t, fuzzCPU, 16*script.MaxBytes, func() {
			s := newFuzzShard(t)
			for _, line := range strings.SplitN(lines, "\n", 8) {
				words := s.fuzzWords(line)
				if spec, _ := command.Find(command.Words(words...)); spec == nil {
					continue // a gateway would refuse it
				} else if err := s.checked(words...); err != nil && !spec.Has(command.Script) && len(s.Last.Tx.Changes()) > 0 {
					t.Fatalf("%.40q changed rows, and then failed with %v", words, err)
				}
				s.now += 500
			}
		})
	})
}
