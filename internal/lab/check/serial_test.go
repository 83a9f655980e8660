package check

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// parseCalls reads lines of "called returned command; command -> reply". A reply of ? is Unknown, and ! Refused.
// After the times, "follows" or "watches" names the line before. A key with PXAT may expire from time 10.
func parseCalls(text string) (history []*Transaction) {
	for line := range strings.Lines(strings.TrimSpace(text)) {
		call, reply, _ := strings.Cut(line, "->")
		t, words := &Transaction{Reply: strings.Fields(reply), Mortal: 10}, strings.Fields(call)
		_, _ = fmt.Sscan(call, &t.Called, &t.Returned)
		t.End, t.Outcome = time.Duration(t.Returned), map[string]Outcome{"?": Unknown, "!": Refused}[strings.TrimSpace(reply)]
		switch words = words[2:]; words[0] {
		case "follows":
			t.Follows, words = history[len(history)-1:], words[1:]
		case "watches":
			t.Watch, words = history[len(history)-1], words[1:]
		}
		for command := range strings.SplitSeq(strings.Join(words, " "), ";") {
			t.Commands = append(t.Commands, strings.Fields(command))
		}
		history = append(history, t)
	}
	return history
}

// Each history passes with the first text in the place of %s, and fails with the second.
func TestSerializable(t *testing.T) {
	for name, c := range map[string][3]string{
		"half a write": {`
			1 9 MSET k0 a, k1 a, -> OK
			2 3 MGET k0 k1 -> a, %s`, "a,", "nil"},
		"half a write, by two single reads": {`
			1 9 MSET k0 a, k1 a, -> OK
			2 3 GET k0 -> a,
			%s 5 GET k1 -> nil`, "2", "4"},
		"a stale read": {`
			1 2 MSET k0 a, k1 a, -> OK
			%s 4 MGET k0 k1 -> nil nil`, "1", "3"},
		"write skew": {`
			1 4 GET k0; SET k1 a, -> nil OK
			2 3 GET k1; SET k0 b, -> %s OK`, "a,", "nil"},
		"appends in two orders": {`
			1 4 RPUSH k0 a,; RPUSH k1 a, -> ?
			2 3 RPUSH k0 b,; RPUSH k1 b, -> ?
			5 6 LRANGE k0; LRANGE k1 -> a, b, %s`, "a, b,", "b, a,"},
		"a refused write that shows": {`
			1 2 MSET k0 a, k1 a, -> %s
			3 4 GET k0 -> nil
			5 6 GET k1 -> a,`, "?", "!"},
		"a write that lands after its fence": {`
			1 2 MSET k0 a, k1 a, -> ?
			3 4 %s GET k0 -> nil
			5 6 GET k1 -> a,`, "", "follows"},
		"a pipeline out of order": {`
			1 9 SET k0 a, -> OK
			1 9 %s SET k1 a, -> OK
			2 3 MGET k0 k1 -> nil a,`, "", "follows"},
		"a change that WATCH misses": {`
			3 4 SET k0 a,; DEL k0 -> OK 1
			1 2 WATCH k0 ->
			5 6 watches SET k1 b, -> %s`, "nil", "OK"},
		"a WATCH that fails for nothing": {`
			1 2 WATCH k0 ->
			3 4 watches SET k1 b, -> %s`, "OK", "nil"},
		"an element that is moved and stays": {`
			1 2 RPUSH k0 a,; RPUSH k0 b, -> 1 2
			3 4 LMOVE k0 k1 -> a,
			5 6 LRANGE k0; LRANGE k1 -> %s b, a,`, "", "a,"},
		"a write that has expired before it runs": {`
			3 %s SET k0 a, PXAT 10 -> OK
			1 2 WATCH k0 ->
			11 12 watches SET k1 b, -> OK`, "10", "9"},
		"an early expiry": {`
			1 2 SET k0 a, PXAT 10; RENAME k0 k1 -> OK OK
			3 %s EXISTS k0 k1 -> 0`, "10", "9"},
		"an expired key that returns": {`
			1 2 SET k0 a, PXAT 10 -> OK
			3 20 PERSIST k0; MSETNX k1 b, -> 1 1
			11 12 GET k0 -> %s`, "a,", "nil"},
	} {
		for i, want := range []Verdict{Linearizable, Violated} {
			if text := fmt.Sprintf(c[0], c[1+i]); Serializable(parseCalls(text), 1000) != want {
				t.Errorf("%s: want %v for%s", name, want, text)
			}
		}
	}
}

// An outage has left fourteen calls unknown, and only the last read tells their orders apart.
func TestManyUnknownAppendsAreJudged(t *testing.T) {
	const calls = `
		1 2 RPUSH k2 a, -> ?
		1 2 follows RPUSH k1 b, -> ?
		1 2 follows RPUSH k0 c, -> ?
		1 2 RPUSH k1 d,; COPY k2 k0; LMOVE k0 k1; RPUSH k0 e, -> ?
		1 2 LMOVE k1 k2 -> ?
		1 2 RPUSH k2 f,; RPUSH k1 g,; LMOVE k2 k0 -> ?
		1 2 LMOVE k0 k1 -> ?
		1 2 RPUSH k1 h, -> ?
		1 2 RPUSH k1 i, -> ?
		1 2 LMOVE k2 k1 -> ?
		1 2 LMOVE k1 k0 -> ?
		1 2 RPUSH k2 j, -> ?
		1 2 LMOVE k2 k0 -> ?
		1 2 RPUSH k1 k,; RPUSH k1 l, -> ?
		3 4 LRANGE k0; LRANGE k1; LRANGE k2 -> c, d, b, f, g, e, h, i, a, k, l, j,`
	if got := Serializable(parseCalls(calls), 300_000); got != Linearizable {
		t.Errorf("the verdict is %v", got)
	}
}
