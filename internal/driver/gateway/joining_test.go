package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// These tests are of messages that are published while a SUBSCRIBE is on its way to its exchange.

func TestASubscriberGetsWhatIsPublishedOnceItsGatewayHasItsSubscribe(t *testing.T) {
	for _, publish := range [][]string{
		{"publish result new"},
		{"multi", "set result new", "publish result new", "exec"},
		{"multi", "once token", "set result new", "publish result new", "exec"},
		{"eval redis.call('set',KEYS[1],1)return(redis.call('publish','result','new')) 1 result"},
	} {
		withSlowSubscriptions(t, everyExchange, func(_ *testing.T, dial, dialSlow func() *peer) {
			dial().block("publish result old").expect("0")
			sub := dialSlow().block("subscribe result")
			time.Sleep(10 * time.Millisecond)
			dial().block(publish...)
			time.Sleep(2 * time.Second)
			dial().block("publish result last").expect("1")
			sub.expect("*[$subscribe $result 1]", "*[$message $result $new]", "*[$message $result $last]")
		})
	}
}

// Celery sends a task again under its id, and must not get the first run's result.
func TestNoSlowCallGivesASubscriberAMessageFromBeforeItsSubscribe(t *testing.T) {
	for _, slow := range []string{"_listen", "_hear", "_"} {
		withSlowCalls(t, slow, func(uint64) time.Duration { return time.Second }, func(_ *testing.T, dial, dialSlow func() *peer) {
			dial().block("set celery-task-meta-1 old", "publish celery-task-meta-1 old").expect("+OK", "0")
			sub := dialSlow().block("subscribe celery-task-meta-1")
			time.Sleep(10 * time.Second)
			sub.block("ping").expect("*[$subscribe $celery-task-meta-1 1]", "*[$pong $]")
		})
	}
}

func TestASubscriberGetsNoMessageThatItHasPublishedJustBefore(t *testing.T) {
	withSlowCalls(t, "publish", func(uint64) time.Duration { return time.Second }, func(_ *testing.T, _, dialSlow func() *peer) {
		sub := dialSlow().block("publish news own", "subscribe news")
		time.Sleep(5 * time.Second)
		sub.block("ping").expect("0", "*[$subscribe $news 1]", "*[$pong $]")
	})
}

// Celery's worker may store a result, which get() then reads, and publish it only later.
func TestAMessageThatFollowsItsKeyComesOnce(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe celery-task-meta-1")
		dial().do("set", "celery-task-meta-1", "done")
		time.Sleep(3 * time.Second)
		dial().block("publish celery-task-meta-1 done").expect("1")
		time.Sleep(time.Second)
		sub.block("ping").expect("*[$subscribe $celery-task-meta-1 1]", "*[$message $celery-task-meta-1 $done]", "*[$pong $]")
	})
}

// The first subscription keeps getting messages while the second is on its way.
func TestMessagesThatOvertakeASubscribeKeepTheirOrder(t *testing.T) {
	for _, channels := range [][2]string{{"{t}a", "{t}b"}, {"a", "b"}} {
		withSlowCalls(t, "_listen", func(uint64) time.Duration { return 300 * time.Millisecond }, func(t *testing.T, dial, dialSlow func() *peer) {
			sub, publisher := dialSlow().block("subscribe "+channels[0]), dial()
			time.Sleep(time.Second)
			for n := range 60 {
				if n == 20 {
					sub.block("subscribe " + channels[1])
					time.Sleep(10 * time.Millisecond)
				}
				publisher.do("publish", channels[n%2], fmt.Sprint(n))
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(2 * time.Second)
			sub.block("ping")
			var got []string
			for v := sub.read(); string(v.Items[0].Text) != "pong"; v = sub.read() {
				if string(v.Items[0].Text) == "message" {
					got = append(got, string(v.Items[2].Text))
				}
			}
			want := "0 2 4 6 8 10 12 14 16 18"
			for n := 20; n < 60; n++ {
				want += fmt.Sprint(" ", n)
			}
			if strings.Join(got, " ") != want {
				t.Errorf("on %v it got %v", channels, got)
			}
		})
	}
}

func TestASubscribeBehindAnUnsubscribeGetsEachMessageOnce(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(_ *testing.T, dial, dialSlow func() *peer) {
		sub := dialSlow().block("subscribe news")
		time.Sleep(2 * time.Second)
		sub.block("unsubscribe news", "subscribe news")
		time.Sleep(500 * time.Millisecond)
		dial().block("publish news 1").expect("1")
		time.Sleep(time.Second)
		dial().block("publish news 2").expect("0")
		time.Sleep(3 * time.Second)
		sub.block("ping").expect("*[$subscribe $news 1]", "*[$message $news $1]", "*[$unsubscribe $news 0]", "*[$subscribe $news 1]", "*[$message $news $2]", "*[$pong $]")
	})
}

