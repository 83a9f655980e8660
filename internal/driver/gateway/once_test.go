package gateway

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestAWriteWithATokenThatIsSentAgainAppliesOnce(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		shards := commandtest.NewCluster(8)
		first, stopFirst := servePipesOver(t, shards, Options{})
		defer stopFirst()
		second, stopSecond := servePipesOver(t, shards, Options{})
		defer stopSecond()
		again := second()
		sha := string(again.do("script", "load", "return redis.call('incr', KEYS[1])").Text)
		for _, lines := range [][]string{
			{"once t incr a"},
			{"once u evalsha " + sha + " 1 a"},
			{"multi", "once v", "incr a", "incr b", "incr c", "exec"},
		} {
			lost := first()
			lost.send(lines...)
			synctest.Wait()
			lost.Close()
			for _, line := range lines {
				if err := again.do(strings.Fields(line)...).Err(); err != nil {
					t.Fatalf("%s: %v", line, err)
				}
			}
		}
		if got := again.do("mget", "a", "b", "c").String(); got != `*[$"3" $"1" $"1"]` {
			t.Errorf("the counts are %s", got)
		}
	})
}
