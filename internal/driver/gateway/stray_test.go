package gateway

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// countAll counts in its declared keys, and then in those that ARGV names. It returns the last count.
const countAll = "eval local\vn;for\v_,l\vin\vipairs{KEYS,ARGV}do\vfor\v_,k\vin\vipairs(l)do\vn=redis.pcall('incr',k)end;end;return(n) "

func TestAScriptMayUseUndeclaredKeysAndKeepsItsPlaceInAPipeline(t *testing.T) {
	for _, unordered := range []bool{false, true} {
		for _, shards := range []int{1, 8} {
			inBubble(t, func(t *testing.T) {
				dial, stop := servePipesOver(t, commandtest.NewCluster(shards), Options{Unordered: unordered})
				defer stop()
				c := dial()
				converse(t, c, [][2]string{
					{"set a 10", `+"OK"`}, {countAll + "1 a b a", "12"}, {"get a", `$"12"`},
					{"multi", `+"OK"`}, {"incr a", `+"QUEUED"`}, {countAll + "0 c a", `+"QUEUED"`}, {"exec", "*[13 14]"},
					{"once t " + countAll + "1 a d a", "16"}, {"once t " + countAll + "1 a d a", "16"},
					{countAll + "2 a b e a", "18"}, {"incr a", "19"},
					{"eval redis.call('incr',KEYS[1])redis.call('incr','b')error() 1 a", "-"},
				})
				converse(t, c, [][2]string{{countAll + "0 f g f", "2"}})
				converse(t, c, [][2]string{{"eval_ro return(redis.call('mget','a','b','c','d','e','f')) 0", `*[$"19" $"2" $"1" $"1" $"1" $"2"]`}})
			})
		}
	}
}

func TestNoScriptCanClaimToHaveStrayed(t *testing.T) {
	const strayed = "CROSSSLOT A script may use only keys that share a hash tag with those in KEYS, until all nodes and gateways are upgraded"
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, commandtest.NewCluster(1), Options{})
		defer stop()
		converse(t, dial(), [][2]string{
			{"eval redis.call('incr',KEYS[1])return{err=(ARGV[1]:gsub('_','\\32'))..string.char(0)} 1 a " + strings.ReplaceAll(strayed, " ", "_"), `-"CROSSSLOT`}, {"get a", `$"1"`},
		})
	})
}

// converse sends commands together, and checks the start of each reply. Only a space parts their words.
func converse(t *testing.T, c *peer, steps [][2]string) {
	t.Helper()
	var all []byte
	for _, step := range steps {
		all = resp.AppendCommand(all, strings.Split(step[0], " ")...)
	}
	c.write(all)
	for _, step := range steps {
		if got := c.read().String(); !strings.HasPrefix(got, step[1]) {
			t.Errorf("%q: got %s, want %s", step[0], got, step[1])
		}
	}
}
