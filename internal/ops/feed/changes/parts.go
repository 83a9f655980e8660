package changes

import (
	"bytes"
	"strconv"
	"unicode/utf8"
)

// A keyed line becomes one message of a broker, which refuses a long message at every try. So a long line is cut into parts.

const (
	// mostKeyedBytes is a little under the 1,000,000 bytes that Kafka's clients and brokers take by default.
	mostKeyedBytes = 990_000
	// partBytes of a line go in one part. They fit even if each needs an escape, and the key is the longest.
	partBytes = 256 << 10
)

// end finishes the line that begin has started.
func (f *Format) end(dst []byte, l *line) []byte {
	dst = l.end(dst)
	if !f.Keyed || len(dst)-l.start <= mostKeyedBytes {
		return dst
	}
	_, text, _ := bytes.Cut(dst[l.start:len(dst)-1], []byte{'\t'})
	return f.appendParts(dst[:l.start], l, bytes.Clone(text))
}

// appendParts adds the lines whose texts together are a whole line's JSON.
func (f *Format) appendParts(dst []byte, whole *line, text []byte) []byte {
	for number := uint64(0); len(text) > 0; number++ {
		end := min(partBytes, len(text))
		for end < len(text) && !utf8.RuneStart(text[end]) {
			end--
		}
		position := appendPadded([]byte(whole.position+"-"), number, 4)
		part := line{op: "part", db: whole.db, key: whole.key, date: whole.date, txn: whole.txn, position: string(position)}
		dst = strconv.AppendUint(append(f.begin(dst, &part), `,"part":`...), number, 10)
		dst = appendField(dst, "text", text[:end])
		text = text[end:]
		if len(text) > 0 {
			dst = append(dst, `,"more":true`...)
		}
		dst = part.end(dst)
	}
	return dst
}
