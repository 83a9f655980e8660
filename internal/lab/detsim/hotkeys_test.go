package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
)

// servedOnSlowNodes offers orders on two hot keys for 14 s, through some gateways at random, and returns how many are served.
func servedOnSlowNodes(t *testing.T, through, orders int) (served int) {
	return servedAt(t, 1, 20*time.Millisecond, 40*time.Millisecond, through, orders)
}

func servedAt(t *testing.T, seed uint64, networkDelay, syncTime time.Duration, through, orders int) (served int) {
	inFleet(t, seed, 7, 1, 16, func(w *world) {
		w.setup.profile, w.setup.copyTime = scripted, 100*time.Millisecond
		w.setup.networkDelay, w.setup.syncTime = networkDelay, syncTime
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.rest()
			c := &counting{world: w, prefix: "order"}
			c.offerHotOrders(through, 2500*time.Millisecond, orders, 14*time.Second/time.Duration(orders))
			served = len(slices.DeleteFunc(c.history, func(order *check.Counting) bool { return order.Outcome != check.Done }))
		})
	})
	return served
}

// A turn takes about 100 ms on these nodes, so there are about 140.
func TestNoTurnAtHotKeysIsWastedOnSlowNodes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ gateways, orders, least int }{{256, 500, 110}, {32, 500, 280}, {64, 3500, 800}} {
		if served := servedOnSlowNodes(t, c.gateways, c.orders); served < c.least {
			t.Errorf("of %d orders %d gateways served %d, and not %d", c.orders, c.gateways, served, c.least)
		}
	}
}

// Replies to one attempt still come while the next has refused some of its members. Every counter must be right all the same.
func TestHotOrdersOnAnUnevenNetworkCountRightly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if servedAt(t, 1+seed, 100*time.Millisecond, 10*time.Millisecond, 256, 3500) == 0 {
			t.Errorf("seed %d served no order", 1+seed)
		}
	}
}

func TestOpenBugHotTransactionsCrawlThroughManyGatewaysOnSlowNodes(t *testing.T) {
	t.Parallel()
	const orders = 500
	one, many := servedOnSlowNodes(t, 1, orders), servedOnSlowNodes(t, 256, orders)
	if many < one/2 {
		t.Skipf("expected to fail: of %d orders one gateway served %d, and 256 served %d (journal/bugs/hot-keys-on-a-starved-machine.md)", orders, one, many)
	}
	t.Errorf("the bug no longer shows, with %d and %d served: make this an ordinary test", one, many)
}
