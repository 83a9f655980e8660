// Package script runs Lua 5.1 as Redis's EVAL does, cut off from the machine
// and within limits on steps, memory and time.
package script

import (
	"cmp"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"
	lua "github.com/yuin/gopher-lua"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// MaxSourceBytes bounds a script.
const MaxSourceBytes = 64 << 10

const (
	cachedScripts = 256
	maxCallDepth  = 200
	maxStackSlots = 32 << 10
)

// SHA returns the name by which EVALSHA knows a script.
func SHA(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

// Run is one call of a script.
type Run struct {
	Source     []byte
	Keys, Args [][]byte
	Proto      resp.Proto
	Random     *rand.Rand
	// Call runs a command and returns its reply in RESP2.
	Call func(args [][]byte) []byte
}

// Engine runs scripts, one at a time. No script can leave anything for the next.
type Engine struct {
	state    *lua.LState
	globals  *lua.LTable // the metatable of each run's own environment
	null     lua.LValue
	compiled *lru.LRU[string, *lua.FunctionProto]

	run       Run
	meter     meter
	callError string // the latest error that redis.call raised
}

// NewEngine returns an Engine.
func NewEngine() *Engine {
	e := &Engine{state: lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCallDepth,
		RegistrySize: 1024, RegistryGrowStep: 4096, RegistryMaxSize: maxStackSlots,
	})}
	e.compiled, _ = lru.NewLRU[string, *lua.FunctionProto](cachedScripts, nil) // fails only on a bad size
	e.meter.start(e.state)
	e.openLibraries()
	e.state.SetContext(&e.meter)
	return e
}

// Check says why a script cannot be compiled.
func (e *Engine) Check(source []byte) error {
	_, err := e.load(source)
	return err
}

func (e *Engine) load(source []byte) (*lua.FunctionProto, error) {
	if len(source) > MaxSourceBytes {
		return nil, resp.Error(fmt.Sprintf("ERR the script exceeds the limit of %d bytes", MaxSourceBytes))
	}
	if code, ok := e.compiled.Get(string(source)); ok {
		return code, nil
	}
	code, err := compile(source)
	if err != nil {
		return nil, resp.Error(fmt.Sprintf("ERR Error compiling script (new function): %.256v", err))
	}
	e.compiled.Add(string(source), code)
	return code, nil
}

// Run returns a script's reply, and the steps that it took. After an error,
// the caller should undo the script's calls.
func (e *Engine) Run(run Run) (reply []byte, steps int, err error) {
	code, err := e.load(run.Source)
	if err != nil {
		return nil, len(run.Source), err
	}
	l := e.state
	e.run, e.callError = run, ""
	e.meter.start(l)
	defer func() { e.run = Run{} }()

	// Everything runs in protected mode, since anything may pass a limit.
	l.Push(l.NewFunction(func(l *lua.LState) int {
		script := l.NewFunctionFromProto(code)
		script.Env = l.CreateTable(0, 3)
		script.Env.RawSetString("KEYS", e.list(run.Keys))
		script.Env.RawSetString("ARGV", e.list(run.Args))
		script.Env.RawSetString("_G", script.Env)
		script.Env.Metatable = e.globals
		l.Push(script)
		l.Call(0, 1)
		reply = e.appendReply(nil, l.Get(-1), maxNesting)
		return 0
	}))
	if err = l.PCall(0, 0, nil); err != nil || e.meter.err != nil {
		return nil, e.meter.steps, resp.Error(fmt.Sprintf("%.1024s script: %s", e.explain(err), SHA(run.Source)))
	}
	return reply, e.meter.steps, nil
}

// explain returns the text of the error reply for a script that failed.
func (e *Engine) explain(err error) string {
	raised, ok := errors.AsType[*lua.ApiError](err)
	if e.meter.err != nil || !ok {
		return fmt.Sprint("ERR ", cmp.Or(e.meter.err, err))
	}
	if table, ok := raised.Object.(*lua.LTable); ok {
		if text, ok := table.RawGetString("err").(lua.LString); ok {
			return string(text)
		}
	}
	if text := raised.Object.String(); text == e.callError {
		return text
	}
	return "ERR " + raised.Object.String()
}

func (e *Engine) list(texts [][]byte) *lua.LTable {
	table := e.state.CreateTable(len(texts), 0)
	for i, text := range texts {
		table.RawSetInt(i+1, e.text(text))
	}
	return table
}

func (e *Engine) text(b []byte) lua.LString {
	e.meter.newString(len(b))
	return lua.LString(b)
}
