package conn

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// leaveTwice sends some commands into a stall as Sidekiq 8 does: it gives them 3 s, and tries once more.
func (w *world) leaveTwice(commands []string) {
	for range 2 {
		s := w.dial()
		s.send(commands...)
		w.run(3 * time.Second)
		s.close()
	}
}

func TestAJobThatIsPutBackInAStallIsKeptOnceThoughItsClientHasLeft(t *testing.T) {
	for sent, count := range map[string]string{
		"zadd retry 1 job":                "zcard retry",
		"sadd queues a;lpush queue:a job": "llen queue:a",
	} {
		for seed := range uint64(10) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				w.losesSteps = true
				w.stall(10 * time.Second)
				w.leaveTwice(strings.Split(sent, ";"))
				if jobs := w.dial().ask(count); jobs != "1" {
					t.Errorf("%q, seed %d: there are %s jobs", sent, seed, jobs)
				}
				w.finish()
			})
		}
	}
}

func TestOrphansLandBeforeLaterCommands(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			w.stall(20 * time.Second)
			w.leaveTwice([]string{"rpush queue:a 1"})
			w.leaveTwice([]string{"rpush queue:a 2"})
			if got := w.dial().ask("rpush queue:a 3", "lrange queue:a 0 -1"); got != "*[$1 $2 $3]" {
				t.Errorf("seed %d: the queue is %s", seed, got)
			}
			w.finish()
		})
	}
}

func TestAnOrphanWhoseShardIsDownHoldsUpNoOtherTag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		shardOf := func(key string) cluster.ShardID { return w.Map().ShardOf(cluster.Hash([]byte(key))) }
		queue := "queue:a"
		for shardOf(queue) == shardOf("queues") {
			queue += "a"
		}
		w.stall(4 * time.Second)
		w.awayUntil[shardOf(queue)] = w.Mono() + 50*time.Second
		w.leaveTwice([]string{"sadd queues a", "lpush " + queue + " job", "sadd queues b"})
		began := w.Mono()
		if got := w.dial().ask("scard queues"); got != "2" || w.Mono()-began > time.Second {
			t.Errorf("it got %s after %v", got, w.Mono()-began)
		}
		w.finish()
	})
}

func TestNoOtherWriteOutlivesItsClient(t *testing.T) {
	for _, c := range []struct {
		sent    string
		refused time.Duration
	}{
		{"rpush rq:a job", 10 * time.Second},
		{"rpush queue:a job;set retry 1", 10 * time.Second},
		{"multi;del queue:a;rpush queue:a job;exec", 10 * time.Second},
		{"rpush queue:a job", 2 * doubtfulFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.refusals = 1
			w.leaveTwice(strings.Split(c.sent, ";"))
			w.run(c.refused)
			w.refusals = 0
			w.run(10 * time.Second)
			if w.dial().ask("dbsize") != "0" {
				t.Errorf("%+v has landed", c)
			}
			w.finish()
		})
	}
}

func TestAPauseOfTheGatewayDoesNotLengthenAnOrphansLife(t *testing.T) {
	for _, closeIsSeen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.refusals = 1
			s := w.dial()
			s.send("zadd schedule 100 order")
			w.run(time.Second)
			s.close()
			if closeIsSeen {
				w.run(time.Second)
			}
			time.Sleep(doubtfulFor + 10*time.Second)
			w.refusals = 0
			w.run(10 * time.Second)
			if w.dial().ask("dbsize") != "0" {
				t.Errorf("it has landed, and the close was seen before the pause: %t", closeIsSeen)
			}
			w.finish()
		})
	}
}
