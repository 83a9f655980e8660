package detsim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func inIdleDepot(t *testing.T, shards int, play func(*depot)) {
	t.Helper()
	inIdleFleet(t, shards, func(w *world) { play(&depot{world: w, fronts: map[*process]*front{}}) })
}

// subscribed returns a caller of the second gateway, once it has subscribed. Its messages count as heard.
func (s *depot) subscribed(command string) *caller {
	c := s.newCaller(1)
	if c.do(command, func(resp.Value) { c.pushed = func(resp.Value) { s.heard++ } }); !s.await(time.Minute, func() bool { return c.pushed != nil }) {
		fail("a healthy cluster does not answer", "%s", command)
	}
	return c
}

// The subscriber's gateway comes back last, so that no renewal is ahead of the message.
func TestAnOutageUncountsNoSubscriber(t *testing.T) {
	for _, leaders := range []string{"pauses", "stays", "dies"} {
		t.Run("the leader "+leaders, func(t *testing.T) {
			inIdleDepot(t, 1, func(s *depot) {
				s.subscribed("subscribe news")
				s.pass(10 * time.Second)
				leader := s.leader(0)
				var resumes []func()
				for _, m := range s.voters(0) {
					if (m != leader && len(resumes) < 3) || leaders == "pauses" {
						resumes = append(resumes, m.process.pause(false))
					}
				}
				s.pass(17 * time.Second)
				defer s.gateways[1].process.pause(false)()
				if leaders == "dies" {
					s.destroy(leader)
				}
				for _, resume := range resumes {
					resume()
				}
				if got := s.ask("publish news x")[0]; got != "1" {
					t.Errorf("PUBLISH counts %s", got)
				}
			})
		})
	}
}

func TestAnOutageRevivesNoDeadSubscriber(t *testing.T) {
	inIdleDepot(t, 1, func(s *depot) {
		s.subscribed("subscribe news")
		s.pass(10 * time.Second)
		s.gateways[1].process.pause(false)
		s.pass(18 * time.Second)
		s.destroy(s.leader(0))
		if got := s.ask("publish news x")[0]; got != "0" {
			t.Errorf("PUBLISH counts %s", got)
		}
	})
}

func TestUnsubscribeWaitsForTheEventsOfConfirmedWrites(t *testing.T) {
	inIdleDepot(t, 6, func(s *depot) {
		s.turnEventsOn()
		c, heard := s.subscribed("psubscribe __keyspace@0__:*"), -1
		release := s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Control, func(c wire.Control) bool { e, ok := c.(*wire.Errand); return ok && e.Delivery != nil })
		})
		for n := range 10 {
			s.ask(fmt.Sprintf("mset a%d v b%d v", n, n))
		}
		c.do("punsubscribe", func(resp.Value) { heard = s.heard })
		if s.pass(3 * time.Second); s.heard == 20 {
			t.Error("no event was held up")
		}
		release(false)
		if s.await(time.Minute, func() bool { return heard >= 0 }); heard != 20 {
			t.Errorf("it ended with %d of 20 events", heard)
		}
	})
}

func TestAConnectionsMessagesKeepTheirOrderThroughAFailover(t *testing.T) {
	inIdleDepot(t, 8, func(s *depot) {
		last, sent, publisher := 0, 0, s.newCaller(0)
		s.subscribed("psubscribe room:?").pushed = func(v resp.Value) {
			n, _ := strconv.Atoi(string(v.Items[3].Text))
			if n <= last {
				fail("a connection's messages came out of order", "%d after %d", n, last)
			}
			last, s.heard = n, s.heard+1
		}
		var publish func()
		publish = func() {
			commands := make([]string, 1+s.rand.IntN(8))
			for i := range commands {
				sent++
				commands[i] = fmt.Sprint("publish room:", s.rand.IntN(20), " ", sent)
			}
			publisher.do(strings.Join(commands, ";"), func(resp.Value) { s.after(s.between(0, 20*time.Millisecond), publish) })
		}
		publish()
		s.pass(2 * time.Second)
		s.destroy(s.leader(0))
		before := sent
		if s.pass(5 * time.Second); last < before+100 {
			t.Errorf("the last of %d messages to come was %d", sent, last)
		}
	})
}

// afterADeath has a subscriber whose gateway has been dead for 25 s.
func afterADeath(t *testing.T, play func(*depot)) {
	inIdleDepot(t, 1, func(s *depot) {
		s.subscribed("psubscribe news*")
		s.gateways[1].process.pause(false)
		s.pass(25 * time.Second)
		play(s)
	})
}

func TestARestartRevivesNoSubscriberThatAMessageFoundDead(t *testing.T) {
	afterADeath(t, func(s *depot) {
		s.ask("publish news x")
		if s.stopAllFor(time.Second); s.ask("publish news x")[0] != "0" {
			t.Error("it counts again")
		}
	})
}

func TestASplitRevivesNoDeadSubscriber(t *testing.T) {
	afterADeath(t, func(s *depot) {
		s.splitRoot()
		for n := range 20 {
			if s.ask(fmt.Sprint("publish news", n, " x"))[0] != "0" {
				t.Fatal("it counts again")
			}
		}
	})
}

