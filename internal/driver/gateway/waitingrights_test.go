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
			reader, writer := o.shop().block("get rq:card"), o.shop().as("redis-py").block("set rq:job 1")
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
