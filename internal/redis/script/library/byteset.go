package library

import "strings"

// byteSet has a bit for each byte.
type byteSet [4]uint64

func (s *byteSet) has(c byte) bool { return s[c/64]>>(c%64)&1 != 0 }

func (s *byteSet) addRange(first, last byte) {
	for c := int(first); c <= int(last); c += 64 - c%64 { // a word at a time
		end := min(int(last), c|63)
		s[c/64] |= ^uint64(0) >> (63 - (end - c)) << (c % 64)
	}
}

func (s *byteSet) addSet(other *byteSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

func (s *byteSet) invert() {
	for i := range s {
		s[i] = ^s[i]
	}
}

// classRanges has the classes of the C locale, as pairs of a first and a last byte.
var classRanges = map[byte]string{
	'a': "AZaz", 'c': "\x00\x1f\x7f\x7f", 'd': "09", 'l': "az", 'p': "!/:@[`{~", 's': "\t\r  ",
	'u': "AZ", 'w': "09AZaz", 'x': "09AFaf", 'z': "\x00\x00",
}

var anyByte = byteSet{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}

// plainSets and escapedSets have what each byte stands for in a pattern, alone and after a %.
var plainSets, escapedSets = func() (plain, escaped [256]byteSet) {
	for c := range plain {
		plain[c].addRange(byte(c), byte(c))
	}
	escaped = plain
	for letter, ranges := range classRanges {
		var class byteSet
		for i := 0; i < len(ranges); i += 2 {
			class.addRange(ranges[i], ranges[i+1])
		}
		escaped[letter] = class
		class.invert()
		escaped[letter-'a'+'A'] = class
	}
	return plain, escaped
}()

// parseSet reads the set that follows a [, and returns nil if it has no end.
// A ] at its start is a member, and so is a - that is not between two bytes.
func parseSet(source string) (set *byteSet, rest string) {
	source, inverted := strings.CutPrefix(source, "^")
	end := 0
	for end < len(source) && (end == 0 || source[end] != ']') {
		if source[end] == '%' {
			end++
		}
		end++
	}
	if end >= len(source) {
		return nil, ""
	}
	set = new(byteSet)
	for i := 0; i < end; i++ {
		switch c := source[i]; {
		case c == '%':
			i++
			set.addSet(&escapedSets[source[i]])
		case i+2 < end && source[i+1] == '-':
			i += 2
			set.addRange(c, source[i])
		default:
			set.addSet(&plainSets[c])
		}
	}
	if inverted {
		set.invert()
	}
	return set, source[end+1:]
}
