package command_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/scripting"
)

// execWords returns a transaction of commands whose words are parted by spaces.
func execWords(watches []byte, commands ...string) (words []string) {
	encoded := make([][]byte, len(commands))
	for i, c := range commands {
		encoded[i] = command.Append(nil, strings.Fields(c)...)
	}
	for _, arg := range command.Transaction(watches, encoded) {
		words = append(words, string(arg))
	}
	return words
}

func TestATokenHoldsForItsLifetimeAndIsThenSwept(t *testing.T) {
	for life, option := range map[time.Duration]string{command.TokenLife: "", 3 * time.Second: "EX 3", 70 * time.Millisecond: "px 70"} {
		s, words := newShard(t), strings.Fields("once order "+option+" incr n")
		s.expect("1", words...)
		s.expect("2", "incr", "n")
		s.now = s.now.Add(life) - 1
		s.sweep(10)
		s.expect("1", "ONCE", "order", "INCR", "n")
		s.now++
		s.expect("3", words...)
		if keys, err := s.keyspace().Keys([]byte("*")); len(keys) != 1 || s.Keys != 1 || err != nil {
			t.Errorf("the shard lists %q and counts %d keys: %v", keys, s.Keys, err)
		}
		s.do("del", "n")
		s.now = s.now.Add(life)
		if s.sweep(10); s.Bytes != 0 || s.storedBytes() != 0 {
			t.Errorf("%d bytes are left", s.storedBytes())
		}
	}
}

func TestATokenIsRefusedForAnotherRequest(t *testing.T) {
	s := newShard(t)
	s.expect("+OK", "once", "t", "mset", "a", "1", "b", "22")
	for _, words := range [][]string{
		{"once", "t", "mset", "a", "1", "b", "23"},
		{"once", "t", "mset", "a", "1b", "2", "2"},
		{"once", "t", "mset", "b", "22", "a", "1"},
		{"once", "t", "incr", "{a}other"},
		{"_in", "1", "once", "t", "mset", "a", "1", "b", "22"},
		execWords(nil, "once t", "mset a 1 b 22"),
	} {
		if s.expect("-TOKENUSED", words...); len(s.Last.Tx.Changes()) > 0 {
			t.Errorf("%q wrote", words)
		}
	}
	s.expect("1", "once", "t", "incr", "elsewhere")
}

func TestAnErrorIsATokensFirstReplyToo(t *testing.T) {
	s := newShard(t)
	s.do("set", "n", "text")
	s.expect("-ERR value is not", "once", "t", "incr", "n")
	s.do("del", "n")
	s.expect("-ERR value is not", "once", "t", "incr", "n")
	s.expect("0", "exists", "n")
}

func TestAScriptIsTheSameRequestBySourceAndByName(t *testing.T) {
	const source = "return redis.call('incr', KEYS[1])"
	s, sha := newShard(t), strings.ToUpper(scripting.SHA([]byte(source)))
	s.expect("-NOSCRIPT", "once", "t", "evalsha", sha, "1", "n")
	s.expect("1", "once", "t", "eval", source, "1", "n")
	s.expect("1", "once", "t", "evalsha", sha, "1", "n")
	s.expect("-TOKENUSED", "once", "t", "eval", source+" ", "1", "n")
	s.expect("-ERR This command is not allowed", "eval", "return redis.pcall('once', 'u', 'incr', KEYS[1])", "1", "n")
}

func TestATransactionsTokenComesBeforeItsWatches(t *testing.T) {
	s := newShard(t)
	stale, _ := s.watch("n")
	s.do("incr", "n")
	s.expect("nil", execWords(stale, "once t", "incr n", "incr n")...)
	fresh, _ := s.watch("n")
	s.expect("*[+OK 2 3]", execWords(fresh, "once t", "incr n", "incr n")...)
	s.expect("*[+OK 2 3]", execWords(fresh, "once t", "incr n", "incr n")...)
	s.expect("*[+OK 2 3]", execWords(nil, "once t", "incr n", "incr n")...)
	s.expect("*[4 5]", execWords(nil, "once u incr n", "incr n")...)
	s.expect("*[4 6]", execWords(nil, "once u incr n", "incr n")...)
}

