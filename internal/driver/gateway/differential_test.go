package gateway

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the comparison with Valkey")
	seeds     = flag.Uint64("seeds", 8, "how many seeds to compare with Valkey")
)

// In a template, each capital stands for a word drawn from its list, and each
// ?-prefixed word is left out half the time. Times are past or far off, so that
// no key expires between the two servers.
var (
	templates = []string{
		"get K", "get K", "set K V", "set K V", "set K V O ?O", "setex K T V", "psetex K T V", "setnx K V", "getset K V",
		"getdel K", "getex K ?O", "delifeq K V", "mget A A ?A", "mset A V A V", "msetnx K V K V",
		"msetex 1 K V ?O ?O", "msetex 2 K V K V ?O", "msetex I K V K V",
		"incr K", "decr K", "incrby K N", "decrby K N", "incrbyfloat K D", "append K V", "strlen K", "getrange K I I", "setrange K I V",
		"hset K F V", "hset K F V F V F V", "hmset K F V F V", "hsetnx K F V", "hget K F", "hmget K F F", "hgetall K", "hkeys K", "hvals K",
		"hdel K F ?F ?F", "hlen K", "hexists K F", "hstrlen K F", "hincrby K F N", "hincrbyfloat K F D",
		"hscan K 0 count 1000 ?M ?novalues", "hscan K nonsense", "hrandfield K 100 ?withvalues", "hrandfield {t}none ?I",
		"del A ?A", "unlink A A", "exists A A A", "touch A A", "type K", "expire K T ?C ?C", "pexpire K T ?C",
		"expireat K U ?C", "pexpireat K U ?C", "ttl K", "pttl K", "expiretime K", "pexpiretime K", "persist K", "rename K K", "renamenx K K",
		"multi", "multi", "exec", "exec", "exec", "discard", "watch K ?K", "watch K", "unwatch",
		"eval S 1 K V", "eval S I K K", "eval_ro S 1 K V", "evalsha nosuchscript 0", "evalsha_ro nosuchscript 0",
		"ping ?V", "echo V", "select 0", "select DB", "nosuchcommand ?V ?V",
		"copy ANY ANY ?COPY ?COPY", "move ANY TODB", "object refcount ANY", "object encoding {t}none", "memory usage {t}none ?SAMPLES",
		"wait x 0", "wait 0 -1", "waitaof 2 0 0",
	}
	// A collection's members come from a list long enough for a tree of several levels.
	collectionTemplates = []string{
		"hset H MANYPAIRS", "hset H E V", "hget H E", "hgetall H", "hlen H", "hdel H E ?E", "hincrby H E N", "hsetnx H E V", "hgetdel H FIELDS",
		"hexpire H T ?NX FIELDS", "hpexpire H T ?NX FIELDS", "hexpireat H U ?C FIELDS", "hpexpireat H U ?C ?C FIELDS", "hpexpireat H 4000000000000 MANYFIELDS",
		"httl H FIELDS", "hpttl H FIELDS", "hexpiretime H FIELDS", "hpexpiretime H FIELDS", "hpersist H FIELDS",
		"hgetex H ?HO ?HO FIELDS", "hsetex H ?HO ?HC ?HC fields 1 E V", "hsetex H ?HO ?HC fields 2 E V E V", "hscan H 0 count 1000 ?novalues",

		"sadd SET MANY", "sadd SET E ?E", "srem SET E ?E", "srem SET MANY", "scard SET", "sismember SET E", "smismember SET E E", "smembers SET",
		"sscan SET 0 count 1000 ?M", "srandmember SET 1000", "srandmember {t}none ?I ?I", "spop SET POPALL", "spop {t}none ?I ?I", "smove SET SET E",
		"sunion SET ?SET ?SET", "sinter SET ?SET ?SET", "sdiff SET ?SET ?SET", "sunionstore SET SET ?SET", "sinterstore SET SET ?SET", "sdiffstore SET SET ?SET",
		"sintercard SETS ?LIMIT",

		"zadd Z MANYSCORED", "zadd Z MANYSCORED", "zadd Z ?ZO ?ZO SCORE E", "zadd Z ?ZO SCORE E SCORE E", "zincrby Z SCORE E", "zrem Z E ?E", "zrem Z MANY",
		"zcard Z", "zscore Z E", "zmscore Z E E", "zrank Z E ?withscore", "zrevrank Z E ?withscore ?x", "zcount Z BOUND BOUND",
		"zrange Z I I ?rev ?withscores", "zrange Z 0 -1 withscores", "zrange Z BOUND BOUND byscore ?rev ?withscores ?PAGE", "zrange Z I I ?PAGE ?rev ?rev",
		"zrevrange Z I I ?withscores ?rev", "zrangebyscore Z BOUND BOUND ?withscores ?PAGE", "zrevrangebyscore Z BOUND BOUND ?withscores ?PAGE",
		"zrangestore Z Z I I ?rev", "zrangestore Z Z BOUND BOUND byscore ?rev ?PAGE ?withscores", "zremrangebyrank Z I I", "zremrangebyscore Z BOUND BOUND",
		"zpopmin Z ?I", "zpopmax Z ?I ?I", "zmpop ZS MINMAX ?COUNT ?COUNT", "zscan Z 0 count 1000 ?noscores", "zrandmember Z 1000 ?withscores", "zrandmember {t}none ?I",
		"zunion ZS ?ZW ?ZW", "zinter ZS ?ZW ?ZW", "zdiff ZS ?ZW", "zunionstore Z ZS ?ZW", "zinterstore Z ZS ?ZW", "zdiffstore Z ZS", "zintercard ZS ?LIMIT",
		// Ranges of names mean something only where all scores are equal.
		"zadd {t}lex MANYEQUAL", "zlexcount {t}lex LEX LEX", "zrangebylex {t}lex LEX LEX ?PAGE", "zrevrangebylex {t}lex LEX LEX ?PAGE",
		"zrange {t}lex LEX LEX bylex ?rev ?PAGE ?withscores", "zremrangebylex {t}lex LEX LEX",

		"rpush L MANY", "lpush L MANY", "lpush L E ?E", "rpush L E", "lpushx L E", "rpushx L E E", "lpop L ?I", "rpop L ?I ?I", "lmpop LS SIDE ?COUNT",
		"lmove L L SIDE SIDE", "rpoplpush L L", "llen L", "lindex L I", "lset L I E", "lrange L I I", "lrange L 0 -1", "ltrim L I I", "ltrim L 1 -2",
		"linsert L WHERE E E", "lrem L I E", "lpos L E ?POS ?POS",

		// Payloads differ in their bytes, so DUMP is seen through RESTORE.
		"dump {t}none", "restore ANY LIFE PAYLOAD ?RO ?RO", "restore-asking ANY 0 PAYLOAD ?RO", "restore ANY U PAYLOAD absttl ?replace",
		"eval return(redis.pcall('restore',KEYS[2],0,redis.call('dump',KEYS[1])or'','replace')) 2 ANY ANY",

		"type ANY", "del ANY", "rename ANY ANY", "pexpireat ANY U", "pexpiretime ANY", "set ANY V", "watch ANY", "multi", "exec", "exec",
		"eval redis.setresp(3)return{redis.call('zscore',KEYS[1],ARGV[1]),redis.call('zrange',KEYS[1],0,1,'withscores')} 1 Z E",
		"eval return(redis.pcall('zunionstore',ARGV[1],2,KEYS[1],ARGV[2])) 1 Z Z SET", "eval return(redis.pcall('rename',ARGV[1],ARGV[2])) 0 ANY ANY",
		"eval redis.setresp(3)return(redis.call('smembers',KEYS[1]).set[ARGV[1]]) 1 SET E",
		"eval return(redis.call('zscore',KEYS[1],ARGV[1])) 1 Z E", "eval redis.call('select',1)return(redis.call('type',KEYS[1])) 1 ANY",
	}
	// These are refused in a transaction, where Valkey queues them.
	outsideTemplates = []string{
		"keys P", "dbsize", "randomkey", "scan nonsense", "scan 0 count 0", "scan 0 type nonsense", "scan 0 nonsense match", "script load S", "script exists nosuchscript",
		"client setname V", "client getname", "client setinfo lib-name V", "auth V ?V", "hello 4 setname V", "hello x auth", "cluster shards",
		"command getkeys mset K V K V", "config get databases", "flushall x", "flushdb x", "flushdb",
	}
	words = map[string][]string{
		"K": {"{t}a", "{t}b", "{t}c", "{t}\x00\r\n", "t"},
		"A": {"{t}a", "{t}b", "{t}c", "x", "y", "", "{}z"},
		"F": {"f", "g", "h", "", "\xff\x00"},
		"V": {"", "v", "w", "1", "-7", "10.5", "007", " 1", "a b\r\n", "9223372036854775807", "-9223372036854775808", strings.Repeat("long", 150)},
		"N": {"1", "-1", "0", "42", "x", "+1", "1.0", "9223372036854775807", "-9223372036854775808", "9223372036854775808"},
		"D": {"0.5", "-1.25", "3", "0.1", "1e3", "5.0e-3", "inf", "nan", "x", "", " 1"},
		"I": {"0", "1", "2", "-1", "-3", "5", "-100", "100", "x"},
		"T": {"100000000", "0", "-5", "x", "9223372036854775807"},
		"U": {"4000000000000", "4000000000499", "4000000000500", "5000000000000", "1", "0", "-1", "x", "9223372036854775807"},
		"C": {"nx", "XX", "gt", "lt", "zz"},
		"E": memberNames(), "PAYLOAD": payloads(),
		"P": {"*", "?", "{t}*", "*[a-b]", "[^f]", "\\{t}?", "*t*b", "[", "f*"},
		"S": {
			"return redis.call('get', KEYS[1])", "return redis.call('hlen', KEYS[1])", "return redis.pcall('incrby', KEYS[1], 2.0)",
			"return redis.call('set', KEYS[1], ARGV[1], 'nx')", "return redis.call('set', KEYS[1], 1e15 / 3)",
			"if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0",
			"return {1, 2.9, 'x', {true, false}, nil, 5}", "return {KEYS, ARGV, #ARGV}", "return redis.status_reply('FINE')",
			"return redis.error_reply('MY own')", "return redis.error_reply('word')", "return {err = 'RAW text'}", "error('boom')", "return nosuch", "x = 1", "return (",
			"return tostring(1 / 3) .. ' ' .. 10 / 2 .. ' ' .. 2^53 .. ' ' .. 1e100", "return {tonumber('1e3'), tonumber('0x10'), tonumber(' 5 '), tonumber('z')}",
			"return string.format('%d %5.2f %s', 3, 1.005, 'x') .. ('ab'):rep(2):upper()", "return {string.gsub('a,b,c', '[^,]+', '<%0>')}",
			"local t = {} for w in ('c a b'):gmatch('%a') do t[#t + 1] = w end table.sort(t) return table.concat(t, '-')",
			"return cjson.encode({a = {1, 'two', false}}) .. cjson.decode('{\"n\":[4]}').n[1]", "return redis.sha1hex('')",
			"return {pcall(redis.call, 'hget', KEYS[1], 'f')}", "return redis.call('nosuch')", "return redis.call('get', {})",
		},
	}
	// phrases are like words, but their choices are templates. An n*word is up to n of that word.
	phrases = map[string][]string{
		"O": {"nx", "xx", "GET", "get", "keepttl", "persist", "ifeq V", "ifeq V", "ex T", "px T", "exat U", "pxat U", "ex", "zz"},
		"M": {"match P"},

		"LIFE": {"0", "0", "100000000", "-5", "x"}, "RO": {"replace", "REPLACE", "absttl", "idletime I", "freq I", "freq 256", "zz"},

		"DB": {"0", "0", "0", "1", "15"}, "TODB": {"DB", "DB", "16", "x"}, "COPY": {"replace", "replace", "db TODB", "zz"}, "SAMPLES": {"samples I", "zz 1"},
		"H": keysOfType("h"), "SET": keysOfType("s"), "Z": keysOfType("z"), "L": keysOfType("l"), "ANY": {"H", "SET", "Z", "L", "K"},
		"SETS": {"1 SET", "2 SET SET", "3 SET SET SET", "I SET"}, "LS": {"1 L", "2 L L", "I L"}, "ZS": {"1 Z", "2 Z Z", "2 Z Z", "2 Z SET", "I Z"},
		"MANY": {"40*E"}, "MANYPAIRS": {"30*PAIR"}, "PAIR": {"E V"}, "MANYSCORED": {"40*SCORED"}, "SCORED": {"PLAIN E"}, "MANYEQUAL": {"40*EQUAL"}, "EQUAL": {"0 E"},
		"FIELDS": {"fields 1 E", "fields 2 E E", "fields 3 E E E", "fields I E", "fields 1 F"}, "MANYFIELDS": {"fields 12 E E E E E E E E E E E E"},
		"NX": {"nx", "xx", "zz"}, "HO": {"ex T", "px T", "exat U", "pxat U", "keepttl", "persist"}, "HC": {"nx", "xx", "fnx", "fxx"},
		"POPALL": {"0", "1000", "-1"}, "LIMIT": {"limit I", "limit"}, "COUNT": {"count I"}, "PAGE": {"limit OFFSET I"}, "POS": {"rank I", "count I", "maxlen I", "zz"},
		"ZO": {"nx", "xx", "gt", "lt", "ch", "incr"}, "ZW": {"withscores", "withscores", "weights PLAIN PLAIN", "weights SCORE", "aggregate MINMAX", "aggregate sum"},
		"MINMAX": {"min", "MAX", "min", "max", "zz"}, "SIDE": {"left", "RIGHT", "left", "right", "zz"}, "WHERE": {"before", "after", "zz"},
		"OFFSET": {"0", "1", "2", "5", "100", "x"}, // for a negative one, Valkey's two encodings disagree
		"PLAIN":  {"0", "1", "2", "3", "-1", "2.5", "-0.25", "100", "1700000000000", "inf", "-inf"},
		"SCORE":  {"PLAIN", "PLAIN", "PLAIN", "+inf", "1e20", "1.5e-7", "0.000001", "12345.678", "123456789012345678", "nan", "1e400", "1e-400", "0x10", "x"},
		"BOUND":  {"SCORE", "PLAIN", "PLAIN", "-inf", "+inf", "(0", "(1", "(2.5", "(inf", "("},
		"LEX":    {"-", "+", "-", "+", "[m", "[m10", "(m10", "[m25", "(m3", "[m5", "(", "m"},
	}
	unordered = []string{
		"hgetall", "hkeys", "hvals", "hscan", "hrandfield", "keys", "smembers", "sscan", "srandmember", "spop", "sunion", "sinter", "sdiff", "zscan", "zrandmember",
	}
	// Times below these came from a clock, and those above from the list U.
	exactFrom = map[string]int64{"ttl": math.MaxInt64, "pttl": math.MaxInt64, "expiretime": 4e9, "pexpiretime": 4e12,
		"httl": math.MaxInt64, "hpttl": math.MaxInt64, "hexpiretime": 4e9, "hpexpiretime": 4e12}
	// Valkey keeps a score of minus zero only in a large sorted set, and we never do.
	minusZero = strings.NewReplacer("$2\r\n-0\r\n", "$1\r\n0\r\n", ",-0\r\n", ",0\r\n")
	// The text of errors from Lua itself, and the place that follows any script error, differ.
	// Only spotkv names an unknown command.
	scriptError = regexp.MustCompile(`(?s)(user_script|Error compiling|( \('nosuch'\))? script: ).*`)
)

