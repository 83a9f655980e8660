package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func (w *world) stall(d time.Duration) {
	w.awayUntil = [shards]time.Duration(slices.Repeat([]time.Duration{w.Mono() + d}, shards))
}

func (w *world) dialAs(library string) *socket {
	s := w.dial()
	if library != "" {
		s.ask("client setinfo lib-name " + library)
	}
	return s
}

func TestAWorkersWritesOutlastAStallAndApplyOnce(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			s := w.dialAs("redis-py")
			s.ask("rpush rq:queue one two")
			w.losesSteps = true
			for _, step := range [][]string{
				{"*[$rq:queue $one]", "blpop rq:queue 0"},
				{"*[1 1 1]", "multi", "incr a", "incr b", "incr c", "exec"},
				{"+OK", "watch absent"},
				{"*[2]", "multi", "incr a", "exec"},
				{"3", "incr a"},
				{"*[$two]", "lrange rq:queue 0 -1"},
			} {
				if w.stall(10 * time.Second); s.ask(step[1:]...) != step[0] {
					t.Fatalf("seed %d: %q got %s", seed, step[1:], s.replies)
				}
			}
			w.finish()
		})
	}
}

func TestEachLibrarysPipelineOutlastsAStallAndAppliesOnceInOrder(t *testing.T) {
	large := strings.Repeat("v", 2<<20)
	for name, c := range map[string]struct {
		driver, want string
		pipeline     []string
	}{
		"RQ":          {"redis-py", "[1 $1 2 1 1 $2 3]", []string{"incr rq:a", "get rq:a", "incr rq:a", "incr b", "incr c", "get rq:a", "incr rq:a"}},
		"a large job": {"redis-py", "[1]", []string{"rpush rq:a " + large}},
		"Celery":      {"redis-py", "[1 1]", []string{"zadd shop:unacked_index 1 tag", "lpush shop:celery task"}},
		"Sidekiq":     {"", "[1 1 1]", []string{"eval return(redis.call('incr',KEYS[1])) 1 schedule", "sadd queues default", "lpush queue:default job"}},
		"BullMQ":      {"ioredis", "[1 2]", slices.Repeat([]string{"eval return(redis.call('incr',KEYS[1]..'x')) 2 bull:q:wait bull:q:stalled"}, 2)},
		"sharded":     {"node-redis", "[0 0]", []string{"spublish socket.io#/# a", "spublish socket.io#/#room# b"}},
		"socket.io":   {"node-redis", "[0 0 0]", []string{"publish socket.io#/# a", "publish socket.io-request#/# b", "publish socket.io#/#room# c"}},
	} {
		for seed := range uint64(8) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				s := w.dialAs(c.driver)
				s.replies, w.losesSteps = nil, true
				w.stall(10 * time.Second)
				s.send(c.pipeline...)
				w.runUntil(time.Minute, func() bool { return len(s.replies) == len(c.pipeline) })
				if got := strings.ReplaceAll(fmt.Sprint(s.replies), `"`, ""); got != c.want {
					t.Errorf("%s, seed %d: it got %s", name, seed, got)
				}
				w.finish()
			})
		}
	}
}

func TestAWorkersTokenTakesNoWritePastALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dialAs("redis-py")
		for _, pop := range [][]string{{"lpop rq:a 2"}, {"multi", "lpop rq:a 2", "exec"}, {"multi", "lpop rq:a 2", "incr a", "incr b", "incr c", "exec"}} {
			for range 2 {
				s.ask("rpush rq:a " + strings.Repeat("v", 3<<20))
			}
			if got := s.ask(pop...); got[0] != '*' || s.ask("llen rq:a") != "0" {
				t.Errorf("%q got %.200s", pop, got)
			}
		}
		w.finish()
	})
}

func TestAWorkerPopsFromAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		s.ask("lpush queue:default job")
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if strings.Contains(string(call.Body), "once") {
				return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Full: true}}
			}
			return apply()
		}
		if got := s.ask("brpop queue:default 2"); got != "*[$queue:default $job]" {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}

