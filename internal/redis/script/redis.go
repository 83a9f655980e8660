package script

import (
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/library"
	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// callSteps is what a command costs a script. The caller limits the rows that commands touch.
const callSteps = 200

// The fields of the tables that stand for typed replies.
var (
	fieldErr, fieldOK, fieldMap, fieldSet = lua.Constant("err"), lua.Constant("ok"), lua.Constant("map"), lua.Constant("set")
	fieldDouble, fieldBigNumber           = lua.Constant("double"), lua.Constant("big_number")
	fieldVerbatim                         = lua.Constant("verbatim_string")
	fieldFormat, fieldString              = lua.Constant("format"), lua.Constant("string")
	fieldCounted                          = lua.Constant("ignore_error_stats_update")
)

const (
	replicateAll = 3
	logWarning   = 3
)

func (e *Engine) redisLibrary(l *lua.State) lua.Value {
	return library.Seal(l, library.Functions{
		"pcall": func(c lua.Call) int {
			reply, _ := e.call(c, false)
			return c.Push(reply)
		},
		"call": func(c lua.Call) int {
			reply, failed := e.call(c, false)
			if failed {
				c.Raise(reply)
			}
			return c.Push(reply)
		},
		"status_reply": e.replyMaker(func(s string) lua.Value { return e.wrap(fieldOK, l.Share(s)) }),
		"error_reply":  e.replyMaker(func(s string) lua.Value { return e.errorTable(l.BeforeNUL(s)) }),
		"sha1hex":      e.sha1hex, "setresp": e.setProto, "log": e.log,
		// What is replicated is always all of the effects.
		"replicate_commands": func(c lua.Call) int { return c.Push(lua.True) },
		"set_repl": func(c lua.Call) int {
			if e.require(c.N == 1, "server.set_repl() requires one argument."); c.Int(1) != replicateAll {
				return library.Refuse("redis.set_repl, but for REPL_ALL")(c)
			}
			return 0
		},
		"acl_check_cmd": func(c lua.Call) int {
			reply, failed := e.call(c, true)
			if failed {
				c.Raise(reply)
			}
			allowed, _ := reply.Number()
			return c.Push(lua.Bool(allowed == 1))
		},
		// These do nothing in Valkey either, outside its debugger.
		"debug":      func(lua.Call) int { return 0 },
		"breakpoint": func(c lua.Call) int { return c.Push(lua.False) },
	}, library.Fields{
		"LOG_DEBUG": lua.Int(0), "LOG_VERBOSE": lua.Int(1), "LOG_NOTICE": lua.Int(2), "LOG_WARNING": lua.Int(logWarning),
		"REPL_NONE": lua.Int(0), "REPL_AOF": lua.Int(1), "REPL_SLAVE": lua.Int(2), "REPL_REPLICA": lua.Int(2), "REPL_ALL": lua.Int(replicateAll),
		"REDIS_VERSION": lua.Constant("7.2.4"), "REDIS_VERSION_NUM": lua.Int(0x070204), "SERVER_NAME": lua.Constant("spotkv"),
	})
}

func (e *Engine) wrap(field, value lua.Value) lua.Value {
	t := e.state.NewTable(0, 1)
	e.state.RawSet(t, field, value)
	return t.Value()
}

// errorTable returns {err = "CODE message"}. One word alone is a message.
func (e *Engine) errorTable(text string) lua.Value {
	code, message, found := strings.Cut(strings.TrimPrefix(text, "-"), " ")
	if !found {
		code, message = "ERR", code
	} else {
		message = strings.Trim(message, "\r\n")
	}
	e.state.Spend(len(text) / lua.ScanBytesPerStep)
	b := e.state.Buffer()
	b.Grow(len(code) + 1 + len(message))
	b.Add(code)
	b.Add(" ")
	b.Add(message)
	return e.wrap(fieldErr, b.Value())
}

func (e *Engine) require(ok bool, problem string) {
	if !ok {
		e.state.Raise(e.errorTable("ERR " + problem))
	}
}

func (e *Engine) replyMaker(build func(string) lua.Value) lua.Native {
	return func(c lua.Call) int {
		if s, ok := c.Arg(1).Text(); ok && c.N == 1 {
			return c.Push(build(s))
		}
		return c.Push(e.errorTable("ERR wrong number or type of arguments"))
	}
}

func (e *Engine) sha1hex(c lua.Call) int {
	e.require(c.N == 1, "wrong number of arguments")
	s, _ := c.ToText(c.Arg(1))
	c.Spend(30 + len(s)/lua.ScanBytesPerStep)
	c.Reallocate(len(s), len(s)) // the copy that is hashed
	return c.Push(c.String(SHA([]byte(s))))
}

func (e *Engine) setProto(c lua.Call) int {
	e.require(c.N == 1, "server.setresp() requires one argument.")
	n, _ := c.ToNumber(c.Arg(1))
	e.require(n >= 2 && n < 4, "RESP version must be 2 or 3.")
	e.proto = resp.Proto(n)
	return 0
}

// log checks its arguments and drops the line: a client may not write to a node's log.
func (e *Engine) log(c lua.Call) int {
	e.require(c.N >= 2, "server.log() requires two arguments or more.")
	level, ok := c.ToNumber(c.Arg(1))
	e.require(ok, "First argument must be a number (log level).")
	e.require(level > -1 && level < logWarning+1, "Invalid log level.")
	return 0
}

// call runs a command, and returns its reply or an error table.
func (e *Engine) call(c lua.Call, onlyCheck bool) (reply lua.Value, failed bool) {
	const sliceBytes = 24
	if c.N == 0 {
		return e.errorTable("ERR Please specify at least one argument for this call"), true
	}
	c.Spend(callSteps)
	// The arguments are garbage once the command has run, and cost a run nothing after that.
	held := c.N * sliceBytes
	c.Allocate(held)
	defer func() { c.Free(held) }()
	args := make([][]byte, c.N)
	for i, arg := range c.From(1) {
		s, ok := arg.Text()
		if n, isNumber := arg.Number(); isNumber {
			c.Spend(doubleSteps)
			s = formatDouble(n)
		} else if !ok {
			return e.errorTable("ERR Command arguments must be strings or integers"), true
		}
		c.Allocate(len(s))
		args[i], held = []byte(s), held+len(s)
	}
	encoded := e.run.Call(Command{Args: args, Proto: e.proto, NoWrites: e.run.ReadOnly || e.script.noWrites, OnlyCheck: onlyCheck})
	failed = len(encoded) > 0 && resp.Kind(encoded[0]) == resp.Failure
	return e.toLua(&encoded), failed
}

// toLua takes a reply off the front of some bytes. It builds nothing that the script is not charged for.
func (e *Engine) toLua(encoded *[]byte) lua.Value {
	l := e.state
	v, items, rest, err := resp.Token(*encoded)
	if *encoded = rest; err != nil {
		l.Errorf("%v", err)
	}
	switch v.Kind {
	case resp.Integer:
		return lua.Number(float64(v.Int))
	case resp.Bulk:
		return l.Bytes(v.Text)
	case resp.Double:
		n, _ := strconv.ParseFloat(string(v.Text), 64)
		return e.wrap(fieldDouble, lua.Number(n))
	case resp.Set:
		t := l.NewTable(0, items)
		for range items {
			l.RawSet(t, e.toLua(encoded), lua.True)
		}
		return e.wrap(fieldSet, t.Value())
	case resp.Simple:
		return e.wrap(fieldOK, l.Bytes(v.Text))
	case resp.Failure:
		failure := e.errorTable(string(v.Text))
		l.RawSet(failure.Table(), fieldCounted, lua.True)
		return failure
	case resp.Nil:
		if e.proto == resp.RESP2 {
			return lua.False
		}
		return lua.Nil
	}
	// No command that a script may call replies with a verbatim string.
	if v.Kind == resp.Map {
		t := l.NewTable(0, items/2)
		for range items / 2 {
			l.RawSet(t, e.toLua(encoded), e.toLua(encoded))
		}
		return e.wrap(fieldMap, t.Value())
	}
	t := l.NewTable(items, 0)
	for i := range items {
		l.RawSet(t, lua.Int(i+1), e.toLua(encoded))
	}
	return t.Value()
}
