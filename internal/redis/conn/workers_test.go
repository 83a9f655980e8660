package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

func (w *world) stall(d time.Duration) {
	w.awayUntil = [shards]time.Duration(slices.Repeat([]time.Duration{w.Mono() + d}, shards))
}

func (w *world) dialAs(name string) *socket {
	s := w.dial()
	if name != "" {
		s.ask("client setname " + name)
	}
	return s
}

func TestAWorkersWritesOutlastAStallAndApplyOnce(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			s := w.dialAs("patient")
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
		name, want string
		pipeline   []string
	}{
		"RQ":          {"patient", "[1 $1 2 1 1 $2 3]", []string{"incr rq:a", "get rq:a", "incr rq:a", "incr b", "incr c", "get rq:a", "incr rq:a"}},
		"a large job": {"", "[1]", []string{"rpush rq:a " + large}},
		"Celery":      {"", "[1 1]", []string{"zadd unacked_index 1 tag", "lpush celery task"}},
		"Sidekiq":     {"patient", "[1 1 1]", []string{"eval return(redis.call('incr',KEYS[1])) 1 schedule", "sadd queues default", "lpush queue:default job"}},
		"BullMQ":      {"", "[1 2]", slices.Repeat([]string{"eval return(redis.call('incr',KEYS[1]..'x')) 2 bull:q:wait bull:q:stalled"}, 2)},
		"sharded":     {"", "[0 0]", []string{"spublish socket.io#/# a", "spublish socket.io#/#room# b"}},
		"socket.io":   {"", "[0 0 0]", []string{"publish socket.io#/# a", "publish socket.io-request#/# b", "publish socket.io#/#room# c"}},
	} {
		for seed := range uint64(8) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				s := w.dialAs(c.name)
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
		s := w.dialAs("patient")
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
		s := w.dialAs("patient")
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
		s, other := w.dialAs("patient"), w.dial()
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

// A close that was lost in the cut comes again within three times its length.
func TestAWorkerThatWasCutOffGetsItsReplyUnlessItHasClosed(t *testing.T) {
	const cut = 10 * time.Second
	for _, closes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			s.cutOffAt, w.refusals = w.Mono()+time.Second, 1
			s.send("incr rq:n", "incr plain")
			w.run(time.Second + cut)
			s.cutOffAt, w.refusals = 0, 0
			if closes {
				w.after(3*cut-time.Second, func() { s.close(); w.look() })
			}
			w.run(time.Minute)
			landed := w.dial().ask("exists rq:n plain")
			if (closes && landed != "0") || (!closes && (landed != "1" || len(s.replies) != 2 || s.replies[0].Int != 1)) {
				t.Errorf("it has closed: %t. It got %s, and %s writes landed", closes, s.replies, landed)
			}
			w.finish()
		})
	}
}