// Its close cannot reach the gateway, and it may have gone on through another.
func TestAWorkersWriteIsNotTriedWhileItsClientIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s, other := w.dialAs("redis-py"), w.dial()
		s.cutOffAt, w.refusals = w.Mono()+time.Second, 1
		s.send("incr rq:n")
		w.run(2 * time.Second)
		w.refusals = 0
		if w.run(20 * time.Second); other.ask("exists rq:n") != "0" {
			t.Error("it has landed")
		}
		s.cutOffAt = 0
		if w.run(time.Second); other.ask("exists rq:n") != "0" {
			t.Error("it has landed once the client's kernel answered again, which a closed socket does too")
		}
		w.finish()
	})
}

// Nobody has sounded its client meanwhile, whose close may have been lost.
func TestAWorkersWriteDoesNotLandJustAfterAPauseOfItsGateway(t *testing.T) {
	for i, pause := range []time.Duration{4 * time.Second, 4 * time.Second, 20 * time.Second, 20 * time.Second} {
		read := i%2 == 1
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dialAs("redis-py")
			s.pauseReader(!read)
			w.refusals = 1
			s.send("incr rq:n", "get rq:n", "incr other")
			w.run(100 * ms)
			time.Sleep(pause)
			w.refusals = 0
			s.pauseReader(false)
			if w.run(10 * time.Second); w.dial().ask("exists rq:n other") != "0" {
				t.Errorf("it has landed, and had been read before the pause: %t", read)
			}
			w.finish()
		})
	}
}

// A close that was lost in a pause comes again after at most as long, and if that is lost, after twice that.
func TestAfterAPauseOfItsGatewayAWorkersWriteLandsUnlessItHasClosed(t *testing.T) {
	const pause, never = 10 * time.Second, time.Hour
	for _, c := range []struct {
		pauses  int
		closeIn time.Duration
	}{{1, never}, {3, never}, {1, pause}, {1, 3 * pause}, {3, 4 * pause}} {
		for _, read := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				s := w.dialAs("redis-py")
				s.pauseReader(!read)
				w.refusals, s.replies = 1, nil
				s.send("incr rq:n", "get rq:n", "incr other")
				w.run(100 * ms)
				for range c.pauses {
					time.Sleep(pause)
					w.refusals = 0
					s.pauseReader(false)
					w.run(time.Second / 2)
				}
				w.after(c.closeIn, func() { s.close(); w.look() })
				w.run(3 * time.Minute)
				got, landed := fmt.Sprint(s.replies), w.dial().ask("exists rq:n other")
				if (c.closeIn == never && got != `[1 $"1" 1]`) || (c.closeIn != never && landed != "0") {
					t.Errorf("%+v, read before the pause: %t: it got %s, and %s writes landed", c, read, got, landed)
				}
				w.finish()
			})
		}
	}
}

func TestAWorkersWriteThatIsSentAfterAPauseDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dialAs("redis-py")
		s.pauseReader(true)
		s.send("get rq:n")
		time.Sleep(10 * time.Second)
		s.pauseReader(false)
		w.run(200 * ms)
		if began := w.Mono(); s.ask("incr rq:n") != "1" || w.Mono()-began > 200*ms {
			t.Errorf("it got %s after %v", s.replies, w.Mono()-began)
		}
		w.finish()
	})
}

func TestAStoppingGatewayGivesAWorkerItsRepliesAndThenACloseButNoError(t *testing.T) {
	for _, waiting := range [][]string{{"incr rq:n"}, {"get rq:n"}, {"watch rq:n"}, {"incr rq:n", "ping", "incr a", "incr b"}} {
		for seed := range uint64(4) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				s := w.dialAs("redis-py")
				w.stall(time.Minute)
				s.replies = nil
				s.send(append([]string{"ping"}, waiting...)...)
				w.run(time.Second)
				w.shared.Stop()
				s.turn(s.conn.Stop)
				if w.run(DrainLimit); len(s.replies) != 1 || !s.done {
					t.Errorf("%q got %s, and was closed: %t", waiting, s.replies, s.done)
				}
				w.finish()
			})
		}
	}
}

// longDoubt has a worker send a write whose tries end as UNKNOWN, without effect, for longer than a token lives.
func longDoubt(t *testing.T, write string, check func(*socket)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
			if w.Mono() < workerTokenLife+time.Minute {
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
			}
			return apply()
		}
		s := w.dialAs("redis-py")
		s.replies = nil
		s.send(write)
		w.run(workerTokenLife + 2*time.Minute)
		check(s)
		w.finish()
	})
}

