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
	L := e.state
	for _, open := range []lua.LGFunction{lua.OpenBase, lua.OpenString, lua.OpenTable, lua.OpenMath} {
		L.Push(L.NewFunction(open))
		L.Call(0, 0)
	}
	guards := e.guards()
	library := func(name, allowed string, own functions) *lua.LTable {
		table := L.SetFuncs(L.NewTable(), own)
		for member := range strings.FieldsSeq(allowed) {
			value := L.GetField(L.GetGlobal(name), member)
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
	e.null = L.NewUserData()
	json := L.SetFuncs(L.NewTable(), functions{"encode": e.encodeJSON, "decode": e.decodeJSON})
	json.RawSetString("null", e.null)
	redis := e.redisLibrary()
	for name, members := range map[string]*lua.LTable{
		"string": text, "cjson": json, "redis": redis, "server": redis,
		"table": library("table", "concat getn insert maxn remove sort", nil),
		"math":  library("math", "abs acos asin atan atan2 ceil cos deg exp floor fmod frexp huge ldexp log log10 max min modf pi pow rad sin sqrt tan", functions{"random": e.random}),
	} {
		base.RawSetString(name, &lua.LUserData{Metatable: e.readOnly(members)})
	}
	L.SetMetatable(lua.LString(""), e.readOnly(text))
	base.Metatable = L.SetFuncs(L.NewTable(), functions{"__index": func(L *lua.LState) int {
		L.RaiseError("Script attempted to access nonexistent global variable '%s'", L.ToString(2))
		return 0
	}})
	e.globals = e.readOnly(base)
}

// readOnly returns a metatable that shows a table's members and nothing more.
func (e *Engine) readOnly(members *lua.LTable) *lua.LTable {
	meta := e.state.SetFuncs(e.state.NewTable(), functions{"__newindex": func(L *lua.LState) int {
		L.RaiseError("Attempt to modify a readonly table")
		return 0
	}})
	meta.RawSetString("__index", members)
	meta.RawSetString("__metatable", lua.LFalse)
	return meta
}

// meterFunction makes a library function ask its guard first, and pay for its results.
func (e *Engine) meterFunction(function *lua.LFunction, guard func(*lua.LState)) {
	inner := function.GFunction
	function.GFunction = func(L *lua.LState) int {
		if guard != nil {
			guard(L)
		}
		results := inner(L)
		e.meter.spend(results, 0)
		for i := range results {
			if text, ok := L.Get(-1 - i).(lua.LString); ok {
				e.meter.newString(len(text))
			}
		}
		return results
	}
}

func push(L *lua.LState, value lua.LValue) int {
	L.Push(value)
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

func tostring(L *lua.LState) int {
	if text, ok := asText(L.CheckAny(1)); ok {
		return push(L, lua.LString(text))
	}
	return push(L, L.ToStringMeta(L.Get(1)))
}

// tonumber replaces the library's, which cannot read "1e3".
func tonumber(L *lua.LState) int {
	text, isText := L.CheckAny(1).(lua.LString)
	if L.Get(1).Type() == lua.LTNumber {
		return push(L, L.Get(1))
	}
	digits, base := strings.ToLower(strings.TrimSpace(string(text))), L.OptInt(2, 10)
	if hex, ok := strings.CutPrefix(digits, "0x"); ok {
		digits, base = hex, 16
	}
	if n, err := strconv.ParseFloat(digits, 64); isText && base == 10 && err == nil && !strings.Contains(digits, "_") {
		return push(L, lua.LNumber(n))
	}
	if n, err := strconv.ParseInt(digits, base, 64); isText && err == nil {
		return push(L, lua.LNumber(n))
	}
	return push(L, lua.LNil)
}

func (e *Engine) random(L *lua.LState) int {
	r, low := e.run.Random.Float64(), lua.LNumber(1)
	if L.GetTop() == 0 {
		return push(L, lua.LNumber(r))
	}
	if L.GetTop() > 1 {
		low = L.CheckNumber(1)
	}
	high := L.CheckNumber(min(L.GetTop(), 2))
	if low > high {
		L.ArgError(L.GetTop(), "interval is empty")
	}
	return push(L, lua.LNumber(math.Floor(r*float64(high-low+1)))+low)
}

func (e *Engine) concat(L *lua.LState) int {
	parts, size := make([]string, L.GetTop()), 0
	for i := range parts {
		var ok bool
		if parts[i], ok = asText(L.Get(i + 1)); !ok {
			L.RaiseError("attempt to concatenate a %s value", L.Get(i+1).Type())
		}
		size += len(parts[i])
	}
	e.meter.newString(size)
	return push(L, lua.LString(strings.Join(parts, "")))
}

func (e *Engine) newTable(L *lua.LState) int {
	e.meter.spend(0, tableBytes+slotBytes*L.CheckTable(1).Len())
	return 1
}

func (e *Engine) index(L *lua.LState) int {
	e.payForIndex(L.Get(2), L.Get(1))
	return push(L, L.Get(1))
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
