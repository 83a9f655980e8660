package script

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// runaways never end, or ask for too much. Each leans on one kind of work.
var runaways = func() []string {
	all := []string{
		"while true do pcall(function() while true do end end) end",
		"while true do xpcall(error, error) end",
		"while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
		"local function f() return f() end f()",
		"local function f() f() end f()",
		"local function f() pcall(f) pcall(f) end f()",
		"local function f() coroutine.wrap(f)() end while true do pcall(f) end",
		"local function f(...) return f(1, ...) end f()",
		"local function f(...) f(...) end f(unpack({}, 1, 7000))",
		"local s = 'x' while true do s = s .. s end",
		"while true do end",
		"return ('xxxx'):rep(2^30)",
		"return string.format('%999999d', 1)",
		"local t = {} for i = 1, 1e9 do t[i] = i end",
		"local t = {} for i = 1, 1e9 do t[i + 0.5] = i end",
		"local t = {} for i = 1, 1e9 do t[2^52 + i * 2^32 - i] = i end",
		"local t = {} for i = 1, 1e9 do t[i] = function() return i end end",
		"local t = {} for i = 1, 1e9 do t[i] = coroutine.wrap(function() coroutine.yield() end) t[i]() end",
		"local t = {} for i = 1, 1e9 do t[i] = ('x'):gmatch('x') end",
		"local all = {} while true do all = {all, {a = 1}} end",
		"table.insert({}, -2^31, 1)",
		"local t, s = {}, ('x'):rep(1e6) for i = 1, 1000 do t[i] = s end return table.concat(t)",
		"local t, s = {}, ('x'):rep(1e6) for i = 1, 1000 do t[i] = s end return t",
		"local t, s = {}, ('x'):rep(1e6) for i = 1, 1000 do t[i] = s end return redis.call(unpack(t))",
		"local t = {1} for i = 1, 30 do t = {t, t} end return t",
		"local t = {1} for i = 1, 30 do t = {t, t} end return cjson.encode(t)",
		"local t = {} for i = 1, 100 do t[i] = t end return cmsgpack.pack(t)",
		"cjson.encode_sparse_array(false, 0) return cjson.encode({[2e9] = 1})",
		"cjson.decode_max_depth(1e9) return cjson.decode(('['):rep(1e7))",
		"return cjson.decode('[' .. ('{},'):rep(5e6) .. '1]')",
		"return cmsgpack.unpack(('\\145'):rep(1e7))",
		"return cmsgpack.unpack('\\221\\255\\255\\255\\255' .. ('\\144'):rep(1e7))",
		"local t = {} t[1] = t return t",
		"return ('a'):rep(1e4):find('.-.-.-.-b')",
		"return ('a'):rep(1e6):find(('a?'):rep(1e6))",
		"return ('('):rep(1e6):find('%b()')",
		"local s, set = ('a'):rep(1e6), '[' .. ('b'):rep(1e6) .. ']' while true do s:find(set) end",
		"return ('a'):rep(4e6):find(('a'):rep(2e6) .. 'b', 1, true)",
		"local s = ('a'):rep(1e5) return s:gsub('a', s)",
		"local s = ('a'):rep(1e5) return s:gsub('a', function() return s end)",
		"return ('a'):rep(1e5):gsub('()', ('%0'):rep(1e5))",
		"return unpack({}, 1, 1e9)",
		"return assert(loadstring('return ' .. ('('):rep(6e4)))",
		"return assert(load(function() return ' ' end))",
		"return " + strings.Repeat("{", 60_000),
		"return " + strings.Repeat("#", 60_000) + "1",
		"return 1" + strings.Repeat("..x", 20_000),
		strings.Repeat("do ", 20_000),
		strings.Repeat(" ", MaxSourceBytes+1),
	}
	// These are repeated for ever, with a long string, long digits and a long list.
	const loop = "local s, digits, t = ('x'):rep(1e5), ('1'):rep(1e5), {} for i = 1, 4096 do t[i] = i * 7919 %% 4099 end " +
		"local same, n = s:upper():lower(), 1e308 %s while true do %s end"
	for _, body := range []string{
		"", "n = n + 1", "n = #t", "n = t[5]", "n = 1.1 n = n ^ n", "n = s == same", "n = s <= same", "n = digits + 0", "n = '1e-320' + 0", "n = 0.1 .. ''",
		"n = t[s:sub(2)]", "n = {}", "n = tostring(t)", "n = tonumber(digits, 2)", "n = type(n)", "n = math.floor(1.5)", "n = math.sin(1e10)", "n = math.asin(0.3)",
		"n = math.fmod(1e308, 3e-308)", "n = math.max(unpack(t))", "n = select('#', unpack(t))", "pcall(error, s)", "pcall(string.rep)", "pcall(tostring, 1)",
		"for _ in pairs(t) do end", "for _ in ipairs(t) do end", "table.sort(t)", "table.sort(t, function(a, b) return a > b end)", "table.concat(t)", "table.maxn(t)",
		"t[4096] = nil n = #t t[4096] = 1", "table.sort(t, function() return true end)",
		"table.insert(t, 1, 1) table.remove(t, 1)", "n = -math.random() t[n] = 1 t[n] = nil",
		"s:upper()", "s:find('y')", "s:find('%d')", "s:match('^(.*)y')", "s:gsub('.', '')", "s:byte(1, 7000)", "for _ in s:gmatch('(.)') do end",
		"s:match(s)", "s:find('^' .. ('.?'):rep(500))", "n = n % 1e6 + 1 string.match('', n .. '[^a]')", "string.match('', ('[%a]'):rep(1000))",
		"string.format('%99.99f', n)", "string.format('%.99e', 1e-308)", "string.format('%5d%g', 1, 0.1)",
		"string.format('%.17e', 1e-308)", "string.format('%.17g', 1e308)", "string.format('%.17g', 1e-4 / 0.3)", "string.format('%q', s)",
		"cjson.encode(t)", "cjson.encode(s)", "cjson.decode('{\"a\":[1.5,\"\\\\u00e9\",null]}')", "cmsgpack.unpack(cmsgpack.pack(t))", "struct.size(s)", "struct.pack(s)",
		"bit.tohex(1)", "redis.sha1hex(s)", "redis.call('x')", "redis.call('x', 0.1)", "redis.error_reply(s)",
		"loadstring('')", "loadstring('return ' .. ('x+'):rep(3e4) .. 'x')", "loadstring(('x.y=function()end;'):rep(3e3))", "loadstring(('x{}'):rep(2e4))",
		"loadstring('x=' .. ('.3^.3+'):rep(1e4) .. 1)", "loadstring('x={' .. ('x,'):rep(3e4) .. '}')", "loadstring(('x=' .. ('x..'):rep(190) .. 'x '):rep(100))",
	} {
		all = append(all, fmt.Sprintf(loop, "", body))
	}
	return append(all,
		fmt.Sprintf(loop, "for i = 1, 4096 do t[i] = nil end", "next(t)"),
		fmt.Sprintf(loop, "local f = coroutine.wrap(function() while true do coroutine.yield() end end)", "f()"),
		fmt.Sprintf(loop, "for i = 1, 98 do t = setmetatable({}, {__index = t}) end", "n = t.x"),
		fmt.Sprintf(loop, "local function f(k) if k == 0 then error() end s:gsub('^.', function() f(k - 1) end) end", "pcall(f, 150)"))
}()

