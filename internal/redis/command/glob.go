package command

import "github.com/spotkv/spotkv/internal/redis/keyspace"

// Match reports whether text fits one of Redis's glob patterns.
func Match(pattern, text []byte) bool {
	// Only the latest star is ever retried, so no pattern takes exponential time.
	var afterStar, retry []byte
	starred := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true
			}
			afterStar, retry, starred = pattern, text, true
		} else if rest, ok := matchByte(pattern, text[0]); ok {
			pattern, text = rest, text[1:]
		} else if starred {
			retry = retry[1:]
			pattern, text = afterStar, retry
		} else {
			return false
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// matchByte matches the pattern's first element, which is not a star.
func matchByte(p []byte, b byte) (rest []byte, ok bool) {
	switch {
	case len(p) == 0:
		return nil, false
	case p[0] == '?':
		return p[1:], true
	case p[0] == '\\' && len(p) > 1:
		return p[2:], p[1] == b
	case p[0] != '[':
		return p[1:], p[0] == b
	}
	p = p[1:]
	negated := len(p) > 0 && p[0] == '^'
	if negated {
		p = p[1:]
	}
	for len(p) > 0 {
		switch {
		case p[0] == '\\' && len(p) > 1:
			ok, p = ok || p[1] == b, p[2:]
		case p[0] == ']':
			return p[1:], ok != negated
		case len(p) > 2 && p[1] == '-':
			ok, p = ok || (min(p[0], p[2]) <= b && b <= max(p[0], p[2])), p[3:]
		default:
			ok, p = ok || p[0] == b, p[1:]
		}
	}
	return p, ok != negated
}

// Match is Match, counted as work.
func (x *Request) Match(pattern, text []byte) bool {
	x.Work += len(pattern) * len(text) / keyspace.WorkBytes
	return Match(pattern, text)
}
