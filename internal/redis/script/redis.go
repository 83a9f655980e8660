package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	maxNesting = 32
	// callSteps is what a command costs a script.
	callSteps = 50
)

func (e *Engine) redisLibrary() *lua.LTable {
	return e.state.SetFuncs(e.state.NewTable(), functions{
		"pcall": func(l *lua.LState) int { return push(l, e.toLua(e.call(l))) },
		"call": func(l *lua.LState) int {
			reply := e.call(l)
			if reply.Kind == resp.Failure {
				e.callError = string(reply.Text)
				l.Error(lua.LString(e.callError), 0)
			}
			return push(l, e.toLua(reply))
		},
		"status_reply": func(l *lua.LState) int { return push(l, e.wrap("ok", l.CheckString(1))) },
		"error_reply": func(l *lua.LState) int {
			text := strings.TrimPrefix(l.CheckString(1), "-")
			if !strings.Contains(text, " ") {
				text = "ERR " + text
			}
			return push(l, e.wrap("err", text))
		},
		"sha1hex": func(l *lua.LState) int {
			e.meter.spend(len(l.CheckString(1))/32, 0)
			return push(l, lua.LString(SHA([]byte(l.CheckString(1)))))
		},
		// What is replicated is always the effects, as this asks.
		"replicate_commands": func(l *lua.LState) int { return push(l, lua.LTrue) },
	})
}

func (e *Engine) call(l *lua.LState) resp.Value {
	args := make([][]byte, l.GetTop())
	for i := range args {
		switch arg := l.Get(i + 1).(type) {
		case lua.LString:
			e.meter.spend(1, len(arg))
			args[i] = []byte(arg)
		case lua.LNumber:
			format := byte('g')
			if size := math.Abs(float64(arg)); size >= 1e-6 && size < 1e21 {
				format = 'f'
			}
			args[i] = strconv.AppendFloat(nil, float64(arg), format, -1, 64)
		default:
			return resp.Value{Kind: resp.Failure, Text: []byte("ERR Command arguments must be strings or integers")}
		}
	}
	if len(args) == 0 {
		return resp.Value{Kind: resp.Failure, Text: []byte("ERR Please specify at least one argument for this call")}
	}
	e.meter.spend(callSteps, 0)
	reply, _, err := resp.Parse(e.run.Call(args))
	if err != nil {
		l.RaiseError("%v", err)
	}
	return reply
}

func (e *Engine) wrap(field, text string) *lua.LTable {
	e.meter.spend(0, tableBytes/4+len(text))
	table := e.state.CreateTable(0, 1)
	table.RawSetString(field, lua.LString(text))
	return table
}

func (e *Engine) toLua(v resp.Value) lua.LValue {
	switch v.Kind {
	case resp.Integer:
		return lua.LNumber(v.Int)
	case resp.Bulk:
		return e.text(v.Text)
	case resp.Simple:
		return e.wrap("ok", string(v.Text))
	case resp.Failure:
		return e.wrap("err", string(v.Text))
	case resp.Array:
		e.meter.spend(4*len(v.Items), slotBytes*len(v.Items))
		table := e.state.CreateTable(len(v.Items), 0)
		for i, item := range v.Items {
			table.RawSetInt(i+1, e.toLua(item))
		}
		return table
	}
	return lua.LFalse
}

func (e *Engine) appendReply(out []byte, value lua.LValue, depth int) []byte {
	e.meter.spend(1, 0)
	switch v := value.(type) {
	case lua.LNumber:
		return resp.AppendInt(out, int64(v))
	case lua.LString:
		e.meter.spend(0, len(v))
		return resp.AppendBulk(out, v)
	case *lua.LTable:
		return e.appendTable(out, v, depth)
	}
	if value == lua.LTrue {
		return resp.AppendInt(out, 1)
	}
	return e.run.Proto.AppendNil(out)
}

func (e *Engine) appendTable(out []byte, table *lua.LTable, depth int) []byte {
	if text, ok := table.RawGetString("err").(lua.LString); ok {
		e.meter.spend(0, len(text))
		return resp.AppendError(out, resp.Error(text))
	}
	if text, ok := table.RawGetString("ok").(lua.LString); ok {
		e.meter.spend(0, len(text))
		return resp.AppendSimple(out, string(text))
	}
	if depth == 0 {
		e.state.RaiseError("the reply is nested more than %d deep", maxNesting)
	}
	n := 0
	for table.RawGetInt(n+1) != lua.LNil {
		n++
	}
	out = resp.AppendArray(out, n)
	for i := range n {
		out = e.appendReply(out, table.RawGetInt(i+1), depth-1)
	}
	return out
}
