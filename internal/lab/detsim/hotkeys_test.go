package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/check"
)

// servedOnSlowNodes offers orders on two hot keys through some gateways at random, and returns how many are served.
func servedOnSlowNodes(t *testing.T, through, orders int) (served int) {
	inFleet(t, 1, 7, 1, 16, func(w *world) {
		w.setup.profile, w.setup.copyTime = scripted, 100*time.Millisecond
		w.setup.networkDelay, w.setup.syncTime = 20*time.Millisecond, 40*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.rest()
			c := &counting{world: w, prefix: "order"}
			c.offerHotOrders(through, 2500*time.Millisecond, orders, 28*time.Millisecond)
			served = len(slices.DeleteFunc(c.history, func(order *check.Counting) bool { return order.Outcome != check.Done }))
		})
	})
	return served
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
