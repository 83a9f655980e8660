// Package scripttest draws Lua programs at random, to compare with Valkey and to start fuzzing from.
package scripttest

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// prelude gives a program its variables, and the means to report values: all
// that it shows is part of its reply. Of an error, only what the program itself
// raised is shown, since the interpreter's own wording may differ.
//
// It also holds off Valkey's garbage collector. That retires removed keys, so
// the order of a table that gets such a key again depends on when it ran.
const prelude = `pcall(collectgarbage, 'step', 300) pcall(collectgarbage, 'stop')
local out, fuel = {}, 200
local function text(v, depth)
  if type(v) == 'string' then return '"' .. v end
  if type(v) == 'number' then return string.format('%.17g', v) end
  if type(v) == 'boolean' or v == nil or v == cjson.null then return tostring(v) end
  if type(v) ~= 'table' or depth > 2 then return type(v) end
  local parts = {#v}
  for k, x in pairs(v) do
    if type(k) == 'table' or type(k) == 'function' or k == cjson.null then return 'ordered by address' end
    parts[#parts + 1] = text(k, 9) .. '=' .. text(x, depth + 1)
  end
  return '{' .. table.concat(parts, ',') .. '}'
end
local function show(...) local t = {...} for i = 1, select('#', ...) do out[#out + 1] = text(t[i], 0) end return ... end
local function mask(e) if type(e) == 'string' and not e:find('own!$') then return 'error' end return e end
local function outcome(ok, ...) if ok then show(ok, ...) else show(ok, mask((...))) end end
local function try(f, ...) outcome(pcall(f, ...)) end
local function burn() fuel = fuel - 1 return fuel > 0 end
local function rough(x) show(x == x and string.format('%.7g', x)) end
local function cut(s) return (s .. ''):sub(1, 120) end
local function id(...) return ... end
local function cmd(r) if type(r) == 'table' and r.err then return r.err:match('^%u+') end return r end
local a, b, c, s, r, t, u, m = 1, 2.5, -3, 'alpha beta', '10', {3, 1, 2}, {'x', 'y'}, {id = 7, name = 'n'}
local f, g, o = id, id, {}
`

// Program returns the program for a seed. It ends soon, and uses KEYS[1] as a
// string, KEYS[2] as a hash, and two arguments.
func Program(seed uint64) string {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.out.WriteString(prelude)
	for range 4 + g.IntN(10) {
		g.expand("try(function(...) <block> end, a, s, nil)\n", 3+g.IntN(3))
	}
	g.expand("show(a, b, c, s, r, t, u, m) <ending>", 3)
	return g.out.String()
}

// Fragment returns a few statements for a seed, which are short enough for a
// fuzzer to work on. Unlike a Program, they do not hide their errors.
func Fragment(seed uint64) string {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.expand("local function id(...) return ... end local a,b,c,s,r,t,u,m,o=1,2,3,'ab c','1',{3,1},{'x'},{id=7},{}\n"+
		"local show,text,rough,cut,cmd,mask,outcome,f,g,try,burn=id,type,id,id,id,id,id,id,id,pcall,type(1):gmatch'.'\n<statement> return <reply>", 2)
	return g.out.String()
}

// Mentions reports whether any program can contain a text.
func Mentions(text string) bool {
	for _, r := range grammar {
		if strings.Contains(strings.Join(r.leaves, "\n")+strings.Join(r.branches, "\n"), text) {
			return true
		}
	}
	return strings.Contains(prelude, text)
}

type generator struct {
	*rand.Rand
	out strings.Builder
	// quoting counts the long strings that out is inside.
	quoting int
}

// expand writes a template, in which <name> stands for a draw from that rule.
func (g *generator) expand(template string, depth int) {
	for {
		plain, rest, found := strings.Cut(template, "<")
		if g.out.WriteString(plain); !found {
			return
		}
		if name, after, _ := strings.Cut(rest, ">"); g.draw(name, depth) {
			template = after
		} else {
			g.out.WriteByte('<')
			template = rest
		}
	}
}

// draw writes one of a rule's choices, and reports whether there is such a rule.
func (g *generator) draw(name string, depth int) bool {
	if r, ok := grammar[name]; ok {
		choices := r.branches
		if len(choices) == 0 || (len(r.leaves) > 0 && (depth <= 0 || g.IntN(4) == 0)) {
			choices = r.leaves
		}
		g.expand(choices[g.IntN(len(choices))], depth-1)
		return true
	}
	switch name {
	case "digits":
		g.out.WriteString(strconv.FormatUint(g.Uint64()>>g.IntN(64), 10))
	case "decimal":
		g.out.WriteString(strconv.FormatFloat(g.Float64()*10, 'f', g.IntN(18), 64) + "e" + strconv.Itoa(g.IntN(1<<g.IntN(9))*(1-2*g.IntN(2))))
	case "byte":
		fmt.Fprintf(&g.out, `\%03d`, g.IntN(256))
	case "word":
		for range 1 + g.IntN(1<<g.IntN(7)) {
			g.out.WriteByte(byte('a' + g.IntN(26)))
		}
		g.out.WriteByte('_') // so that it is no keyword
	case "damaged":
		g.damaged()
	default:
		return false
	}
	return true
}

// damaged writes, as a string, statements that have lost or gained a few bytes.
func (g *generator) damaged() {
	inner := generator{Rand: g.Rand, quoting: g.quoting + 1}
	inner.expand("<block>", 2)
	source := inner.out.String()
	at := g.IntN(len(source))
	extras := []string{"", "", "", "(", ")", "[", "]", "[[", "[=", "'", "\n", ".", "..", "=", "~", ",", ";", "\\", "--", "0", "e", " end ", " break ", " return "}
	signs := strings.Repeat("=", 4+2*g.quoting)
	g.out.WriteString("[" + signs + "[" + source[:at] + extras[g.IntN(len(extras))] + source[min(at+g.IntN(3), len(source)):] + " ]" + signs + "]")
}