// keysOfType returns two keys that mostly hold one type, and now and then any key.
func keysOfType(letter string) []string {
	return append(slices.Repeat([]string{"{t}" + letter + "1", "{t}" + letter + "2"}, 15), "ANY")
}

// payloads returns one for RESTORE of each type, and some that are bad.
func payloads() []string {
	build := func(t rdb.Type, count int, names ...string) string {
		b := rdb.StartPayload(t, count)
		for i, name := range names {
			b = rdb.Valkey.AppendMember(b, t, rdb.Member{Name: []byte(name), Value: []byte("v"), Score: float64(i), Expiry: int64(i%2) * 4e12})
		}
		return string(rdb.FinishPayload(b))
	}
	all := []string{"", "not a payload at all", build(rdb.String, 1, "7"), build(rdb.List, 3, "short"), build(rdb.List, 0), build(rdb.Set, 2, "twice", "twice")}
	for _, t := range []rdb.Type{rdb.List, rdb.Set, rdb.SortedSet, rdb.Hash, rdb.TimedHash} {
		all = append(all, build(t, 2, "m0", "7"), build(t, len(memberNames()), memberNames()...))
	}
	return all
}

func memberNames() []string {
	names := []string{"", "\xff\x00", "7", "-7"}
	for i := range 60 {
		names = append(names, fmt.Sprint("m", i, strings.Repeat("-", []int{0, 0, 40, 300, 700}[i%5])))
	}
	return names
}

