package command_test

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func TestASlowRequestSharesNoRowWithOthersThatMakeKeys(t *testing.T) {
	set := func(lane eval.Lane) *rows.Tx {
		call, _ := callOn(rows.Empty{}, lane)
		command.NewEvaluator(script.New).Evaluate(call, command.Body(command.DB(1).In(command.Words("set", string('a'+rune(lane)), "v"))))
		return &call.Tx
	}
	for _, lanes := range [][2]eval.Lane{{eval.Long, eval.Inline}, {eval.Long, eval.Light}, {eval.Long, eval.Large}, {eval.Large, eval.Inline}} {
		touched, shared := set(lanes[0]).Touched(), false
		for _, change := range set(lanes[1]).Changes() {
			shared = shared || touched.Contains(change.Key)
		}
		if shared {
			t.Errorf("lanes %v share a row", lanes)
		}
	}
}

func TestKeysAreCountedWhicheverLaneMakesOrRemovesThem(t *testing.T) {
	const slowly = "for i = 1, 200000 do end return redis.call(ARGV[1], KEYS[1], ARGV[2])"
	s := newShard(t)
	s.do("set", "first", "v")
	for i, step := range []struct {
		words []string
		keys  int64
	}{
		{[]string{"eval", slowly, "1", "a", "set", "v"}, 1},
		{[]string{"set", "b", string(make([]byte, 1<<20))}, 2},
		{[]string{"set", "c", "v"}, 3},
		{[]string{"set", "d", "v"}, 4},
		{[]string{"del", "a"}, 3},
		{[]string{"eval", slowly, "1", "b", "expire", "0"}, 2},
		{[]string{"eval", slowly, "1", "c", "expire", "0"}, 1},
		{[]string{"del", "d"}, 0},
	} {
		s.do(append([]string{"_in", "1"}, step.words...)...)
		if census, err := s.keyspace().Census(false); err != nil || census[0].Keys != 1 || census[1].Keys != step.keys {
			t.Fatalf("after step %d it counts %v: %v", i, census[:2], err)
		}
	}
	if err := s.keyspace().Flush(); err != nil || s.storedBytes() != 0 {
		t.Errorf("%d bytes are left: %v", s.storedBytes(), err)
	}
}
