package gateway

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// copied is a cluster with a copy, which gets its writes until it falls behind, and at last takes its place.
type copied struct {
	*commandtest.Cluster
	spare             *commandtest.Cluster
	behind, recovered atomic.Bool
}

func (c *copied) Submit(calls ...router.Call) {
	if c.recovered.Load() {
		c.spare.Submit(calls...)
		return
	}
	c.Cluster.Submit(calls...)
	for _, call := range calls {
		if call.Done = func(router.Result) {}; call.Write && !c.behind.Load() {
			c.spare.Submit(call)
		}
	}
}

func TestASubscriberIsClosedIfARecoveryLosesItsSubscription(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		shards := &copied{Cluster: commandtest.NewCluster(1), spare: commandtest.NewCluster(1)}
		dial, stop := servePipesOver(t, shards, Options{})
		defer time.Sleep(time.Minute) // in which the watches lapse
		defer stop()
		dial().block("subscribe {shop}news").read()
		shards.behind.Store(true)
		later := dial().block("subscribe {shop}orders")
		later.read()
		shards.recovered.Store(true)
		_ = later.SetDeadline(time.Now().Add(2 * command.ListenEvery))
		later.expectClosed()
	})
}

func TestTwoConfigSetsLeaveOneSetting(t *testing.T) {
	far := distant{commandtest.NewCluster(4), func(call router.Call) time.Duration {
		if call.To.First == 0 && bytes.Contains(call.Body, []byte("_notify")) {
			return time.Second
		}
		return 0
	}}
	withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		dialFar, stop := servePipesOver(t, far, Options{})
		defer stop()
		last := dialFar().block("config set notify-keyspace-events E$")
		dial().block("config set notify-keyspace-events Ex").expect("+OK")
		last.expect("+OK")
		sub := dial().block("config get notify-keyspace-events", "subscribe __keyevent@0__:set")
		sub.expect("*[$notify-keyspace-events $$E]", "*[$subscribe $__keyevent@0__:set 1]")
		for key := range strings.SplitSeq("abcdefgh", "") {
			last.do("set", key, "v")
			sub.expect(fmt.Sprintf("*[$message $__keyevent@0__:set $%s]", key))
		}
	})
}

func TestAFieldsExpiryIsToldThoughAWriteComesBeforeTheSweep(t *testing.T) {
	withClients(t, commandtest.NewCluster(1), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		sub, writer := dial().block("config set notify-keyspace-events Kx$", "subscribe __keyspace@0__:h"), dial()
		sub.expect("+OK", "*[$subscribe $__keyspace@0__:h 1]")
		for _, write := range []string{"hset h a 2", "hincrby h b 1", "hdel h c", "del h", "ping"} {
			writer.block("del h", "hset h a 1 b 1 c 1", "hpexpire h 1 fields 2 a b").block(write)
			if write != "ping" {
				sub.expect("*[$message $__keyspace@0__:h $hexpired]")
			}
			if writer.block("set h end"); write != "hdel h c" && write != "del h" { // a field that had expired was left
				sub.expect("*[$message $__keyspace@0__:h $hexpired]")
			}
			sub.expect("*[$message $__keyspace@0__:h $set]")
		}
	})
}

func TestAWaitForAStreamsLastEntrySkipsNone(t *testing.T) {
	withClients(t, commandtest.NewCluster(1), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		reader := dial().block("xread count 1 block 0 streams s +")
		dial().block("multi", "xadd s 1 f a", "xadd s 2 f b", "exec")
		reader.expect("*[*[$s *[*[$1-0 *[$f $a]]]]]")
	})
}
