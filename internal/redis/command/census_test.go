package command_test

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestAQuickCensusTakesOneStepInAShardOfAnySize(t *testing.T) {
	for _, c := range []struct{ keys, counted int64 }{{200, 200}, {8000, 8001}} {
		s, steps := newShard(t), 0
		for i := range c.keys / 2 {
			s.do("set", fmt.Sprint("kept", i), "v")
			s.do("set", fmt.Sprint("session", i), "v", "ex", "100")
		}
		s.do("set", "expired", "v", "px", "1")
		s.now += 10
		k := s.keyspace()
		k.Ask = func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
			steps++
			return s.ask(shard, write, args)
		}
		for _, expiring := range []bool{false, true} {
			census, err := k.QuickCensus(expiring)
			got := census[0]
			if err != nil || got.Keys != c.counted || (expiring && (got.Expiring < c.keys*4/10 || got.Expiring > c.keys*6/10)) {
				t.Errorf("%d keys and an expired one are counted as %+v: %v", c.keys, got, err)
			}
		}
		if steps != 2 {
			t.Errorf("two counts of %d keys took %d steps", c.keys, steps)
		}
		if exact, err := k.Count(); err != nil || exact != c.keys {
			t.Errorf("an exact count of %d keys gives %d: %v", c.keys, exact, err)
		}
	}
}
