package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func farAway() distant {
	return distant{commandtest.NewCluster(16), func(router.Call) time.Duration { return time.Second / 10 }}
}

func TestANewcomerLeavesTheJobToAWaiterThatHasBeenCalled(t *testing.T) {
	for _, newcomer := range []string{"blpop jobs 0", "blpop jobs more 0"} {
		far := farAway()
		withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
			dialFar, stop := servePipesOver(t, far, Options{})
			defer stop()
			first := dialFar().block("blmove jobs working left right 5")
			time.Sleep(time.Second)
			dial().block("rpush jobs a").expect("1")
			second := dialFar().block(newcomer)
			first.expect("$a")
			dial().block("rpush jobs b").expect("1")
			second.expect("*[$jobs $b]")
		})
	}
}

func TestWaitersThatAreCalledTogetherGetTheirJobsInOrder(t *testing.T) {
	var calls atomic.Int64
	inOrder := distant{commandtest.NewCluster(4), func(router.Call) time.Duration { return time.Duration(calls.Add(1)) * time.Microsecond }}
	withClients(t, inOrder, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		var waiters []*peer
		push := []string{"rpush jobs"}
		for i := range 32 {
			waiters, push = append(waiters, dial().block("blpop jobs 0")), append(push, fmt.Sprint(i))
		}
		dial().block(strings.Join(push, " "))
		for i, waiter := range waiters {
			waiter.expect(fmt.Sprintf("*[$jobs $%d]", i))
		}
	})
}

func TestAWaitForStreamsPinsThemAllAtOneMoment(t *testing.T) {
	for _, streams := range [][2]string{{"orders", "payments"}, {"{shop}orders", "{shop}payments"}} {
		var calls atomic.Int32
		far := distant{commandtest.NewCluster(16), func(router.Call) time.Duration { return time.Duration(min(calls.Add(1)-1, 1)) * time.Second / 10 }}
		withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
			dialFar, stop := servePipesOver(t, far, Options{})
			defer stop()
			reader := dialFar().block(fmt.Sprintf("xread block 0 streams %s %s $ $", streams[0], streams[1]))
			for _, id := range []string{" 1 f v", " 2 f v"} {
				dial().block("multi", "xadd "+streams[0]+id, "xadd "+streams[1]+id, "exec")
				time.Sleep(time.Second)
			}
			if got := reader.read().Items; len(got) != 2 || len(got[0].Items[1].Items) != len(got[1].Items[1].Items) {
				t.Errorf("half a transaction: %v", got)
			}
			dial().block("set text x", "xread block 0 streams orders text $ $").expect("+OK", "-WRONGTYPE Operation against a key holding the wrong kind of value")
		})
	}
}

func TestASlowTryAcrossTagsKeepsItsTurn(t *testing.T) {
	far := distant{commandtest.NewCluster(16), func(call router.Call) time.Duration {
		return time.Duration(strings.Count(string(call.Body), "working")) * time.Second / 10
	}}
	withClients(t, far, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		first := dial().block("blmove jobs working left right 0")
		second := dial().block("blpop jobs 0")
		dial().block("rpush jobs a b")
		first.expect("$a")
		second.expect("*[$jobs $b]")
	})
}

func TestAWorkerThatWaitsForAnotherShardHoldsUpNoLine(t *testing.T) {
	backend := commandtest.NewCluster(16)
	away := backend.ShardOf(router.Call{Tag: cluster.Hash([]byte("working"))})
	backend.Intercept = func(call router.Call, run func() router.Result) router.Result {
		if backend.ShardOf(call) != away {
			return run()
		}
		time.Sleep(time.Second)
		return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Blame: router.OnShard, Shard: away}}
	}
	withClients(t, backend, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		dial().block("client setinfo lib-name redis-py", "exists rq:{jobs}", "blmove jobs working left right 0")
		second := dial().block("blpop jobs 8")
		time.Sleep(3 * time.Second) // in which it looks once for itself
		dial().block("rpush jobs a")
		second.expect("*[$jobs $a]")
	})
}

func TestAWaiterWhoseFirstLookIsSlowKeepsItsTurn(t *testing.T) {
	var looked atomic.Bool
	far := distant{commandtest.NewCluster(16), func(call router.Call) time.Duration {
		if mentions(call, "jobs") && !looked.Swap(true) {
			return time.Second
		}
		return 0
	}}
	withClients(t, far, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		first, second := dial().block("blmove jobs working left right 0"), dial().block("blpop jobs 0")
		time.Sleep(2 * time.Second)
		dial().block("rpush jobs a b")
		first.expect("$a")
		second.expect("*[$jobs $b]")
	})
}

func TestWaitersAcrossTagsGetABurstTogetherAndInOrder(t *testing.T) {
	const count = 64
	for _, c := range [][2]string{{"blpop high jobs 0", "*[$jobs $%d]"}, {"blmove jobs working left right 0", "$%d"}} {
		far := farAway()
		withClients(t, far, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
			var waiters []*peer
			push := []string{"rpush jobs"}
			for i := range count {
				waiters, push = append(waiters, dial().block(c[0])), append(push, fmt.Sprint(i))
			}
			last := dial().block("blpop jobs 0")
			time.Sleep(5 * time.Second)
			began := time.Now()
			dial().block(strings.Join(push, " ") + " last")
			for i, waiter := range waiters {
				waiter.expect(fmt.Sprintf(c[1], i))
			}
			last.expect("*[$jobs $last]")
			if rounds := time.Since(began) / (time.Second / 10); rounds > count/2 {
				t.Errorf("%q took %d rounds", c[0], rounds)
			}
			time.Sleep(time.Minute) // for the calls that release keys
		})
	}
}

