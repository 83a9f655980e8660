package gateway

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

// trainLen is a number of writes on different tags that is too many for rounds.
const trainLen = 8

// go-redis sends its commands again after 3 s.
func TestATrainOnSlowShardsIsAnsweredBeforeItsClientResends(t *testing.T) {
	for _, each := range []time.Duration{1000 * time.Millisecond, 1200 * time.Millisecond} {
		inBubble(t, func(t *testing.T) {
			dial, stop := servePipesOver(t, taking(each), Options{WriteHold: DefaultWriteHold})
			defer time.Sleep(time.Minute) // for the calls that release keys
			defer stop()
			p := dial()
			time.Sleep(time.Second)
			for _, count := range []string{"1", "2"} { // the second finds the connection slow already
				began := time.Now()
				p.send(numbered(trainLen, "incr k%d")...)
				if p.expect(slices.Repeat([]string{count}, trainLen)...); time.Since(began) >= 3*time.Second {
					t.Errorf("with stalls of %v, pipeline %s took %v", each, count, time.Since(began))
				}
			}
		})
	}
}

// A short pipeline takes a round for each write. Those that no longer fit its hold fail, and are not left to be sent again.
func TestRoundsOnSlowShardsAreAnsweredBeforeTheirClientResends(t *testing.T) {
	for each, last := range map[time.Duration]string{800 * time.Millisecond: "1", 1200 * time.Millisecond: "-NOTAPPLIED"} {
		inBubble(t, func(t *testing.T) {
			dial, stop := servePipesOver(t, taking(each), Options{WriteHold: DefaultWriteHold})
			defer stop()
			p := dial()
			time.Sleep(time.Second)
			began := time.Now()
			p.send(numbered(3, "incr k%d")...)
			p.expect("1", "1", last)
			if time.Since(began) >= 3*time.Second {
				t.Errorf("with stalls of %v, it took %v", each, time.Since(began))
			}
		})
	}
}

func TestATrainThatStartsInAStoppingGatewayEndsBeforeIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const hold = time.Minute
		var tries atomic.Int64
		began := time.Now()
		dial, stop := servePipesOver(t, timed(func(call router.Call, timeLeft leftFunc, apply applyFunc) router.Result {
			if mentions(call, "late") {
				if tries.Add(1); time.Since(began)+timeLeft(hold) >= drainLimit-answerTime {
					t.Error("it could get UNKNOWN, and be applied after that")
				}
			}
			time.Sleep(time.Second)
			return apply()
		}), Options{Hold: hold})
		defer time.Sleep(time.Minute) // for the calls that release keys
		p := dial()
		p.send("incr a")
		synctest.Wait()
		p.send(numbered(3, "incr late%d")...)
		synctest.Wait()
		go stop()
		p.expect("1", "1", "1", "1")
		if p.Close(); tries.Load() < 2 {
			t.Errorf("the train had %d tries", tries.Load())
		}
	})
}
