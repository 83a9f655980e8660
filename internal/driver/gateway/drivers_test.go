package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func (p *peer) as(driver string) *peer {
	p.do("client", "setinfo", "lib-name", driver)
	return p
}

// Its get() does not await the confirmation. It reads the result's key once, and then waits for the message.
func TestCeleryFindsAResultInItsKeyOrOnItsChannel(t *testing.T) {
	for _, sameGateway := range []bool{true, false} {
		withSlowSubscriptions(t, everyExchange, func(_ *testing.T, dial, dialSlow func() *peer) {
			sub := dialSlow().as("redis-py").block("select 2", "subscribe celery-task-meta-1")
			reader := map[bool]func() *peer{true: dialSlow, false: dial}[sameGateway]().as("redis-py")
			reader.block("select 2", "get celery-task-meta-1").expect("+OK", "nil")
			dial().block("select 2", "set celery-task-meta-1 done", "publish celery-task-meta-1 done").expect("+OK", "+OK")
			sub.expect("+OK", "*[$subscribe $celery-task-meta-1 1]", "*[$message $celery-task-meta-1 $done]")
		})
	}
}

func TestCeleryGetsAResultOnceThatComesAsItsKeyIsRead(t *testing.T) {
	withSlowCalls(t, "get", func(uint64) time.Duration { return time.Second }, func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().as("redis-py").block("subscribe celery-task-meta-1")
		dial().block("set celery-task-meta-1 done", "publish celery-task-meta-1 done", "set news old").expect("+OK", "1", "+OK")
		sub.block("subscribe news").expect("*[$subscribe $celery-task-meta-1 1]", "*[$message $celery-task-meta-1 $done]", "*[$subscribe $news 2]")
		time.Sleep(3 * time.Second)
		sub.block("ping").expect("*[$pong $]")
	})
}

// As on a parked shard, which takes no subscription.
func TestCeleryReadsAResultWhileItsSubscriptionWaits(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(t *testing.T, dial, dialSlow func() *peer) {
		dial().do("set", "celery-task-meta-1", "done")
		began := time.Now()
		dialSlow().as("redis-py").block("subscribe celery-task-meta-1")
		if dialSlow().as("redis-py").block("get celery-task-meta-1").expect("$done"); time.Since(began) >= time.Second {
			t.Error("the read has waited for the subscription")
		}
	})
}

func resultOf(ago time.Duration) string {
	return `{"date_done":"` + time.Now().Add(-ago).UTC().Format(time.RFC3339Nano) + `"}`
}

func TestCeleryGetsNoResultOfAnEarlierRun(t *testing.T) {
	const task, subscribed = "celery-task-meta-1", "*[$subscribe $celery-task-meta-1 1]"
	for _, c := range []struct {
		ago, joinIn     time.Duration
		heard, recalled bool
	}{
		{ago: 2 * time.Second},
		{heard: true},
		{heard: true, joinIn: 3 * time.Second},
		{ago: time.Second / 2, recalled: true},
		{ago: 5 * time.Second, joinIn: 3 * time.Second, recalled: true}, // its write may have waited in the same stall
	} {
		withSlowCalls(t, "_listen", func(uint64) time.Duration { return c.joinIn }, func(t *testing.T, dial, dialSlow func() *peer) {
			sub, worker, result := dialSlow().as("redis-py"), dial(), resultOf(c.ago)
			message := "*[$message $" + task + " $" + strings.ReplaceAll(result, `"`, `\`) + "]"
			if worker.do("set", task, result); c.heard {
				worker.do("del", task)
				sub.block("subscribe " + task).expect(subscribed)
				time.Sleep(time.Second / 10)
				worker.do("set", task, result)
				worker.do("publish", task, result)
				sub.block("unsubscribe "+task).expect(message, "*[$unsubscribe $"+task+" 0]")
			}
			sub.block("subscribe " + task).expect(subscribed)
			time.Sleep(time.Second)
			if sub.block("ping"); c.recalled {
				sub.expect(message)
			}
			if got := sub.read().String(); !strings.Contains(got, "pong") {
				t.Errorf("%+v: it got %s", c, got)
			}
		})
	}
}

func TestOpenBugCeleryGetsARecentResultOfAnEarlierRun(t *testing.T) {
	openBug(t, "a result from before the SUBSCRIBE came as a message", func(t *testing.T) bool {
		dial, stop := servePipesOver(t, commandtest.NewCluster(1), Options{})
		defer stop()
		sub := dial().as("redis-py")
		sub.do("set", "celery-task-meta-1", resultOf(0))
		time.Sleep(time.Second / 2)
		sub.block("subscribe celery-task-meta-1").read()
		return strings.Contains(sub.block("ping").read().String(), "message")
	})
}
