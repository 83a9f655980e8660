package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// anyFails sends a pipeline to shards whose calls each take some time, and reports whether any of its commands fails.
func anyFails(t *testing.T, each time.Duration, commands []string) (fails bool) {
	dial, stop := servePipesOver(t, taking(each), Options{WriteHold: DefaultWriteHold})
	defer time.Sleep(time.Minute) // for the calls that release keys
	defer stop()
	p := dial()
	time.Sleep(time.Second)
	p.send(commands...)
	for range commands {
		fails = p.read().Err() != nil || fails
	}
	return fails
}

func TestOpenBugTheThirdOfThreeSlowWritesFails(t *testing.T) {
	openBug(t, "three writes did not fit the hold in which eight do", func(t *testing.T) bool {
		const each = 1200 * time.Millisecond
		if anyFails(t, each, numbered(trainLen, "incr k%d")) {
			t.Fatal("the longer pipeline fails too")
		}
		return anyFails(t, each, numbered(3, "incr k%d"))
	})
}

// redis-py times each reply, and would wait for them all.
func TestOpenBugSlowScriptsFailUnlessTheirClientIsPatient(t *testing.T) {
	openBug(t, "some scripts of a pipeline failed, with no fault", func(t *testing.T) bool {
		const each = 600 * time.Millisecond
		scripts := numbered(6*runOps, "eval return(1) 1 {t}k%d")
		if anyFails(t, each, append([]string{"client setname patient"}, scripts...)) {
			t.Fatal("they fail for a patient client too")
		}
		return anyFails(t, each, scripts)
	})
}

// replyBehindAFailure sends a write whose call to one shard is lost, some time after another has failed on a key of both.
// A seed draws how long each step takes to reach its shard.
func replyBehindAFailure(t *testing.T, seed int, pause time.Duration) (reply string) {
	inBubble(t, func(t *testing.T) {
		uneven := distant{troubled(), func(call router.Call) time.Duration {
			step := wire.DecodeStep(call.Body)
			if step == nil {
				return 0
			}
			draw := xxhash.Sum64String(fmt.Sprint(seed, step.Kind, call.To, time.Now().UnixNano()))
			return time.Duration(draw % uint64(5*time.Millisecond))
		}}
		dial, stop := servePipesOver(t, uneven, Options{})
		defer time.Sleep(time.Minute) // for the calls that release keys
		defer stop()
		p := dial().named("impatient")
		p.do("del", "down1", "down2")
		p.do("mset", "a", "1", "down", "1")
		time.Sleep(pause)
		reply = string(p.do("mset", "a", "1", "lost", "1").Text)
	})
	return reply
}

// The answer is true, but says less. About one seed in fifteen shows it.
func TestOpenBugAWriteThatMeetsAFailedOnesLocksGetsUnknown(t *testing.T) {
	for seed := range 500 {
		afterPause, atOnce := replyBehindAFailure(t, seed, time.Minute), replyBehindAFailure(t, seed, 0)
		if !strings.HasPrefix(afterPause, "NOTAPPLIED") {
			t.Fatalf("seed %d: after a pause it got %q", seed, afterPause)
		}
		if strings.HasPrefix(atOnce, "UNKNOWN") {
			t.Skipf("seed %d: it got UNKNOWN, where later it gets NOTAPPLIED", seed)
		}
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
