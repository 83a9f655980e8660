package command_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// cost evaluates a command on a worker, throws its changes away, and returns how many rows it read and wrote.
func (s *shard) cost(line string) (reply string, touched int) {
	w := &watched{Reader: &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}}
	call := &eval.Call{Span: s.Span, Writable: true, Format: s.Format, Now: s.now, Stamp: 1 << 40, Lane: eval.Large}
	call.Tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: w})
	reply = string(command.NewEvaluator(script.New).Evaluate(call, command.Body(strings.Fields(line))))
	return reply, w.read + len(call.Tx.Changes())
}

// sweepOnce takes one step of removal.
func (s *shard) sweepOnce(limit int) {
	e := command.NewEvaluator(script.New)
	call := &eval.Call{Span: s.Span, Writable: true, Format: s.Format, Now: s.now, Lane: eval.Large}
	call.Tx.Begin(rows.Overlay{Top: s.Rows, Base: rows.Empty{}})
	e.RemoveGarbage(call, e.FindGarbage(call, eval.Search{}, 100).Garbage, limit)
	s.Bytes += call.AddedBytes
}

// scanAll follows a scan's cursor to its end, and returns the names in order.
func (s *shard) scanAll(verb, key, namesOnly string) (names []string) {
	for cursor := "0"; ; {
		v, err := s.ask(cluster.AllHashes, false, command.Words(verb, key, cursor, "count", "1000", namesOnly))
		if err != nil {
			s.t.Fatal(err)
		}
		for _, item := range v.Items[1].Items {
			names = append(names, string(item.Text))
		}
		if cursor = string(v.Items[0].Text); cursor == "0" {
			slices.Sort(names)
			return names
		}
	}
}

func TestARangeOfAnySizeIsRemovedAtASmallCost(t *testing.T) {
	s := newShard(t)
	s.fillWith("zset", "z", 400_000)
	s.fillWith("list", "l", 400_000)
	for line, want := range map[string]string{
		"zremrangebyscore z -inf 159999":                          ":160000",
		"zremrangebyrank z 10000 -10001":                          ":380000",
		"zremrangebylex z [" + nth(100_000) + " (" + nth(300_000): ":200000",
		"ltrim l 100000 -100001":                                  "+OK",
	} {
		if reply, touched := s.cost(line); reply != want+"\r\n" || touched > 200 {
			t.Errorf("%s touched %d rows, and gave %q", line, touched, reply)
		}
	}
}

func TestAFullListHasRoomAsSoonAsItIsTrimmed(t *testing.T) {
	s, batch := newShard(t), slices.Concat([]string{"rpush", "l"}, slices.Repeat([]string{strings.Repeat("e", 8<<10)}, 512))
	for s.do(batch...)[0] != '-' {
		continue
	}
	s.expect("+OK", "ltrim", "l", "5000", "-1")
	if reply := s.do(batch...); reply[0] == '-' {
		t.Error(reply)
	}
}

