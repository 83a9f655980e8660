// Package library has the Lua libraries that Valkey gives to scripts, but for
// the redis table. Each function pays for its work, and keeps the quirks of its
// C counterpart wherever a script could store them.
package library

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// MaxSourceBytes bounds a script, and a chunk that it loads.
const MaxSourceBytes = 64 << 10

// Functions are a library's functions, by name.
type Functions map[string]lua.Native

// Fields are its other members.
type Fields map[string]lua.Value

// Settings is all that scripts can change in the libraries.
type Settings struct {
	// source is what math.random draws from. Once the script has chosen a seed it is nil, and seeded has the generator's 48 bits.
	source rand.Source
	seeded uint64
	json   jsonSettings
}

// Reset prepares for a run, in which math.random draws from a source.
func (s *Settings) Reset(source rand.Source) { *s = Settings{source: source, json: defaultJSON} }

// Open makes the libraries, and those in more, the read-only globals of a new State.
func Open(l *lua.State, more Fields) *Settings {
	s := &Settings{}
	text := Seal(l, stringFunctions(), nil)
	globals := Fields{
		"_G": l.Globals.Value(), "_VERSION": lua.Constant("Lua 5.1"),
		"string":    text,
		"table":     Seal(l, tableFunctions(), nil),
		"math":      s.mathLibrary(l),
		"coroutine": Seal(l, coroutineFunctions(), nil),
		"os":        Seal(l, Functions{"clock": Refuse("os.clock")}, nil),
		"bit":       Seal(l, bitFunctions(), nil),
		"struct":    Seal(l, Functions{"pack": structPack, "unpack": structUnpack, "size": structSize}, nil),
		"cjson":     s.jsonLibrary(l),
		"cmsgpack":  msgpackLibrary(l),
	}
	maps.Copy(globals, more)
	fill(l, l.Globals, baseFunctions(l), globals)
	l.Globals.Meta = Seal(l, Functions{"__index": func(c lua.Call) int {
		c.Errorf("Script attempted to access nonexistent global variable '%.200s'", c.Text(2))
		return 0
	}}, nil).Table()
	l.StringMeta = Seal(l, nil, Fields{"__index": text}).Table()
	return s
}

// Seal returns a read-only table.
func Seal(l *lua.State, functions Functions, fields Fields) lua.Value {
	t := l.NewTable(0, 0)
	fill(l, t, functions, fields)
	return t.Value()
}

// fill goes in order of name, so that every State has the same order of keys.
func fill(l *lua.State, t *lua.Table, functions Functions, fields Fields) {
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		l.RawSet(t, lua.Constant(name), l.NewFunction(functions[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		l.RawSet(t, lua.Constant(name), fields[name])
	}
	t.ReadOnly = true
}

// Refuse stands in for a function that cannot answer as Valkey's does.
func Refuse(name string) lua.Native {
	return func(c lua.Call) int {
		c.Errorf("spotkv does not support %s", name)
		return 0
	}
}

func optionalInt(c lua.Call, i, otherwise int) int {
	return lua.Optional(c, lua.Call.Int, i, otherwise)
}

func optionalLong(c lua.Call, i, otherwise int) int {
	return lua.Optional(c, lua.Call.Long, i, otherwise)
}