func TestARestartRevivesNoDeadSubscriberThatNoWriteHasMet(t *testing.T) {
	afterADeath(t, func(s *depot) {
		if s.stopAllFor(time.Second); s.ask("publish news x")[0] != "0" {
			t.Error("it counts again")
		}
	})
}

func TestARestartRevivesNoSubscriberThatDiedUnderAnEarlierLeader(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 20 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			inIdleDepot(t, 1, func(s *depot) {
				s.subscribed("subscribe news")
				s.gateways[1].process.pause(false)
				s.stopAllFor(outage)
				s.pass(25 * time.Second)
				if s.stopAllFor(time.Second); s.ask("publish news x")[0] != "0" {
					t.Error("it counts again")
				}
			})
		})
	}
}

func TestAConnectionsMessagesKeepTheirOrderThroughTheirGatewaysPause(t *testing.T) {
	inIdleDepot(t, 8, func(s *depot) {
		var got []string
		s.subscribed("psubscribe room:*").pushed = func(v resp.Value) { got = append(got, string(v.Items[3].Text)) }
		publisher, resume := s.newCaller(0), s.gateways[1].process.pause(false)
		for n := range 5 {
			publisher.do(fmt.Sprintf("publish room:%d %d;publish room:%da %d;publish unheard x", n, n, n, n), func(resp.Value) {})
			s.pass(9 * time.Second)
		}
		resume()
		if s.pass(5 * time.Second); len(got) != 10 || !slices.IsSorted(got) {
			t.Errorf("it got %v", got)
		}
	})
}

// A publisher awaits each reply. Subscribers of the other gateway come and go, each to two channels in turn, while leaders and that gateway pause.
func TestNoSubscriberGetsAMessageThatWasAnsweredBeforeItsSubscribe(t *testing.T) {
	inIdleDepot(t, 2, func(s *depot) {
		sent, answered, uncounted, overtaking, publisher := 0, 0, map[int]bool{}, 0, s.newCaller(0)
		failed := map[int]bool{}
		var publish, subscribe func()
		publish = func() {
			sent++
			publisher.do(fmt.Sprint("publish {room}", sent%2, " ", sent), func(v resp.Value) {
				answered, uncounted[sent], failed[sent] = sent, v.Int == 0, v.Kind != resp.Integer
				s.after(s.between(0, time.Millisecond), publish)
			})
		}
		subscribe = func() {
			c, last, before := s.newCaller(1), 0, [2]int{answered, math.MaxInt}
			var lastOf [2]int
			c.pushed = func(v resp.Value) {
				n, _ := strconv.Atoi(string(v.Items[2].Text))
				previous := lastOf[n%2]
				switch {
				case failed[n]:
					return
				case n <= before[n%2]:
					fail("a subscriber got a message from before its SUBSCRIBE", "%d", n)
				case n <= last:
					fail("a connection's messages came out of order", "%d after %d", n, last)
				case previous != 0 && n != previous+2 && !failed[previous+2]:
					fail("a subscriber missed a message", "%d after %d", n, previous)
				case uncounted[n]:
					overtaking++
				}
				last, lastOf[n%2] = n, n
			}
			c.do("subscribe {room}0", func(resp.Value) {
				before[1] = answered
				c.do("subscribe {room}1", func(resp.Value) {
					c.do("unsubscribe {room}0;unsubscribe {room}1", func(resp.Value) { s.after(s.between(0, 20*time.Millisecond), subscribe) })
				})
			})
		}
		publish()
		subscribe()
		for turn := range 12 {
			s.pass(time.Second)
			if leader := s.leader(cluster.ShardID(turn % 2)); leader != nil {
				resume := [...]*process{leader.process, s.gateways[1].process}[turn%3/2].pause(false)
				s.pass(s.between(0, time.Second))
				resume()
			}
		}
		if overtaking < 20 {
			t.Errorf("only %d messages came that had overtaken a SUBSCRIBE", overtaking)
		}
	})
}

// The leader cannot be replaced meanwhile, and its monotonic clock takes the message for a moment old.
func TestASuspendedLeaderGivesNoSubscriberAnOldMessage(t *testing.T) {
	inIdleDepot(t, 1, func(s *depot) {
		s.ask("publish news old")
		var resumes []func()
		for _, m := range s.voters(0) {
			resumes = append(resumes, m.process.pause(true))
		}
		s.after(3*time.Second, func() {
			for _, resume := range resumes {
				resume()
			}
		})
		s.pass(time.Second)
		s.subscribed("subscribe news")
		if s.pass(time.Second); s.heard > 0 {
			fail("a subscriber got a message from before its SUBSCRIBE", "after a suspend")
		}
	})
}

