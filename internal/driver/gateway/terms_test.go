package gateway

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// term plays a story with no real time, which must show a thing that the terms of docs/guarantees.md allow.
func term(t *testing.T, what string, shows func(*testing.T) bool) {
	inBubble(t, func(t *testing.T) {
		if !shows(t) {
			t.Errorf("the term may no longer be needed, since it is not so that %s", what)
		}
	})
}

func TestTermAPauseInAPipelineEndsItsBan(t *testing.T) {
	term(t, "a write behind a failed one was applied, though its client had not read the failure", func(t *testing.T) bool {
		dial, stop := servePipesOver(t, troubled(), Options{})
		defer stop()
		p := dial()
		p.send("set {t}down 1")
		time.Sleep(restTime)
		p.send("del {t}old")
		p.expect("-NOTAPPLIED")
		return p.read().Err() == nil
	})
}

func TestTermAPipelineOfBulkCommandsOutlastsItsClient(t *testing.T) {
	term(t, "go-redis would have sent the pipeline again", func(t *testing.T) bool {
		dial, stop := servePipesOver(t, working(1200*time.Millisecond), Options{WriteHold: DefaultWriteHold})
		defer stop()
		p := dial()
		time.Sleep(time.Second)
		began := time.Now()
		p.send(numbered(3, "zunionstore {z%[1]d}copy 1 {z%[1]d}all")...)
		p.expect("0", "0", "0")
		return time.Since(began) >= 3*time.Second
	})
}

func TestTermWaitersOfABurstSwapJobsInAStall(t *testing.T) {
	term(t, "a later waiter got an earlier job", func(t *testing.T) bool {
		var calls atomic.Int32
		dial, stop := servePipesOver(t, distant{commandtest.NewCluster(16), func(call router.Call) time.Duration {
			if mentions(call, "working1") && calls.Add(1) <= 2 {
				return time.Second
			}
			return time.Millisecond
		}}, Options{})
		defer stop()
		defer time.Sleep(time.Minute) // for the calls that release keys
		var waiters []*peer
		for i := range 3 {
			waiters = append(waiters, dial().block(fmt.Sprintf("blmove jobs working%d left right 0", i)))
		}
		dial().block("rpush jobs 0 1 2")
		return string(waiters[1].read().Text) == "2"
	})
}
