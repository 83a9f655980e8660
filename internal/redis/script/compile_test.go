package script

import (
	"strings"
	"testing"
)

func TestCompiledCode(t *testing.T) {
	expectAll(t, map[string]string{
		"local a, b = 1, false a = b or a + 1 b = {a, b} a = (function() return a end)() + a return {a, b}":                                            `*[4 *[2 nil]]`,
		"local t, i = {}, 1 t[i], i = 'x', 2 i, t[i] = 3, 'y' return t":                                                                                `*[$"x" $"y"]`,
		"local fs = {} while true do local n = #fs do fs[n + 1] = function() return n end if n == 1 then break end end end local x = 7 return fs[2]()": `1`,
		"local fs = {} repeat local n = #fs fs[n + 1] = function() return n end until n == 2 return {fs[1](), fs[2](), fs[3]()}":                       `*[0 1 2]`,
		"local x = 1 local x = x + 1 do local x = 9 end return (function() return function() return x end end)()()":                                    `2`,
		"return {2 ^ 3 ^ 2, -2 ^ 2, 7 - 2 - 1, 1 .. 2 + 3, not 1 == 2, 1 or 2 and nil}":                                                                `*[512 -4 4 $"15" nil 1]`,
		"local t = {" + strings.Repeat("1, ", 128) + "x = 0, unpack{2, 3}} return {#t, t[128], t[130]}":                                                `*[130 1 3]`,
		"return select('#', " + strings.Repeat("0, ", 999) + "0)":                                                                                      `1000`,
		"local n = 1 return 0" + strings.Repeat("+n", 30_000):                                                                                          `30000`,
	})
}

func TestErrorsSayWhereAndWhat(t *testing.T) {
	e := NewEngine()
	for source, want := range map[string]string{
		"local t = {}\nreturn t.a.b":                       ":2: attempt to index field 'a' (a nil value)",
		"local n\nreturn (function()\nreturn 1 + n end)()": ":3: attempt to perform arithmetic on upvalue 'n' (a nil value)",
		"local s = 'x'\ns:nosuch(\n1)":                     ":2: attempt to call method 'nosuch' (a nil value)",
		"local t = {}\nreturn 'a' .. t .. 'b'":             ":2: attempt to concatenate local 't' (a table value)",
		"redis()":                                          ":1: attempt to call global 'redis' (a table value)",
		"return ('x'):rep({})":                             ":1: bad argument #1 to 'rep' (number expected, got table)",
		"for i = 1,\n{} do end":                            ":2: 'for' limit must be a number",
		"if 1 then\nreturn 1":                              ":2: 'end' expected near '<eof>'",
		"return 1 return 2":                                ":1: '<eof>' expected near 'return'",
		"local a (a) = 1":                                  ":1: syntax error near '='",
		"while 1 do f(function() break end) end":           ":1: no loop to break near 'end'",
		"f(function() return ... end)":                     ":1: cannot use '...' outside a vararg function",
		"f()\n(g)()":                                       ":2: ambiguous syntax",
		strings.Repeat("local a ", 201):                    ":1: a function has more than 200 local variables",
		"return " + strings.Repeat("(", 300):               ":1: chunk has too many syntax levels",
	} {
		if got := run(e, source); !strings.Contains(got, "user_script"+want) {
			t.Errorf("%.60s\n got %s, want %s", source, got, want)
		}
	}
}