func expand(random *rand.Rand, template string) (args []string) {
	for word := range strings.FieldsSeq(template) {
		word, optional := strings.CutPrefix(word, "?")
		if optional && random.IntN(2) == 0 {
			continue
		}
		var most int
		if _, err := fmt.Sscanf(word, "%d*%s", &most, &word); err == nil {
			args = append(args, expand(random, strings.Repeat(word+" ", 1+random.IntN(most)))...)
		} else if choices := phrases[word]; choices != nil {
			args = append(args, expand(random, choices[random.IntN(len(choices))])...)
		} else if choices := words[word]; choices != nil {
			args = append(args, choices[random.IntN(len(choices))])
		} else {
			args = append(args, word)
		}
	}
	return args
}

// A drawer returns the next command of one comparison.
type drawer func(random *rand.Rand, inTransaction bool) []string

func draw(random *rand.Rand, inTransaction bool) []string {
	from := templates
	if !inTransaction && random.IntN(25) == 0 {
		from = outsideTemplates
	} else if random.IntN(3) > 0 {
		from = collectionTemplates
	}
	return drawFrom(random, from)
}

// drawFrom returns a command, now and then with a word missing.
func drawFrom(random *rand.Rand, from []string) []string {
	args := expand(random, from[random.IntN(len(from))])
	if len(args) > 1 && random.IntN(50) == 0 {
		args = args[:len(args)-1]
	}
	return args
}

