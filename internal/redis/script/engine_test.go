package script

import (
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

func run(e *Engine, source string) string {
	reply, _, err := e.Run(Run{
		Source: []byte(source), Proto: resp.RESP2, Random: rand.New(rand.NewPCG(1, 1)),
		Call: func(args [][]byte) []byte { return resp.AppendCommand(nil, args...) },
	})
	if err != nil {
		return err.Error()
	}
	v, _, _ := resp.Parse(reply)
	return v.String()
}

func TestRewritingKeepsMeaning(t *testing.T) {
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
		"local n = math.random(3, 4) return n == 3 or n == 4":                                       `1`,
	} {
		if got := run(e, source); got != want {
			t.Errorf("%s\n got %s, want %s", source, got, want)
		}
	}
}

func TestScriptsReachNothingOutside(t *testing.T) {
	e := NewEngine()
	for name := range strings.FieldsSeq("os io debug package require load loadstring loadfile dofile print getfenv setfenv coroutine collectgarbage module newproxy channel") {
		if got := run(e, "return "+name); !strings.Contains(got, "nonexistent global") {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestScriptsLeaveNothingBehind(t *testing.T) {
	e := NewEngine()
	for _, source := range []string{
		"left = 1", "rawset(_G, 'left', 1)", "string.left = 1", "rawset(redis, 'left', 1)", "getmetatable('').__index.left = 1",
		"getmetatable(_G).__index.left = 1", "setmetatable(0, {__index = {left = 1}})", "setmetatable(cjson.null, {__index = {left = 1}})",
	} {
		run(e, source)
		for _, probe := range []string{"left", "string.left", "redis.left", "('').left", "(0).left", "cjson.null.left"} {
			if run(e, "return "+probe) == "1" {
				t.Errorf("%s is seen as %s", source, probe)
			}
		}
	}
}

func TestRunawayScriptsAreStopped(t *testing.T) {
	e := NewEngine()
	for _, source := range []string{
		"while true do end",
		"while true do pcall(function() while true do end end) end",
		"local function f() return f() end f()",
		"local function f() f() end f()",
		"local s = 'x' while true do s = s .. s end",
		"return ('x'):rep(2^40)",
		"return ('xxxx'):rep(2^62)",
		"return string.format('%999999d', 1)",
		"local t = {} t[6e7] = 1",
		"return {[6e7] = 1}",
		"rawset({}, 6e7, 1)",
		"table.insert({}, 6e7, 1)",
		"local all = {} while true do all = {all, {a = 1}} end",
		"local t, s = {}, ('x'):rep(1e6) for i = 1, 1000 do t[i] = s end return table.concat(t)",
		"local t = {1} for i = 1, 30 do t = {t, t} end return t",
		"local t = {1} for i = 1, 30 do t = {t, t} end return cjson.encode(t)",
		"local t = {} t[1] = t return t",
		"return ('a'):rep(1e4):find('.-.-.-.-b')",
		"local s = ('a'):rep(1e5) return s:gsub('a', s)",
		"local s = ('a'):rep(1e5) return s:gsub('a', function() return s end)",
		"local a, b = ('x'):rep(4e6), ('x'):rep(4e6) while a <= b do end",
		"return unpack({}, 1, 1e9)",
		"while true do redis.call('x') end",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := run(e, source)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !strings.HasPrefix(got, "ERR") || allocated > 3*MaxBytes {
			t.Errorf("%s\n got %.100s, after allocating %d MiB", source, got, allocated>>20)
		}
		if got := run(e, "return 1"); got != "1" {
			t.Fatalf("after %s, the next script got %s", source, got)
		}
	}
}
