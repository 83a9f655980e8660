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
// It shows nothing that the manual leaves open; see closed.
const prelude = `local out, fuel = {}, 200
` + closed + `
local function text(v, depth)
  if type(v) == 'string' then return '"' .. v end
  if type(v) == 'number' then return string.format('%.17g', v) end
  if type(v) == 'boolean' or v == nil or v == cjson.null then return tostring(v) end
  if type(v) ~= 'table' or depth > 2 then return type(v) end
  local parts = {}
  for k, x in pairs(v) do parts[#parts + 1] = text(k, 9) .. '=' .. text(x, depth + 1) end
  table.sort(parts)
  return '{' .. len(v) .. ',' .. _G.table.concat(parts, ',') .. '}'
end
local function show(...) local t = {...} for i = 1, select('#', ...) do out[#out + 1] = text(t[i], 0) end return ... end
local function mask(e) if type(e) == 'string' and not e:find('own!$') then return 'error' end return e end
local function outcome(ok, ...) if ok then show(ok, ...) else show(ok, mask((...))) end end
local function try(f, ...) outcome(pcall(f, ...)) end
local function gather(each)
  local shown = {}
  each(function(...) shown[#shown + 1] = text({...}, -1) end)
  table.sort(shown)
  for _, line in ipairs(shown) do out[#out + 1] = line end
end
local function burn() fuel = fuel - 1 return fuel > 0 end
local function rough(x) show(x == x and string.format('%.7g', x)) end
local function cut(s) return (s .. ''):sub(1, 120) end
local function id(...) return ... end
local function cmd(r) if type(r) == 'table' and r.err then return r.err:match('^%u+') end return r end
local a, b, c, s, r, t, u, m = 1, 2.5, -3, 'alpha beta', '10', {3, 1, 2}, {'x', 'y'}, {id = 7, name = 'n'}
local f, g, o = id, id, {}
`

// closed has forms of operations that give one answer where the manual allows several.
//
//   - len is #, if a table has one border. If it has more, len checks that # is one of them, and gives the first.
//   - The functions that use # leave a table with several borders alone.
//   - sort works on a copy, since one that fails leaves any order. It takes no NaN, and no zero with a sign.
//   - encoded sorts the bytes of a value's encoding, if the value has a map of several keys.
//   - first is next for a table of up to one key, and least cuts a table down to one.
const closed = `local function holed(t)
  if type(t) ~= 'table' then return false end
  for k in pairs(t) do if type(k) == 'number' and k > 1 and k % 1 == 0 and rawget(t, k - 1) == nil and k < 2^31 then return true end end
end
local function len(t)
  local n = #t
  if not holed(t) then return n end
  if rawget(t, n + 1) ~= nil or n > 0 and rawget(t, n) == nil then error('no border: own!') end
  n = 0 while rawget(t, n + 1) ~= nil do n = n + 1 end
  return n
end
local function whole(f, last) return function(...) if holed((...)) and not (last and (select(last, 0, ...))) then return 'holed' end return f(...) end end
local function count(t) local n = 0 for _ in pairs(t) do n = n + 1 end return n end
local function sorted(t, order)
  if holed(t) then return 'holed' end
  local copy = {}
  for i, v in ipairs(t) do if v ~= v or order and type(v) == 'number' and v % 3 ~= v % 3 then return 'nan' end copy[i] = v == 0 and 0 or v end
  table.sort(copy, order)
  return copy
end
local function mapped(v, depth)
  if type(v) ~= 'table' or depth > 16 then return false end
  local n = count(v)
  for k, x in pairs(v) do if n > 1 and (type(k) ~= 'number' or k % 1 ~= 0 or k < 1 or k > n) or mapped(x, depth + 1) then return true end end
end
local function encoded(f, ...)
  local s = f(...)
  if not mapped((...), 0) and not mapped(({...})[2], 0) then return s end
  local bytes = {s:byte(1, 7000)}
  table.sort(bytes)
  return #s > 7000 and 'long' or string.char(unpack(bytes))
end
local function first(t)
  local key, value = next(t)
  if count(t) < 2 then return key, value end
  return rawequal(rawget(t, key), value) or value ~= value
end
local function least(t)
  local best
  for k in pairs(t) do if best == nil or type(k) .. tostring(k) < type(best) .. tostring(best) then best = k end end
  return best == nil and {} or {[best] = t[best]}
end
local unpack, table = whole(unpack, 4), setmetatable({concat = whole(table.concat, 5), insert = whole(table.insert), remove = whole(table.remove),
  getn = whole(table.getn), foreachi = whole(table.foreachi)}, {__index = table})`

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
		"local len,sorted,encoded,first,least,gather=table.getn,table.sort,pcall,next,id,function(f) f(id) end\n"+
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