func TestBadTokensChangeNothing(t *testing.T) {
	s := newShard(t)
	for line, want := range map[string]string{
		"once t": "-ERR ONCE needs a command, unless", "once t ex 5": "-ERR ONCE needs a command, unless", "once t ex": "-ERR syntax",
		"once t ex 0 incr n": "-ERR invalid expire", "once t ex 9223372036854775807 incr n": "-ERR invalid expire", "once t px x incr n": "-ERR value is not",
		"once t get n": "-ERR ONCE needs a command that", "once t flushall": "-ERR ONCE needs a command that", "once t eval 1 0": "-ERR ONCE needs a command that",
		"once t once u incr n": "-ERR ONCE needs a command that", "once t _seal": "-ERR unknown command", "once t incr": "-ERR wrong number",
		"once t eval 1 2 k": "-ERR Number of keys", "once " + strings.Repeat("t", command.MaxTokenBytes+1) + " incr n": "-ERR a token has",
	} {
		s.expect(want, strings.Fields(line)...)
	}
	s.expect("-ERR a token has", "once", "", "incr", "n")
	s.expect("-EXECABORT", execWords(nil, "once t", "incr n", "once u")...)
	s.expect("-EXECABORT", execWords(nil, "once t", "ping")...)
	if s.storedBytes() != 0 {
		t.Errorf("%d bytes were stored", s.storedBytes())
	}
}

func TestAReplyThatIsTooLargeToRecordTakesNothing(t *testing.T) {
	s, value := newShard(t), strings.Repeat("v", command.MaxValueBytes)
	s.do("rpush", "l", value, value)
	s.expect("-ERR the reply to a request with a token", "once", "t", "lpop", "l", "2")
	s.expect("$"+value, "once", "t", "lpop", "l")
	s.expect("$"+value, "once", "t", "lpop", "l")
	s.expect("1", "llen", "l")
}

func TestARepeatNeverGetsTheOtherProtocol(t *testing.T) {
	s := newShard(t)
	in := func(proto resp.Proto, line string) string {
		return string(s.Evaluate(s.now, true, command.Append(command.AppendHeader(nil, proto, command.Whole), strings.Fields(line)...)))
	}
	for _, c := range []struct {
		proto      resp.Proto
		line, want string
	}{
		{resp.RESP3, "once a zincrby z 1.5 m", ",1.5\r\n"},
		{resp.RESP3, "once a zincrby z 1.5 m", ",1.5\r\n"},
		{resp.RESP2, "once a zincrby z 1.5 m", "-TOKENUSED This request has run"},
		{resp.RESP2, "once b incr n", ":1\r\n"},
		{resp.RESP3, "once b incr n", ":1\r\n"},
	} {
		if got := in(c.proto, c.line); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s in RESP%d: got %q, want %q", c.line, c.proto, got, c.want)
		}
	}
}

func TestTokensAreExportedAndRestored(t *testing.T) {
	from, to := newShard(t), newShard(t)
	from.expect("1", "once", "t", "incr", "a}b")
	for _, e := range from.export() {
		if tally, err := ingest.Restore(to.keyspace(), cluster.AllHashes, []command.Entry{e}, ingest.Load{}); err != nil || (tally.Written == 1) != e.IsKey() {
			t.Fatal(tally, err)
		}
	}
	to.expect("1", "once", "t", "incr", "a}b")
	to.expect("$1", "get", "a}b")
	to.now = to.now.Add(command.TokenLife)
	to.expect("2", "once", "t", "incr", "a}b")
}

func TestOnlyAFlushOfAllDatabasesForgetsTokens(t *testing.T) {
	s := newShard(t)
	s.do("once", "t", "set", "k", "v")
	for _, c := range []struct {
		flush  func() error
		exists string
	}{{s.keyspace().FlushDB, "0"}, {s.keyspace().Flush, "1"}} {
		if err := c.flush(); err != nil {
			t.Fatal(err)
		}
		s.do("once", "t", "set", "k", "v")
		s.expect(c.exists, "exists", "k")
	}
}

