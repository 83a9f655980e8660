package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

type functions = map[string]lua.LGFunction

// openLibraries builds the globals from a list of what is allowed. Scripts can
// reach none of the tables that hold them.
func (e *Engine) openLibraries() {
	l := e.state
	for _, open := range []lua.LGFunction{lua.OpenBase, lua.OpenString, lua.OpenTable, lua.OpenMath} {
		l.Push(l.NewFunction(open))
		l.Call(0, 0)
	}
	guards := e.guards()
	library := func(name, allowed string, own functions) *lua.LTable {
		table := l.SetFuncs(l.NewTable(), own)
		for member := range strings.FieldsSeq(allowed) {
			value := l.GetField(l.GetGlobal(name), member)
			if function, ok := value.(*lua.LFunction); ok {
				e.meterFunction(function, guards[member])
			}
			table.RawSetString(member, value)
		}
		return table
	}
	base := library("_G", "assert error getmetatable setmetatable ipairs pairs next pcall xpcall rawequal rawget rawset select type unpack _VERSION",
		functions{concatName: e.concat, tableName: e.newTable, indexName: e.index, "tostring": tostring, "tonumber": tonumber})
	text := library("string", "byte char find format gmatch gsub len lower match rep reverse sub upper", nil)
	e.null = l.NewUserData()
	json := l.SetFuncs(l.NewTable(), functions{"encode": e.encodeJSON, "decode": e.decodeJSON})
	json.RawSetString("null", e.null)
	redis := e.redisLibrary()
	for name, members := range map[string]*lua.LTable{
		"string": text, "cjson": json, "redis": redis, "server": redis,
		"table": library("table", "concat getn insert maxn remove sort", nil),
		"math":  library("math", "abs acos asin atan atan2 ceil cos deg exp floor fmod frexp huge ldexp log log10 max min modf pi pow rad sin sqrt tan", functions{"random": e.random}),
	} {
		base.RawSetString(name, &lua.LUserData{Metatable: e.readOnly(members)})
	}
	l.SetMetatable(lua.LString(""), e.readOnly(text))
	base.Metatable = l.SetFuncs(l.NewTable(), functions{"__index": func(l *lua.LState) int {
		l.RaiseError("Script attempted to access nonexistent global variable '%s'", l.ToString(2))
		return 0
	}})
	e.globals = e.readOnly(base)
}

// readOnly returns a metatable that shows a table's members and nothing more.
func (e *Engine) readOnly(members *lua.LTable) *lua.LTable {
	meta := e.state.SetFuncs(e.state.NewTable(), functions{"__newindex": func(l *lua.LState) int {
		l.RaiseError("Attempt to modify a readonly table")
		return 0
	}})
	meta.RawSetString("__index", members)
	meta.RawSetString("__metatable", lua.LFalse)
	return meta
}

// meterFunction makes a library function ask its guard first, and pay for its results.
func (e *Engine) meterFunction(function *lua.LFunction, guard func(*lua.LState)) {
	inner := function.GFunction
	function.GFunction = func(l *lua.LState) int {
		if guard != nil {
			guard(l)
		}
		results := inner(l)
		e.meter.spend(results, 0)
		for i := range results {
			if text, ok := l.Get(-1 - i).(lua.LString); ok {
				e.meter.newString(len(text))
			}
		}
		return results
	}
}

func push(l *lua.LState, value lua.LValue) int {
	l.Push(value)
	return 1
}

// asText returns a string, or a number as C Lua prints it.
func asText(value lua.LValue) (string, bool) {
	if n, ok := value.(lua.LNumber); ok {
		return strings.ToLower(strings.TrimPrefix(strconv.FormatFloat(float64(n), 'g', 14, 64), "+")), true
	}
	text, ok := value.(lua.LString)
	return string(text), ok
}

func tostring(l *lua.LState) int {
	if text, ok := asText(l.CheckAny(1)); ok {
		return push(l, lua.LString(text))
	}
	return push(l, l.ToStringMeta(l.Get(1)))
}

// tonumber replaces the library's, which cannot read "1e3".
func tonumber(l *lua.LState) int {
	text, isText := l.CheckAny(1).(lua.LString)
	if l.Get(1).Type() == lua.LTNumber {
		return push(l, l.Get(1))
	}
	digits, base := strings.ToLower(strings.TrimSpace(string(text))), l.OptInt(2, 10)
	if hex, ok := strings.CutPrefix(digits, "0x"); ok {
		digits, base = hex, 16
	}
	if n, err := strconv.ParseFloat(digits, 64); isText && base == 10 && err == nil && !strings.Contains(digits, "_") {
		return push(l, lua.LNumber(n))
	}
	if n, err := strconv.ParseInt(digits, base, 64); isText && err == nil {
		return push(l, lua.LNumber(n))
	}
	return push(l, lua.LNil)
}

func (e *Engine) random(l *lua.LState) int {
	r, low := e.run.Random.Float64(), lua.LNumber(1)
	if l.GetTop() == 0 {
		return push(l, lua.LNumber(r))
	}
	if l.GetTop() > 1 {
		low = l.CheckNumber(1)
	}
	high := l.CheckNumber(min(l.GetTop(), 2))
	if low > high {
		l.ArgError(l.GetTop(), "interval is empty")
	}
	return push(l, lua.LNumber(math.Floor(r*float64(high-low+1)))+low)
}

func (e *Engine) concat(l *lua.LState) int {
	parts, size := make([]string, l.GetTop()), 0
	for i := range parts {
		var ok bool
		if parts[i], ok = asText(l.Get(i + 1)); !ok {
			l.RaiseError("attempt to concatenate a %s value", l.Get(i+1).Type())
		}
		size += len(parts[i])
	}
	e.meter.newString(size)
	return push(l, lua.LString(strings.Join(parts, "")))
}

func (e *Engine) newTable(l *lua.LState) int {
	e.meter.spend(0, tableBytes+slotBytes*l.CheckTable(1).Len())
	return 1
}

func (e *Engine) index(l *lua.LState) int {
	e.payForIndex(l.Get(2), l.Get(1))
	return push(l, l.Get(1))
}

// payForIndex counts the array slots that storing under a key may create.
func (e *Engine) payForIndex(table, key lua.LValue) {
	n, _ := key.(lua.LNumber)
	if !(n >= 1 && n < lua.LNumber(lua.MaxArrayIndex)) || n != lua.LNumber(int(n)) {
		return
	}
	slots := int(n)
	// With a metatable, the store may land in another table.
	if t, ok := table.(*lua.LTable); ok && t.Metatable == lua.LNil {
		slots -= t.Len()
	}
	e.meter.spend(0, slotBytes*max(slots, 0))
}
