package gateway

import (
	"cmp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// go-redis sends its commands again after 3 s.
func TestWritesAreAnsweredWithinOneHold(t *testing.T) {
	const source = "return 1"
	sha := script.SHA([]byte(source))
	for name, tt := range map[string]struct {
		commands, want []string
		// delay is how long a shard that serves takes.
		delay time.Duration
	}{
		"a pipeline on shards that are away": {[]string{"incr a", "incr away1", "incr away2"}, []string{"1", "-NOTAPPLIED", "-NOTAPPLIED"}, time.Millisecond},
		"and on one that serves":             {[]string{"incr away1", "incr away2", "incr a"}, []string{"-NOTAPPLIED", "-NOTAPPLIED", "1"}, time.Millisecond},
		"a transaction on slow shards":       {[]string{"mset a 1 b 2 c 3"}, []string{"-NOTAPPLIED"}, 2 * time.Second},
		"a script on a shard that is away":   {[]string{"evalsha " + sha + " 1 a"}, []string{"-NOTAPPLIED"}, time.Hour},
		"a slow lookup, and then its shard":  {[]string{"evalsha " + sha + " 1 away"}, []string{"-NOTAPPLIED"}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				backend := intercepted(func(call router.Call, apply applyFunc) router.Result {
					hold := map[bool]time.Duration{false: router.DefaultHold, true: DefaultWriteHold}[call.Write]
					if hold = min(hold, cmp.Or(call.Within, hold)); mentions(call, "away") || tt.delay > hold {
						time.Sleep(hold)
						return failed(router.ErrNotApplied)
					}
					time.Sleep(tt.delay)
					return apply()
				})
				dial, stop := servePipesOver(t, backend, Options{WriteHold: DefaultWriteHold})
				defer time.Sleep(time.Minute) // in which a transaction's locks are released
				defer stop()
				p := dial()
				time.Sleep(time.Second) // a gateway takes its first instant for no time
				began := time.Now()
				p.send(tt.commands...)
				if p.expect(tt.want...); time.Since(began) >= 3*time.Second {
					t.Errorf("%s took %v", strings.Join(tt.commands, "; "), time.Since(began))
				}
			})
		})
	}
}

func TestAWaitForAFenceIsPartOfAWritesHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, intercepted(func(call router.Call, _ applyFunc) router.Result {
			time.Sleep(cmp.Or(call.Within, DefaultWriteHold))
			return failed(router.ErrNotApplied)
		}), Options{WriteHold: DefaultWriteHold})
		defer time.Sleep(time.Minute)
		defer stop()
		old, fresh, began := dial(), dial(), time.Now()
		old.send("mset a old b old")
		synctest.Wait()
		old.Close()
		synctest.Wait()
		fresh.send("set a new")
		if fresh.expect("-NOTAPPLIED"); time.Since(began) >= 3*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}
