package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

// servedOfAHotKey offers requests for one key through four gateways with a processor each. The nodes have processors to spare.
// It returns how many are served in a second, once the queues have filled.
func servedOfAHotKey(rate int) (served int) {
	const filling = 2 * time.Second
	size := CellSize{Pools: []int{1, 1, 1, 1, 1, 1}, Shards: 8, Gateways: 4, Boxes: 4, Cores: 1}
	c := newBusyCell(newWorld(1, Options{}), size)
	roomy := &box{w: c.world, idle: 32}
	for _, m := range c.machines {
		m.box = roomy
	}
	c.pass(2 * time.Second)
	countFrom := c.now + filling
	for c.now < countFrom+time.Second {
		g := pick(c.world, c.gateways...)
		call := c.newCall(g, 0, c.chance(writeShare))
		call.Done = func(r router.Result) {
			if r.Err == nil && c.now >= countFrom {
				served++
			}
		}
		g.submit(call)
		c.pass(time.Duration(c.rand.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	return served
}

func TestOpenBugAHotKeyCollapsesThroughStarvedGateways(t *testing.T) {
	t.Parallel()
	const bearable, tooMany = 20_000, 80_000
	capacity := servedOfAHotKey(bearable)
	if capacity < bearable*9/10 {
		t.Fatalf("of %d requests a second, only %d are served", bearable, capacity)
	}
	if served := servedOfAHotKey(tooMany); served < capacity/2 {
		t.Skipf("expected to fail (journal/overload.md): of %d requests a second %d are served, and of %d only %d", bearable, capacity, tooMany, served)
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