// repeatable reports whether a command has one right reply. Not so a random
// field, a comparison of relative times, or a script on a key it does not declare.
// And a refused WATCH or SELECT has us refuse what follows, where Valkey carries on.
func repeatable(args []string) bool {
	switch args[0] {
	case "object", "memory":
		return len(args) > 2 // or Valkey refuses it at once, and we at EXEC
	case "xread": // see streamTemplates
		return !slices.Contains(args, "+")
	case "xgroup", "xinfo": // as for OBJECT
		return len(args) >= map[string]int{"create": 5, "setid": 5, "createconsumer": 5, "delconsumer": 5, "destroy": 4, "consumers": 4, "groups": 3, "stream": 3}[args[1]]
	case "restore":
		return !slices.Contains(args, "9223372036854775807") || slices.Contains(args, "absttl") // or Valkey's sum overflows, and we refuse it
	case "watch", "select":
		return len(args) > 1
	case "hrandfield", "srandmember", "zrandmember", "spop":
		return len(args) != 2 || args[1] == "{t}none"
	case "expire", "pexpire":
		return !slices.Contains(args, "gt") && !slices.Contains(args, "lt")
	case "eval":
		return len(args) < 4 || args[2] != "0"
	}
	return true
}

// canonical removes from a reply what may differ: order within a hash, and the clock.
func canonical(name string, v resp.Value) resp.Value {
	switch {
	case v.Kind == resp.Failure && (strings.HasPrefix(name, "eval") || name == "script"):
		v.Text = scriptError.ReplaceAll(v.Text, nil)
	case v.Kind == resp.Integer && v.Int > 0 && v.Int < exactFrom[name]:
		v.Int = 1
	case exactFrom[name] != 0:
		for i := range v.Items {
			v.Items[i] = canonical(name, v.Items[i])
		}
	case name == "zscan" && v.Kind == resp.Bulk: // Valkey's two encodings spell a score differently
		if score, err := strconv.ParseFloat(string(v.Text), 64); err == nil {
			v.Text = fmt.Append(nil, score+0)
		}
	case name == "object" && v.Kind == resp.Integer:
		v.Int = 1 // Valkey also counts what a queued command refers to
	case name == "xinfo" || name == "xpending":
		return timeless(name, v)
	case name == "randomkey" && v.Kind == resp.Bulk:
		v.Text = nil
	case slices.Contains(unordered, name):
		for i := range v.Items {
			v.Items[i] = canonical(name, v.Items[i])
		}
		slices.SortFunc(v.Items, func(a, b resp.Value) int { return strings.Compare(a.String(), b.String()) })
	}
	return v
}

