package command_test

import (
	"strings"
	"testing"
	"time"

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

// FuzzCommands runs a few commands, one to a line, on one shard as time passes.
func FuzzCommands(f *testing.F) {
	for _, spec := range command.All() {
		for _, args := range []string{" s", " h f", " k 1", " k 1 2", " h f 9223372036854775807", " s -1 4194303", " " + strings.ToLower(spec.Syntax)} {
			f.Add(spec.Name + args + "\n" + spec.Name + args)
		}
	}
	f.Fuzz(func(t *testing.T, lines string) {
		scripttest.Within(t, fuzzCPU, 16*script.MaxBytes, func() {
			s := newShard(t)
			s.do("set", "s", "10", "px", "1500")
			s.do("hset", "h", "f", "1")
			for _, line := range strings.SplitN(lines, "\n", 8) {
				words := strings.Split(line, " ")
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