// Members come back with their old scores and with new ones, at every stage of the sweep.
func TestASortedSetWithDetachedRangesMatchesAMap(t *testing.T) {
	const names = 30_000
	for seed := range uint64(3) {
		s, random, model := newShard(t), rand.New(rand.NewPCG(seed, 0)), map[string]int{}
		ordered := func() []string {
			return slices.SortedFunc(maps.Keys(model), func(a, b string) int { return cmp.Or(model[a]-model[b], strings.Compare(a, b)) })
		}
		check := func() {
			t.Helper()
			all, name := ordered(), nth(random.IntN(names))
			s.do("copy", "{t}z", "{t}copy", "replace")
			s.do("zunionstore", "{t}union", "1", "{t}z")
			for _, key := range []string{"{t}z", "{t}copy", "{t}union"} {
				if !slices.Equal(s.texts("zrange", key, "0", "-1"), all) {
					t.Fatalf("seed %d: the order of %s differs", seed, key)
				}
			}
			s.do("del", "{t}copy", "{t}union")
			if !slices.Equal(s.scanAll("zscan", "{t}z", "noscores"), slices.Sorted(maps.Keys(model))) {
				t.Fatalf("seed %d: a scan differs", seed)
			}
			if exported := s.export()["{t}z"]; exported.Members() != len(model) {
				t.Fatalf("seed %d: %d members of %d are exported", seed, exported.Members(), len(model))
			}
			if score, ok := model[name]; ok {
				s.expect(fmt.Sprint("$", score), "zscore", "{t}z", name)
			} else {
				s.expect("nil", "zrank", "{t}z", name)
				s.expect("0", "zrem", "{t}z", name)
			}
		}
		for round := range 6 {
			for len(model) < names*2/3 {
				words, before := []string{"zadd", "{t}z"}, len(model)
				for range 5000 {
					i := random.IntN(names)
					model[nth(i)] = i + random.IntN(2)*round
					words = append(words, strconv.Itoa(model[nth(i)]), nth(i))
				}
				s.expect(strconv.Itoa(len(model)-before), words...)
			}
			for range 2 {
				all, n := ordered(), 4001+random.IntN(3000)
				lo := random.IntN(2) * random.IntN(len(all)-n)
				s.expect(strconv.Itoa(n), "zremrangebyrank", "{t}z", strconv.Itoa(lo), strconv.Itoa(lo+n-1))
				for _, name := range all[lo : lo+n] {
					delete(model, name)
				}
				for range random.IntN(80) {
					s.sweepOnce(1 + random.IntN(300))
				}
			}
			check()
		}
		s.sweepAfter(time.Second)
		check()
		for _, name := range ordered()[1:] {
			s.do("zrem", "{t}z", name)
		}
		if s.sweepAfter(time.Second); s.storedBytes() > 200 || s.sweep(1000) != 0 {
			t.Errorf("seed %d: one member takes %d bytes, and the sweep is next due at %d", seed, s.storedBytes(), s.sweep(1000))
		}
	}
}

func TestTheSweepFreesWhatATrimDetached(t *testing.T) {
	s, fresh := newShard(t), newShard(t)
	s.fillWith("list", "{t}l", 100_000)
	fresh.fillWith("list", "{t}l", 20_000)
	for range 8 {
		s.expect("+OK", "ltrim", "{t}l", "5000", "-5001")
		s.sweepOnce(20)
	}
	s.expect("+OK", "rename", "{t}l", "{t}m")
	before, want := s.storedBytes(), s.texts("lrange", "{t}m", "0", "-1")
	s.export()
	s.sweepAfter(time.Second)
	s.export()
	if before < 2*fresh.storedBytes() || s.storedBytes() > fresh.storedBytes()*11/10 {
		t.Errorf("%d bytes became %d, and as long a list takes %d", before, s.storedBytes(), fresh.storedBytes())
	}
	if len(want) != 20_000 || want[0] != nth(40_000) || !slices.Equal(s.texts("lrange", "{t}m", "0", "-1"), want) {
		t.Errorf("it has %d elements from %s, or the sweep changed them", len(want), want[0])
	}
}

func TestExpiredFieldsDoNotAddToACommandsCost(t *testing.T) {
	s := newShard(t)
	for i := range 5 {
		s.do(repeat("hsetex h px 10 fields 20000", "old# v", 20_000, i*20_000, 1)...)
	}
	s.do("hsetex", "h", "ex", "1000", "fields", "2", "a", "1", "b", "2")
	s.now = s.now.Add(time.Second)
	for line, most := range map[string]int{"hscan h 0": 2100, "hgetall h": 20, "hkeys h": 20, "hrandfield h": 20, "hrandfield h -5 withvalues": 20, "dump h": 20} {
		if reply, touched := s.cost(line); reply[0] == '-' || strings.Contains(reply, "old") || touched > most {
			t.Errorf("%s touched %d rows, and gave %.80q", line, touched, reply)
		}
	}
	s.expect("*[$a $1 $b $2]", "hgetall", "h")
	s.do("hset", "h", "lasting", "3")
	if _, touched := s.cost("hscan h 0"); touched > 2100 {
		t.Errorf("with a field that never expires, a page touched %d rows", touched)
	}
	want := []string{"a", "b", "lasting"}
	if scanned, all := s.scanAll("hscan", "h", "novalues"), slices.Sorted(slices.Values(s.texts("hkeys", "h"))); !slices.Equal(scanned, want) || !slices.Equal(all, want) {
		t.Errorf("a scan finds %q, and HKEYS %q", scanned, all)
	}
}