func startValkey(t *testing.T) *peer {
	program, err := exec.LookPath("valkey-server")
	if err != nil {
		t.Skip("the comparison needs valkey-server 9 on PATH")
	}
	dir := t.TempDir()
	socket := filepath.Join(dir, "s")
	server := exec.CommandContext(t.Context(), program, "--port", "0", "--unixsocket", socket, "--save", "", "--hz", "500", "--dir", dir)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("unix", socket); err == nil {
			return &peer{t: t, Conn: conn}
		} else if time.Since(began) > patient {
			t.Fatal(err)
		}
	}
}

func TestRepliesMatchValkey(t *testing.T) { compareSeeds(t, *seeds, func() drawer { return draw }) }

func compareSeeds(t *testing.T, seeds uint64, newDrawer func() drawer) {
	valkey := startValkey(t)
	ours := dial(t, target(t))
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		for _, proto := range []string{"2", "3"} {
			for _, p := range []*peer{valkey, ours} {
				p.do("reset")
				p.do("hello", proto)
				p.send("flushall")
				p.expect("+OK")
			}
			if err := compare(rand.New(rand.NewPCG(seed, 0)), newDrawer(), seed%2 == 1, valkey, ours); err != nil {
				t.Errorf("-seed %d, RESP%s: %v", seed, proto, err)
			}
		}
	}
}

