package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

func TestCommandsThatWaitEndWithTheirRights(t *testing.T) {
	for rules, ends := range map[string]bool{"off": true, "on >p ~other +@all": true, "on >p ~rq:* +@all": false} {
		var away atomic.Bool
		inOffice(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
			if away.Load() {
				return failed(router.ErrNotApplied)
			}
			return apply()
		}), func(o *office) {
			o.give("on >p ~* +@all")
			away.Store(true)
			reader, writer := o.shop().block("get rq:card"), o.shop().named("patient").block("set rq:job 1")
			time.Sleep(5 * time.Second)
			o.give(rules)
			time.Sleep(5 * time.Second)
			if away.Store(false); !ends {
				reader.expect("nil")
				writer.expect("+OK")
				return
			}
			reader.expectClosed()
			writer.expectClosed()
			o.talk(o.dial(), "exists rq:job", "0")
		})
	}
}

// Each waits in its session: behind a subscription on its tag, or behind a write that stays allowed.
func TestACommandInHandEndsWithItsRight(t *testing.T) {
	const kept, lost = "on >p ~rq:* ~{a}* +@all", "on >p ~rq:* +@all"
	for _, c := range []struct{ rules, ahead, command, want, left string }{
		{lost, "", "rpush {a}queue more", "-NOTAPPLIED", "1"},
		{kept, "", "rpush {a}queue more", "2", "2"},
		{lost, "set rq:beat 1", "brpop {a}queue 0", noKey, "1"},
		{kept, "set rq:beat 1", "brpop {a}queue 0", "*[${a}queue $job]", "0"},
		{"on >p ~* &* +@all -flushall", "set rq:beat 1", "flushall", "-NOTAPPLIED", "1"},
	} {
		t.Run(c.command+" "+c.rules, func(t *testing.T) {
			var away atomic.Bool
			inOffice(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
				if away.Load() {
					return failed(router.ErrNotApplied)
				}
				return apply()
			}), func(o *office) {
				o.give("on >p ~* &* +@all")
				worker := o.talk(o.shop().named("patient"), "exists rq:workers", "0", "rpush {a}queue job", "1")
				if away.Store(true); c.ahead == "" {
					o.dial().block("ssubscribe {a}news")
					worker.block(c.command)
				} else {
					worker.block(c.ahead, c.command)
				}
				o.give(c.rules)
				time.Sleep(8 * time.Second)
				if away.Store(false); c.ahead != "" {
					worker.expect("+OK")
				}
				worker.expect(c.want)
				o.talk(o.dial(), "llen {a}queue", c.left)
			})
		})
	}
}