// Another gateway changes the list under their tries, at one moment or another.
func TestWaitersAcrossTagsKeepTheirOrderThroughAConflict(t *testing.T) {
	for after := 55 * time.Millisecond; after < time.Second; after += 100 * time.Millisecond {
		far := farAway()
		withClients(t, far.Cluster, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
			dialFar, stop := servePipesOver(t, far, Options{})
			defer stop()
			defer time.Sleep(time.Minute) // for the calls that release keys
			var waiters []*peer
			for i := range 6 {
				waiters = append(waiters, dialFar().block(fmt.Sprintf("blmove jobs working%d left right 0", i)))
			}
			time.Sleep(5 * time.Second)
			pusher := dial().block("rpush jobs 0 1 2 3 4 5")
			time.Sleep(after)
			pusher.block("rpush jobs later")
			for i, waiter := range waiters {
				waiter.expect(fmt.Sprintf("$%d", i))
			}
		})
	}
}

// The first waiter's pop goes alone, and the others' together. A stall of a second begins at one moment or another of those.
// It is of the shard of one waiter's destination, or of every shard, whose calls then end in no order.
func TestWaitersOfABurstKeepTheirOrderThroughAStall(t *testing.T) {
	for _, stalled := range []string{"working1", "working4", ""} {
		t.Run(stalled, func(t *testing.T) {
			for after := time.Duration(0); after < 30*time.Millisecond; after += time.Millisecond {
				inBubble(t, func(t *testing.T) { burstMeetsStall(t, stalled, after) })
			}
		})
	}
}

// burstMeetsStall holds up the calls that mention a word, from some time after the push.
func burstMeetsStall(t *testing.T, stalled string, after time.Duration) {
	from := time.Now().Add(5*time.Second + after)
	until := from.Add(time.Second)
	var calls atomic.Int64
	dial, stop := servePipesOver(t, distant{commandtest.NewCluster(16), func(call router.Call) time.Duration {
		if time.Now().Before(from) || time.Now().After(until) || !mentions(call, stalled) {
			return time.Millisecond
		}
		return time.Until(until) + time.Duration(calls.Add(7)%10)*time.Millisecond
	}}, Options{})
	defer stop()
	defer time.Sleep(time.Minute) // for the calls that release keys
	var waiters []*peer
	for i := range 6 {
		waiters = append(waiters, dial().block(fmt.Sprintf("blmove jobs working%d left right 0", i)))
	}
	pusher := dial()
	time.Sleep(time.Until(from) - after)
	pusher.send("rpush jobs 0 1 2 3 4 5")
	for i, waiter := range waiters {
		if job := string(waiter.read().Text); job != fmt.Sprint(i) {
			t.Errorf("stall of %q after %v: waiter %d got %s", stalled, after, i, job)
		}
	}
}

func TestAWaiterWhoseShardIsDownHoldsUpItsBurstOnlyForAHold(t *testing.T) {
	var shards *commandtest.Cluster
	var down atomic.Bool
	shards = timed(func(call router.Call, timeLeft leftFunc, apply applyFunc) router.Result {
		if down.Load() && shards.ShardOf(call) == shards.Map().ShardOf(cluster.Hash([]byte("{down}working"))) {
			time.Sleep(timeLeft(DefaultWriteHold))
			return failed(router.ErrNotApplied)
		}
		time.Sleep(time.Millisecond)
		return apply()
	})
	withClients(t, shards, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		var waiters []*peer
		for _, working := range []string{"working", "{down}working", "working", "working"} {
			p := dial()
			p.do("client", "setname", "impatient")
			waiters = append(waiters, p.block("blmove jobs "+working+" left right 0"))
		}
		down.Store(true)
		began := time.Now()
		dial().block("rpush jobs 0 1 2")
		waiters[0].expect("$0")
		waiters[2].expect("$1")
		waiters[3].expect("$2")
		if took := time.Since(began); took > DefaultWriteHold+time.Second {
			t.Errorf("the others waited for %v", took)
		}
		time.Sleep(time.Minute) // for the calls that release keys
	})
}

func TestOpenBugAWaiterAcrossTagsIsPassedDuringItsFirstLook(t *testing.T) {
	openBug(t, "a later waiter got the first job", func(t *testing.T) bool {
		until := time.Now().Add(time.Second)
		dial, stop := servePipesOver(t, distant{commandtest.NewCluster(16), func(call router.Call) time.Duration {
			if mentions(call, "urgent") {
				return time.Until(until)
			}
			return 0
		}}, Options{})
		defer stop()
		defer time.Sleep(time.Minute) // for the calls that release keys
		dial().block("blpop urgent jobs 0")
		second := dial().block("blpop jobs 0")
		dial().block("rpush jobs 0 1")
		return string(second.read().Items[1].Text) == "0"
	})
}
