package gateway

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// distant is a cluster that some calls take a while to reach.
type distant struct {
	*commandtest.Cluster
	delay func(router.Call) time.Duration
}

func (d distant) Submit(calls ...router.Call) {
	for _, call := range calls {
		time.AfterFunc(d.delay(call), func() { d.Cluster.Submit(call) })
	}
}

// withSlowSubscriptions has a second gateway, whose changes of subscriptions take a second at the exchanges that a function picks.
func withSlowSubscriptions(t *testing.T, picks func(exchange uint64) bool, run func(t *testing.T, dial, dialSlow func() *peer)) {
	withSlowCalls(t, "_listen", func(exchange uint64) time.Duration {
		if picks(exchange) {
			return time.Second
		}
		return 0
	}, run)
}

func withSlowCalls(t *testing.T, name string, delay func(tag uint64) time.Duration, run func(t *testing.T, dial, dialSlow func() *peer)) {
	far := distant{commandtest.NewCluster(4), func(call router.Call) time.Duration {
		if strings.Contains(string(call.Body), name) {
			return delay(call.Tag)
		}
		return 0
	}}
	withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		dialSlow, stop := servePipesOver(t, far, Options{})
		defer stop()
		run(t, dial, dialSlow)
	})
}

func everyExchange(uint64) bool { return true }

func TestChangesOfSubscriptionsDoNotQueueBehindEachOther(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(t *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe a b c")
		sub.expect("*[$subscribe $a 1]", "*[$subscribe $b 2]", "*[$subscribe $c 3]")
		began := time.Now()
		sub.send("unsubscribe a", "unsubscribe a", "unsubscribe b", "subscribe b", "subscribe d", "unsubscribe d", "subscribe e", "subscribe e", "subscribe", "ping")
		sub.expect("*[$unsubscribe $a 2]", "*[$unsubscribe $a 2]", "*[$unsubscribe $b 1]", "*[$subscribe $b 2]", "*[$subscribe $d 3]",
			"*[$unsubscribe $d 2]", "*[$subscribe $e 3]", "*[$subscribe $e 3]", "-ERR wrong number", "*[$pong $]")
		if rounds := time.Since(began) / time.Second; rounds > 2 {
			t.Errorf("they took %d rounds", rounds)
		}
		synctest.Wait() // for the write that takes d away again, which lands at this instant
		dial().block("publish a 1", "publish d 1", "publish b 1", "pubsub numsub e").expect("0", "0", "1", "*[$e 1]")
		sub.expect("*[$message $b $1]")
	})
}

func TestAMessageDoesNotOvertakeASubscribeAtItsGateway(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(_ *testing.T, _, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe result")
		dialSlow().block("multi", "set result done", "publish result done", "exec").expect("+OK", "+QUEUED", "+QUEUED", "*[+OK 1]")
		sub.expect("*[$subscribe $result 1]", "*[$message $result $done]")
	})
}

func TestASubscribeKeepsTheOrderOfATagsMessages(t *testing.T) {
	tags := command.Topic{Name: "{order}"}.Exchanges()[0]
	withSlowSubscriptions(t, func(exchange uint64) bool { return exchange != tags }, func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe {order}paid").block("subscribe {order}placed elsewhere")
		dial().block("publish {order}placed 1", "publish {order}paid 2").expect("1", "1")
		sub.expect("*[$subscribe ${order}paid 1]", "*[$subscribe ${order}placed 2]", "*[$subscribe $elsewhere 3]",
			"*[$message ${order}placed $1]", "*[$message ${order}paid $2]")
	})
}

func TestUnsubscribeHidesNoGap(t *testing.T) {
	far := &severable{Cluster: commandtest.NewCluster(4)}
	withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		dialFar, stop := servePipesOver(t, far, Options{})
		defer stop()
		sub := dialFar().block("subscribe a")
		far.cut.Store(true)
		dial().block("publish a 1").expect("1")
		sub.block("unsubscribe a")
		time.Sleep(10 * time.Second)
		far.cut.Store(false)
		sub.expect("*[$subscribe $a 1]", "*[$message $a $1]", "*[$unsubscribe $a 0]")
	})
}

func TestASubscriberEndsWithItsRightToTheCommand(t *testing.T) {
	inOffice(t, commandtest.NewCluster(4), func(o *office) {
		lost := o.talk(o.shop(), "subscribe shop.a", "*[$subscribe $shop.a 1]")
		kept := o.talk(o.shop(), "psubscribe shop.*", "*[$psubscribe $shop.* 1]")
		o.give(shopsRules + " -subscribe")
		o.dial().do("publish", "shop.a", "x")
		lost.expectClosed()
		kept.expect("*[$pmessage $shop.* $shop.a $x]")
	})
}

func TestAScriptsMessageDoesNotOvertakeASubscribeAtItsGateway(t *testing.T) {
	for _, first := range []string{"", "redis.call('incr',KEYS[1])"} {
		for _, key := range []string{"a", "b", "c", "d", "e"} {
			withSlowSubscriptions(t, everyExchange, func(_ *testing.T, _, dialSlow func() *peer) {
				sub := dialSlow().block("subscribe result")
				dialSlow().block("eval " + first + "return(redis.call('publish','result','done')) 1 " + key).expect("1")
				sub.expect("*[$subscribe $result 1]", "*[$message $result $done]")
			})
		}
	}
}

func TestAScriptAcrossShardsCountsASubscriberAfterAnOutage(t *testing.T) {
	far := &severable{Cluster: commandtest.NewCluster(4)}
	for _, r := range far.Map().Ranges() {
		far.Shard(r.Shard).OutageSince = 1
	}
	withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		dialFar, stop := servePipesOver(t, far, Options{})
		defer stop()
		dialFar().block("subscribe a").expect("*[$subscribe $a 1]")
		far.cut.Store(true)
		defer far.cut.Store(false)
		time.Sleep(20 * time.Second)
		for _, key := range []string{"a", "b", "c", "d", "e"} {
			if got := dial().do("eval", "redis.call('incr', KEYS[1]) return redis.call('publish', 'a', 1)", "1", key); got.Int != 1 {
				t.Errorf("beside %s, got %v", key, got)
			}
		}
	})
}

func TestAnUnsubscribeBesideASubscribeKeepsTheOrderOfMessages(t *testing.T) {
	tags := command.Topic{Name: "{order}"}.Exchanges()[0]
	withSlowSubscriptions(t, func(exchange uint64) bool { return exchange == tags }, func(_ *testing.T, dial, dialSlow func() *peer) {
		sub, publisher := dialSlow().block("subscribe {order}placed {order}paid"), dial()
		sub.expect("*[$subscribe ${order}placed 1]", "*[$subscribe ${order}paid 2]")
		sub.block("unsubscribe {order}paid", "subscribe room")
		for n, channel := range []string{"{order}paid", "room", "{order}placed", "{order}paid", "{order}placed"} {
			publisher.do("publish", channel, strconv.Itoa(n))
		}
		sub.expect("*[$message ${order}paid $0]", "*[$unsubscribe ${order}paid 1]", "*[$subscribe $room 2]",
			"*[$message $room $1]", "*[$message ${order}placed $2]", "*[$message ${order}placed $4]")
	})
}
