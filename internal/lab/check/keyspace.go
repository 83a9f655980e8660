package check

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file is the model of a few keys together, for Serializable. A string and a list are both
// held as text: every value and element ends with Separator, so a list is its elements joined.

const (
	// MaxKeys is how many keys one history may have.
	MaxKeys = 4
	// Separator ends each value and element in such a history.
	Separator = ","
	// Failed is the word for an error reply.
	Failed = "error"
)

// cell is one key. Without text it does not exist.
type cell struct {
	text string
	// mortal is the earliest time at which it may expire, or zero.
	mortal time.Duration
	// watchers has the WATCH calls since its last change.
	watchers callSet
}

// keyspace is the keys by their numbers.
type keyspace [MaxKeys]cell

// key takes a key's name, which ends with its number.
func (s *keyspace) key(name string) *cell { return &s[keyNumber(name)] }

func keyNumber(name string) int { return int(name[len(name)-1] - '0') }

// keysOf returns the names among a command's words.
func keysOf(words []string) (names []string) {
	switch words[0] {
	case "MGET", "DEL", "EXISTS", "WATCH":
		return words[1:]
	case "RENAME", "COPY", "LMOVE":
		return words[1:3]
	case "MSET", "MSETNX":
		for pair := range slices.Chunk(words[1:], 2) {
			names = append(names, pair[0])
		}
		return names
	}
	return words[1:2]
}

// do carries out a command as Redis does, and returns the words of its reply. A SET with PXAT makes its key mortal.
func (s *keyspace) do(words []string, mortal time.Duration) (reply []string) {
	names, first := keysOf(words), s.key(words[1])
	present := 0
	for _, name := range names {
		if s.key(name).text != "" {
			present++
		}
	}
	switch words[0] {
	case "GET", "MGET":
		for _, name := range names {
			if reply = append(reply, s.key(name).text); s.key(name).text == "" {
				reply[len(reply)-1] = Nil
			}
		}
		return reply
	case "LRANGE": // 0 -1
		return first.elements()
	case "EXISTS":
		return integer(present)
	case "SET":
		if *first = (cell{text: words[2]}); len(words) > 3 {
			first.mortal = mortal
		}
		return []string{"OK"}
	case "MSET":
		s.setAll(words[1:])
		return []string{"OK"}
	case "MSETNX":
		if present > 0 {
			return integer(0)
		}
		s.setAll(words[1:])
		return integer(1)
	case "APPEND":
		first.put(first.text + words[2])
		return integer(len(first.text))
	case "RPUSH":
		first.put(first.text + words[2])
		return integer(len(first.elements()))
	case "PERSIST":
		if first.mortal == 0 {
			return integer(0)
		}
		*first = cell{text: first.text}
		return integer(1)
	case "DEL":
		for _, name := range names {
			if s.key(name).text != "" {
				s.key(name).put("")
			}
		}
		return integer(present)
	case "RENAME", "COPY", "LMOVE":
		return move(words[0], first, s.key(words[2]))
	case "LSET": // far out of range
		return []string{Failed}
	}
	panic("no model of " + words[0])
}

// move is RENAME, COPY with REPLACE, or LMOVE from the left to the right, between two different keys.
func move(verb string, from, to *cell) (reply []string) {
	if from.text == "" {
		return []string{map[string]string{"RENAME": Failed, "COPY": "0", "LMOVE": Nil}[verb]}
	}
	if verb == "LMOVE" {
		element := from.elements()[0]
		from.put(from.text[len(element):])
		to.put(to.text + element)
		return []string{element}
	}
	if *to = (cell{text: from.text, mortal: from.mortal}); verb == "COPY" {
		return integer(1)
	}
	from.put("")
	return []string{"OK"}
}

func (s *keyspace) setAll(pairs []string) {
	for pair := range slices.Chunk(pairs, 2) {
		*s.key(pair[0]) = cell{text: pair[1]}
	}
}

// put changes a key's text. It keeps its expiry unless that removes it.
func (c *cell) put(text string) {
	if c.text, c.watchers = text, 0; text == "" {
		c.mortal = 0
	}
}

func (c *cell) elements() []string {
	all := strings.SplitAfter(c.text, Separator)
	return all[:len(all)-1]
}

func integer(n int) []string { return []string{strconv.Itoa(n)} }