func TestCelerysWorkerGetsACloseForAWriteThatStaysInDoubt(t *testing.T) {
	longDoubt(t, "zadd unacked_index 1 tag", func(s *socket) {
		if len(s.replies) > 0 || !s.done {
			t.Errorf("it got %s, and was closed: %t", s.replies, s.done)
		}
	})
}

func TestOpenBugAWorkersWriteInDoubtDoesNotOutlastALongStall(t *testing.T) {
	var got string
	if longDoubt(t, "incr rq:n", func(s *socket) { got = fmt.Sprint(s.replies) }); strings.Contains(got, "UNKNOWN") {
		t.Skipf("it got %s", got)
	}
	t.Errorf("it got %s: if that is right, make this a plain test", got)
}

func TestAWorkersTokenFailsNothingWithinAPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dialAs("redis-py")
		for range 2 {
			s.ask("rpush rq:a " + strings.Repeat("v", 3<<20))
		}
		s.ask("incr {rq:a}n", "lpop rq:a 2", "incr {rq:a}n", "multi", "incr b", "evalsha "+strings.Repeat("0", 40)+" 1 rq:a", "exec", "incr {rq:a}n")
		for i, reply := range s.replies {
			if err := reply.Err(); err != nil {
				t.Errorf("command %d got %v", i, err)
			}
		}
		w.finish()
	})
}

func TestAWorkersReplyThatOutgrowsItsTokenKeepsItsPlace(t *testing.T) {
	for _, pop := range []string{"lpop rq:a 3", "eval return(redis.call('lpop',KEYS[1],3)) 1 rq:a", "eval return(redis.call('lpop',KEYS[1],3)) 4 rq:a a b c", "eval return(redis.call('lpop','rq:a',3)) 1 b"} {
		for _, rest := range [][]string{nil, {"incr a", "incr b", "incr c", "incr d", "incr e", "incr f"}} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				s := w.dialAs("redis-py")
				for range 2 {
					s.ask("rpush rq:a " + strings.Repeat("v", 3<<20))
				}
				s.ask(append([]string{"incr {rq:a}n", pop, "rpush rq:a later"}, rest...)...)
				if popped := s.replies[1]; len(popped.Items) != 2 || s.ask("lrange rq:a 0 -1") != "*[$later]" {
					t.Errorf("%q before %q took %d values, with error %v", pop, rest, len(popped.Items), popped.Err())
				}
				w.finish()
			})
		}
	}
}

func TestOtherClientsWritesKeepTheirHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		for _, c := range [][3]string{{"redis-py", "web", "cart"}, {"go-redis", "worker", "rq:n"}, {"redis-py", "impatient", "rq:n"}, {"node-redis", "web", "cart"}} {
			s := w.dialAs(c[0])
			s.ask("publish socket.io#/# event")
			s.ask("client setname " + c[1])
			if w.stall(10 * time.Second); s.ask("incr " + c[2])[0] != '-' {
				t.Errorf("%q has waited", c)
			}
		}
		w.finish()
	})
}

// Its first try lands unseen, and all later ones are refused.
func TestAWorkersWriteThatMayHaveAppliedEndsAsUnknownWhileItsTokenHolds(t *testing.T) {
	for _, followed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, tries := newWorld(t, 1, Options{}), 0
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if !call.Write {
					return apply()
				} else if tries++; tries > 1 {
					return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}
				}
				apply()
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
			}
			s := w.dialAs("redis-py")
			if s.replies = nil; followed {
				w.after(time.Second, func() { s.send("get other") })
			}
			s.send("incr rq:n")
			if w.run(workerTokenLife * 2 / 3); tries < 2 || !strings.HasPrefix(fmt.Sprint(s.replies), `[-"UNKNOWN`) {
				t.Errorf("after %d tries it got %s", tries, s.replies)
			}
			w.finish()
		})
	}
}

func TestABlockedClientThatHasClosedGetsNoError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		w.stall(5 * time.Second)
		s.send("bzpopmin marker 0.2")
		w.run(1200 * ms)
		s.turn(s.conn.EndInput)
		if w.run(5 * time.Second); len(s.replies) > 0 || !s.done {
			t.Errorf("it got %s, and was closed: %t", s.replies, s.done)
		}
		w.finish()
	})
}

func TestAWorkersTokenAbortsNoTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		if got := w.dialAs("redis-py").ask("multi", "incr rq:n", "evalsha "+strings.Repeat("0", 40)+" 1 rq:n", "exec"); !strings.HasPrefix(got, "*[1 -NOSCRIPT") {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}

