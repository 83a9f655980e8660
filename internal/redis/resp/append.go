// Package resp reads and writes the Redis protocol, in versions 2 and 3.
package resp

import "strconv"

// Proto is a protocol version.
type Proto uint8

// The versions that HELLO can choose.
const (
	RESP2 Proto = 2
	RESP3 Proto = 3
)

// Error is the text of an error reply. Its first word is its code.
type Error string

func (e Error) Error() string { return string(e) }

// Text is either way to hold bytes.
type Text interface{ ~string | ~[]byte }

// OK is the commonest reply.
const OK = "+OK\r\n"

func appendHeader(dst []byte, kind Kind, n int64) []byte {
	return append(strconv.AppendInt(append(dst, byte(kind)), n, 10), '\r', '\n')
}

// appendLine turns line breaks into spaces, so that no text can forge a reply.
func appendLine(dst []byte, kind Kind, text string) []byte {
	dst = append(dst, byte(kind))
	for _, b := range []byte(text) {
		if b == '\r' || b == '\n' {
			b = ' '
		}
		dst = append(dst, b)
	}
	return append(dst, '\r', '\n')
}

// AppendSimple appends a one-line string.
func AppendSimple(dst []byte, text string) []byte { return appendLine(dst, Simple, text) }

// AppendError appends an error, whose text starts with its code.
func AppendError(dst []byte, err error) []byte { return appendLine(dst, Failure, err.Error()) }

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte { return appendHeader(dst, Integer, n) }

// AppendBulk appends a binary string.
func AppendBulk[T Text](dst []byte, text T) []byte {
	return append(append(appendHeader(dst, Bulk, int64(len(text))), text...), '\r', '\n')
}

// AppendArray starts an array of n items.
func AppendArray(dst []byte, n int) []byte { return appendHeader(dst, Array, int64(n)) }

// AppendCommand appends an array of binary strings.
func AppendCommand[T Text](dst []byte, args ...T) []byte {
	dst = AppendArray(dst, len(args))
	for _, arg := range args {
		dst = AppendBulk(dst, arg)
	}
	return dst
}

// AppendMap starts a map of n pairs.
func (p Proto) AppendMap(dst []byte, n int) []byte {
	if p == RESP3 {
		return appendHeader(dst, Map, int64(n))
	}
	return AppendArray(dst, 2*n)
}

// AppendSet starts a set of n items.
func (p Proto) AppendSet(dst []byte, n int) []byte {
	if p == RESP3 {
		return appendHeader(dst, Set, int64(n))
	}
	return AppendArray(dst, n)
}

// AppendPush starts a message of n items that answers no command.
func (p Proto) AppendPush(dst []byte, n int) []byte {
	if p == RESP3 {
		return appendHeader(dst, Push, int64(n))
	}
	return AppendArray(dst, n)
}

// AppendNil appends a missing string.
func (p Proto) AppendNil(dst []byte) []byte {
	if p == RESP3 {
		return append(dst, "_\r\n"...)
	}
	return append(dst, "$-1\r\n"...)
}

// AppendNilArray appends a missing array.
func (p Proto) AppendNilArray(dst []byte) []byte {
	if p == RESP3 {
		return p.AppendNil(dst)
	}
	return append(dst, "*-1\r\n"...)
}

// AppendVerbatim appends text meant for people.
func (p Proto) AppendVerbatim(dst []byte, text string) []byte {
	return p.AppendVerbatimAs(dst, "txt", text)
}

// AppendVerbatimAs appends text in a format, whose name has three bytes.
func (p Proto) AppendVerbatimAs(dst []byte, format, text string) []byte {
	if p == RESP3 {
		return append(append(append(appendHeader(dst, Verbatim, int64(len(text)+4)), format+":"...), text...), '\r', '\n')
	}
	return AppendBulk(dst, text)
}

// AppendBool appends a boolean, which RESP2 gives as 1 or 0.
func (p Proto) AppendBool(dst []byte, b bool) []byte {
	n := 0
	if b {
		n = 1
	}
	if p == RESP3 {
		return append(dst, byte(Boolean), "ft"[n], '\r', '\n')
	}
	return AppendInt(dst, int64(n))
}

// AppendNumeral appends a Double or a BigNumber, which RESP2 gives as a string.
func (p Proto) AppendNumeral(dst []byte, kind Kind, text string) []byte {
	if p == RESP3 {
		return appendLine(dst, kind, text)
	}
	return AppendBulk(dst, text)
}
