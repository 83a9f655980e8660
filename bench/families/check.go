package main

import (
	"fmt"
	"slices"
	"strconv"
)

// A check judges the words of a caller's reply. Turns count from one.
type check func(turn int, reply []string) bool

func is(words ...string) check {
	return func(_ int, reply []string) bool { return slices.Equal(reply, words) }
}

func counts(turn int, reply []string) bool { return is(strconv.Itoa(turn))(turn, reply) }

// hasPairs wants some fields and their values, in any order.
func hasPairs(pairs []string) check {
	position := map[string]int{}
	for i := 0; i < len(pairs); i += 2 {
		position[pairs[i]] = i
	}
	return func(_ int, reply []string) bool {
		if len(reply) != len(pairs) {
			return false
		}
		seen := make([]bool, len(pairs))
		for pair := range slices.Chunk(reply, 2) {
			at, ok := position[pair[0]]
			if !ok || seen[at] || pairs[at+1] != pair[1] {
				return false
			}
			seen[at] = true
		}
		return true
	}
}

// appendWords flattens a reply from either client.
func appendWords(words []string, reply any) []string {
	switch reply := reply.(type) {
	case string:
		return append(words, reply)
	case []any:
		for _, item := range reply {
			words = appendWords(words, item)
		}
		return words
	case map[any]any:
		for field, value := range reply {
			words = appendWords(appendWords(words, field), value)
		}
		return words
	}
	return append(words, fmt.Sprint(reply))
}
