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
	shift := func(l *lua.LState, args int) {
		if l.GetTop() > args {
			m.spend(l.CheckTable(1).Len()/64, 0)
		}
	}
	return map[string]func(*lua.LState){
		"setmetatable": func(l *lua.LState) { l.CheckTable(1) }, // others share theirs between runs
		"rawset":       func(l *lua.LState) { e.payForIndex(l.Get(1), l.Get(2)) },
		"remove":       func(l *lua.LState) { shift(l, 1) },
		"insert": func(l *lua.LState) {
			if shift(l, 2); l.GetTop() > 2 {
				e.payForIndex(l.Get(1), lua.LNumber(l.CheckInt(2)))
			}
		},
		"sort": func(l *lua.LState) {
			n := l.CheckTable(1).Len()
			m.spend(n*bits.Len(uint(n))*(1+m.longest/64), 0)
		},
		"concat": func(l *lua.LState) {
			separator := len(l.OptString(2, ""))
			l.CheckTable(1).ForEach(func(_, item lua.LValue) { m.spend(1, separator+len(lua.LVAsString(item))) })
		},
		"rep": func(l *lua.LState) { m.spend(0, len(l.CheckString(1))*min(max(l.CheckInt(2), 0), MaxBytes+1)) },
		"format": func(l *lua.LState) {
			if strings.Contains(formatDirective.ReplaceAllString(l.CheckString(1), ""), "%") {
				l.RaiseError("invalid option to 'format'")
			}
			for i := 2; i <= l.GetTop(); i++ {
				if !lua.LVCanConvToString(l.Get(i)) {
					l.TypeError(i, lua.LTString)
				}
				m.spend(1, 4*len(lua.LVAsString(l.Get(i)))) // %q may escape every byte
			}
		},
		"find": func(l *lua.LState) {
			if !l.ToBool(4) {
				e.guardPattern(l)
			}
		},
		"match":  e.guardPattern,
		"gmatch": e.guardMatches,
		"gsub":   e.guardSubstitution,
	}
}

// guardPattern refuses a match that could backtrack for too long. Each repetition
// with something after it, and the lack of an anchor, is one more place to choose.
func (e *Engine) guardPattern(l *lua.LState) {
	text, pattern := l.CheckString(1), l.CheckString(2)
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
		if (len(element) == 1 && strings.ContainsAny(element, "*+-?") && i < len(elements)-1) || strings.HasPrefix(element, "%b") {
			choose()
		}
	}
	if worst > maxMatchSteps {
		l.RaiseError("the pattern is too complex for a string of %d bytes", len(text))
	}
	e.meter.spend(int(worst)/1024, 0)
}

// guardMatches is for the functions that find all matches at once.
func (e *Engine) guardMatches(l *lua.LState) {
	const captureBytes = 32
	e.guardPattern(l)
	e.meter.spend(0, len(l.CheckString(1))*captureBytes*(1+strings.Count(l.CheckString(2), "(")))
}

// guardSubstitution pays for gsub, which copies its result anew for each match.
func (e *Engine) guardSubstitution(l *lua.LState) {
	e.guardMatches(l)
	text := l.CheckString(1)
	matches, _ := pm.Find(l.CheckString(2), []byte(text), 0, l.OptInt(4, -1)) // gsub reports the error
	pay := func(size int) {
		e.meter.spend(0, size)
		e.meter.spend(len(matches)*size/(stepBytes/16), 0)
	}
	pay(len(text))
	switch with := l.Get(3).(type) {
	case lua.LString:
		pay(len(matches)*len(with) + strings.Count(string(with), "%")*len(text))
	case *lua.LTable:
		l.Replace(3, l.NewFunction(func(l *lua.LState) int {
			value := l.GetTable(with, l.Get(1))
			pay(len(lua.LVAsString(value)))
			return push(l, value)
		}))
	case *lua.LFunction:
		l.Replace(3, l.NewFunction(func(l *lua.LState) int {
			l.Insert(with, 1)
			l.Call(l.GetTop()-1, 1)
			pay(len(lua.LVAsString(l.Get(-1))))
			return 1
		}))
	}
}
