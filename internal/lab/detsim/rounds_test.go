package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// holdRequests holds the near gateway's frames with a request for a shard.
func (s *stage) holdRequests(shard cluster.ShardID) (release func(deliver bool)) {
	return s.ensnare(func(from, _ *host, f *wire.Frame) bool {
		return from == &s.near.host && slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Shard == shard })
	})
}

// One command of a short pipeline is held back, while another connection writes its keys in the opposite order.
// After a long wait a read goes to the leader. The voters may restart meanwhile, and so count their entries anew.
func TestShortPipelinesKeepTheirOrderPastALateCommand(t *testing.T) {
	onManyShards(t, 10, func(_ *testing.T, w *world) {
		for round := range 12 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("late", round, ":")}
				shape := pick(w, "rr", "rr", "rrr", "rrr", "rw", "wr", "ww", "rwr", "wrr")
				keys, shards := c.countersApart(len(shape))
				var counts, backwards []check.Count
				for i, key := range keys {
					counts = append(counts, check.Count{Key: key, Adds: shape[i] == 'w'})
					backwards = slices.Insert(backwards, 0, check.Count{Key: key, Adds: true})
				}
				c.sendOnce(s.near, backwards...)
				s.pass(time.Second)

				late := shards[w.rand.IntN(len(shape)-1)]
				release := s.holdRequests(late)
				c.sendOnce(s.near, counts...)
				s.pass(100 * time.Millisecond)
				if leader := s.leader(late); leader != nil && w.chance(0.3) {
					s.restartThree(leader)
				}
				c.sendOnce(s.far, backwards...)
				s.pass(pick(w, 10*s.roundTrip(), 1500*time.Millisecond, hold*3/5))
				release(w.chance(0.5))
				s.pass(2 * hold)
				if err := check.Counters(c.history); err != nil {
					fail(miscounted, "%s: %v", shape, err)
				}
			})
		}
	})
}

// runWords sends some commands as one pipeline. Their replies come to the list that it returns.
func runWords(g *gateway, commands ...[]string) *[]string {
	var requests []txn.Request
	for _, words := range commands {
		requests = append(requests, txn.Request{Proto: resp.RESP2, Commands: []command.Args{argsOf(words)}})
	}
	replies := new([]string)
	g.process.post(func() {
		g.coordinator.NewStream().Run(requests, func(results []txn.Result) {
			for _, r := range results {
				*replies = append(*replies, string(r.Reply))
			}
		})
	})
	return replies
}

// A key's expiry changes no row. Yet a pipeline that finds it expired must then see a write that came while it was alive.
func TestAnExpiryIsNoOlderThanItsRead(t *testing.T) {
	onManyShards(t, 10, func(_ *testing.T, w *world) {
		for round := range 3 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("mortal", round, ":")}
				keys, shards := c.countersApart(2)
				mortal, other := fmt.Sprint(c.prefix, keys[0]), fmt.Sprint(c.prefix, keys[1])
				runWords(s.near, []string{"SET", other, "old"}, []string{"SET", mortal, "alive", "PX", "1000"})
				s.pass(400 * time.Millisecond)
				runWords(s.near, []string{"GET", mortal})
				s.pass(400 * time.Millisecond)

				release := s.holdRequests(shards[0])
				read := runWords(s.near, []string{"GET", mortal}, []string{"GET", other})
				s.pass(50 * time.Millisecond)
				witness := runWords(s.far, []string{"SET", other, "new"}, []string{"GET", mortal})
				s.pass(150*time.Millisecond + 2*s.roundTrip())
				release(true)
				s.pass(2 * hold)
				if slices.Contains(*witness, "$5\r\nalive\r\n") && slices.Equal(*read, []string{"$-1\r\n", "$3\r\nold\r\n"}) {
					fail(notSerializable, "a pipeline found %s expired, and then missed a write from before that", mortal)
				}
			})
		}
	})
}

// Each of several coordinators adds to a counter of its own and to one that all share, while their transactions are upset.
func TestTransactionsThatEndAtAHotKeyStayWhole(t *testing.T) {
	onManyShards(t, 10, func(_ *testing.T, w *world) {
		w.tell(func(s *stage) {
			s.rest()
			c := &counting{world: w, prefix: "last"}
			keys, shards := c.countersApart(7)
			for i, own := range keys[1:] {
				counts := []check.Count{{Key: keys[0], Adds: true}, {Key: own, Adds: true}}
				if i >= len(keys)/2 { // so that the hot shard is not always the home
					slices.Reverse(counts)
				}
				c.repeat(w.gateways[i%gateways].process, w.addCoordinator(i, hold).NewStream(), counts)
			}
			for range 4 {
				s.pass(20 * s.roundTrip())
				length := s.between(300*time.Millisecond, 1500*time.Millisecond)
				s.upsetDecisiveTries(shards[0], length)
				s.pass(length)
				s.stopFaults()
			}
			c.stopped = true
			s.pass(2 * hold)

			var reads []check.Count
			for _, key := range keys {
				reads = append(reads, check.Count{Key: key})
			}
			c.sendOnce(s.far, reads...)
			s.pass(hold)
			surplus := 0
			for i, read := range c.history[len(c.history)-len(keys):] {
				if read.Outcome != check.Done {
					return
				}
				surplus += map[bool]int{true: 1, false: -1}[i == 0] * read.Counts[0].Value
			}
			if err := check.Counters(c.history); err != nil || surplus != 0 {
				fail(miscounted, "the shared counter has %d more than the others together: %v", surplus, err)
			}
		})
	})
}

// repeat sends one transaction again and again.
func (c *counting) repeat(p *process, stream *txn.Stream, counts []check.Count) {
	if c.stopped {
		return
	}
	request := &check.Counting{Counts: slices.Clone(counts), Outcome: check.Unknown, Start: c.now}
	c.history = append(c.history, request)
	p.post(func() {
		c.run(stream, []*check.Counting{request}, func() { c.after(c.between(0, c.roundTrip()), func() { c.repeat(p, stream, counts) }) })
	})
}

// upsetDecisiveTries holds up the tries to a shard or their answers, and perhaps deposes its leader.
func (s *stage) upsetDecisiveTries(shard cluster.ShardID, length time.Duration) {
	leader := s.leader(shard)
	if leader == nil {
		return
	}
	isTry := func(q wire.Request) bool { return isStep(q.Body, wire.Try) }
	s.holdBack("tries", length, func(_, _ *host, f *wire.Frame) bool {
		return slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return isTry(q) && q.Shard == shard })
	})
	s.holdBack("the other tries", length, func(_, _ *host, f *wire.Frame) bool {
		return slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return isTry(q) && q.Shard != shard })
	})
	s.holdBack("answers", length, func(from, _ *host, f *wire.Frame) bool { return from == &leader.host && len(f.Replies) > 0 })
	s.holdBack("all errands", length, carriesErrand(func(cluster.ShardID) bool { return true }))
	if s.chance(0.3) {
		s.deposeWithUnsavedEntries(leader, length)
	}
}
