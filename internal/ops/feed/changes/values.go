package changes

import (
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// This file spells keys and values in JSON. Package encoding/json would replace bytes that are no UTF-8, and is five times slower.

// spelling is that of all the strings in one field. JSON has only text, so a field with any other bytes is in Base64, and its name says so.
type spelling bool

const asText, inBase64 spelling = false, true

func spellingOf(all [][]byte) spelling {
	return spelling(slices.ContainsFunc(all, func(b []byte) bool { return !utf8.Valid(b) }))
}

func (s spelling) appendName(dst []byte, name string) []byte {
	dst = append(append(dst, `,"`...), name...)
	if s == inBase64 {
		dst = append(dst, "_base64"...)
	}
	return append(dst, `":`...)
}

// escapes has what stands for each byte that a JSON string cannot hold.
var escapes = func() (all [256]string) {
	for b := range ' ' {
		all[b] = fmt.Sprintf(`\u%04x`, b)
	}
	all['"'], all['\\'], all['\n'], all['\r'], all['\t'] = `\"`, `\\`, `\n`, `\r`, `\t`
	return all
}()

// appendBare adds a string without its quotes.
func (s spelling) appendBare(dst, text []byte) []byte {
	if s != asText {
		return base64.StdEncoding.AppendEncode(dst, text)
	}
	done := 0
	for i, b := range text {
		if b < ' ' || b == '"' || b == '\\' {
			dst = append(append(dst, text[done:i]...), escapes[b]...)
			done = i + 1
		}
	}
	return append(dst, text[done:]...)
}

func (s spelling) appendText(dst, text []byte) []byte {
	return append(s.appendBare(append(dst, '"'), text), '"')
}

func (s spelling) appendTexts(dst []byte, texts [][]byte) []byte {
	return appendArray(dst, texts, s.appendText)
}

func appendField(dst []byte, name string, text []byte) []byte {
	s := spellingOf([][]byte{text})
	return s.appendText(s.appendName(dst, name), text)
}

func appendArray[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	return appendList(dst, "[]", items, appendItem)
}

// appendList puts items between two brackets, with commas.
func appendList[T any](dst []byte, brackets string, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = append(dst, brackets[0])
	for i, item := range items {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendItem(dst, item)
	}
	return append(dst, brackets[1])
}

// appendObject adds members by their names, which come first in each.
func (s spelling) appendObject(dst []byte, members [][][]byte, appendValue func([]byte, [][]byte) []byte) []byte {
	return appendList(dst, "{}", members, func(dst []byte, m [][]byte) []byte {
		return appendValue(append(s.appendText(dst, m[0]), ':'), m)
	})
}

// appendValue adds the field "after".
func appendValue(dst []byte, e *command.Entry) []byte {
	switch e.Kind {
	case command.StringEntry:
		return appendField(dst, "after", e.Values[0])
	case command.SetEntry, command.ListEntry:
		s := spellingOf(e.Values)
		return s.appendTexts(s.appendName(dst, "after"), e.Values)
	case command.StreamEntry:
		return appendStream(dst, e)
	}
	members := slices.Collect(slices.Chunk(e.Values, e.Kind.Stride()))
	texts := 2
	if e.Kind == command.SortedSetEntry {
		texts = 1
	}
	s := spelling(slices.ContainsFunc(members, func(m [][]byte) bool { return spellingOf(m[:texts]) == inBase64 }))
	dst = s.appendName(dst, "after")
	if e.Kind == command.SortedSetEntry {
		return s.appendObject(dst, members, appendScore)
	}
	dst = s.appendObject(dst, members, func(dst []byte, m [][]byte) []byte { return s.appendText(dst, m[1]) })
	if e.Kind != command.TimedHashEntry {
		return dst
	}
	members = slices.DeleteFunc(members, func(m [][]byte) bool { return command.ValueTime(m[2]) == 0 })
	return s.appendObject(s.appendName(dst, "fields_expire_ms"), members, func(dst []byte, m [][]byte) []byte {
		return strconv.AppendInt(dst, int64(command.ValueTime(m[2])), 10)
	})
}

// appendScore adds a number, or a string for an infinity, which JSON lacks.
func appendScore(dst []byte, m [][]byte) []byte {
	switch score := command.ValueScore(m[1]); {
	case math.IsInf(score, 1):
		return append(dst, `"inf"`...)
	case math.IsInf(score, -1):
		return append(dst, `"-inf"`...)
	case math.Abs(score) >= 1e-6 && math.Abs(score) < 1e21:
		return strconv.AppendFloat(dst, score, 'f', -1, 64)
	default:
		return strconv.AppendFloat(dst, score, 'g', -1, 64)
	}
}

// appendStream adds a stream's entries, without its groups.
func appendStream(dst []byte, e *command.Entry) []byte {
	type entry struct {
		id     rdb.StreamID
		fields [][]byte
	}
	var entries []entry
	s := asText
	for m := range slices.Chunk(e.Values, 2) {
		it, _ := rdb.StreamItemOf(rdb.Member{Name: m[0], Value: m[1]})
		if it.Kind != rdb.StreamEntry {
			continue
		}
		var fields [][]byte
		for r := codec.NewReader(it.Text); r.More(); {
			fields = append(fields, r.Bytes())
		}
		entries, s = append(entries, entry{it.ID, fields}), s || spellingOf(fields)
	}
	return appendArray(s.appendName(dst, "after"), entries, func(dst []byte, e entry) []byte {
		return append(s.appendTexts(fmt.Appendf(dst, `{"id":"%d-%d","fields":`, e.id.Millis, e.id.Seq), e.fields), '}')
	})
}