// A run's garbage is bounded by its steps, since each pays for few bytes. What it holds is bounded by MaxBytes.
func TestRunawayScriptsAreStopped(t *testing.T) {
	e := NewEngine()
	for _, source := range runaways {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := run(e, source)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !strings.HasPrefix(got, "ERR") || allocated > 3*MaxBytes {
			t.Errorf("%s\n got %.100s, after allocating %d MiB", tail(source), got, allocated>>20)
		}
		if strings.Contains(source, " do ") && strings.HasSuffix(source, " end") && !strings.Contains(got, "exceeded the limit") {
			t.Errorf("%s\n was not stopped by a limit, but by %.100s", tail(source), got)
		}
		if got := run(e, "return 1"); got != "1" {
			t.Fatalf("after %s, the next script got %s", tail(source), got)
		}
	}
}

// A huge count or index may be taken or refused, but is no reason to allocate.
func TestLargeNumbersAllocateLittle(t *testing.T) {
	e := NewEngine()
	for _, source := range []string{
		"return #('x'):rep(2^40)", "return #('xxxx'):rep(2^62)", "local t = {} t[6e7] = 1", "return {[6e7] = 1}", "rawset({}, 6e7, 1)", "table.insert({}, 6e7, 1)",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run(e, source)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > MaxBytes {
			t.Errorf("%s allocated %d MiB", source, allocated>>20)
		}
	}
}

func tail(source string) string { return source[max(len(source)-70, 0):] }

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Each script hoards one kind of value, and its commands measure the heap.
func TestTheMeterCountsWhatIsHeld(t *testing.T) {
	e := NewEngine()
	for _, item := range []string{
		"i", "{}", "{i}", "{a = 1, b = 2, c = 3}", "'' .. i", "('x'):rep(33)", "('x'):rep(4097)", "('x'):rep(33000)", "string.format('%40d', i)",
		"function() return i, t end", "coroutine.wrap(function() end)", "('x'):gmatch('x')", "loadstring('return 1')", "cjson.decode('[[1],{\"a\":\"\\\\n\"}]')",
		"redis.call('x', 'y')", "select(2, pcall(error, 'x'))",
	} {
		before, most := liveBytes(), 0
		r := echoing(fmt.Sprintf(`local t, check = {}, 100 for i = 1, 1e9 do t[i] = %s if i >= check then check = i * 1.2 redis.call('measure') end end`, item))
		r.Call = func(c Command) []byte {
			if string(c.Args[0]) == "measure" {
				most = max(most, liveBytes()-before)
			}
			return []byte("*1\r\n$1\r\nx\r\n")
		}
		// Go's allocator rounds a size up by as much as a quarter.
		if _, _, err := e.Run(r); err == nil || most > MaxBytes*5/4 {
			t.Errorf("%s: held %d MiB, and got %v", item, most>>20, err)
		}
		if kept := liveBytes() - before; kept > 1<<20 {
			t.Errorf("%s: %d KiB were kept after the run", item, kept>>10)
		}
	}
}

// The simulation replays only if the cost of a run depends on nothing that came before.
func TestStepsAreRepeatable(t *testing.T) {
	const source = `local t = {} for i = 1, 50 do t[{}] = i t['k' .. i] = function() end end
		local function f(n) return n > 0 and 1 + f(n - 1) or 0 end return {f(500), tostring(t), tostring(next(t)), KEYS}`
	used := NewEngine()
	run(used, "local function f() f() end f()")
	run(used, source)
	first, firstSteps, _ := NewEngine().Run(echoing(source))
	again, steps, err := used.Run(echoing(source))
	if err != nil || string(first) != string(again) || steps != firstSteps {
		t.Errorf("got %q in %d steps, then %q in %d (%v)", first, firstSteps, again, steps, err)
	}
}

// BenchmarkRunaways shows how long a script can last. A slow one has found work that is underpaid.
func BenchmarkRunaways(b *testing.B) {
	e := NewEngine()
	for _, source := range runaways {
		b.Run(tail(source), func(b *testing.B) {
			for b.Loop() {
				run(e, source)
			}
		})
	}
}