// compare asks Valkey one command at a time, and us in pipelines. With manyTags, each key has a tag of its own.
func compare(random *rand.Rand, draw drawer, manyTags bool, valkey, ours *peer) error {
	type exchange struct {
		args, queued []string
		want         []byte
	}
	var history, queued []string
	inTransaction := false
	for range 400 {
		var batch []exchange
		var packet []byte
		for range 1 + random.IntN(30) {
			args := draw(random, inTransaction)
			if !repeatable(args) {
				continue
			}
			for i := range args {
				if manyTags {
					args[i] = strings.ReplaceAll(args[i], "{t}", "(t)")
				}
			}
			encoded := resp.AppendCommand(nil, args...)
			valkey.write(encoded)
			x := exchange{args: args, want: valkey.raw()}
			switch {
			case bytes.Equal(x.want, []byte("+QUEUED\r\n")):
				queued = append(queued, args[0])
			case args[0] == "multi":
				inTransaction = true
			case args[0] == "exec" || args[0] == "discard":
				x.queued, queued, inTransaction = queued, nil, false
			}
			batch, packet = append(batch, x), append(packet, encoded...)
		}
		ours.write(packet)
		var mismatch error
		for _, x := range batch {
			history = append(history, fmt.Sprintf("%.20q", x.args))
			got := ours.raw()
			if mismatch == nil && !agree(x.args[0], x.queued, got, x.want) {
				for min(len(got), len(x.want)) > 400 && bytes.Equal(got[:300], x.want[:300]) { // to near where they part
					got, x.want = got[100:], x.want[100:]
				}
				mismatch = fmt.Errorf("after\n%s\ngot  %.1000q\nwant %.1000q", strings.Join(history[max(len(history)-12, 0):], "\n"), got, x.want)
			}
		}
		if mismatch != nil {
			return mismatch
		}
	}
	return nil
}

func agree(name string, queued []string, got, want []byte) bool {
	show := func(reply []byte) string {
		if name[0] == 'z' || name == "eval" || name == "exec" {
			reply = []byte(minusZero.Replace(string(reply)))
		}
		v, _, _ := resp.Parse(reply)
		for i := range min(len(queued), len(v.Items)) {
			v.Items[i] = canonical(queued[i], v.Items[i])
		}
		return fmt.Sprint(reply[0], canonical(name, v)) // the first byte tells the kinds of nil apart
	}
	return show(got) == show(want)
}

func TestEveryDataCommandIsCompared(t *testing.T) {
	for _, spec := range command.All() {
		drawn := slices.ContainsFunc(slices.Concat(templates, collectionTemplates, streamTemplates, placeTemplates, bitmapTemplates, sketchTemplates, sortTemplates, outsideTemplates, subscriberTemplates, topicTemplates), func(s string) bool { return strings.Fields(s)[0] == spec.Name })
		if !drawn && spec.Group != "connection" && spec.Group != "server" && !spec.Has(command.Wraps) { // Valkey has no ONCE
			t.Errorf("no template draws %s", spec.Name)
		}
	}
}
