package script

import (
	"math/bits"
	"regexp"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/pm"
)

// maxMatchSteps bounds the worst case of one pattern match, which nothing can interrupt.
const maxMatchSteps = 2e7

var (
	// A pattern's elements: a balance, a class, an escape, or any one byte.
	patternElement = regexp.MustCompile(`(?s)%b..|\[\^?\]?(?:%.|[^\]])*\]|%.|.`)
	// The directives of C Lua's format. Go's would also take a width of megabytes.
	formatDirective = regexp.MustCompile(`%(?:%|[-+ #0]{0,5}\d{0,2}(?:\.\d{0,2})?[cdiouxXeEfgGqs])`)
)

// guards check the arguments of the library functions that could do far more
// work, or return far more, than they were given.
func (e *Engine) guards() map[string]func(*lua.LState) {
	m := &e.meter
	shift := func(L *lua.LState, args int) {
		if L.GetTop() > args {
			m.spend(L.CheckTable(1).Len()/64, 0)
		}
	}
	return map[string]func(*lua.LState){
		"setmetatable": func(L *lua.LState) { L.CheckTable(1) }, // others share theirs between runs
		"rawset":       func(L *lua.LState) { e.payForIndex(L.Get(1), L.Get(2)) },
		"remove":       func(L *lua.LState) { shift(L, 1) },
		"insert": func(L *lua.LState) {
			if shift(L, 2); L.GetTop() > 2 {
				e.payForIndex(L.Get(1), lua.LNumber(L.CheckInt(2)))
			}
		},
		"sort": func(L *lua.LState) {
			n := L.CheckTable(1).Len()
			m.spend(n*bits.Len(uint(n))*(1+m.longest/64), 0)
		},
		"concat": func(L *lua.LState) {
			separator := len(L.OptString(2, ""))
			L.CheckTable(1).ForEach(func(_, item lua.LValue) { m.spend(1, separator+len(lua.LVAsString(item))) })
		},
		"rep": func(L *lua.LState) { m.spend(0, len(L.CheckString(1))*min(max(L.CheckInt(2), 0), MaxBytes+1)) },
		"format": func(L *lua.LState) {
			if strings.Contains(formatDirective.ReplaceAllString(L.CheckString(1), ""), "%") {
				L.RaiseError("invalid option to 'format'")
			}
			for i := 2; i <= L.GetTop(); i++ {
				if !lua.LVCanConvToString(L.Get(i)) {
					L.TypeError(i, lua.LTString)
				}
				m.spend(1, 4*len(lua.LVAsString(L.Get(i)))) // %q may escape every byte
			}
		},
		"find": func(L *lua.LState) {
			if !L.ToBool(4) {
				e.guardPattern(L)
			}
		},
		"match":  e.guardPattern,
		"gmatch": e.guardMatches,
		"gsub":   e.guardSubstitution,
	}
}

// guardPattern refuses a match that could backtrack for too long. Each repetition
// with something after it, and the lack of an anchor, is one more place to choose.
func (e *Engine) guardPattern(L *lua.LState) {
	text, pattern := L.CheckString(1), L.CheckString(2)
	e.meter.spend(len(text)/8+8*len(pattern), 0)
	worst, choices := float64(len(pattern)), 0.0
	choose := func() {
		choices++
		worst *= (float64(len(text)) + choices) / choices
	}
	if !strings.HasPrefix(pattern, "^") {
		choose()
	}
	elements := patternElement.FindAllString(strings.TrimRight(pattern, ")"), -1)
	for i, element := range elements {
		if (strings.Contains("*+-?", element) && i < len(elements)-1) || strings.HasPrefix(element, "%b") {
			choose()
		}
	}
	if worst > maxMatchSteps {
		L.RaiseError("the pattern is too complex for a string of %d bytes", len(text))
	}
	e.meter.spend(int(worst)/1024, 0)
}

// guardMatches is for the functions that find all matches at once.
func (e *Engine) guardMatches(L *lua.LState) {
	const captureBytes = 32
	e.guardPattern(L)
	e.meter.spend(0, len(L.CheckString(1))*captureBytes*(1+strings.Count(L.CheckString(2), "(")))
}

// guardSubstitution pays for gsub, which copies its result anew for each match.
func (e *Engine) guardSubstitution(L *lua.LState) {
	e.guardMatches(L)
	text := L.CheckString(1)
	matches, _ := pm.Find(L.CheckString(2), []byte(text), 0, L.OptInt(4, -1)) // gsub reports the error
	pay := func(size int) {
		e.meter.spend(0, size)
		e.meter.spend(len(matches)*size/(stepBytes/16), 0)
	}
	pay(len(text))
	switch with := L.Get(3).(type) {
	case lua.LString:
		pay(len(matches)*len(with) + strings.Count(string(with), "%")*len(text))
	case *lua.LTable:
		L.Replace(3, L.NewFunction(func(L *lua.LState) int {
			value := L.GetTable(with, L.Get(1))
			pay(len(lua.LVAsString(value)))
			return push(L, value)
		}))
	case *lua.LFunction:
		L.Replace(3, L.NewFunction(func(L *lua.LState) int {
			L.Insert(with, 1)
			L.Call(L.GetTop()-1, 1)
			pay(len(lua.LVAsString(L.Get(-1))))
			return 1
		}))
	}
}
