package detsim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// onManyShards plays a test on enough shards that trains leave some reads unlogged.
func onManyShards(t *testing.T, count uint64, play func(*testing.T, *world)) {
	for seed := range seeds(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 7, 1, 64, func(w *world) {
				w.setup.profile, w.setup.copyTime = scripted, 100*time.Millisecond
				w.foundAndSettle()
				w.startTraffic()
				play(t, w)
				w.heal()
				w.awaitSettled()
			})
		})
	}
}

func TestOneOrderExplainsAllCounts(t *testing.T) {
	onManyShards(t, 60, func(_ *testing.T, w *world) {
		for range 3 {
			w.tell((*stage).countTogether)
		}
	})
}

// countersApart returns counters of different shards.
func (c *counting) countersApart(n int) (keys []int, shards []cluster.ShardID) {
	for key := 0; len(keys) < n; key++ {
		if shard := c.owners.ShardOf(cluster.Hash(fmt.Append(nil, c.prefix, key))); !slices.Contains(shards, shard) {
			keys, shards = append(keys, key), append(shards, shard)
		}
	}
	return keys, shards
}

// sendOnce sends a pipeline of one command for each count, on a connection of its own.
func (c *counting) sendOnce(g *gateway, counts ...check.Count) {
	var batch []*check.Counting
	var last *check.Counting
	for _, count := range counts {
		last = &check.Counting{Counts: []check.Count{count}, Outcome: check.Unknown, Start: c.now, Follows: last}
		batch = append(batch, last)
	}
	c.history = append(c.history, batch...)
	g.process.post(func() { c.run(g.coordinator.NewStream(), batch, func() {}) })
}

// A pipeline reads many counters and adds to four, which makes it a train. One of its reads or tries is held back, and so are its recalls, while the shards may settle it.
// Another connection meanwhile reads what it has added to, and adds to what it has read.
func TestATrainThatItsShardsSettleKeepsItsOrder(t *testing.T) {
	onManyShards(t, 20, func(_ *testing.T, w *world) {
		for round := range 10 {
			w.tell(func(s *stage) {
				s.rest()
				c := &counting{world: w, prefix: fmt.Sprint("settled", round, ":")}
				keys, shards := c.countersApart(16)
				var counts []check.Count
				for i, key := range keys {
					counts = append(counts, check.Count{Key: key, Adds: i >= 12})
				}
				holdFor := func(length time.Duration, match func(*wire.Frame) bool) {
					release := s.ensnare(func(_, _ *host, f *wire.Frame) bool { return f.From != s.far.session && match(f) })
					s.undoAfter(length, func() { release(true) })
				}
				request := func(match func(wire.Request) bool) func(*wire.Frame) bool {
					return func(f *wire.Frame) bool { return slices.ContainsFunc(f.Requests, match) }
				}
				takesBack := func(q wire.Request) bool { return isStep(q.Body, wire.Recall) || isStep(q.Body, wire.Release) }
				holdFor(pick(w, 0, 0, time.Second), request(func(q wire.Request) bool { return q.Shard == shards[13] && isStep(q.Body, wire.Try) }))
				holdFor(100*time.Millisecond, request(func(q wire.Request) bool { return isStep(q.Body, wire.Try) }))
				read := []byte(pick(w, "_read", "_peek"))
				holdFor(2*time.Second, request(func(q wire.Request) bool {
					return (q.Shard == shards[0] && bytes.Contains(q.Body, read)) || (q.Shard == shards[12] && takesBack(q))
				}))
				holdFor(pick(w, time.Second, 2*time.Second), request(takesBack))
				holdFor(pick(w, 0, 1200*time.Millisecond), func(f *wire.Frame) bool {
					return slices.ContainsFunc(f.Control, func(c wire.Control) bool {
						errand, ok := c.(*wire.Errand)
						return ok && isStep(errand.Step, wire.Commit)
					})
				})
				if w.chance(0.5) {
					c.sendOnce(s.near, counts...)
				} else {
					c.sendOnce(s.near, slices.Concat(counts[12:], counts[:12])...)
					s.pass(50 * time.Millisecond)
					c.sendOnce(s.far, check.Count{Key: keys[0], Adds: true}, check.Count{Key: keys[12]})
				}
				s.pass(1500 * time.Millisecond)
				c.sendOnce(s.far, check.Count{Key: keys[12]}, check.Count{Key: keys[0], Adds: true})
				s.pass(2 * hold)
				c.sendOnce(s.far, counts[12:]...)
				s.pass(hold)
				if err := check.Counters(c.history); err != nil {
					fail(miscounted, "%v", err)
				}
			})
		}
	})
}

// Eight coordinators with no faults want the same four counters.
func TestTicketsEndRefusals(t *testing.T) {
	onManyShards(t, 4, func(t *testing.T, w *world) {
		w.tell(func(s *stage) {
			s.rest()
			c := &counting{world: w, prefix: "hot", keys: 4, adds: 1, longer: 0.9}
			var all []*txn.Coordinator
			for i := range 8 {
				all = append(all, w.addCoordinator(i, hold))
				c.keepSending(w.gateways[i%gateways].process, all[i].NewStream(), nil, false)
			}
			w.pass(3 * time.Second)
			c.stopped = true
			for _, coordinator := range all {
				if counts := coordinator.Counts(); counts.Committed < 30 || counts.Conflicts+counts.Aborted > 3 {
					t.Errorf("trains do not take turns: %+v", counts)
				}
			}
		})
	})
}

// Orders on two hot keys come through 256 coordinators at random. One turn for each takes longer than the hold, so
// some must fail, but not most.
func TestHundredsOfGatewaysServeAHotKey(t *testing.T) {
	onManyShards(t, 2, func(t *testing.T, w *world) {
		w.tell(func(s *stage) {
			s.rest()
			c := &counting{world: w, prefix: "order"}
			all := c.offerHotOrders(256, time.Second, 3000, 2*time.Millisecond)
			if failed := slices.DeleteFunc(c.history, func(order *check.Counting) bool { return order.Outcome == check.Done }); len(failed) > 1500 {
				t.Errorf("%d orders have failed, and one gateway has %+v", len(failed), all[0].Counts())
			}
		})
	})
}

// offerHotOrders sends orders on two hot keys through new coordinators at random, and checks their counts.
func (c *counting) offerHotOrders(coordinators int, theirHold time.Duration, orders int, apart time.Duration) (all []*txn.Coordinator) {
	w := c.world
	keys, _ := c.countersApart(2)
	for i := range coordinators {
		all = append(all, w.addCoordinator(i, theirHold))
	}
	for user := range orders {
		order := &check.Counting{Outcome: check.Unknown, Start: w.now, Counts: []check.Count{{Key: 100 + user, Adds: true}, {Key: keys[0], Adds: true}, {Key: keys[1], Adds: true}}}
		through := w.rand.IntN(len(all))
		c.history = append(c.history, order)
		w.gateways[through%gateways].process.post(func() { c.run(all[through].NewStream(), []*check.Counting{order}, func() {}) })
		w.pass(apart)
	}
	w.pass(hold)
	if err := check.Counters(c.history); err != nil {
		fail(miscounted, "%v", err)
	}
	return all
}

// addCoordinator returns one more, on a gateway's router.
func (w *world) addCoordinator(number int, hold time.Duration) *txn.Coordinator {
	g := w.gateways[number%gateways]
	w.awaitGateway(g)
	backend := coordinated{g.router, g.process}
	return txn.New(backend, txn.Options{Session: uint64(1 + number), Now: g.process.clocks, After: backend.after, Hold: hold})
}
