package command

// GlobTail returns the part of a pattern behind its last star, and how many bytes that part matches.
// A text can match the pattern only if so many of its last bytes match that part.
func GlobTail(pattern []byte) (tail []byte, bytes int) {
	tail = pattern
	for len(pattern) > 0 {
		if pattern[0] == '*' {
			pattern = pattern[1:]
			tail, bytes = pattern, 0
			continue
		}
		pattern, _ = matchByte(pattern, 0)
		bytes++
	}
	return tail, bytes
}