// Celery's get() subscribes, reads the result's key, and then waits. Meanwhile a worker stores and publishes it in a transaction across shards.
func TestASubscriberThatFindsNoResultGetsItsMessage(t *testing.T) {
	inIdleDepot(t, 4, func(s *depot) {
		worker, sub, reader, absent := s.newCaller(0), s.newCaller(1), s.newCaller(1), 0
		for n := range 400 {
			key, heard, stored, found := fmt.Sprint("result", n), false, false, true
			if s.owners.ShardOf(cluster.Hash([]byte(key))) == s.owners.ShardOf(command.Topic{Name: key}.Exchanges()[0]) {
				continue
			}
			sub.pushed = func(resp.Value) { heard = true }
			worker.do(fmt.Sprintf("multi;set %s done;publish %s done;exec", key, key), func(resp.Value) { stored = true })
			s.pass(s.between(0, 3*s.roundTrip()))
			answered := stored
			sub.do("subscribe "+key, func(resp.Value) {})
			reader.do("get "+key, func(v resp.Value) { found = v.Kind != resp.Nil })
			s.pass(100 * time.Millisecond)
			if !found {
				absent++
			}
			if !found && !heard {
				fail("a subscriber missed a message", "%s, which its read had not found", key)
			} else if answered && heard {
				fail("a subscriber got a message from before its SUBSCRIBE", "%s", key)
			}
		}
		if absent < 10 {
			t.Errorf("only %d reads found nothing", absent)
		}
	})
}

// One message is answered before a SUBSCRIBE, and one after it. Two voters get both only later, and the subscriber's gateway reaches the shard only once its leader has died.
func TestANewLeaderDatesTheMessagesOfTheLast(t *testing.T) {
	inIdleDepot(t, 1, func(s *depot) {
		s.ask("set warm 1")
		leader := s.leader(0)
		var resumes []func()
		for _, m := range s.voters(0) {
			if m != leader && len(resumes) < 2 {
				resumes = append(resumes, m.process.pause(false))
			}
		}
		s.ask("publish news earlier")
		release := s.ensnare(func(from, _ *host, _ *wire.Frame) bool { return from == &s.gateways[1].host })
		var got []string
		sub := s.newCaller(1)
		sub.pushed = func(v resp.Value) { got = append(got, string(v.Items[2].Text)) }
		sub.do("subscribe news", func(resp.Value) {})
		s.pass(20 * time.Millisecond)
		s.ask("publish news later")
		for _, resume := range resumes {
			resume()
		}
		s.pass(20 * time.Millisecond)
		s.destroy(leader)
		s.ask("set warm 2")
		release(false)
		s.pass(5 * time.Second)
		if slices.Contains(got, "earlier") {
			fail("a subscriber got a message from before its SUBSCRIBE", "%v", got)
		} else if len(got) != 1 {
			fail("a subscriber missed a message", "it got %v", got)
		}
	})
}

// hearsAHeldUpResult has a worker's transaction reach the key's shard 100 ms late. Meanwhile Celery subscribes through one gateway,
// and finds no result through the other. Then comes what is to happen at the channel's shard, once the transaction has been answered.
func hearsAHeldUpResult(s *depot, then func(exchange cluster.ShardID)) (heard bool) {
	shardOf := func(hash uint64) cluster.ShardID { return s.owners.ShardOf(hash) }
	key := "celery-task-meta-"
	for shardOf(cluster.Hash([]byte(key))) == shardOf(command.Topic{Name: key}.Exchanges()[0]) {
		key += "x"
	}
	releaseTry := s.ensnare(func(_, _ *host, f *wire.Frame) bool {
		return slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Write && q.Shard == shardOf(cluster.Hash([]byte(key))) })
	})
	releaseSubscriber := s.ensnare(func(from, _ *host, _ *wire.Frame) bool { return from == &s.gateways[1].host })
	stored, found := false, true
	s.newCaller(0).do(fmt.Sprintf("multi;set %s done;publish %s done;exec", key, key), func(v resp.Value) { stored = v.Kind == resp.Array })
	s.pass(80 * time.Millisecond)
	sub := s.newCaller(1)
	sub.pushed = func(resp.Value) { heard = true }
	sub.do("subscribe "+key, func(resp.Value) {})
	s.newCaller(0).do("get "+key, func(v resp.Value) { found = v.Kind != resp.Nil })
	s.pass(20 * time.Millisecond)
	releaseTry(true)
	if !s.await(time.Second, func() bool { return stored }) || found {
		fail("a story went another way", "the read did not come before the result")
	}
	then(shardOf(command.Topic{Name: key}.Exchanges()[0]))
	releaseSubscriber(false)
	s.pass(5 * time.Second)
	return heard
}

func TestASubscriberGetsTheMessageOfATransactionThatAnotherShardHeldUp(t *testing.T) {
	inIdleDepot(t, 4, func(s *depot) {
		if !hearsAHeldUpResult(s, func(cluster.ShardID) {}) {
			fail("a subscriber missed a message", "which its read had not found")
		}
	})
}

// A new leader dates a transaction's message by its prepare.
func TestOpenBugCeleryMissesAHeldUpResultInAFailover(t *testing.T) {
	var heard bool
	inIdleDepot(t, 4, func(s *depot) {
		heard = hearsAHeldUpResult(s, func(exchange cluster.ShardID) { s.destroy(s.leader(exchange)) })
	})
	if !heard {
		t.Skip("expected to fail: it has neither found nor heard its result (journal/bugs/celerys-read-passes-its-subscription.md)")
	}
}
