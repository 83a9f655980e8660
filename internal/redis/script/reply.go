package script

import (
	"math"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// maxNesting bounds a reply's depth, below what resp.Parse reads.
const maxNesting = 60

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// replyWriter turns a script's result into a reply. A table can hold one long
// string many times, so it goes through the result twice: first to find a bound
// on the size, which is paid for, and then to write.
type replyWriter struct {
	*Engine
	sizing bool
	size   int
	out    []byte
}

func (e *Engine) encodeReply(result lua.Value) []byte {
	w := replyWriter{Engine: e, sizing: true}
	w.value(result, maxNesting)
	e.state.Allocate(w.size)
	w.sizing, w.out = false, make([]byte, 0, w.size)
	w.value(result, maxNesting)
	return w.out
}

// writes accounts for an item with that much text, and reports whether to write it.
func (w *replyWriter) writes(textBytes int) bool {
	const framingBytes = 32
	w.state.Spend(4)
	w.size += framingBytes + textBytes
	return !w.sizing
}

func (w *replyWriter) value(v lua.Value, depth int) {
	if t := v.Table(); t != nil {
		if depth == 0 {
			w.state.Exceed("the reply is nested more than %d deep", maxNesting)
		}
		if !w.typedScalar(t) {
			w.aggregate(t, depth-1)
		}
		return
	}
	s, isText := v.Text()
	switch n, isNumber := v.Number(); {
	case !w.writes(len(s)):
	case isText:
		w.out = resp.AppendBulk(w.out, s)
	case isNumber:
		w.out = resp.AppendInt(w.out, lua.Truncate(n))
	case v.IsBool() && w.proto == resp.RESP3:
		w.out = w.run.Proto.AppendBool(w.out, v.Truth())
	case v.IsBool() && v.Truth():
		w.out = resp.AppendInt(w.out, 1)
	default:
		w.out = w.run.Proto.AppendNil(w.out)
	}
}

// line returns a field that goes on one line of the reply, if it is a string.
func (w *replyWriter) line(t *lua.Table, field lua.Value) (string, bool) {
	s, ok := w.state.RawGet(t, field).Text()
	w.state.Spend(len(s) / lua.ScanBytesPerStep)
	return s, ok
}

// typedScalar writes a table such as {ok = "text"}, and reports whether t is one.
func (w *replyWriter) typedScalar(t *lua.Table) bool {
	l, proto := w.state, w.run.Proto
	if s, ok := w.line(t, fieldErr); ok {
		if w.writes(len(s)) {
			w.out = resp.AppendError(w.out, resp.Error(strings.TrimRight(l.BeforeNUL(s), "\r\n")))
		}
		return true
	}
	if s, ok := w.line(t, fieldOK); ok {
		if w.writes(len(s)) {
			w.out = resp.AppendSimple(w.out, l.BeforeNUL(s))
		}
		return true
	}
	if n, ok := l.RawGet(t, fieldDouble).Number(); ok {
		if l.Spend(doubleSteps); math.IsNaN(n) {
			n = math.Abs(n)
		}
		text := formatDouble(n)
		if n == 0 && math.Signbit(n) {
			text = "-0"
		}
		if w.writes(len(text)) {
			w.out = proto.AppendNumeral(w.out, resp.Double, text)
		}
		return true
	}
	if s, ok := w.line(t, fieldBigNumber); ok {
		if w.writes(3 * len(s)) { // with the copies
			w.out = proto.AppendNumeral(w.out, resp.BigNumber, oneLine.Replace(s))
		}
		return true
	}
	verbatim := l.RawGet(t, fieldVerbatim).Table()
	if verbatim == nil {
		return false
	}
	format, hasFormat := l.RawGet(verbatim, fieldFormat).Text()
	s, hasText := l.RawGet(verbatim, fieldString).Text()
	if hasFormat && hasText && w.writes(len(s)) {
		format, _, _ = strings.Cut(format[:min(len(format), 3)], "\x00")
		w.out = proto.AppendVerbatimAs(w.out, (format + "   ")[:3], s)
	}
	return hasFormat && hasText
}

// aggregate writes {map = t}, {set = t}, or else the items up to the first nil.
func (w *replyWriter) aggregate(t *lua.Table, depth int) {
	l, n := w.state, 0
	members, appendHeader := l.RawGet(t, fieldMap).Table(), w.run.Proto.AppendMap
	isMap := members != nil
	if !isMap {
		members, appendHeader = l.RawGet(t, fieldSet).Table(), w.run.Proto.AppendSet
	}
	if members == nil {
		for !l.RawGet(t, lua.Int(n+1)).IsNil() {
			n++
		}
		if w.writes(0) {
			w.out = resp.AppendArray(w.out, n)
		}
		for i := range n {
			w.value(l.RawGet(t, lua.Int(i+1)), depth)
		}
		return
	}
	for range l.Pairs(members) {
		n++
	}
	if w.writes(0) {
		w.out = appendHeader(w.out, n)
	}
	for key, value := range l.Pairs(members) {
		if w.value(key, depth); isMap {
			w.value(value, depth)
		}
	}
}
