package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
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

// anotherGateway returns a connection to a second gateway of the same shards.
func (w *world) anotherGateway() *socket {
	first := w.shared
	defer func() { w.shared = first }()
	options := first.Options
	options.Session++
	w.shared = New(w, options)
	return w.dial()
}

func TestAnOrphanYieldsToLaterWritesOfItsJobThroughAnotherGateway(t *testing.T) {
	const scheduled, queued = "zrange schedule 0 -1 withscores", "lrange queue:a 0 -1"
	for _, c := range []struct{ orphan, later, read, want string }{
		{"zadd schedule 1 job", "zadd schedule 2 job", scheduled, "*[$job $2 $old $9]"},
		{"zadd schedule 1 old", "zadd schedule 9 old", scheduled, "*[$old $9]"},
		{"zadd schedule 1 old", "zincrby schedule 1 old", scheduled, "*[$old $10]"},
		{"zadd schedule 1 job", "zrem schedule job", scheduled, "*[$old $9]"},
		{"zadd schedule 1 old", "zpopmin schedule", scheduled, "*[]"},
		{"zadd schedule 1 job", "del schedule", scheduled, "*[]"},
		{"zadd schedule 1 job", "del a b c schedule", scheduled, "*[]"},
		{"zadd schedule 1 job", "rename schedule elsewhere", scheduled, "*[]"},
		{"zadd schedule 1 old", "multi;zrem schedule old;set a 1;set b 1;set c 1;exec", scheduled, "*[]"},
		{"zadd schedule 1 job", "flushdb", scheduled, "*[]"},
		{"rpush queue:a job", "rpush queue:a job", queued, "*[$old $job]"},
		{"rpush queue:a job", "rpush queue:a job;lpop queue:a 2", queued, "*[]"},
		{"rpush queue:a job", "lrem queue:a 0 job", queued, "*[$old]"},
		{"sadd queues a", "srem queues a", "smembers queues", "*[]"},
		{"zadd schedule 1 old", "zremrangebyscore schedule 9 9", scheduled, "*[]"},
		{"zadd schedule 1 old", "multi;zremrangebyrank schedule 0 0;set a 1;set b 1;set c 1;exec", scheduled, "*[]"},
		{"rpush queue:a one job", "lrem queue:a 0 job", queued, "*[$old]"},
		// Other jobs cost it nothing.
		{"zadd schedule 1 job", "multi;zremrangebyscore schedule 9 9;set a 1;set b 1;set c 1;exec", scheduled, "*[$job $1]"},
		{"zadd schedule 1 job", "zpopmin schedule", scheduled, "*[$job $1]"},
		{"rpush queue:a job", "lrem queue:a 0 old", queued, "*[$job]"},
		{"zadd schedule 1 job", "zadd schedule 2 next;zrem schedule old", scheduled, "*[$job $1 $next $2]"},
		{"zadd schedule 1 job", "multi;zrem schedule old;set a 1;set b 1;set c 1;exec", scheduled, "*[$job $1]"},
		{"rpush queue:a job", "rpush queue:a next;lpop queue:a", queued, "*[$next $job]"},
		{"lpush queue:a old", "rpop queue:a", queued, "*[$old]"},
		{"sadd queues a", "sadd queues b;srem queues b", "smembers queues", "*[$a]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{AllowFlush: true})
			w.dial().ask("zadd schedule 9 old", "rpush queue:a old")
			lift := w.shared.fences.holdWrites(cluster.Hash([]byte(strings.Fields(c.orphan)[1])))
			w.run(writeHold + time.Second)
			s := w.dial()
			s.send(c.orphan)
			w.run(3 * time.Second)
			s.close()
			other := w.anotherGateway()
			other.ask(strings.Split(c.later, ";")...)
			w.run(30 * time.Second)
			lift()
			w.run(5 * time.Second)
			if got := other.ask(c.read); got != c.want {
				t.Errorf("%q, and later %q, have left %s", c.orphan, c.later, got)
			}
			w.finish()
		})
	}
}

func TestAPushThatIsResentThroughAnotherGatewayInAStallIsQueuedOnce(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			w.stall(4500 * ms)
			lift := w.shared.fences.holdWrites(cluster.Hash([]byte("queue:a"))) // so that no attempt of its own lands
			s := w.dial()
			s.send("lpush queue:a job")
			w.run(3 * time.Second)
			s.close()
			lift()
			other := w.anotherGateway()
			other.ask("lpush queue:a job")
			w.run(5 * time.Second)
			if jobs := other.ask("llen queue:a"); jobs != "1" {
				t.Errorf("seed %d: the job is queued %s times", seed, jobs)
			}
			w.finish()
		})
	}
}

