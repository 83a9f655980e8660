package gateway

import (
	"testing"
	"time"
)

// Its get() does not await the confirmation. It reads the result's key once, and then waits for the message.
func TestCeleryFindsAResultInItsKeyOrOnItsChannel(t *testing.T) {
	for _, sameGateway := range []bool{true, false} {
		withSlowSubscriptions(t, everyExchange, func(_ *testing.T, dial, dialSlow func() *peer) {
			sub := dialSlow().block("select 2", "subscribe celery-task-meta-1")
			reader := map[bool]func() *peer{true: dialSlow, false: dial}[sameGateway]()
			reader.block("select 2", "get celery-task-meta-1").expect("+OK", "nil")
			dial().block("select 2", "set celery-task-meta-1 done", "publish celery-task-meta-1 done").expect("+OK", "+OK")
			sub.expect("+OK", "*[$subscribe $celery-task-meta-1 1]", "*[$message $celery-task-meta-1 $done]")
		})
	}
}

// As on a parked shard, which takes no subscription.
func TestCeleryReadsAResultWhileItsSubscriptionWaits(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(t *testing.T, dial, dialSlow func() *peer) {
		dial().do("set", "celery-task-meta-1", "done")
		began := time.Now()
		dialSlow().block("subscribe celery-task-meta-1")
		if dialSlow().block("get celery-task-meta-1").expect("$done"); time.Since(began) >= time.Second {
			t.Error("the read has waited for the subscription")
		}
	})
}