func TestManyLargeMessagesOvertakeASubscribe(t *testing.T) {
	withSlowSubscriptions(t, everyExchange, func(t *testing.T, dial, dialSlow func() *peer) {
		sub, publisher := dialSlow().block("ssubscribe news"), dial()
		time.Sleep(10 * time.Millisecond)
		for n := range 10 {
			publisher.do("spublish", "news", strings.Repeat(fmt.Sprint(n), 1<<20))
		}
		sub.expect("*[$ssubscribe $news 1]")
		for n := range 10 {
			if got := sub.read().Items[2].Text[0]; got != byte('0'+n) {
				t.Fatalf("message %d is %c", n, got)
			}
		}
	})
}

// forgetfulLeader has slow subscriptions, and never knows when a message was saved, as after a change of leader.
type forgetfulLeader struct{ distant }

func (b forgetfulLeader) Submit(calls ...router.Call) {
	b.With(0, (*commandtest.Shard).ChangeLeader)
	b.distant.Submit(calls...)
}

// Celery subscribes, reads the result's key, and then waits for a message unless that read has found the result.
func TestCeleryFindsItsResultOrHearsItThoughTheLeaderChanges(t *testing.T) {
	const result = "celery-task-meta-1"
	shards := commandtest.NewCluster(1)
	slow := forgetfulLeader{distant{shards, func(call router.Call) time.Duration {
		if mentions(call, "_listen") {
			return time.Second
		}
		return 0
	}}}
	withClients(t, shards, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		dialSlow, stop := servePipesOver(t, slow, Options{PatientKeys: []string{conn.JobKeys}})
		defer stop()
		sub := dialSlow().block("subscribe " + result)
		reader := dialSlow().block("get " + result)
		dialSlow().block("get celery-task-meta-2").expect("nil")
		time.Sleep(10 * time.Millisecond)
		dial().block("multi", "set "+result+" done", "publish "+result+" done", "exec")
		time.Sleep(3 * time.Second)
		sub.block("ping").expect("*[$subscribe $" + result + " 1]")
		found, heard := string(reader.read().Text), string(sub.read().Items[0].Text)
		if found != "done" && heard != "message" {
			t.Error("the read has found nothing, and no message has come")
		}
	})
}

func TestASubscriptionThatStallsDoesNotKeepItsKeyFromBeingRead(t *testing.T) {
	slow := distant{commandtest.NewCluster(1), func(call router.Call) time.Duration {
		if mentions(call, "_listen") {
			return 5 * time.Second
		}
		return 0
	}}
	withClients(t, slow, Options{PatientKeys: []string{conn.JobKeys}}, func(t *testing.T, dial func() *peer, _ func()) {
		dial().do("set", "celery-task-meta-1", "done")
		dial().block("subscribe celery-task-meta-1")
		began := time.Now()
		if dial().block("get celery-task-meta-1").expect("$done"); time.Since(began) > time.Second {
			t.Errorf("the read took %v", time.Since(began))
		}
		time.Sleep(20 * time.Second)
	})
}
