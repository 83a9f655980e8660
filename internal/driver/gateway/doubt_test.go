package gateway

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestEveryKindOfOrderDuringARestoreLeavesItsTokenInDoubt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		shards := commandtest.NewCluster(1)
		restore := command.Keyspace{Ask: func(to cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
			done := make(chan router.Result, 1)
			shards.Submit(router.Call{To: to, Write: write, Body: command.Body(args), Done: func(r router.Result) { done <- r }})
			return command.Reply((<-done).Body)
		}}
		if _, err := restore.StepLease(cluster.AllHashes, command.Lease{ID: 1, Job: 1}, command.Take); err != nil {
			t.Fatal(err)
		}
		for range 6 {
			shards.Split(cluster.Hash([]byte("a")))
		}
		dial, stop := servePipesOver(t, shards, Options{})
		defer stop()
		c := dial()
		for _, lines := range [][]string{
			{"once t incr a"},
			{"once u eval redis.call('incr',KEYS[1]);return(redis.call('incr','b')) 1 a"},
			{"multi", "once v", "incr a", "exec"},
			{"multi", "once w", "incr a", "incr b", "set c 1", "exec"},
		} {
			for _, doubted := range []bool{false, true} {
				var got resp.Value
				for _, line := range lines {
					got = c.do(strings.Fields(line)...)
				}
				if strings.Contains(got.String(), string(command.ErrTokenInDoubt)) != doubted {
					t.Errorf("%v got %v", lines, got)
				}
			}
		}
		if got := c.do("mget", "a", "b").String(); got != `*[$"4" $"2"]` {
			t.Errorf("the counts are %s", got)
		}
	})
}
