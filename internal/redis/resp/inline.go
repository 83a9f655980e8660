package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const spaces = " \t\r\v\f"

// splitInline splits a command as a person types it, with redis-cli's quoting.
func splitInline(line []byte) (args [][]byte, err error) {
	for {
		if line = bytes.TrimLeft(line, spaces); len(line) == 0 {
			return args, nil
		}
		word, quote := []byte{}, byte(0)
		for len(line) > 0 && (quote != 0 || strings.IndexByte(spaces, line[0]) < 0) {
			b, n := line[0], 1
			switch {
			case quote == 0 && (b == '"' || b == '\''):
				quote = b
			case quote != 0 && b == quote:
				quote = 0
			case b == '\\' && len(line) > 1 && (quote == '"' || (quote == '\'' && line[1] == quote)):
				b, n = unescape(line)
				fallthrough
			default:
				word = append(word, b)
			}
			line = line[n:]
		}
		if quote != 0 {
			return nil, protocolError("unbalanced quotes in request")
		}
		args = append(args, word)
	}
}

// unescape returns the byte that a backslash sequence stands for, and its length.
func unescape(text []byte) (byte, int) {
	var b [1]byte
	if text[1] == 'x' && len(text) >= 4 {
		if _, err := hex.Decode(b[:], text[2:4]); err == nil {
			return b[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