// The first try runs both, but its reply is lost. At the second, the DEL has made room.
func TestAWorkersWriteThatMetALimitDoesNotLandBehindTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, lost := newWorld(t, 1, Options{}), false
		s := w.dialAs("redis-py")
		for range 40 {
			s.ask("rpush rq:log" + strings.Repeat(" x", command.MaxMembers/40))
		}
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if result := apply(); lost || !call.Write {
				return result
			}
			lost = true
			return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
		}
		s.ask("rpush rq:log earlier", "del rq:log")
		if replies, left := fmt.Sprint(s.replies), s.ask("lrange rq:log 0 1"); !strings.Contains(replies, "exceed") || left != "*[]" {
			t.Errorf("it got %s, and the key holds %s", replies, left)
		}
		w.finish()
	})
}

func TestABacklogBehindAWorkersWaitingWriteWedgesNothing(t *testing.T) {
	const events = 8000
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dialAs("redis-py")
		w.refusals, s.replies = 1, nil
		s.send("incr rq:n")
		w.runUntil(time.Second, func() bool { return s.conn.pipe.vigil != nil })
		s.send(slices.Repeat([]string{"set rq:n " + strings.Repeat("v", 1000)}, events)...)
		w.look()
		w.run(10 * time.Second)
		w.refusals = 0
		other := w.dial()
		other.send("strlen rq:n")
		if !w.runUntil(time.Minute, func() bool { return len(s.replies) > events && len(other.replies) > 0 }) || strings.Contains(fmt.Sprint(s.replies), "-") {
			t.Fatalf("it got %d replies, which begin %.100s, and another client got %s", len(s.replies), fmt.Sprint(s.replies), other.replies)
		}
		w.finish()
	})
}

// To wait for a lost close would outlast its job's lock.
func TestBullMQsWorkerGoesOnAtOnceAfterAPauseOfItsGateway(t *testing.T) {
	for _, read := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dialAs("ioredis")
			s.pauseReader(!read)
			w.refusals, s.replies = 1, nil
			s.send("eval return(redis.call('incr',KEYS[1])) 2 {q}:n {q}:stalled")
			w.run(100 * ms)
			time.Sleep(11 * time.Second)
			w.refusals = 0
			s.pauseReader(false)
			if w.run(2 * time.Second); fmt.Sprint(s.replies) != "[1]" {
				t.Errorf("it got %s, and had been read before the pause: %t", s.replies, read)
			}
			w.finish()
		})
	}
}

// With a token all its keys would be brought to one shard.
func TestAWorkersHeavyTransactionAcrossTagsRunsWhereItsKeysAre(t *testing.T) {
	var many []string
	for i := range 2000 {
		many = append(many, fmt.Sprintf("hset cart%d f v", i))
	}
	for _, c := range []struct {
		commands []string
		insured  bool
	}{
		{many, false},
		{[]string{"smembers a", "smembers b", "expire c 9"}, false},
		{[]string{"copy {a}1 {a}2", "sunionstore {b}1 {b}2"}, false},
		{append(slices.Repeat([]string{"lrem a 1 job"}, 20), "incr b"), false},
		{[]string{"smembers a", "expire a 9"}, true},
		{append(many[:100:100], "lrem queue 1 job"), true},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, insured := newWorld(t, 1, Options{}), false
			s := w.dialAs("redis-py")
			s.ask("exists rq:queue")
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				insured = insured || strings.Contains(string(call.Body), command.HiddenPrefix)
				return apply()
			}
			s.ask(slices.Concat([]string{"multi"}, c.commands, []string{"exec"})...)
			if got := s.replies[len(s.replies)-1]; len(got.Items) != len(c.commands) || insured != c.insured {
				t.Errorf("%.40q got %d replies, and had a token: %t", c.commands[:2], len(got.Items), insured)
			}
			w.finish()
		})
	}
}

func TestOpenBugAWorkersPipelineTakesARoundForEachWriteBehindARead(t *testing.T) {
	const pairs = 100
	var calls int
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.dialAs("redis-py").ask(slices.Repeat([]string{"incr rq:n", "get rq:n"}, pairs)...)
		calls = w.submitted
		w.finish()
	})
	if calls >= pairs {
		t.Skipf("it took %d calls", calls)
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
