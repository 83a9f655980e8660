package command_test

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	extendLock = `if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('pexpire', KEYS[1], ARGV[2]) end return 0`
	// takeToken is a token bucket, of a rate a second and a size.
	takeToken = `local rate, size = tonumber(ARGV[1]), tonumber(ARGV[2])
		local clock = redis.call('time')
		local now = clock[1] + clock[2] / 1e6
		local state = redis.call('hmget', KEYS[1], 'tokens', 'at')
		local tokens = math.min(size, (tonumber(state[1]) or size) + math.max(now - (tonumber(state[2]) or now), 0) * rate)
		local allowed = tokens >= 1
		if allowed then tokens = tokens - 1 end
		redis.call('hset', KEYS[1], 'tokens', tokens, 'at', now)
		redis.call('expire', KEYS[1], math.ceil(size / rate))
		return {allowed and 1 or 0, math.floor(tokens), tostring(math.max(1 - tokens, 0) / rate)}`
)

func TestOnlyARaisedErrorUndoesAScript(t *testing.T) {
	for ending, want := range map[string]string{
		"return redis.error_reply('NO way')":     "$new",
		"return redis.pcall('hlen', KEYS[1])":    "$new",
		"pcall(error, 'caught')":                 "$new",
		"error('raised')":                        "nil",
		"redis.call('hlen', KEYS[1])":            "nil",
		"pcall(function() while 1 do end end)":   "nil",
		"local t = {} t[1] = t return {'ok', t}": "nil",
	} {
		s := newShard(t)
		s.do("eval", "redis.call('set', KEYS[1], 'new') "+ending, "1", "k")
		if got := s.do("get", "k"); got != want {
			t.Errorf("after %s, the key is %s", ending, got)
		}
	}
}

func TestShebangLines(t *testing.T) {
	s := newShard(t)
	for line, want := range map[string]string{
		"#!lua": "+OK", "#!lua flags=": "+OK", "#!lua flags=allow-oom,no-cluster": "+OK",
		"#!lua flags=allow-stale,no-writes": "-ERR Write commands are not allowed",
		"#!lua flags=fast":                  "-ERR Unexpected flag in script shebang: fast",
		"#!lua name=x":                      "-ERR Unknown lua shebang option: name=x",
		"#!js":                              "-ERR Could not find scripting engine 'js'",
	} {
		s.expect(want, "eval", line+"\nreturn redis.call('set', KEYS[1], 1)", "1", "k")
	}
	s.expect("-ERR Can not execute a script with write flag", "eval_ro", "#!lua\nreturn 1", "0")
	s.expect("1", "eval_ro", "#!lua flags=no-writes\r\nreturn 1", "0")
	s.expect("-ERR Invalid script shebang", "eval", "#!lua", "0")
	s.expect("-ERR user_script:2: x", "eval", "#!lua\nerror('x')", "0")
}

func TestTimeRisesWithEachScriptAndStandsStillInOne(t *testing.T) {
	const micros = `local a, b = redis.call('time'), redis.call('time') return (a[1] - 1e9) * 1e6 + a[2] .. '/' .. b[2] - a[2]`
	s, call := newShard(t), []string{"eval", micros, "0"}
	s.expect("$0/0", call...)
	s.expect("$2/0", call...)
	if got := string(s.Evaluate(s.now, true, command.Body(call, call))); got != "$3\r\n4/0\r\n$3\r\n6/0\r\n" {
		t.Errorf("a pipeline gives %q", got)
	}
	queued := command.Append(nil, call...)
	if v, _ := s.ask(cluster.AllHashes, true, command.Transaction(nil, [][]byte{queued, queued})); string(v.Items[0].Text) != "8/0" || string(v.Items[1].Text) != "10/0" {
		t.Errorf("a transaction gives %v", v)
	}
	s.now += 2
	s.expect("$2000/0", call...)
}

func TestAScriptsBadCallHasValkeysWords(t *testing.T) {
	s := newShard(t)
	for call, want := range map[string]string{
		"'get'":                "-ERR Wrong number of args calling command from script",
		"'object', 'ENCODING'": "-ERR Wrong number of args calling command from script",
		"'memory', 'usage'":    "-ERR Wrong number of args calling command from script",
		"'mset', 'k', 1, 'k'":  "-ERR wrong number of arguments for 'mset' command",
		"'swapdb', 'a', 'b'":   "-ERR Unknown command called from script ('swapdb')",
	} {
		s.expect(want, "eval", "return redis.call("+call+")", "1", "k")
	}
}

func BenchmarkScripts(b *testing.B) {
	for name, words := range map[string][]string{
		"lock":    {"eval", extendLock, "1", "lock", "token", "1000000000"},
		"limiter": {"eval", takeToken, "1", "bucket", "700", "100"},
	} {
		b.Run(name, func(b *testing.B) {
			s, body := newShard(b), command.Body(words)
			s.do("set", "lock", "token")
			for b.ReportAllocs(); b.Loop(); s.now++ {
				if reply := s.Evaluate(s.now, true, body); reply[0] == '-' {
					b.Fatalf("%s", reply)
				}
			}
		})
	}
}