func TestARefusalLeavesItsTokenUnused(t *testing.T) {
	const grow = "return(redis.call('append',KEYS[1],'y'))"
	for name, order := range map[string][]string{
		"a command":        {"once", "t", "append", "text", "y"},
		"a script's call":  {"once", "t", "eval", grow, "1", "text"},
		"a caught call":    {"once", "t", "eval", "redis.call('incr', KEYS[2]) return redis.pcall('append', KEYS[1], 'y')", "2", "text", "{text}n"},
		"a script's steps": {"once", "t", "eval", "for i = 1, 100*redis.call('strlen', KEYS[1]) do end " + grow, "1", "text"},
		"a transaction":    execWords(nil, "once t", "incr {text}n", "append text y"),
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			s.do("set", "text", strings.Repeat("x", command.MaxValueBytes))
			if reply := s.do(order...); reply[0] != '-' || !strings.Contains(reply, "exceed") || len(s.Last.Tx.Changes()) > 0 {
				t.Fatalf("got %s, with %d changes", reply, len(s.Last.Tx.Changes()))
			}
			s.do("del", "text")
			s.expect(s.do(order...), order...)
			s.expect("$y", "get", "text")
		})
	}
}

func TestATransactionWithATokenAndAnUnknownScriptDoesNotRun(t *testing.T) {
	const source = "return(1)"
	s := newShard(t)
	s.expect("-EXECABORT Transaction discarded because of: NOSCRIPT", execWords(nil, "once t", "incr n", "evalsha "+scripting.SHA([]byte(source))+" 1 n")...)
	s.expect("*[+OK 1 1]", execWords(nil, "once t", "incr n", "eval "+source+" 1 n")...)
}

func TestARepeatHasItsTokensReplyInItsOwnPlace(t *testing.T) {
	replies := map[string]string{
		"once t,set a b,incr {a}n,get a": "*[+OK +OK 1 $b]", "set a b,incr {a}n,once t,get a": "*[+OK 1 +OK $b]", "set a b,incr {a}n,get a,once t": "*[+OK 1 $b +OK]",
	}
	for first := range replies {
		s := newShard(t)
		s.expect(replies[first], execWords(nil, strings.Split(first, ",")...)...)
		for repeat, want := range replies {
			s.expect(want, execWords(nil, strings.Split(repeat, ",")...)...)
		}
		s.expect("*[+OK 1 2]", execWords(nil, "once u", "incr n", "incr n")...)
		s.expect("*[1 2 +OK]", execWords(nil, "incr n", "incr n", "once u")...)
	}
}

func TestTheRepeatOfATransactionInDoubtSaysSo(t *testing.T) {
	order := execWords(nil, "once t", "incr n", "set {n}a b")
	place := command.TokenRow(command.PlaceToken([]byte("t")), []byte("n"))
	for _, doubted := range []rows.Span{cluster.AllHashes.Span(), {Lo: place, Hi: append(slices.Clone(place), 0)}} {
		s := newShard(t)
		s.expect("*[+OK 1 +OK]", order...)
		if _, err := s.keyspace().DoubtTokens(cluster.AllHashes, doubted, 1); err != nil {
			t.Fatal(err)
		}
		s.expect("-"+string(command.ErrTokenInDoubt), order...)
	}
}

func TestTheRecordOfAGatewaysTokenNeedsRoomOnlyIfItsWriteDoes(t *testing.T) {
	for i, c := range []struct {
		words string
		grows bool
	}{{"rpop jobs", false}, {"rpop absent", false}, {"rpush jobs another", true}} {
		s := newShard(t)
		s.do("rpush", "jobs", "one", "two", strings.Repeat("large", 200))
		once := command.HiddenOnce(1, uint64(i), s.now)
		s.Evaluate(s.now, true, command.Body(append(once, command.Words(strings.Fields(c.words)...)...)))
		if added := s.Last.AddedBytes - s.Last.ExcusedBytes; (added > 0) != c.grows {
			t.Errorf("%q adds %d bytes", c.words, added)
		}
	}
}
