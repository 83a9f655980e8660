package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func init() {
	collectionTemplates = append(collectionTemplates, "eval return(redis.pcall('blpop',KEYS[1],ARGV[1])) 1 L I",
		"blpop L ?L WAIT", "brpop L ?L WAIT", "blmove L L SIDE SIDE WAIT", "brpoplpush L L WAIT", "blmpop WAIT LS SIDE ?COUNT",
		"bzpopmin Z ?Z WAIT", "bzpopmax Z ?Z WAIT", "bzmpop WAIT ZS MINMAX ?COUNT",
	)
	words["WAIT"] = []string{"0.001", "0.001", "0.001", "0.001", "1e-9", "-1", "x", "inf", "1e18"}
}

// withClients runs a test on a fake clock.
func withClients(t *testing.T, backend Backend, o Options, test func(t *testing.T, dial func() *peer, stop func())) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, backend, o)
		defer time.Sleep(time.Minute) // in which the watches lapse
		defer stop()
		test(t, dial, stop)
	})
}

// block sends a command that is to wait.
func (p *peer) block(commands ...string) *peer {
	p.send(commands...)
	time.Sleep(10 * time.Millisecond)
	return p
}

func TestBlockedClientsAreServedInTheOrderInWhichTheyCame(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		first, second, third := dial().block("blpop other q 0", "get after"), dial().block("blmove q done left right 0"), dial().block("blmpop 0 1 q left count 5")
		producer := dial().block("set after yes")
		producer.block("rpush q a")
		first.expect("*[$q $a]", "$yes")
		producer.block("rpush q b")
		second.expect("$b")
		producer.block("rpush q c d")
		third.expect("*[$q *[$c $d]]")
	})
}

func TestAWaitIsForItsOwnDatabaseAndType(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		p := dial().block("select 3", "bzpopmax z 0")
		dial().block("zadd z 1 elsewhere", "select 3", "set z text")
		dial().block("select 3", "bzpopmax z 0").expect("+OK", "-WRONGTYPE")
		dial().block("select 3", "del z", "zadd z 1 low 2 high")
		p.expect("+OK", "*[$z $high $2]")
	})
}

func TestAClientThatHasLeftOrTimedOutTakesNoJob(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		dial().block("blpop q 0", "set behind 1").Close()
		dial().block("blpop q 0.5").expect("nil")
		p := dial().block("rpush q job")
		time.Sleep(10 * time.Second)
		p.block("llen q", "exists behind").expect("1", "1", "0")
	})
}

func TestIdleClientsThatKeepTimingOutMakeNoWritesAndShareTheirReads(t *testing.T) {
	var writes, reads atomic.Int64
	backend := intercepted(func(call router.Call, apply applyFunc) router.Result {
		if call.Write {
			writes.Add(1)
		} else if call.Watch == 0 {
			reads.Add(1)
		}
		return apply()
	})
	withClients(t, backend, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		const clients, rounds = 50, 10
		var peers []*peer
		for range clients {
			peers = append(peers, dial().block(strings.Split(strings.Repeat("brpop q 2,", rounds), ",")[:rounds]...))
		}
		for _, p := range peers {
			p.expect(strings.Fields(strings.Repeat("nil ", rounds))...)
		}
		const firstTryAndItsTokensReport = 2
		if writes.Load() != firstTryAndItsTokensReport || reads.Load() > 2*rounds {
			t.Errorf("%d waits took %d writes and %d reads", clients*rounds, writes.Load(), reads.Load())
		}
	})
}

func TestNoClientTimesOutOnAJobThatWasThereBeforeItCame(t *testing.T) {
	deaf := intercepted(func(call router.Call, apply applyFunc) router.Result {
		if call.Watch == 0 {
			return apply()
		}
		time.Sleep(time.Second)
		return router.Result{}
	})
	withClients(t, deaf, Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		dial().block("blpop q 0")
		dial().block("rpush q job", "blpop q 0.01").expect("1", "*[$q $job]")
	})
}

func TestAGatewayThatStopsClosesOnItsBlockedClients(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(t *testing.T, dial func() *peer, stop func()) {
		p, began := dial().block("blpop q 0"), time.Now()
		stop()
		if p.expectClosed(); time.Since(began) > time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestWaitsPastTheirMemoryAreRefused(t *testing.T) {
	o := Options{Memory: budget.ForGateway(DefaultMemory)}
	o.Memory.Waits = 24 << 10
	withClients(t, commandtest.NewCluster(16), o, func(_ *testing.T, dial func() *peer, _ func()) {
		wide := func(tag string) (command string) {
			for i := range 30 {
				command += fmt.Sprint(" {", tag, "}", i)
			}
			return "blpop" + command + " 0.05"
		}
		first, second := dial().block(wide("a")), dial().block(wide("b"))
		second.expect("-NOTAPPLIED the gateway's clients are waiting for as many keys")
		first.expect("nil")
		time.Sleep(3 * time.Second)
		second.block(wide("b")).expect("nil")
	})
}

func TestAPopFromTheFirstOfSeveralTagsNeedsNoTransaction(t *testing.T) {
	var steps atomic.Int64
	backend := intercepted(func(call router.Call, apply applyFunc) router.Result {
		if wire.IsStep(call.Body) {
			steps.Add(1)
		}
		return apply()
	})
	withClients(t, backend, Options{}, func(t *testing.T, dial func() *peer, _ func()) {
		p := dial().block("blpop a b 0", "blmpop 0 2 a b left")
		before := steps.Load()
		dial().block("rpush a 1 2")
		if p.expect("*[$a $1]", "*[$a *[$2]]"); steps.Load() != before {
			t.Errorf("they took %d steps", steps.Load()-before)
		}
		p.block("rpush b 3", "blpop a b 0").expect("1", "*[$b $3]")
	})
}
