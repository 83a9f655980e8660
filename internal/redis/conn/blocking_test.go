package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The driver's look spares a close that is just behind its input, so the connection is not told of it.
func TestAClientThatHasClosedTakesNoJob(t *testing.T) {
	for _, take := range []string{"blpop jobs 0", "lpop jobs", "multi;lpop jobs;exec"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s, other := w.dial(), w.dial()
			other.ask("rpush jobs job")
			s.spared, w.prompt = true, true
			s.send(strings.Split(take, ";")...)
			s.close()
			w.run(time.Second)
			if other.ask("llen jobs") != "1" {
				t.Errorf("%q took the job", take)
			}
			w.finish()
		})
	}
}

// A job comes between two waiters, and the shard then runs all three commands at once.
func TestTheFirstWaiterGetsAJobThatComesDuringAStall(t *testing.T) {
	for _, stall := range []time.Duration{600 * ms, 10 * time.Second} {
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				w.prompt = true // as calls to one leader keep their order
				first, pusher, second := w.dial(), w.dialAs("patient"), w.dial()
				w.stall(stall)
				w.after(stall-100*ms, func() { first.cutOffAt = w.Mono() - 600*ms }) // a kernel is heard only once a second
				w.after(stall+1200*ms, func() { first.cutOffAt = 0 })
				first.send("blpop jobs 0")
				w.run(150 * ms)
				pusher.send("rpush jobs one")
				w.run(150 * ms)
				second.send("blpop jobs 0")
				w.run(stall + 5*time.Second)
				if len(first.replies) != 1 || len(second.replies) != 0 {
					t.Fatalf("seed %d, stall of %v: the first got %s, and the second %s", seed, stall, first.replies, second.replies)
				}
				pusher.ask("rpush jobs two")
				w.run(time.Second)
				if !strings.Contains(fmt.Sprint(second.replies), "two") {
					t.Errorf("seed %d, stall of %v: the second then got %s", seed, stall, second.replies)
				}
				w.finish()
			})
		}
	}
}