// Nobody has sounded its client meanwhile, whose close may have been lost.
func TestAWorkersWriteDoesNotLandJustAfterAPauseOfItsGateway(t *testing.T) {
	for i, pause := range []time.Duration{4 * time.Second, 4 * time.Second, 20 * time.Second, 20 * time.Second} {
		read := i%2 == 1
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dialAs("patient")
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

// Its client gives up in the pause, and the close is lost.
func TestAWriteThatWasReadJustBeforeAPauseDoesNotLandAfterIt(t *testing.T) {
	const pause = 20 * time.Second
	for _, c := range []struct {
		key               string
		afterRead, inTurn time.Duration
	}{{"rq:n", pause, 0}, {"rq:n", 0, pause}, {"cart", pause, 0}, {"cart", 0, pause}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			s.ask("ping")
			s.stopsAfterRead, s.stopsInTurn = c.afterRead, c.inTurn
			s.send("incr " + c.key)
			w.run(pause + 10*time.Second)
			s.stopsAfterRead, s.stopsInTurn = 0, 0
			if w.dial().ask("exists "+c.key) != "0" || (c.key == "cart" && !strings.Contains(fmt.Sprint(s.replies), notApplied)) {
				t.Errorf("%+v: it has landed, or got %s", c, s.replies)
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
				s := w.dialAs("patient")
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
		s := w.dialAs("patient")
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
				s := w.dialAs("patient")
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

func TestAWorkersTokenFailsNothingWithinAPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dialAs("patient")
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
				s := w.dialAs("patient")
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

// Its first try lands unseen, and all later ones are refused. Nodes of release 0.9 forget a token when it expires.
func TestAWorkersWriteThatMayHaveAppliedEndsAsUnknownWhileItsTokenHolds(t *testing.T) {
	for _, followed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, tries := newWorld(t, 1, Options{}), 0
			w.setFormat(cluster.Format7)
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if !call.Write {
					return apply()
				} else if tries++; tries > 1 {
					return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}
				}
				apply()
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
			}
			s := w.dialAs("patient")
			if s.replies = nil; followed {
				w.after(time.Second, func() { s.send("get other") })
			}
			s.send("incr rq:n")
			if w.run(command.HiddenTokenLife * 2 / 3); tries < 2 || !strings.HasPrefix(fmt.Sprint(s.replies), `[-"UNKNOWN`) {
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
		if got := w.dialAs("patient").ask("multi", "incr rq:n", "evalsha "+strings.Repeat("0", 40)+" 1 rq:n", "exec"); !strings.HasPrefix(got, "*[1 -NOSCRIPT") {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}

// The first try runs both, but its reply is lost. At the second, the DEL has made room.
func TestAWorkersWriteThatMetALimitDoesNotLandBehindTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dialAs("patient")
		for range 40 {
			s.ask("rpush rq:log" + strings.Repeat(" x", command.MaxMembers/40))
		}
		w.loseFirstReply()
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
		s := w.dialAs("patient")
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
			s := w.dial()
			s.pauseReader(!read)
			w.refusals, s.replies = 1, nil
			s.send("eval return(redis.call('incr',KEYS[1])) 2 bull:{q}:n bull:{q}:stalled")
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
			s := w.dialAs("patient")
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

func TestAPipelineThatAlternatesTakesFewCalls(t *testing.T) {
	const pairs = 100
	for _, pair := range [][]string{{"incr rq:n", "get rq:n"}, {"get rq:a", "incr rq:b"}, {"incr rq:n", "get cart"}, {"incr rq:n", "incr cart"}, {"incr cart", "get cart"}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			s.ask("incr rq:earlier")
			if s.ask(slices.Repeat(pair, pairs)...); w.submitted > pairs/5 {
				t.Errorf("%q took %d calls", pair, w.submitted)
			}
			w.finish()
		})
	}
}

// The first try runs them all, but its reply is lost.
func TestARepeatedReadSeesNoWriteBehindIt(t *testing.T) {
	for _, format := range []cluster.Format{cluster.Format7, cluster.Format8} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.setFormat(format)
			w.loseFirstReply()
			s := w.dial()
			s.ask("incr rq:n", "get rq:n", "incr rq:n", "get rq:n", "incr rq:n")
			if got := fmt.Sprint(s.replies); got != `[1 $"1" 2 $"2" 3]` {
				t.Errorf("at format %d it got %s", format, got)
			}
			w.finish()
		})
	}
}

func TestAShutShardServesTheReadsBetweenPatientWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		pact := ingest.Pact{Job: 1, Runner: 1, Stage: ingest.Following}
		w.Cluster.Submit(router.Call{Tag: cluster.Hash([]byte("rq:n")), Write: true, Operator: true, Body: command.Body(pact.Enter()), Done: func(router.Result) {}})
		s := w.dial()
		s.ask("readonly", "incr rq:n", "exists rq:n", "incr rq:n")
		if got := fmt.Sprintf("%.10s", s.replies[1:]); got != `[-"READONLY 0 -"READONLY]` {
			t.Errorf("got %s", got)
		}
		w.finish()
	})
}

func (w *world) loseFirstReply() {
	lost := false
	w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if result := apply(); lost || !call.Write {
			return result
		}
		lost = true
		return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
	}
}

// Its transaction can have no token. The first try is refused, and the second applies just as the client ends its input.
func TestAWriteWhoseSecondTryIsCutGetsThatTrysOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, tries := newWorld(t, 1, Options{}), 0
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if !call.Write {
				return apply()
			} else if tries++; tries == 1 {
				return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}
			}
			apply()
			time.Sleep(time.Second)
			return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
		}
		s := w.dial()
		s.send("multi", "once mine incr rq:n", "exec")
		w.run(time.Second / 2)
		s.turn(s.conn.HangUp)
		if w.run(3 * time.Second); !strings.HasPrefix(s.replies[2].String(), `-"UNKNOWN`) || w.dial().ask("get rq:n") != "$1" {
			t.Errorf("after %d tries it got %s", tries, s.replies)
		}
		w.finish()
	})
}
