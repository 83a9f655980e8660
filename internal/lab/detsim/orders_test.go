package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const orderMiscounted = "an order with a token did not apply exactly once"

// customer places one order after another, each of which adds one to its counters. Like a library, it sends an
// order again through any gateway while it has no answer, so several attempts may be under way. Every answer to
// any attempt must be the order's number.
type customer struct {
	keys             []string
	placed, answered int
	stopped          bool
	// rests has it place no order while a story wants the clients to rest.
	rests bool
}

func (w *world) drawOrder(c *customer) txn.Request {
	once, keys := []string{"ONCE", fmt.Sprint("order", c.placed)}, c.keys
	r := txn.Request{Proto: resp.RESP2}
	switch {
	case len(keys) == 1 && w.chance(0.5):
		r.Commands = []command.Args{argsOf(append(once, "INCR", keys[0]))}
	case w.chance(0.5):
		const script = "local all = {} for i, key in ipairs(KEYS) do all[i] = redis.call('INCR', key) end return all"
		r.Commands = []command.Args{argsOf(slices.Concat(once, []string{"EVAL", script, fmt.Sprint(len(keys))}, keys))}
	default:
		r.Exec, r.Commands = true, []command.Args{argsOf(once)}
		for _, key := range keys {
			r.Commands = append(r.Commands, command.Words("INCR", key))
		}
	}
	return r
}

func (w *world) placeOrder(c *customer) {
	if c.stopped {
		return
	} else if c.rests && w.traffic.resting {
		w.after(100*time.Millisecond, func() { w.placeOrder(c) })
		return
	}
	c.placed++
	number, order, attempts := c.placed, w.drawOrder(c), 0
	var attempt func()
	attempt = func() {
		if c.answered >= number {
			return
		}
		attempts++
		w.after(w.between(0, pick(w, 3*w.roundTrip(), time.Second, hold))*time.Duration(attempts), attempt)
		g := pick(w, w.gateways...)
		if !g.listens() {
			return
		}
		stream := g.coordinator.NewStream()
		g.process.post(func() {
			stream.Run([]txn.Request{order}, func(results []txn.Result) {
				if results[0].Err == nil {
					w.takeAnswer(c, number, results[0].Reply)
				}
			})
		})
	}
	attempt()
}

func (w *world) takeAnswer(c *customer, number int, reply []byte) {
	v, _ := command.Reply(reply)
	counts := slices.DeleteFunc(appendWords(nil, v), func(word string) bool { return word == "OK" })
	if !slices.Equal(counts, slices.Repeat([]string{fmt.Sprint(number)}, len(c.keys))) && !w.rebuilt(c) {
		fail(orderMiscounted, "order %d on %v got %q", number, c.keys, reply)
	}
	if c.answered >= number {
		w.reached["an order was answered again"]++
		return
	}
	c.answered = number
	w.after(w.between(0, 300*time.Millisecond), func() { w.placeOrder(c) })
}

// rebuilt reports whether a recovery may have lost some of a customer's orders.
func (w *world) rebuilt(c *customer) bool {
	return slices.ContainsFunc(c.keys, func(key string) bool {
		return len(w.ledger(w.owners.ShardOf(cluster.Hash([]byte(key)))).rebuilds) > 0
	})
}

// orderAmid has customers order while faults strike, and until the cluster has healed.
func orderAmid(t *testing.T, w *world, rests bool, faults func()) {
	var customers []*customer
	for i, keys := range []string{"{a%d}1", "{b%d}1 {b%[1]d}2", "c%d d%[1]d", "e%d f%[1]d g%[1]d"} {
		customers = append(customers, &customer{rests: rests, keys: strings.Fields(fmt.Sprintf(keys, w.rand.IntN(1000)))})
		w.placeOrder(customers[i])
	}
	faults()
	for _, c := range customers {
		c.stopped = true
	}
	w.heal()
	for _, c := range slices.DeleteFunc(customers, w.rebuilt) {
		answered := func() bool { return c.answered == c.placed }
		if !w.await(time.Minute, answered) {
			t.Fatalf("order %d on %v is never answered", c.placed, c.keys)
		}
		w.pass(hold) // for attempts that are still under way
		c.stopped = false
		w.placeOrder(c) // whose answer counts all the others
		if c.stopped = true; !w.await(time.Minute, answered) {
			t.Fatalf("the last order on %v is never answered", c.keys)
		}
	}
}

func TestOrdersThatAreSentAgainApplyOnce(t *testing.T) {
	stories := []func(*stage){
		(*stage).upsetTransactions, (*stage).stopGatewayHoldingLocks, (*stage).retryElsewhere, (*stage).wakeDeposedLeader,
		(*stage).cutPowerInMove, (*stage).losePoolAndOne, (*stage).cutAtRandom,
	}
	acrossShards(t, 40, func(t *testing.T, w *world) {
		orderAmid(t, w, false, func() {
			for range 3 {
				w.tell(pick(w, stories...))
			}
		})
		if w.reached["an order was answered again"] == 0 {
			t.Error("no order was answered twice")
		}
	})
}

// The fleet and the faults are drawn as for any seed. Some of those stories count the bytes on the links, so the customers rest for them.
func TestOrdersApplyOnceAmidAnyFaults(t *testing.T) {
	for seed := range seeds(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 0, 0, 0, func(w *world) {
				w.setup = w.drawSetup()
				w.found()
				w.startTraffic()
				w.startCrossTraffic()
				orderAmid(t, w, true, w.strike)
			})
		})
	}
}
