package txn

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// pastLimits returns commands that Valkey would run. The key full holds the largest string.
func pastLimits(full, other string) map[string][]string {
	long, half := strings.Repeat("x", command.MaxKeyBytes+1), strings.Repeat("x", command.MaxValueBytes/2+1)
	return map[string][]string{
		"a string":         {"append", full, "x"},
		"a field's name":   {"hset", other, long, "v"},
		"a stream's entry": {"xadd", other, "*", "a", half, "b", half},
		"a group's name":   {"xgroup", "create", other, long, "$", "mkstream"},
		"a channel's name": {"publish", long, "v"},
		"a pattern":        {"sscan", other + "set", "0", "match", strings.Repeat("*", command.MaxPatternBytes+1)},
		"random members":   {"srandmember", other, "-1000001"},
	}
}

func execOf(commands ...[]string) Request {
	r := multi()
	for _, words := range commands {
		r.Commands = append(r.Commands, command.Words(words...))
	}
	return r
}

// onOneTagAndAcross gives a test the key of an order, a full string, and a key beside that.
func onOneTagAndAcross(t *testing.T, test func(w *world, order, full, other string)) {
	for _, name := range []string{"one tag", "across tags"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 8)
			k := w.keysApart(2)
			if name == "one tag" {
				k[1] = k[0]
			}
			order, full, other := "{"+k[0]+"}order", "{"+k[1]+"}full", "{"+k[1]+"}other"
			w.value(one("set", full, strings.Repeat("x", command.MaxValueBytes)))
			test(w, order, full, other)
		})
	}
}

func (w *world) wantUndone(what string, r Request, order string) {
	w.Helper()
	w.value(one("set", order, "placed"))
	reply := w.pipeline(r)[0].Reply
	if state := w.value(one("get", order)); string(state.Text) != "placed" || reply[0] != '-' {
		w.Errorf("%s: the reply is %.100q, and the order is %s", what, reply, state)
	}
}

func TestALimitFailsItsWholeTransactionOrScript(t *testing.T) {
	const catches = "redis.call('set', KEYS[1], 'paid') redis.pcall(unpack(ARGV)) redis.pcall('get', KEYS[1]) return 1"
	onOneTagAndAcross(t, func(w *world, order, full, other string) {
		w.value(one("sadd", other+"set", "member"))
		pay := []string{"set", order, "paid"}
		for name, words := range pastLimits(full, other) {
			script := slices.Concat([]string{"eval", catches, "2", order, full}, words)
			w.wantUndone(name, execOf(pay, words), order)
			w.wantUndone(name+", first", execOf(words, pay), order)
			w.wantUndone(name+" under pcall", one(script...), order)
			w.wantUndone(name+" under pcall in MULTI", execOf(script, pay), order)
		}
		w.wantUndone("a command's own token", execOf(pay, []string{"once", "t", "append", full, "x"}), order)
		for _, source := range []string{
			"pcall(function() redis.call('set', KEYS[1], string.rep('x', 5e6)) end)",
			"pcall(loadstring, string.rep(' ', 1e5))",
			"local t = {} for i = 1, 61 do t = {t} end return t",
			"cjson.decode_max_depth(5000) pcall(cjson.decode, string.rep('[', 4500) .. string.rep(']', 4500))",
			"cjson.encode_max_depth(5000) local t = {} for i = 1, 4500 do t = {t} end pcall(cjson.encode, t)",
			"pcall(function() while true do end end)",
		} {
			w.wantUndone(source, execOf(pay, []string{"eval", source, "1", other}), order)
		}
	})
}

func TestAnErrorThatValkeyHasTooFailsOnlyItsCommand(t *testing.T) {
	onOneTagAndAcross(t, func(w *world, order, full, _ string) {
		for i, words := range [][]string{{"lpush", full, "x"}, {"evalsha", strings.Repeat("0", 40), "1", full}} {
			reply := w.pipeline(execOf([]string{"incr", order}, words))[0].Reply
			if want := "*2\r\n:" + strconv.Itoa(i+1) + "\r\n-"; !bytes.HasPrefix(reply, []byte(want)) {
				w.Errorf("%s: got %q", words[0], reply)
			}
		}
	})
}

func TestALimitFailsNoOtherRequestOfAPipeline(t *testing.T) {
	onOneTagAndAcross(t, func(w *world, order, full, other string) {
		round := []Request{one("incr", order), one("append", full, "x"), multi("incr "+order, "append "+full+" x"), one("incr", other)}
		for i, r := range w.pipeline(slices.Repeat(round, 20)...) {
			count := ":" + strconv.Itoa(i/len(round)+1) + "\r"
			want := []string{count, "-ERR string exceeds", "-ERR string exceeds", count}[i%len(round)]
			if !bytes.HasPrefix(r.Reply, []byte(want)) {
				w.Errorf("request %d: got %.40q, %v, want %q", i, r.Reply, r.Err, want)
			}
		}
	})
}
