package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const fillBatch = 2000

func member(i int) string { return fmt.Sprintf("member:%09d", i) }

func members(from, to int) (all []string) {
	for i := from; i < to; i++ {
		all = append(all, member(i))
	}
	return all
}

func hasWords(n int) check { return func(_ int, reply []string) bool { return len(reply) == n } }

// A family is one kind of collection, with works that leave it as they find it.
type family struct {
	// add returns the command that adds some members.
	add   func(from, to int) []string
	works []work
}

// families returns what is timed on collections of n members.
func families(n int) []family {
	mid, last := n/2, n-1
	names := strings.NewReplacer("K", key, "MEMBER", member(mid), "FIRST", member(0), "LAST", member(last), "MID", strconv.Itoa(mid), "NEAR", strconv.Itoa(mid+2))
	do := func(name string, right check, commands ...string) work {
		w := work{name: name, right: right}
		for _, command := range commands {
			w.commands = append(w.commands, strings.Fields(names.Replace(command)))
		}
		return w
	}
	three := is(members(mid, mid+3)...)
	return []family{
		{func(from, to int) []string { return append([]string{"sadd", key}, members(from, to)...) }, []work{
			do("SISMEMBER", is("1"), "sismember K MEMBER"),
			do("SRANDMEMBER", hasWords(1), "srandmember K"),
			do("SSCAN, a page", func(_ int, reply []string) bool { return len(reply) > min(n, 10) }, "sscan K 0"),
			do("SREM and SADD", is("1", "1"), "srem K MEMBER", "sadd K MEMBER"),
		}},
		{func(from, to int) []string {
			words := []string{"zadd", key}
			for i := from; i < to; i++ {
				words = append(words, strconv.Itoa(i), member(i))
			}
			return words
		}, []work{
			do("ZSCORE", is(strconv.Itoa(mid)), "zscore K MEMBER"),
			do("ZRANK", is(strconv.Itoa(mid)), "zrank K MEMBER"),
			do("ZRANGE, 3 in the middle", three, "zrange K MID NEAR"),
			do("ZRANGE BYSCORE, 3 in the middle", three, "zrange K MID NEAR byscore"),
			do("ZREM and ZADD, in the middle", is("1", "1"), "zrem K MEMBER", "zadd K MID MEMBER"),
			do("ZPOPMIN and ZADD", is(member(0), "0", "1"), "zpopmin K", "zadd K 0 FIRST"),
		}},
		{func(from, to int) []string { return append([]string{"rpush", key}, members(from, to)...) }, []work{
			do("LRANGE, 3 in the middle", three, "lrange K MID NEAR"),
			do("LSET, in the middle", is("OK"), "lset K MID MEMBER"),
			do("RPOP and RPUSH", is(member(last), strconv.Itoa(n)), "rpop K", "rpush K LAST"),
			do("LPUSH and LTRIM", is(strconv.Itoa(n+1), "OK"), "lpush K new", "ltrim K 1 -1"),
		}},
		{func(from, to int) []string {
			words := []string{"hsetex", key, "ex", "3600", "fields", strconv.Itoa(to - from)}
			for _, field := range members(from, to) {
				words = append(words, field, "value")
			}
			return words
		}, []work{
			do("HGET, where all fields expire", is("value"), "hget K MEMBER"),
			do("HSETEX", is("1"), "hsetex K ex 3600 fields 1 MEMBER value"),
		}},
	}
}

// collections times each family at each size. All callers use one key.
func (o *options) collections(ctx context.Context, send route) error {
	var names []string
	cells := map[string]string{}
	header := "\n| Command, on one key |"
	for _, n := range o.Members {
		header += fmt.Sprintf(" %d members: a second | p99, ms |", n)
		for _, f := range families(n) {
			tag := newTag()
			for from := 0; from < n; from += fillBatch {
				if _, err := send(ctx, bind(f.add(from, min(from+fillBatch, n)), tag)); err != nil {
					return fmt.Errorf("add %d members: %w", n, err)
				}
			}
			for _, w := range f.works {
				took, perSecond, err := o.measureOn(ctx, send, w, o.Sample, func() string { return tag })
				if err != nil {
					return fmt.Errorf("%s, with %d members: %w", w.name, n, err)
				}
				if !slices.Contains(names, w.name) {
					names = append(names, w.name)
				}
				cells[w.name] += fmt.Sprintf(" %.0f | %.2f |", perSecond, took.P99)
			}
		}
	}
	fmt.Println(header + "\n|---|" + strings.Repeat("--:|", 2*len(o.Members)))
	for _, name := range names {
		fmt.Printf("| %s |%s\n", name, cells[name])
	}
	return nil
}

func newTag() string { return "wide:" + strconv.FormatInt(time.Now().UnixNano(), 36) }
