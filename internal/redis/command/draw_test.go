package command_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// scanOrder returns the members of "k" as a scan gives them.
func (s *shard) scanOrder(scan ...string) (names []string) {
	for cursor := "0"; cursor != "0" || names == nil; {
		v, _ := s.ask(cluster.AllHashes, false, command.Words(slices.Concat(scan[:1], []string{"k", cursor, "count", "1000"}, scan[1:])...))
		cursor = string(v.Items[0].Text)
		for _, name := range v.Items[1].Items {
			names = append(names, string(name.Text))
		}
	}
	return names
}

// checkFair draws ten times for each name, and wants each quarter of them to get about its share.
func checkFair(t *testing.T, what string, names []string, draw func() string) {
	t.Helper()
	drawn := map[string]int{}
	for range 10 * len(names) {
		drawn[draw()]++
	}
	if most := slices.Max(slices.Collect(maps.Values(drawn))); len(drawn) < len(names)*95/100 || most > 35 {
		t.Errorf("%s: %d of %d were drawn, one of them %d times where 10 is fair", what, len(drawn), len(names), most)
	}
	for quarter := range slices.Chunk(names, len(names)/4) {
		sum := 0
		for _, name := range quarter {
			sum += drawn[name]
		}
		if fair := 10 * len(quarter); sum < fair*2/3 || sum > fair*3/2 {
			t.Errorf("%s: a quarter was drawn %d times where %d is fair", what, sum, fair)
		}
	}
}

func TestDrawsAreFairHoweverMembersAreSpread(t *testing.T) {
	const full, left = 4000, 200
	spreads := map[string]func(all []string) (gone, added []string){
		"at the end":      func(all []string) (_, _ []string) { return all[:full-left], nil },
		"in two clusters": func(all []string) (_, _ []string) { return slices.Concat(all[left/2:2000], all[2000+left/2:]), nil },
		"half in a cluster": func(all []string) (_, added []string) {
			for i := range left / 2 {
				added = append(added, "new"+strconv.Itoa(i))
			}
			return all[:full-left/2], added
		},
	}
	for _, family := range []struct {
		name, draw, remove string
		scan               []string
		add                func(name string) []string
	}{
		{"set", "srandmember", "srem", []string{"sscan"}, func(n string) []string { return []string{"sadd", "k", n} }},
		{"hash", "hrandfield", "hdel", []string{"hscan", "novalues"}, func(n string) []string { return []string{"hset", "k", n, "v"} }},
		{"zset", "zrandmember", "zrem", []string{"zscan", "noscores"}, func(n string) []string { return []string{"zadd", "k", "0", n} }},
	} {
		for name, spread := range spreads {
			s := newShard(t)
			s.fillWith(family.name, "k", full)
			gone, added := spread(s.scanOrder(family.scan...))
			s.do(append([]string{family.remove, "k"}, gone...)...)
			for _, name := range added {
				s.do(family.add(name)...)
			}
			checkFair(t, family.draw+" "+name, s.scanOrder(family.scan...), func() string { return s.do(family.draw, "k")[1:] })
			if picks := slices.Sorted(slices.Values(s.texts(family.draw, "k", "20"))); len(slices.Compact(picks)) != 20 {
				t.Errorf("%s %s gave %q for 20", family.draw, name, picks)
			}
		}
	}
}

func TestDrawsWithRepeatsRepeatAsOftenAsChanceHasIt(t *testing.T) {
	s := newShard(t)
	s.fillWith("set", "k", 10_000)
	// Of 1,000 independent draws, 952 differ on average.
	picks := slices.Sorted(slices.Values(s.texts("srandmember", "k", "-1000")))
	if n := len(slices.Compact(picks)); len(picks) != 1000 || n < 920 || n > 980 {
		t.Errorf("%d draws gave %d members", len(picks), n)
	}
}

func TestDeletedRowsCountAsWorkAndAreNotReadAgain(t *testing.T) {
	const full, left = 50_000, 500
	s := newShard(t)
	s.fillWith("set", "k", full)
	s.do(append([]string{"srem", "k"}, s.scanOrder("sscan")[:full-left]...)...)
	if s.expect(strconv.Itoa(left), "scard", "k"); len(s.texts("smembers", "k")) != left || s.Last.Lane != eval.Large {
		t.Errorf("SMEMBERS passed %d deleted rows in lane %d", full-left, s.Last.Lane)
	}
	w, call := watched{}, eval.Call{Lane: eval.Large}
	if reply := s.tryIn(&w, &call, []string{"spop", "k", "50"}); string(reply[:3]) != "*50" || w.read > 2*full {
		t.Errorf("SPOP read %d rows, and gave %.20q", w.read, reply)
	}
}

func TestRandomKeyIsFairHoweverKeysAreSpread(t *testing.T) {
	c := commandtest.NewCluster(4)
	k := command.Keyspace{Map: c.Map, DB: 1}
	k.Ask = func(id cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		return command.Reply(c.Shard(c.Map().ShardOf(id.First)).Evaluate(1e12, write, command.Body(args)))
	}
	do := func(db command.DB, words ...string) {
		_, _ = k.Ask(cluster.Point(cluster.Hash([]byte(words[1]))), true, db.In(command.Words(words...)))
	}
	listed := func() (names []string) {
		keys, _ := k.Keys([]byte("*"))
		for _, key := range keys {
			names = append(names, string(key))
		}
		return names
	}
	random := rand.New(rand.NewPCG(1, 2))
	do(0, "set", "elsewhere", "v")
	if key, err := k.RandomKey(random); key != nil || err != nil {
		t.Fatalf("an empty database gave %q, %v", key, err)
	}
	for i := range 4000 {
		do(1, "set", nth(i), "v")
	}
	for _, name := range listed()[:3900] {
		do(1, "del", name)
	}
	for i := range 100 {
		do(1, "set", "{one tag}"+nth(i), "v")
	}
	checkFair(t, "RANDOMKEY", listed(), func() string {
		key, _ := k.RandomKey(random)
		return string(key)
	})
}

func TestAScanPassesDeletedKeysInSteps(t *testing.T) {
	s := newShard(t)
	for i := range 20_000 {
		key := []string{"", "{one tag}"}[i%2] + nth(i)
		s.do("set", key, "v")
		s.do("del", key)
	}
	s.do("set", "left", "v")
	w := watched{}
	if s.tryIn(&w, &eval.Call{}, []string{"_scan", "", "count", "1000"}); w.read > 10_000 {
		t.Errorf("one step read %d rows", w.read)
	}
	if _, keys, err := s.keyspace().Scan(command.Words("0")); len(keys) != 1 || err != nil {
		t.Errorf("the first page is %q, %v", keys, err)
	}
}
