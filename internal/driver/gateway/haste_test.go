package gateway

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// incrAlone and a key make a script. Up to four of those go one after another, and not as one transaction.
const incrAlone = "eval return(redis.call('incr',KEYS[1])) 1 "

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
		"and behind one that stalled":        {[]string{"incr stalls", "incr away"}, []string{"1", "-NOTAPPLIED"}, time.Millisecond},
		"a read that is behind a write":      {[]string{"incr a", "get away1"}, []string{"1", "-NOTAPPLIED"}, time.Millisecond},
		"a transaction on slow shards":       {[]string{"mset a 1 b 2 c 3"}, []string{"-UNKNOWN"}, 2 * time.Second},
		"one with time for both rounds":      {[]string{"mset a 1 b 2 c 3"}, []string{"+OK"}, time.Second},
		"a script on a shard that is away":   {[]string{"evalsha " + sha + " 1 a"}, []string{"-NOTAPPLIED"}, time.Hour},
		"a slow lookup, and then its shard":  {[]string{"evalsha " + sha + " 1 away"}, []string{"-NOTAPPLIED"}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				stallsUntil := time.Now().Add(3 * time.Second)
				backend := timed(func(call router.Call, timeLeft leftFunc, apply applyFunc) router.Result {
					hold := map[bool]time.Duration{false: router.DefaultHold, true: DefaultWriteHold}[call.Write]
					if hold = timeLeft(hold); mentions(call, "away") || tt.delay > hold {
						time.Sleep(hold)
						return failed(router.ErrNotApplied)
					}
					if time.Sleep(tt.delay); mentions(call, "stalls") {
						time.Sleep(time.Until(stallsUntil))
					}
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

// One round fits in the hold, and two do not.
func TestOpenBugATransactionThatCommitsOnSlowShardsIsNotConfirmed(t *testing.T) {
	var err error
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
			time.Sleep(2 * time.Second)
			return apply()
		}), Options{WriteHold: DefaultWriteHold})
		defer time.Sleep(time.Minute)
		defer stop()
		p := dial()
		time.Sleep(time.Second)
		err = p.do("mset", "a", "1", "b", "2", "c", "3").Err()
	})
	if err != nil {
		t.Skipf("expected to fail: %v (journal/bugs/recover-drops-a-confirmed-transaction.md)", err)
	}
	t.Error("the bug no longer shows: make this a plain test")
}

func TestAWaitForAFenceIsPartOfAWritesHold(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, timed(func(_ router.Call, timeLeft leftFunc, _ applyFunc) router.Result {
			time.Sleep(timeLeft(DefaultWriteHold))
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

func TestAPipelineOfSlowCommandsIsServedWhole(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const each = time.Second
		dial, stop := servePipesOver(t, timed(func(_ router.Call, timeLeft leftFunc, apply applyFunc) router.Result {
			if timeLeft(time.Hour) < each {
				return failed(router.ErrUnknown)
			}
			time.Sleep(each)
			return apply()
		}), Options{WriteHold: DefaultWriteHold})
		defer time.Sleep(time.Minute)
		defer stop()
		p := dial()
		time.Sleep(time.Second)
		p.send(slices.Repeat([]string{"set k " + strings.Repeat("v", 1000)}, 3*runOps)...)
		p.expect(slices.Repeat([]string{"+OK"}, 3*runOps)...)
		p.send(numbered(trainLen, "incr k%d")...)
		p.expect(slices.Repeat([]string{"1"}, trainLen)...)
	})
}

func TestAWriteThatStartsInAStoppingGatewayEndsBeforeIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const hold = time.Minute
		ends := make(chan time.Time, 2)
		dial, stop := servePipesOver(t, timed(func(_ router.Call, timeLeft leftFunc, apply applyFunc) router.Result {
			ends <- time.Now().Add(timeLeft(hold))
			time.Sleep(time.Second)
			return apply()
		}), Options{Hold: hold})
		p := dial()
		p.send(incrAlone+"a", incrAlone+"b")
		<-ends
		began := time.Now()
		go stop()
		p.expect("1", "1")
		if p.Close(); (<-ends).Sub(began) >= drainLimit-answerTime {
			t.Error("it could get UNKNOWN, and be applied after that")
		}
	})
}

