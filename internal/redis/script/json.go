package script

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// encodeJSON is cjson.encode.
func (e *Engine) encodeJSON(l *lua.LState) int {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(e.toGo(l.CheckAny(1), maxNesting)); err != nil {
		l.RaiseError("Cannot serialise: %v", err)
	}
	return push(l, e.text(bytes.TrimSpace(text.Bytes())))
}

func (e *Engine) toGo(value lua.LValue, depth int) any {
	const escapedBytes = 6
	e.meter.spend(4, 0)
	switch v := value.(type) {
	case lua.LBool:
		return bool(v)
	case lua.LNumber:
		text, _ := asText(v)
		return json.Number(text)
	case lua.LString:
		if !utf8.ValidString(string(v)) {
			e.state.RaiseError("Cannot serialise a string that is not UTF-8")
		}
		e.meter.spend(len(v)/16, escapedBytes*len(v))
		return string(v)
	case *lua.LTable:
		if depth == 0 {
			e.state.RaiseError("Cannot serialise, excessive nesting")
		}
		return e.tableToGo(v, depth)
	}
	if value != lua.LNil && value != e.null {
		e.state.RaiseError("Cannot serialise %s: type not supported", value.Type())
	}
	return nil
}

// tableToGo returns a list if the keys are 1 to n, and otherwise a map.
func (e *Engine) tableToGo(table *lua.LTable, depth int) any {
	var list []any
	object := map[string]any{}
	table.ForEach(func(key, value lua.LValue) {
		name, ok := e.toGo(key, 0).(string)
		if n, isNumber := key.(lua.LNumber); isNumber {
			name, ok = asText(n)
		}
		if !ok {
			e.state.RaiseError("Cannot serialise: table key must be a number or string")
		}
		if object[name] = e.toGo(value, depth-1); key == lua.LNumber(len(list)+1) {
			list = append(list, object[name])
		}
	})
	if len(list) > 0 && len(list) == len(object) {
		return list
	}
	return object
}

// decodeJSON is cjson.decode.
func (e *Engine) decodeJSON(l *lua.LState) int {
	text := l.CheckString(1)
	e.meter.spend(len(text)/2, slotBytes*len(text))
	var value any
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		l.RaiseError("%v", err)
	}
	return push(l, e.fromGo(value))
}

func (e *Engine) fromGo(value any) lua.LValue {
	switch v := value.(type) {
	case bool:
		return lua.LBool(v)
	case float64:
		return lua.LNumber(v)
	case string:
		return lua.LString(v)
	case []any:
		e.meter.spend(0, tableBytes)
		table := e.state.CreateTable(len(v), 0)
		for i, item := range v {
			table.RawSetInt(i+1, e.fromGo(item))
		}
		return table
	case map[string]any:
		e.meter.spend(0, tableBytes)
		table := e.state.CreateTable(0, len(v))
		for _, name := range slices.Sorted(maps.Keys(v)) {
			table.RawSetString(name, e.fromGo(v[name]))
		}
		return table
	}
	return e.null
}
