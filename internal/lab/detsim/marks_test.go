package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/check"
)

const (
	partlyRun    = "a stopped gateway's pipeline has run in only some of its shards"
	neverMarked  = "gateways that want the same keys never go by marks"
	lostRunReply = "a pipeline has failed, though only its leader changed"
)

func TestOneOrderExplainsMarkedPipelines(t *testing.T) {
	onManyShards(t, 12, func(_ *testing.T, w *world) {
		for range 2 {
			w.tell((*stage).countByMarks)
		}
	})
}

// holdSteps holds a gateway's frames with some kind of step for a shard.
func (s *stage) holdSteps(g *gateway, kind wire.StepKind, shard cluster.ShardID) (release func(deliver bool)) {
	return s.ensnare(func(from, _ *host, f *wire.Frame) bool {
		return from == &g.host && slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Shard == shard && isStep(q.Body, kind) })
	})
}

// apartForMarks is countersApart, once the gateways have fought over those counters until both go by marks.
func (c *counting) apartForMarks(n int) (keys []int, shards []cluster.ShardID) {
	keys, shards = c.countersApart(n)
	for _, g := range c.gateways {
		c.awaitGateway(g)
	}
	for range 50 {
		var before []uint64
		for _, g := range c.gateways {
			before = append(before, g.coordinator.Counts().Marked)
			c.sendOnce(g, countsOf("wwwwww", keys)...)
		}
		c.await(2*hold, func() bool { return !slices.ContainsFunc(c.history, isUnanswered) })
		if c.gateways[0].coordinator.Counts().Marked > before[0] && c.gateways[1].coordinator.Counts().Marked > before[1] {
			return keys, shards
		}
	}
	fail(neverMarked, "%s", c.prefix)
	return nil, nil
}

func isUnanswered(request *check.Counting) bool {
	return request.End == 0
}

// countsOf returns a count for each key, which adds where a shape has a w.
func countsOf(shape string, keys []int) (counts []check.Count) {
	for i, letter := range shape {
		counts = append(counts, check.Count{Key: keys[i], Adds: letter == 'w'})
	}
	return counts
}

// sendTogether sends some counts as one transaction.
func (c *counting) sendTogether(g *gateway, counts ...check.Count) {
	request := &check.Counting{Counts: counts, Outcome: check.Unknown, Start: c.now}
	c.history = append(c.history, request)
	g.process.post(func() { c.run(g.coordinator.NewStream(), []*check.Counting{request}, func() {}) })
}

// One step of a long pipeline is held back. The other gateway meanwhile uses its keys backwards, in each of the ways that there are.
func TestMarkedPipelinesKeepTheirOrderPastALateStep(t *testing.T) {
	onManyShards(t, 6, func(_ *testing.T, w *world) {
		for round := range 16 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("step", round, ":")}
				keys, shards := c.apartForMarks(6)
				backwards := slices.Clone(keys)
				slices.Reverse(backwards)
				late := w.rand.IntN(len(keys))
				release := s.holdSteps(s.near, pick(w, wire.Mark, wire.Run, wire.Run), shards[late])
				c.sendOnce(s.near, countsOf(pick(w, "wwwwww", "rwrwrw", "wrwrwr"), keys)...)
				s.pass(w.between(0, 6*s.roundTrip()))
				if leader := s.leader(shards[late]); leader != nil && w.chance(0.2) {
					s.restart(leader)
				}
				for range 3 {
					pair := countsOf(pick(w, "rr", "ww", "rw", "wr"), []int{keys[(late+1+w.rand.IntN(5))%6], keys[late]})
					pick(w, func() { c.sendOnce(s.far, pair...) }, func() { c.sendTogether(s.far, pair...) }, func() {
						c.sendOnce(s.far, countsOf(pick(w, "wwwwww", "rwrwrw", "wrwrwr"), backwards)...)
					})()
					s.pass(w.between(0, 4*s.roundTrip()))
				}
				release(true)
				s.pass(2 * hold)
				if err := check.Counters(c.history); err != nil {
					fail(miscounted, "%v", err)
				}
			})
		}
	})
}

// A transaction holds one lock while its other try is held back. A pipeline that uses the locked key must not take effect before it.
func TestAMarkWaitsForAnUnmarkedTransaction(t *testing.T) {
	onManyShards(t, 3, func(_ *testing.T, w *world) {
		for round := range 3 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("locked", round, ":")}
				keys, shards := c.apartForMarks(7)
				release := s.holdSteps(s.near, wire.Try, shards[6])
				request := &check.Counting{Counts: countsOf("ww", []int{keys[0], keys[6]}), Outcome: check.Unknown, Start: c.now}
				c.history = append(c.history, request)
				stream := w.addCoordinator(2*round+slices.Index(w.gateways, s.near), hold).NewStream() // which takes no marks
				s.near.process.post(func() { c.run(stream, []*check.Counting{request}, func() {}) })
				s.pass(2 * s.roundTrip())
				c.sendOnce(s.far, countsOf("wwwwww", keys)...)
				s.pass(6 * s.roundTrip())
				c.sendOnce(s.far, check.Count{Key: keys[5]}, check.Count{Key: keys[6], Adds: true})
				s.pass(4 * s.roundTrip())
				release(true)
				s.pass(2 * hold)
				if err := check.Counters(c.history); err != nil {
					fail(miscounted, "%v", err)
				}
			})
		}
	})
}