func TestNoWriteOutlivesItsClientWhileWritesLeaveNoTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.setFormat(cluster.Format8)
		w.refusals = 1
		w.leaveTwice([]string{"zadd schedule 1 job"})
		w.refusals = 0
		w.run(10 * time.Second)
		if w.dial().ask("dbsize") != "0" {
			t.Error("it has landed")
		}
		w.finish()
	})
}

// refuseWrites has the shards refuse the writes that mention a word.
func (w *world) refuseWrites(word string, refusal router.Error) {
	refusal.Outcome, refusal.Blame = router.ErrNotApplied, router.OnShard
	w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if call.Write && strings.Contains(string(call.Body), word) {
			return router.Result{Err: &refusal}
		}
		return apply()
	}
}

func TestAnOrphanKeepsNoCommandFromAShardThatWouldServeIt(t *testing.T) {
	for _, c := range []struct {
		refused       string
		refusal       router.Error
		command, want string
	}{
		{"push", router.Error{Full: true}, "rpop queue:a", "$old"},
		{"", router.Error{Parked: true}, "llen queue:a", "1"},
		{"", router.Error{Parked: true}, "dbsize", "1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.dial().ask("lpush queue:a old")
			w.refuseWrites(c.refused, c.refusal)
			w.leaveTwice([]string{"lpush queue:a one", "lpush queue:a two"})
			began := w.Mono()
			if got := w.dial().ask(c.command); got != c.want || w.Mono()-began > time.Second {
				t.Errorf("%q got %s after %v", c.command, got, w.Mono()-began)
			}
			w.Intercept = nil
			w.run(5 * time.Second)
			if jobs := w.dial().ask("lrange queue:a 0 -1"); strings.Contains(jobs, "one") {
				t.Errorf("an orphan has landed after %q: %s", c.command, jobs)
			}
			w.finish()
		})
	}
}

func TestAnOrphanOutlastsAParkedShardThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.refuseWrites("", router.Error{Parked: true})
		w.leaveTwice([]string{"lpush queue:a job"})
		w.run(10 * time.Second)
		w.Intercept = nil
		w.run(5 * time.Second)
		if jobs := w.dial().ask("llen queue:a"); jobs != "1" {
			t.Errorf("there are %s jobs", jobs)
		}
		w.finish()
	})
}

func TestAnImpatientCommandDoesNotOutwaitAnOrphan(t *testing.T) {
	for _, commands := range []string{"llen queue:a", "dbsize", "del queue:a;del queue:a"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.stall(50 * time.Second)
			w.leaveTwice([]string{"lpush queue:a job"})
			began := w.Mono()
			if got := w.dialAs("impatient").ask(strings.Split(commands, ";")...); !strings.HasPrefix(got, "-NOTAPPLIED") || w.Mono()-began > 5*time.Second {
				t.Errorf("%q got %s after %v", commands, got, w.Mono()-began)
			}
			w.finish()
		})
	}
}

func TestACrowdOfOrphansLandsRightAfterItsStall(t *testing.T) {
	for _, c := range []struct{ clients, writes int }{{600, 1}, {5, 1000}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.refusals, w.prompt = 1, true
			for client := range c.clients {
				var commands []string
				for i := range c.writes {
					commands = append(commands, fmt.Sprintf("zadd retry 1 %d:%d", client, i))
				}
				s := w.dial()
				s.send(commands...)
				w.after(3*time.Second, s.close)
			}
			w.run(4 * time.Second)
			w.refusals = 0
			began := w.Mono()
			if jobs := w.dial().ask("zcard retry"); jobs != fmt.Sprint(c.clients*c.writes) || w.Mono()-began > time.Second {
				t.Errorf("%+v: there are %s jobs after %v", c, jobs, w.Mono()-began)
			}
			w.finish()
		})
	}
}

func TestOrphansDoNotYieldToTheirOwnGatewaysWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.dial().ask("rpush queue:a tick")
		w.refusals = 1
		s := w.dial()
		s.send("rpush queue:a tick", "rpush queue:a tick", "zadd retry 1 job", "zadd retry 2 job")
		w.run(3 * time.Second)
		s.close()
		w.run(time.Second)
		w.refusals = 0
		if got := w.dial().ask("multi", "llen queue:a", "zscore retry job", "exec"); got != "*[3 $2]" {
			t.Errorf("the queue's length and the score are %s", got)
		}
		w.finish()
	})
}

func TestTheResendOfAnOrphanThatSetsAScoreRuns(t *testing.T) {
	for sent, want := range map[string]string{"zadd retry 1 job": "0", "zadd retry incr 1 job": "-UNKNOWN"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.stall(4 * time.Second)
			s := w.dial()
			s.send(sent)
			w.run(3 * time.Second)
			s.close()
			if got := w.dial().ask(sent); !strings.HasPrefix(got, want) {
				t.Errorf("the resend of %q got %s", sent, got)
			}
			w.finish()
		})
	}
}
