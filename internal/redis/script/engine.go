// Package script runs Lua as Valkey's EVAL does, cut off from the machine and
// within limits on work and memory.
package script

import (
	"fmt"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/library"
	"github.com/spotkv/spotkv/internal/redis/script/lua"
	"github.com/spotkv/spotkv/internal/redis/scripting"
)

// The limits on one script. None depends on a clock, so a run can be replayed.
const (
	// MaxSourceBytes bounds its text.
	MaxSourceBytes = library.MaxSourceBytes
	// MaxSteps counts instructions, and all other work at about their cost of 10 ns.
	MaxSteps = 20_000_000
	// MaxBytes counts all that it allocates, whether or not it keeps it.
	MaxBytes = 64 << 20

	// maxErrorBytes bounds the text of a raised error in its reply.
	maxErrorBytes = 4096
)

// A Light run's limits: about a millisecond's work, or two with compiling.
const (
	lightSourceBytes = 16 << 10
	lightSteps       = 100_000
	lightBytes       = 1 << 20
)

// Run is one call of a script.
type Run = scripting.Run

// Command is what a script asks for with redis.call.
type Command = scripting.Command

// ErrNotLight says that a Light run was given up.
var ErrNotLight = scripting.ErrNotLight

// SHA returns the name by which EVALSHA knows a script.
func SHA(source []byte) string { return scripting.SHA(source) }

// Engine runs scripts, one at a time. No script can leave anything for the next.
type Engine struct {
	state    *lua.State
	settings *library.Settings
	// compiles is the longest source that a Light run compiles.
	compiles int

	run    Run
	script *compiled
	proto  resp.Proto // as redis.setresp has set it
}

var globalKeys, globalArgs = lua.Constant("KEYS"), lua.Constant("ARGV")

// NewEngine returns an Engine.
func NewEngine() *Engine {
	e := &Engine{compiles: lightSourceBytes}
	e.state = lua.NewState(func(l *lua.State) {
		redis := e.redisLibrary(l)
		e.settings = library.Open(l, library.Fields{"redis": redis, "server": redis, "KEYS": lua.False, "ARGV": lua.False})
	})
	return e
}

// New is NewEngine, for a caller that knows only the contract.
func New() scripting.Engine { return NewEngine() }

// NewAlone is New for a process that makes only Light runs, and so would never compile a library's long scripts otherwise.
func NewAlone() scripting.Engine {
	e := NewEngine()
	e.compiles = 4 * lightSourceBytes
	return e
}

// Check implements scripting.Engine.
func (*Engine) Check(source []byte) error { return Check(source) }

// Check says why a script cannot be compiled.
func Check(source []byte) error {
	_, err := load(source)
	return err
}

// Run returns a script's reply, and the steps that it took, without compiling.
// After an error, the caller should undo the script's calls. A panic in
// run.Call passes through, and leaves the Engine fit for use.
func (e *Engine) Run(run Run) (reply []byte, steps int, err error) {
	limits := lua.Limits{Steps: MaxSteps, Bytes: MaxBytes}
	if run.Light {
		if limits = (lua.Limits{Steps: lightSteps, Bytes: lightBytes}); len(run.Source) > e.compiles && !isCompiled(run.Source) {
			return nil, 0, ErrNotLight
		}
	}
	if e.script, err = load(run.Source); err != nil {
		return nil, 0, err
	}
	if run.ReadOnly && e.script.writes {
		return nil, 0, resp.Error("ERR Can not execute a script with write flag using *_ro command.")
	}
	e.run, e.proto = run, resp.RESP2
	e.settings.Reset(run.Random)
	defer e.finish()
	l, failure := e.state, ""
	limit := l.Run(limits, func() {
		raised, failed := l.Protect(func() {
			l.Rebind(globalKeys, e.list(run.Keys))
			l.Rebind(globalArgs, e.list(run.Args))
			reply = e.encodeReply(l.Call(l.Load(e.script.program)))
		})
		if failed {
			failure = e.explain(raised) + " "
		}
	})
	if steps = l.Steps(); limit != nil && run.Light {
		return nil, steps, ErrNotLight
	} else if limit != nil {
		return nil, steps, resp.Refusal(fmt.Sprintf("ERR %v script: %s", limit, SHA(run.Source)))
	} else if failure != "" {
		return nil, steps, resp.Error(fmt.Sprintf("%sscript: %s", failure, SHA(run.Source)))
	}
	return reply, steps, nil
}

// finish lets go of all that a run held.
func (e *Engine) finish() {
	e.state.Rebind(globalKeys, lua.False)
	e.state.Rebind(globalArgs, lua.False)
	e.run, e.script = Run{}, nil
}

// explain returns the text of the error reply for what a script raised.
func (e *Engine) explain(raised lua.Value) string {
	l, code, text := e.state, "ERR ", "unknown error"
	if t := raised.Table(); t == nil {
		text = l.Describe(raised)
	} else if s, ok := l.ToText(l.RawGet(t, fieldErr)); ok {
		code, text = "", s
	}
	return code + l.BeforeNUL(text[:min(len(text), maxErrorBytes)])
}

func (e *Engine) list(texts [][]byte) lua.Value {
	l := e.state
	t := l.NewTable(len(texts), 0)
	for i, text := range texts {
		l.RawSet(t, lua.Int(i+1), l.Bytes(text))
	}
	return t.Value()
}
