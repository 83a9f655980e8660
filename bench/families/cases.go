package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// key in a command stands for the caller's own key. All of a caller's keys share a hash tag.
const key = "{KEY}"

// A work is one row of the table.
type work struct {
	name string
	// setup runs once, on absent keys.
	setup []string
	// commands is what is timed. Several make a transaction.
	commands [][]string
	right    check
}

func row(name string, setup []string, right check, command ...string) work {
	return work{name, setup, [][]string{command}, right}
}

// random returns bytes that do not compress.
func random(size int) string {
	value := make([]byte, size)
	rand.Read(value)
	return string(value)
}

func works() []work {
	var all []work
	ok := is("OK")
	for _, size := range []int{16, 1 << 10, 64 << 10, 1 << 20} {
		set, label := []string{"SET", key, random(size)}, humanize.IBytes(uint64(size))
		all = append(all, row("GET, "+label, set, is(set[2]), "GET", key), row("SET, "+label, nil, ok, set...))
	}
	for _, fields := range []int{5, 50, 500, 5000} {
		whole, label := []string{"HSET", key}, fmt.Sprintf(" of %d fields", fields)
		for i := range fields {
			whole = append(whole, "f"+strconv.Itoa(i), random(64))
		}
		all = append(all,
			row("HGET, one"+label, whole, is(whole[3]), "HGET", key, "f0"),
			row("HINCRBY, one"+label, whole, counts, "HINCRBY", key, "count", "1"),
			row("HSET, one"+label, whole, is("0"), "HSET", key, "f3", random(64)),
			row("HGETALL"+label, whole, hasPairs(whole[2:]), "HGETALL", key),
			row("HSET, all"+label, whole, is("0"), whole...))
	}
	value := random(100)
	set := []string{"SET", key, value, "PXAT", "4000000000000"}
	mset, mget := []string{"MSET"}, []string{"MGET"}
	for i := range 10 {
		mset, mget = append(mset, key+strconv.Itoa(i), value), append(mget, key+strconv.Itoa(i))
	}
	counted := func(turn int, reply []string) bool { return is("OK", strconv.Itoa(turn), "1")(turn, reply) }
	return append(all,
		row("INCR", nil, counts, "INCR", key),
		row("SET IFEQ", set, ok, "SET", key, value, "IFEQ", value),
		row("SET EX", nil, ok, "SET", key, value, "EX", "3600"),
		row("EXPIRE", set, is("1"), "EXPIRE", key, "7200"),
		row("PEXPIRETIME", set, is(set[4]), "PEXPIRETIME", key),
		row("EXISTS", set, is("1"), "EXISTS", key),
		row("MGET, 10 keys", mset, is(slices.Repeat([]string{value}, 10)...), mget...),
		row("MSET, 10 keys", nil, ok, mset...),
		work{"MULTI: SET, INCR, DEL", nil, [][]string{set, {"INCR", key + "count"}, {"DEL", key}}, counted},
		work{"MULTI: RENAME and back", set, [][]string{{"RENAME", key, key + "b"}, {"RENAME", key + "b", key}}, is("OK", "OK")},
		row("EVAL: GET, then SET", set, ok, "EVAL", "return redis.call('SET', KEYS[1], redis.call('GET', KEYS[1]))", "1", key))
}

// bind returns a command for the keys under one hash tag.
func bind(command []string, tag string) []string {
	bound := make([]string, len(command))
	for i, word := range command {
		if bound[i] = word; strings.HasPrefix(word, key) {
			bound[i] = "{" + tag + "}" + word[len(key):]
		}
	}
	return bound
}
