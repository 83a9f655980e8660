package script

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// echoing returns a run in which each command's reply is the command.
func echoing(source string) Run {
	return Run{
		Source: []byte(source), Proto: resp.RESP2, Random: rand.New(rand.NewPCG(1, 1)),
		Call: func(c Command) []byte { return resp.AppendCommand(nil, c.Args...) },
	}
}

func run(e *Engine, source string) string {
	reply, _, err := e.Run(echoing(source))
	if err != nil {
		return err.Error()
	}
	v, _, _ := resp.Parse(reply)
	return v.String()
}

func TestKnownAnswers(t *testing.T) {
	e := NewEngine()
	for source, want := range map[string]string{
		"local function two() return 'a', 'b' end return two() .. two()":                            `$"aa"`,
		"return (function(...) return 'x' .. ... end)('a', 'b')":                                    `$"xa"`,
		"local function two() return 1, 2 end local t = {} t[two()] = 5 return {t[1], two()}":       `*[5 1 2]`,
		"local t = {1, 2} t[1], t[2] = t[2], t[1] return t":                                         `*[2 1]`,
		"local n = 0 local function f() n = n + 1 return {} end f()[n] = 1 return n":                `1`,
		"local r = {rows = {}} for i = 1, 20000 do r.rows[i] = i end return #r.rows":                `20000`,
		"return #('a'" + strings.Repeat(" .. 'a'", 99) + ")":                                        `100`,
		"return redis.call('x', 1700000000123, 0.25)":                                               `*[$"x" $"1700000000123" $"0.25"]`,
		"return {string.match('10:20', '^(%d+):(%d+)$')}":                                           `*[$"10" $"20"]`,
		"return (string.gsub('$a $b', '%$(%a)', {a = 1}):gsub('b', function(s) return s .. s end))": `$"1 $bb"`,
		"local a, b = 1, 2 a, b = b, a return {a, b}":                                               `*[2 1]`,
		"local x = 1 local function g() x = x + 1 end pcall(error) g() return x":                    `2`,
		"return {'010' + 0, math.floor(math.log10(1000)), #('\\233'):upper()}":                      `*[10 3 1]`,
		"return cjson.encode({id = 1, name = 2, total = 3})":                                        `$"{\"id\":1,\"name\":2,\"total\":3}"`,
		"local n = math.random(3, 4) return n == 3 or n == 4":                                       `1`,
	} {
		if got := run(e, source); got != want {
			t.Errorf("%s\n got %s, want %s", source, got, want)
		}
	}
}

func TestScriptsReachNothingOutside(t *testing.T) {
	e := NewEngine()
	for name := range strings.FieldsSeq("io debug package require loadfile dofile print getfenv setfenv module newproxy channel") {
		if got := run(e, "return "+name); !strings.Contains(got, "nonexistent global") {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestScriptsGetNothingOutsideFromOsOrLoad(t *testing.T) {
	e := NewEngine()
	for _, source := range []string{
		"os.execute", "os.exit", "os.getenv", "os.remove", "os.rename", "os.tmpname", "os.time", "os.date",
		"loadstring('return io')()", "loadstring('return os.execute')()", "coroutine.wrap(function() return debug end)()", "(loadstring('\\27Lua'))",
	} {
		if got := run(e, "return type("+source+")"); got != `$"nil"` && !strings.HasPrefix(got, "ERR") {
			t.Errorf("%s is %s", source, got)
		}
	}
}

func TestScriptsLeaveNothingBehind(t *testing.T) {
	e := NewEngine()
	for _, source := range []string{
		"left = 1", "rawset(_G, 'left', 1)", "string.left = 1", "rawset(redis, 'left', 1)", "getmetatable('').__index.left = 1",
		"getmetatable(_G).__index.left = 1", "setmetatable(0, {__index = {left = 1}})", "setmetatable(cjson.null, {__index = {left = 1}})",
		"getmetatable('').__index = {left = 1}", "setmetatable(string, {__index = {left = 1}})", "getmetatable(_G).__index = {left = 1}",
		"loadstring('left = 1')()", "table.insert(string, 1)", "KEYS.left = 1", "cjson.encode_max_depth(1)",
	} {
		run(e, source)
		for _, probe := range []string{"left", "string.left", "redis.left", "('').left", "(0).left", "cjson.null.left", "string[1]", "KEYS.left", "cjson.encode_max_depth()"} {
			if run(e, "return "+probe) == "1" {
				t.Errorf("%s is seen as %s", source, probe)
			}
		}
	}
}

func TestRefusalsNameTheFunction(t *testing.T) {
	for name := range strings.FieldsSeq("collectgarbage gcinfo os.clock string.dump cjson.new redis.set_repl") {
		if got := run(NewEngine(), name+"(0)"); !strings.Contains(got, "does not support "+name) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestAPanicInACommandPassesThrough(t *testing.T) {
	e, bug := NewEngine(), errors.New("bug")
	for _, source := range []string{
		"redis.call('x')", "pcall(redis.pcall, 'x')", "xpcall(error, function() redis.call('x') end)",
		"pcall(coroutine.wrap(function() pcall(error) redis.call('x') end))",
	} {
		func() {
			defer func() {
				if got := recover(); got != any(bug) {
					t.Errorf("%s: recovered %v", source, got)
				}
			}()
			r := echoing(source)
			r.Call = func(Command) []byte { panic(bug) }
			_, _, _ = e.Run(r)
		}()
		if got := run(e, "return {coroutine.running() == nil, pcall(error, 'x', 0)}"); got != `*[1 nil $"x"]` {
			t.Errorf("after %s, the next script got %s", source, got)
		}
	}
}

func TestALightRunGivesUp(t *testing.T) {
	for source, want := range map[string]error{
		"for i = 1, 1000 do end":                                 nil,
		"pcall(function() for i = 1, 1e6 do end end)":            ErrNotLight,
		"return cmsgpack.unpack(('\\145'):rep(3000) .. 1) and 1": ErrNotLight,
		"pcall(string.rep, 'x', 2e6)":                            ErrNotLight,
		strings.Repeat("do end ", 5000):                          ErrNotLight,
	} {
		r := echoing(source)
		r.Source, r.Light = fmt.Appendf(r.Source, " -- %d", rand.Uint64()), true // so that it is not compiled yet
		if _, _, err := NewEngine().Run(r); !errors.Is(err, want) {
			t.Errorf("%.50s: got %v, want %v", source, err, want)
		}
		r.Light = false
		if _, _, err := NewEngine().Run(r); err != nil {
			t.Errorf("%.50s, with the full limits: %v", source, err)
		}
		if r.Light = true; len(source) > lightSourceBytes {
			want = nil
		}
		if _, _, err := NewEngine().Run(r); !errors.Is(err, want) {
			t.Errorf("%.50s, once compiled: got %v, want %v", source, err, want)
		}
	}
}

func TestEnginesShareCompiledScripts(t *testing.T) {
	var engines sync.WaitGroup
	for range 4 {
		engines.Go(func() {
			e := NewEngine()
			for i := range 200 {
				source := "local t = {key = 'value'} t[t.key] = 1 return t.value" + strings.Repeat(" ", 300*i)
				if got := run(e, source); got != "1" {
					t.Errorf("got %s", got)
				}
			}
		})
	}
	engines.Wait()
	if programs.bytes > CacheBytes || programs.bytes < CacheBytes/2 {
		t.Errorf("the cache holds %d bytes", programs.bytes)
	}
}