// A gateway dies or stands still at any step of a long pipeline. Within a second that has run whole or not at all, and its keys are free.
// A gateway that wakes has the true replies.
func TestAStoppedGatewaysPipelineRunsWholeOrNotAtAll(t *testing.T) {
	onManyShards(t, 4, func(_ *testing.T, w *world) {
		for round := range 8 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("stopped", round, ":")}
				keys, shards := c.apartForMarks(6)
				kind, shard := pick(w, wire.Mark, wire.Draw, wire.Run, wire.Run), pick(w, shards...)
				if kind == wire.Draw {
					shard = wire.Sequencer
				}
				release := s.holdSteps(s.near, kind, shard)
				c.sendOnce(s.near, countsOf("wwwwww", keys)...)
				s.pass(4 * s.roundTrip())
				stopped, killed, resume := s.now, w.chance(0.5), func() {}
				if killed {
					s.bootGateway(s.near)
				} else {
					resume = s.near.process.pause(w.chance(0.5))
				}
				c.sendTogether(s.far, countsOf("rrrrrr", keys)...)
				read := c.history[len(c.history)-1]
				s.pass(maxOrphanedLock + s.roundTrip())
				if read.Outcome != check.Done || read.End > stopped+maxOrphanedLock {
					fail(lockOutlivedGateway, "it stopped at %v: %+v", stopped, *read)
				}
				if slices.ContainsFunc(read.Counts, func(count check.Count) bool { return count.Value != read.Counts[0].Value }) {
					fail(partlyRun, "%+v", read.Counts)
				}
				release(!killed)
				resume()
				s.pass(2 * hold)
				if !killed && slices.ContainsFunc(c.history, func(request *check.Counting) bool { return request.Outcome != check.Done }) {
					fail(partlyRun, "a gateway that has woken lacks replies: %+v", *c.history[len(c.history)-2])
				}
				if err := check.Counters(c.history); err != nil {
					fail(miscounted, "%v", err)
				}
			})
		}
	})
}

// The log has no large reply of a run. Its leader is cut off either before the run comes, or just after it has sent the run's entry.
func TestARunOutlastsItsLeader(t *testing.T) {
	onManyShards(t, 3, func(_ *testing.T, w *world) {
		for round := range 4 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("outlast", round, ":")}
				keys, shards := c.apartForMarks(6)
				large, value := fmt.Sprint(c.prefix, keys[0]), strings.Repeat("v", 2000)
				stored := runWords(s.near, []string{"SET", large, value})
				s.await(hold, func() bool { return len(*stored) > 0 })
				commands := [][]string{{"GET", large}, {"SET", large, "later"}}
				for _, key := range keys[1:] {
					commands = append(commands, []string{"DEL", fmt.Sprint(c.prefix, key)})
				}
				leader, early, mend := s.leader(shards[0]), round%2 == 0, (func())(nil)
				disarm := s.ensnare(func(from, _ *host, f *wire.Frame) bool {
					runs := slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Shard == shards[0] && isStep(q.Body, wire.Run) })
					told := slices.ContainsFunc(f.Replies, func(r wire.Reply) bool { return r.Status == wire.OK && len(r.Body) > len(value) })
					strikes := mend == nil && ((early && runs) || (from == &leader.host && told))
					if strikes {
						mend = s.sever(&leader.host)
					}
					return strikes
				})
				replies := runWords(s.near, commands...)
				s.pass(hold)
				disarm(false)
				if mend != nil {
					mend()
				}
				want := append([]string{fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), "+OK\r\n"}, slices.Repeat([]string{":1\r\n"}, 5)...)
				if mend == nil || !slices.Equal(*replies, want) {
					fail(lostRunReply, "struck %v: %.20q", mend != nil, *replies)
				}
				s.awaitHealth("after a leader was cut off", healTime)
			})
		}
	})
}

// A coordinator that knows no format stands for a gateway of release 0.9. Its transactions must get their turn amid marks that never cease.
func TestMarksMakeWayForAGatewayThatCannotTakeThem(t *testing.T) {
	onManyShards(t, 2, func(_ *testing.T, w *world) {
		w.tell(func(s *stage) {
			s.rest()
			c := &counting{world: w, prefix: "older", keys: 6, adds: 1, longer: 0.95, untied: 1}
			for i := range counterClients {
				c.connect(w.gateways[i%gateways], false)
			}
			if !s.await(10*hold, func() bool { return s.near.coordinator.Counts().Marked > 3 }) {
				fail(neverMarked, "%s", c.prefix)
			}
			c.repeat(w.gateways[0].process, w.addCoordinator(0, hold).NewStream(), countsOf("www", []int{0, 1, 2}))
			s.pass(hold)
			c.stopped = true
			s.pass(2 * hold)
			failed := slices.IndexFunc(c.history, func(request *check.Counting) bool { return request.Outcome != check.Done })
			if err := check.Counters(c.history); err != nil || failed >= 0 {
				fail(miscounted, "request %d has failed, or: %v", failed, err)
			}
		})
	})
}

// A script reads a marked key, and writes another that it has not declared. That is a new one each time, or always the same.
func TestAScriptWithUndeclaredKeysGetsPastMarks(t *testing.T) {
	onManyShards(t, 3, func(_ *testing.T, w *world) {
		for round, other := range []string{"'same'", "table.concat(redis.call('TIME'))"} {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("undeclared", round, ":")}
				keys, _ := c.apartForMarks(6)
				source := "redis.call('GET', KEYS[1]); redis.call('INCR', ARGV[1] .. " + other + "); return 1"
				c.sendOnce(s.far, countsOf("wwwwww", keys)...)
				replies := runWords(s.near, []string{"EVAL", source, "1", fmt.Sprint(c.prefix, keys[0]), c.prefix})
				s.pass(60 * s.roundTrip())
				if !slices.Equal(*replies, []string{":1\r\n"}) {
					fail("a script gets no turn beside marks", "%s: %q", other, *replies)
				}
			})
		}
	})
}