func TestAPipelineOfSeveralStallsIsAnsweredBeforeItsClientResends(t *testing.T) {
	for _, each := range []time.Duration{1000 * time.Millisecond, 1200 * time.Millisecond} {
		inBubble(t, func(t *testing.T) {
			dial, stop := servePipesOver(t, taking(each), Options{WriteHold: DefaultWriteHold})
			defer stop()
			p, served := dial(), int(DefaultWriteHold/each)
			time.Sleep(time.Second)
			began := time.Now()
			p.send(numbered(served+1, incrAlone+"k%d")...)
			p.expect(slices.Repeat([]string{"1"}, served)...)
			if p.expect("-NOTAPPLIED"); time.Since(began) >= 3*time.Second {
				t.Errorf("with stalls of %v it took %v", each, time.Since(began))
			}
		})
	}
}

func TestAPipelineOfBulkCommandsIsServedWhole(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, working(600*time.Millisecond), Options{WriteHold: DefaultWriteHold})
		defer stop()
		defer time.Sleep(time.Minute) // for the calls that release keys
		p := dial()
		time.Sleep(time.Second)
		unions := slices.Repeat([]string{"zunionstore {z}copy 1 {z}all"}, 6*runOps) // in six calls
		p.send(unions...)
		p.expect(slices.Repeat([]string{"0"}, len(unions))...)
	})
}

func TestAPipelineIsAnsweredInTimeOnASlowConnection(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, taking(1200*time.Millisecond), Options{WriteHold: DefaultWriteHold})
		defer stop()
		p := dial()
		time.Sleep(time.Second)
		p.do("incr", "earlier")
		began := time.Now()
		p.send(incrAlone+"a", incrAlone+"b", incrAlone+"c")
		if p.expect("1", "1", "-NOTAPPLIED"); time.Since(began) >= 3*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestSlowScriptsInAPipelineAreNotTakenForStalls(t *testing.T) {
	for _, script := range []string{"eval return(1) 1 {t}k%d", "eval return(1) 1 k%d"} {
		inBubble(t, func(t *testing.T) {
			dial, stop := servePipesOver(t, working(600*time.Millisecond), Options{WriteHold: DefaultWriteHold})
			defer stop()
			defer time.Sleep(time.Minute) // for the calls that release keys
			p := dial()
			time.Sleep(time.Second)
			p.send(numbered(6*runOps, script)...)
			p.expect(slices.Repeat([]string{"1"}, 6*runOps)...)
		})
	}
}

func TestOneStallAmongSlowScriptsFailsNone(t *testing.T) {
	for stalls := range int64(5) {
		inBubble(t, func(t *testing.T) {
			backend := working(600 * time.Millisecond)
			work := backend.Intercept
			var calls atomic.Int64
			backend.Intercept = func(call router.Call, apply applyFunc) router.Result {
				result := work(call, apply)
				if calls.Add(1) == stalls+1 {
					result.Worked = 0
				}
				return result
			}
			dial, stop := servePipesOver(t, backend, Options{WriteHold: DefaultWriteHold})
			defer stop()
			p := dial()
			time.Sleep(time.Second)
			var scripts []string
			for range 8 { // each in a call of its own
				scripts = append(scripts, "eval return(1) 1 k", "hello 3", "eval return(1) 1 k", "hello 2")
			}
			p.send(scripts...)
			for i := range scripts {
				if err := p.read().Err(); err != nil {
					t.Errorf("after a stall in call %d, command %d got %v", stalls, i, err)
				}
			}
		})
	}
}

func TestSlowScriptsAreServedToAPatientClient(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dial, stop := servePipesOver(t, taking(600*time.Millisecond), Options{WriteHold: DefaultWriteHold})
		defer stop()
		defer time.Sleep(time.Minute) // for the calls that release keys
		p := dial().named("patient")
		time.Sleep(time.Second)
		p.send(numbered(6*runOps, "eval return(1) 1 {t}k%d")...)
		p.expect(slices.Repeat([]string{"1"}, 6*runOps)...)
	})
}

// A busy node takes twice as long to save a command as to work it out, so that each looks like a stall.
func TestSlowCommandsOnBusyNodesGetTheTimeThatTheLastNeeded(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const each = 1400 * time.Millisecond
		backend := working(each)
		work := backend.Intercept
		backend.Intercept = func(call router.Call, apply applyFunc) router.Result {
			result := work(call, apply)
			result.Worked = each / 3
			return result
		}
		dial, stop := servePipesOver(t, backend, Options{WriteHold: DefaultWriteHold})
		defer stop()
		p := dial()
		time.Sleep(time.Second)
		scripts := slices.Repeat([]string{"eval return(1) 1 k", "hello 3", "eval return(1) 1 k", "hello 2"}, 3) // each in a call of its own
		p.send(scripts...)
		for i := range scripts {
			if err := p.read().Err(); err != nil {
				t.Errorf("command %d got %v", i, err)
			}
		}
	})
}
