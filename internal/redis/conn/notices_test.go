package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// twoSlowGateways returns a connection to each. The first one's messages to the second take 20 ms, and every call takes 150.
func (w *world) twoSlowGateways() (first, second *socket) {
	first, second = w.dial(), w.anotherGateway()
	w.shared.AskOthers = func(args command.Args) ([][]byte, error) {
		w.after(20*ms, func() { second.conn.pipe.shared.AnswerOther(args) })
		return nil, nil
	}
	w.prompt, w.way = true, 150*ms
	return first, second
}

func longPipeline() (commands []string) {
	for i := range 8000 {
		commands = append(commands, fmt.Sprintf("incr {t}%d", i))
	}
	return commands
}

func TestALongPipelineThatIsResentThroughAnotherGatewayCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		first, second := w.twoSlowGateways()
		first.send(longPipeline()...)
		w.run(3 * time.Second)
		if len(first.replies) == 0 || len(first.replies) == len(longPipeline()) {
			t.Fatalf("its client has had %d replies at its timeout", len(first.replies))
		}
		first.close()
		if got := second.ask(longPipeline()...); !strings.HasPrefix(got, "-UNKNOWN") {
			t.Errorf("the resend got %s", got)
		}
		w.run(time.Second)
		if got := second.ask("get {t}0"); got != "$1" {
			t.Errorf("the first counter is %s", got)
		}
		w.finish()
	})
}

func TestAPipelineLikeASlowOneWhoseClientStillWaitsRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		first, second := w.twoSlowGateways()
		first.send(longPipeline()...)
		w.run(3 * time.Second)
		second.ask(longPipeline()...)
		if got := second.ask("mget {t}0 {t}7999"); got != "*[$2 $2]" {
			t.Errorf("the counters are %s", got)
		}
		began := w.Mono()
		if second.ask(longPipeline()[:100]...); w.Mono()-began > w.way+wordWait/2 {
			t.Errorf("once the slow one has ended, one like it still takes %v", w.Mono()-began)
		}
		w.finish()
	})
}

func TestAnotherCallOfASlowPipelinesScriptIsNoResend(t *testing.T) {
	script := "eval return(redis.call('incr',KEYS[1]))--" + strings.Repeat("x", openingBytes) + " 1 "
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		first, second := w.twoSlowGateways()
		first.send(slices.Repeat([]string{script + "batch"}, 8000)...)
		w.run(3 * time.Second)
		first.close()
		w.run(100 * ms)
		if got := second.ask(script + "own"); got != "1" {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}

func TestAHalfClosedPipelineThatWasServedMayBeSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		first, second := w.twoSlowGateways()
		w.way = 100 * ms
		first.reads = true
		first.send(longPipeline()[:7000]...)
		w.run(2200 * ms)
		first.send(longPipeline()[7000:]...)
		first.close()
		w.runUntil(time.Minute, func() bool { return first.done })
		for _, s := range []*socket{w.dial(), second} {
			if got := s.ask(longPipeline()[:100]...); strings.HasPrefix(got, "-") || len(first.replies) != len(longPipeline()) {
				t.Errorf("after %d replies, the next run got %s", len(first.replies), got)
			}
		}
		w.finish()
	})
}
