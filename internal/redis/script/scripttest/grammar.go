package scripttest

import "strings"

// rule is a choice of templates. Only its leaves are drawn once a program is deep enough.
type rule struct{ leaves, branches []string }

// choices splits at line breaks and at " | ". A ¶ is a line break in the program.
func choices(text string) (all []string) {
	for line := range strings.Lines(text) {
		for choice := range strings.SplitSeq(line, " | ") {
			if choice = strings.TrimSpace(choice); choice != "" {
				all = append(all, strings.NewReplacer("¶", "\n", "∅", "").Replace(choice))
			}
		}
	}
	return all
}

func leaves(text string) rule           { return rule{leaves: choices(text)} }
func both(leaves, branches string) rule { return rule{choices(leaves), choices(branches)} }

// grammar mostly gives operators the types that they want, so that programs get
// far. It leaves out what has no one answer: addresses, the order of keys and of
// ties, keys added during a traversal, unseeded random numbers, the sign of a NaN
// made from two others, and the last digits of transcendental functions.
var grammar = map[string]rule{
	"block":   both(`<statement>`, `<statement> | <statement> <statement> | <statement>¶<statement> <statement> | <statement> <statement> do return <values> end`),
	"nvar":    leaves(`a | b | c`),
	"svar":    leaves(`s | r`),
	"tvar":    leaves(`t | u`),
	"field":   leaves(`id | name | x | total | n | <word>`),
	"small":   leaves(`0 | 1 | 1 | 2 | 2 | 3 | 4 | 5 | 8 | 13 | (-1) | (-2) | (-7) | 1.5 | '2'`),
	"attempt": leaves(`mask((select(2, pcall(function() return <reply>, nil end))))`),
	"ending":  leaves(`return out | return out | return {out, <attempt>} | redis.setresp(3) return {out, <attempt>, <attempt>} | return {out, <attempt>, <attempt>} | <rarely>`),
	"rarely":  leaves(`return out | return out | <lastword>`),
	"lastword": leaves(`return <reply> | error('own!') | error({err = 'MINE own!'}) | error(<number>, 0) | return redis.error_reply('MINE own!') | return | out = nosuch
		return redis.call('hget', KEYS[1]) | return out | return out`),

	"statement": both(`show(<any>) | show(<call>) | <nvar> = <number> | a, b = b, a | <svar> = cut(<string>) | <mutation>;`, `
		show(<values>) | show(<number>) | show(<string>) | show(<call>) | show(<call>) | show(<call>) | try(function() return <call> end) | try(function() return <call> end)
		<mutation>; | <mutation>; | <mutation> show(t, u, m) | <command> | <command> | <coroutine> | <metatable> | <failure> | <wrongcall> | <rough>
		<nvar> = <number> | <svar> = cut(<string>) | <tvar> = <list> | m = <map> | local <nvar> = <number> | local <svar>, <nvar> = <string>, <number>, <any> | local <tvar> = <list>
		a, b, c = <nvar>, <number>, <nvar> | a, t[a], b = <small>, b, a | t[1], a, t[a] = <number>, <small>, c | m.x, m = <number>, <map> | a, m.x = id(<number>, <any>)
		local x, i = {}, <small>; x[i], i, x.k, x[i] = <values>; show(x, i) | local x = {} local y = x; x.k, x, y[1] = <any>, <any>, <any>; show(x, y)
		local x = {} for i = 1, <small> do x[{}], x[function() end] = i, i end x[id], x[t] = 1, nil local n = 0 for _, v in pairs(x) do n = n + v end show(n, x[id], x[{}])
		show(len{<thirty>, <thirty>, <field> = 1, <values>}, select(<digits> % 130 + 1, unpack({<thirty>, <thirty>, <thirty>, <thirty>, <values>}, 1, 131)) or 0)
		show(#{<scalar>, nil, <scalar>, 0}, #{nil, nil, <field> = 1, <scalar>, 4, nil, <scalar>, 0}, #{id(nil, <scalar>, 0)}, _G.unpack({nil, <scalar>, nil, 0})) | for k, v in pairs({<scalar>, <thirty>, <values>}) do show(k, v) end
		try(loadstring('local x = [[\r\na\r\n\n\rb]]\r\n\r\nif ... then error("own!") end\r\nreturn x', <chunk>), <test>) | show(coroutine.running(), table.foreachi(<list>, id))
		local x, y, z = <values>; show(x, y, z) | local x, y; x, y = <values>; show(x, y) | local x, y = 1, 2; x, y, x = y, x, <any>; show(x, y)
		do <block> end | if <test> then <block> end | if <test> then <block> else <block> end | if <test> then <block> elseif <test> then <block> else <block> end
		for a = 1, <small> do if not burn() then break end <block> end | for b = <number>, <number>, <number> do if not burn() then break end show(b) b = 0 end
		for c = <small>, <small>, (-1) do if not burn() or <test> then break end <block> end | for i = <any>, 2 do show(i) break end
		while burn() and <test> do <statement> if <test> then break end end | repeat local x = <test>; <statement> until x or not burn()
		gather(function(show, ...) for k, v in pairs(<table>) do show(k, v) end end) | for a, v in ipairs(<list>) do if not burn() then break end show(v) <block> end
		gather(function(show, ...) for k, v, w in next, <table> do show(k, v, w) end end) | for k in pairs(m) do if #text(k, 9) % 2 == 0 then m[k] = nil end end
		for x, y in function(_, i) if i < 3 then return i + 1, <any> end end, nil, 0 do show(x, y) end
		f = <function> | local g = <function> | local function f(a, ...) if not burn() then return 0 end <block> end show(f(<number>, <values>))
		function m.f(a, s) return a, s end show(m.f(<values>)) m.f = nil | function o:get(x) return self == o, x end show(o:get(<any>), o.get(<any>))
		local fs = {} for a = 1, 3 do local b = <number>; fs[a] = function() a, b = a + 1, b + a return a, b end if <test> then break end end for _, h in ipairs(fs) do show(h(), h()) end
		local fs, i = {}, 0 repeat local c = <number>; i = i + 1 fs[i] = function() c = c + 1 return c end until i > 2 or c > 2 show(fs[1](), fs[i](), fs[1]())
		local h; try(function() local a = <number>; h = function() a = a + 1 return a end error('own!') end) show(h(), <any>, h())
		local a = <number>; local function h() a = a + 1 return 1 end show(a + h(), a .. h(), h() + a, a == h(), ({a, h(), a})[3], (a) * h())
		local function h(n, x) if n <= 0 then return x end return h(n - 1, x + n) end show(h(<small> * 100, <number>))
		show((function(x, ...) return arg.n, arg[1], x end)(<values>)) | show((function(...) return arg, ... end)(<values>))
		show(<any>) --[==[ ]] ]==] show(1) -- ]] ¶ | show(loadstring(<damaged>) ~= nil) | show(loadstring(<damaged>) ~= nil) | try(loadstring('return ...,' .. <number>), <any>)
		local i = 0 try(load(function() i = i + 1 return ({'return ', 4, '2'})[i] end))`),
	"function": both(`id`, `function(...) if not burn() then return end <block> end | function(x, ...) if not burn() then return end show(x, select('#', ...)) <block> end`),
	"mutation": leaves(`t[len(t) + 1] = <number> | u[len(u) + 1] = <word2> | <tvar>[<small>] = <scalar> | t[len(t)] = nil | m.<field> = <scalar> | m[<key>] = <scalar> | m.<field> = nil
		table.insert(<tvar>, <scalar>) | table.insert(<tvar>, <small>, <scalar>) | show(table.remove(<tvar>)) | show(table.remove(<tvar>, <small>)) | rawset(m, <key>, <scalar>)
		for i = <small>, <small> * 4, <step> do <tvar>[i] = i end | for i = 1, <small> * 3 do m[<word2> .. i] = i end | for i = 1, <small> do m[i * <fraction>] = i end`),
	"thirty":   leaves(`1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, <scalar>, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, <scalar>`),
	"chunk":    leaves(`nil | '=name' | '@file' | '<word>'`),
	"step":     leaves(`1 | 1 | 2 | 3`),
	"fraction": leaves(`0.5 | 1000 | (-1) | 1.1 | 4294967296`),
	"word2":    leaves(`'<word>' | 'k' | ''`),
	"key":      leaves(`<small> | '<word>' | <digits> | <decimal> | true | false | 'id' | '<byte>'`),

	"scalar": leaves(`<number> | <number> | <string> | <string> | true | false | nil`),
	"any":    both(`<scalar>`, `<number> | <string> | <test> | <table> | <scalar> | (<call>) | (<any> and <any>) | (<any> or <any>) | <tvar>[<small>] | m.<field> | cjson.null | id`),
	"values": both(`<scalar> | <scalar>, <scalar>`, `<any> | <any>, <values> | <call> | <call>, <any> | id() | id(<values>) | (id(<values>)) | f(<values>) | g(<any>, <any>) | unpack(<list>)`),
	"test": both(`true | false | (a < b) | (s == r)`, `(<number> <order> <number>) | (<string> <order> <string>) | (<any> == <any>) | (<any> ~= <any>) | (not <any>) | rawequal(<any>, <any>)
		(<test> and <test> or <test>) | (not <test> == <test>) | (<number> + 1 <order> <number> * 2 and <test>)`),
	"order": leaves(`< | <= | > | >= | == | ~=`),

	"number": both(`a | b | c | 0 | 1 | 2 | 7 | 10 | 255 | (-1) | 0.1 | 19.99 | .5 | 3. | 0xff | 1E3 | <digits> | <digits> | (-<digits>) | <decimal> | <decimal> | 1e15 | 2^31 | 2^53 | 2^63 | #s | len(t)`, `
		(<number> + <number>) | (<number> - <number>) | (<number> * <number>) | (<number> / <number>) | (<number> % <number>) | (- <number>) | (<number> + <number> * <number> - <number>)
		(<small> ^ 2) | (-2 ^ 3 ^ <step>) | (10 ^ <small2>) | (<numeral> + 0) | (<numeral> * <number>) | #<string> | len(<table>) | (tonumber(<numeral>) or 0) | math.pi | (-math.huge)
		math.floor(<number>) | math.ceil(<number>) | math.abs(<number>) | math.sqrt(<number>) | math.fmod(<number>, <number>) | math.mod(<number>, <small>) | math.deg(<number>) | math.rad(<number>)
		math.max(<number>, <number>, <numeral>) | math.min(<number>, <number>) | math.ldexp(<number>, <small>) | math.pow(2, <small2>) | <bits>`),
	"small2": leaves(`0 | 1 | 3 | 9 | 15 | 22 | (-1) | (-2) | (-5)`),
	"bits": leaves(`bit.band(<number>, <number>) | bit.bor(<number>, <number>, <small>) | bit.bxor(<number>, <number>) | bit.bnot(<number>) | bit.tobit(<number>) | bit.bswap(<number>)
		bit.lshift(<number>, <small>) | bit.rshift(<number>, <small>) | bit.arshift(<number>, <number>) | bit.rol(<number>, <small>) | bit.ror(<number>, <small>)`),
	"numeral": leaves(`r | ARGV[1] | '<digits>' | '<decimal>' | '010' | ' -<digits> ' | '0x1F' | '0x.8p1' | '1e' | '1e+2' | '.5' | '5.' | '+3' | '\t7\n' | '1e999' | '1e-320' | '-0' | '<digits>.<digits>'
		'<digits>' | '12' | '0x<digits>' | <oddnumeral>`),
	"oddnumeral": leaves(`'' | ' ' | '0x' | '1_000' | '1 2' | '1\0x' | 'inf' | '-Infinity' | 'nan' | 'infx' | '0b1' | '- 1' | '1f' | '.' | 'e1' | '1,5' | '0x1p' | 'z' | '-ff' | 'nan(1_)' | 'nan('`),
	"rough": leaves(`rough(math.exp(<number>)) | rough(math.log(<number>)) | rough(math.log10(<number>)) | rough(<number> ^ <number>) | rough(math.pow(<number>, <small>))
		rough(math.sin(<number>)) | rough(math.cos(<number>)) | rough(math.tan(<number>)) | rough(math.asin(<number>)) | rough(math.acos(<number>)) | rough(math.atan(<number>))
		rough(math.atan2(<number>, <number>)) | rough(math.sinh(<number>)) | rough(math.cosh(<number>)) | rough(math.tanh(<number>))
		math.randomseed(<number>) show(math.random(), math.random(<small> + 9), math.random(<small>, <digits>))`),

	"string": both(`s | r | ARGV[2] | '' | '<word>' | "Hello, World 42" | 'caf\195\169' | '<byte><byte>a<byte>' | 'a\0b' | '(a(b)c) [x]' | 'k1=v1, k2=v2' | '  pad\t\r\n' | 'aaab' | _VERSION
		'\a\b\f\v\\\'\"\q\65\¶' | [[¶long "x"¶]] | [=[a]]b]=] | '%d/$^.-'`, `
		(<string> .. <string>) | (<string> .. <number> .. <string>) | (<number> .. '') | tostring(<scalar>) | type(<any>) | (<string>):upper() | string.lower(<string>) | string.reverse(<string>)
		string.sub(<string>, <small>, <small>) | (<string>):sub(<number>) | string.rep(cut(<string>), <small>) | string.char(<small> + 70, <digits> % 256) | (string.gsub(cut(<string>), <pattern>, <template>))
		<format> | <format> | table.concat(<numbers>, <word2>) | bit.tohex(<number>) | bit.tohex(<number>, <small>) | redis.sha1hex(<string>) | encoded(cjson.encode, <data>) | encoded(cmsgpack.pack, <data>)`),
	"format": leaves(`string.format('%<flags><width><precision><intverb>', <number>) | string.format('a%<flags><width><precision><floatverb>%%', <number>) | string.format('%<width><precision>s|%-5s', <string>, <number>)
		string.format('%q', <string>) | string.format('%<badformat>', <number>) | string.format('%<width><precision>s', cut(<string>):rep(9)) | string.format('%<width>c', <small> * 13) | string.format('%d %.2f %x', <numeral>, <numeral>, <numeral>)`),
	"flags":     leaves(`∅ | ∅ | - | + | 0 | # | -0 | +0 | #0 | \032`),
	"width":     leaves(`∅ | ∅ | 1 | 5 | 12 | 30`),
	"precision": leaves(`∅ | ∅ | . | .0 | .1 | .3 | .14 | .17 | .40`),
	"badformat": leaves(`∅ | z | a | F | ld | 100d | .100f | ------d | *d | 5%`),
	"intverb":   leaves(`d | d | i | u | o | x | X`),
	"floatverb": leaves(`f | f | g | G | e | E`),
	"pattern":   leaves(`'<items>' | '<items>' | '^<items>' | '<items>$' | '^%s*(.-)%s*$' | '(%w+)=(%w+)' | ''`),
	"items":     both(`<item> | <item><item> | (<item>)`, `<item><items> | (<items>)<item> | ()<items> | (<item>)%1`),
	"item":      leaves(`<class> | <class> | <class>* | <class>+ | <class>- | <class>? | <class>+ | <odditem>`),
	"odditem":   leaves(`%b() | %b[] | %baa | %f[%w] | %f[%z] | %f[^a] | ( | ) | [ | [a | % | %2 | %0 | %b | %f | * | ^ | $ | \000`),
	"class": leaves(`a | a | b | l | . | . | \032 | %a | %A | %c | %d | %D | %l | %p | %s | %S | %u | %w | %W | %x | %z | %. | %( | %q
		[a-f] | [^%s] | [%d,] | []a] | [^]] | [a-] | [%]-] | [\128-\255] | [%a-z]`),
	"template": leaves(`'' | 'x' | '%0%0' | '[%1]' | '%2' | '%%' | '%' | '%a' | 1.5 | {a = 'A', l = false, [1] = 2} | string.upper | function(x, y) show(x, y) return y end | function() return {} end`),

	"table":   both(`t | u | m | {}`, `<list> | <map> | <data2>`),
	"numbers": leaves(`{5, 3, 8, 1, 9, 2, 7} | {<number>, <number>, <number>} | {<digits>, <digits>, <digits>, <digits>, <digits>} | {} | {string.byte(cut(<string>), 1, -1)}`),
	"list": both(`t | u | {} | <numbers>`, `<numbers> | {<values>} | {<any>, <any>; <any>,} | {nil, <scalar>, nil, <scalar>} | {<scalar>, [<small>] = <scalar>, <scalar>, id(<values>)}
		{<string>, <string>, <string>} | {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, <scalar>, nil, <scalar>}`),
	"map": both(`m | {}`, `{<field> = <any>} | {<field> = <scalar>, <field> = <scalar>, <field> = <any>} | {[<key>] = 1, [<key>] = 2, [<key>] = 3, <field> = 4, [<key>] = 5, <scalar>}
		{<word> = 1, <word> = 2, <word> = 3, <word> = 4, <word> = 5, <word> = 6, <word> = 7, <word> = 8, <word> = 9}`),
	"data":  both(`<scalar>`, `<data2> | <data2> | <scalar> | <table>`),
	"data2": leaves(`{<data>, <data>} | {<field> = <data>, <field> = <data>} | {[<small>] = <data>} | {cjson.null, {}} | {[<digits> % 20] = 1}`),
	"json": both(`1 | -0.5e2 | <digits> | <decimal> | true | false | null | "<word>" | "\\u00e9\\n\\/<byte>" | "\\ud83d\\ude00" | [] | {} | <oddjson>`,
		`[<json>, <json>,<json>] | {"<field>":<json>, "<field>" : <json>,"<field>":<json>} | \t[ <json> ]\n`),
	"oddjson": leaves(`∅ | 01 | +1 | 0x1f | 1. | .5 | -.5 | - | 1e | NaN | -inf | Infinity | nul | TRUE | [1,] | {"a"} | {a:1} | {"a":1,} | "\\ud83d" | "\\u12" | "\\u0000" | "\\x" | " | 1 2 | \0 | "\\udc00\\udc00"`),
	"layout":  leaves(`<endian><option><option> | <endian><option>x<option>`),
	"endian":  leaves(`∅ | < | > | ! | >!4 | !2\032 | = | !3`),
	"option":  leaves(`b | B | h | H | l | L | T | i | I | i3 | I2 | i8 | I7 | I16 | f | d | s | c | c3 | c0 | i0 | i33`),

	"call": leaves(`string.find(<string>, <pattern>) | string.find(<string>, <pattern>, <small>) | string.find(<string>, <string>, <small>, true) | (<string>):match(<pattern>) | string.match(<string>, <pattern>, <small>)
		string.gsub(cut(<string>), <pattern>, <template>) | string.gsub(cut(<string>), <pattern>, <template>, <small>) | string.byte(<string>, <small>, <small>) | string.byte(<string>) | string.len(<string>)
		(function() for x, y in string.gmatch(cut(<string>), <pattern>) do show(x, y) end end)() | string.gfind(<string>, <pattern>)() | <format>
		tonumber(<numeral>) | tonumber(<oddnumeral>) | tonumber(<oddnumeral>, 16) | tonumber(<numeral>, <small> * 4) | tonumber(<any>) | tostring(<number>) | math.modf(<number>) | math.frexp(<number>)
		select('#', <values>) | select(<small>, <values>) | unpack(<list>, <small>, <small>) | first(<table>) | next({5, 6, 7}, <small>) | rawget(<table>, <key>) | assert(<any>, 'own!', <any>) | getmetatable(<table>)
		table.concat(<list>, <word2>, <small>, <small>) | table.concat(<list>) | table.getn(<table>) | table.maxn(<table>) | gather(function(show) table.foreach(<map>, show) end) | table.foreachi(<list>, function(i, v) show(i, v) end)
		sorted(<numbers>) | sorted(<list>) | sorted(<numbers>, function(x, y) return x % 3 > y % 3 or x % 3 == y % 3 and x < y end)
		cjson.decode('<json>') | cjson.decode('<json>') | cjson.decode(cjson.encode(<data>)) | encoded(cjson.encode, <data>) | encoded(cjson.encode, cjson.decode('<json>')) | <jsonsetting>
		encoded(cmsgpack.pack, <data>, <any>) | cmsgpack.unpack(cmsgpack.pack(<data>, <data>)) | cmsgpack.unpack('<byte><byte>\1\2\3\4\5\6\7\8') | cmsgpack.unpack_one(encoded(cmsgpack.pack, <data>, 1), <small>)
		cmsgpack.unpack_limit(encoded(cmsgpack.pack, 1, <data>, 'x'), <small>, <small>) | cmsgpack.pack(('x'):rep(<digits> % 300))
		struct.pack('<layout>', <number>, <number>) | struct.pack('<layout>', <scalar>, <string>) | struct.unpack('<layout>', '\2<byte><byte>\0<word>\0' .. s:rep(2), <step>) | struct.size('<layout>')
		redis.status_reply(<string>) | redis.error_reply(<string>) | redis.replicate_commands() | redis.acl_check_cmd('get', 'k') | redis.log(redis.LOG_DEBUG, <string>) | redis.set_repl(redis.REPL_ALL) | redis.debug(1) | redis.breakpoint()`),
	// Valkey keeps a setting for later scripts, so each is put back.
	"jsonsetting": leaves(`(function(x) show(cjson.encode_sparse_array(true, 1, 2)) try(encoded, cjson.encode, x) return cjson.encode_sparse_array(false, 2, 10) end)(<data>)
		(function(x) show(cjson.encode_number_precision(<step>)) try(encoded, cjson.encode, x) return cjson.encode_number_precision(14) end)(<data>)
		(function(x) show(cjson.encode_max_depth(<step>)) try(encoded, cjson.encode, x) return cjson.encode_max_depth(1000) end)(<data>)
		(function(x) show(cjson.decode_max_depth(<step>)) try(cjson.decode, x) return cjson.decode_max_depth(1000) end)('<json>')
		(function(x) show(cjson.decode_invalid_numbers('off')) try(cjson.decode, x) return cjson.decode_invalid_numbers(true) end)('<oddjson>')
		(function(x) show(cjson.encode_invalid_numbers(<invalid>)) try(cjson.encode, {x, 1 / 0, 0 / 0}) return cjson.encode_invalid_numbers(false) end)(<number>) | cjson.encode_keep_buffer()`),
	"invalid": leaves(`true | 'null' | 'on'`),

	// A wrong call gives any function any arguments, but for those that would take long or show an address.
	"wrongcall": leaves(`try(<native>) | try(<native>, <tame>) | try(<native>, <tame>, <tame>) | try(<native>, <tame>, <tame>, <tame>) | try(<native>, <tame>, <tame>, <tame>, <tame>)`),
	"tame":      leaves(`<small> | <small> | nil | true | '' | 'b' | 'abc' | {} | {2, 1} | id | cjson.null`),
	"native": leaves(`assert | select | unpack | next | pairs | ipairs | type | tonumber | rawget | rawset | rawequal | setmetatable | string.byte | string.char | string.find | string.match | string.gsub | string.gmatch
		string.format | string.len | string.rep | string.sub | string.upper | table.concat | table.insert | table.remove | table.sort | table.setn | table.foreach | table.foreachi | table.maxn
		math.floor | math.max | math.fmod | math.ldexp | bit.band | bit.tohex | bit.lshift | cjson.encode | cjson.decode | cmsgpack.pack | cmsgpack.unpack | cmsgpack.unpack_one | cmsgpack.unpack_limit
		struct.pack | struct.size | coroutine.create | coroutine.status | coroutine.resume | coroutine.wrap | coroutine.yield | redis.sha1hex | redis.status_reply | redis.error_reply`),
	"failure": leaves(`try(error, <raised>) | try(function() error(<raised>, <level>) end) | try(function() <block> end, <values>) | try(function() <statement> error(<raised>) end)
		show(xpcall(function() <block> end, mask)) | show(xpcall(function() error(<raised>) end, function(e) return {e} end)) | show((xpcall(error, <tame>)))
		try(function() local function h() error('own!', <level>) end¶h()¶end) | try(function() local function h() error('own!', <level>) end¶local function k() return h() end¶k() end)
		try(function() return <any> + <any> end) | try(function() return <any> .. <any> end) | try(function() return <any> < <any> end) | try(function() return (<any>).x end)
		try(function() return len(<any>) end) | try(function() return (<tame>)(1) end) | try(function() local x = <tame>; x[ <scalar> ] = 1 return x end) | try(function() ({})[0 / 0] = 1 end)
		try(function() undeclared = 1 end) | try(function() return _G.undeclared end) | try(function() server.call = nil end) | try(rawset, _G, 'x', 1) | try(setmetatable, math, {})
		try(function() local function h() return 1 + h() end return <digits> % 50 == 0 and h() end)`),
	"raised": leaves(`'own!' | {code = <number>} | {err = 'MINE own!'} | {err = <number>} | nil | true | redis.error_reply('own!')`),
	"level":  leaves(`0 | 1 | 2 | 2 | 3`),
	"metatable": leaves(`local x = setmetatable({}, <meta>) try(function() return <metause> end) | local mt = <meta>; local x, y = setmetatable({1}, mt), setmetatable({}, mt) try(function() return <metapair> end)
		local x = setmetatable({k = 1}, {__newindex = <indexer>}) x.k, x[<key>] = 2, 3 x.z = nil show(x)
		local x = setmetatable({}, {__metatable = <scalar>}) show(getmetatable(x)) try(setmetatable, x, nil)`),
	"indexer": leaves(`m | show | function(x, k, v) rawset(x, k, {v}) end | setmetatable({}, {__index = m, __newindex = u}) | 5`),
	"meta": leaves(`{__index = <indexer>, __call = show, __tostring = function() return <scalar> end, __len = id, __unm = show, __concat = function(x, y) show(x, y) return 'c' end}
		{__add = show, __sub = show, __mul = show, __div = show, __mod = show, __pow = show, __concat = show, __eq = show, __lt = show, __tostring = type}
		{__eq = function() return <any> end, __lt = function(x, y) return #x < #y end, __le = <tame>, __call = <tame>, __tostring = id}`),
	"metause":  leaves(`x.id, x[1] | x(<values>) | tostring(x) | #x | -x | 1 .. 2 .. x .. 'a' .. 'b' | x + <scalar> | <scalar> - x | x * 2, x / x, '3' % x, x ^ 2 | x < 1 | x == {}`),
	"metapair": leaves(`x == y, x ~= y, x == x | x < y, x > y | x <= y, x >= y | x .. y | x + y`),
	"coroutine": leaves(`local co = coroutine.create(function(...) show(coroutine.yield(<values>)) <block> end) for i = 1, 3 do outcome(coroutine.resume(co, <values>)) show(coroutine.status(co)) end
		for x in coroutine.wrap(function() for a = 1, 3 do coroutine.yield(<number>) end end) do show(x) end
		local h = coroutine.wrap(function(a) local function k() a = a + 1 return coroutine.yield(function() return a end) end k() k() error(<raised>) end) local get = h(1) h() show(get()) try(h) try(h) show(get())
		local co; co = coroutine.create(function() show(coroutine.running() == co, coroutine.status(co), coroutine.wrap(function() return coroutine.status(co) end)()) outcome(coroutine.resume(co)) try(coroutine.yield) end) coroutine.resume(co)`),

	"command": leaves(`show(redis.call('set', KEYS[1], <stored>)) | show(server.call('get', KEYS[1])) | show(cmd(redis.pcall('incrby', KEYS[1], <number>))) | show(redis.call('append', KEYS[1], <stored>))
		show(redis.call('hset', KEYS[2], <step>, cut(<stored>):sub(1, 40))) | show(redis.call('hmget', KEYS[2], 1, 2, 'none')) | show(redis.call('echo', <number>)) | show(redis.call('echo', <decimal>), redis.call('echo', <digits> / 7))
		local k = KEYS[1] .. 'z' redis.call('del', k) redis.setresp(<protocol>) show(cmd(redis.pcall('zadd', k, <number>, 'p', 1, 'q')), redis.call('zscore', k, 'p'), redis.call('zrange', k, 0, -1, 'withscores')) redis.setresp(2)
		local k = KEYS[1] .. 'e' redis.call('del', k) redis.setresp(<protocol>) show(redis.call('sadd', k, 1, 2, 30, 400, 5000), redis.call('smembers', k), redis.call('smembers', k .. 'none')) redis.setresp(2)
		show(cmd(redis.pcall('get', KEYS[2]))) | try(redis.call, 'incr', KEYS[2]) | show(cmd(redis.pcall('set', KEYS[1], <any>))) | show(redis.call('type', KEYS[1]), redis.call('ping'))
		redis.call('hset', KEYS[2], <digits>, 1, 'name', 2) redis.setresp(3) show(redis.call('hget', KEYS[2], 'none'), redis.call('hmget', KEYS[2], 'none', 1), redis.call('hgetall', KEYS[2])) redis.setresp(2)`),
	"protocol": leaves(`2 | 3 | 3`),
	"stored":   leaves(`<number> | <string>`),
	"reply": both(`<scalar>`, `<any> | {<reply>, <reply>} | {ok = <string>} | {err = <string>} | {double = <number>} | {big_number = '<digits>'} | {map = least{<field> = <reply>, [<key>] = <reply>}}
		{set = least(<map>)} | {verbatim_string = {format = <word2>, string = <string>}} | {ok = 1, <reply>}`),
}
