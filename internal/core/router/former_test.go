package router

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A former self from an old disk may list no revival, and then only its version tells.
func TestARouteThatLeadsNowhereIsNotGivenUpForAnOlderOne(t *testing.T) {
	w := newMapWorld(t, 1, Options{})
	w.run(time.Second)
	d := &w.router.routes
	d.takePlanned([]wire.Route{{Epoch: 9, Term: 2, Voters: []cluster.NodeID{91, 92, 93}}})
	if !d.allRefused(d.shards[0]) {
		t.Fatal("the route leads somewhere")
	}
	if d.takePlanned([]wire.Route{{Epoch: 5, Term: 3, Leader: 1, Voters: w.route.Voters}}); d.shards[0].epoch != 9 {
		t.Error("it went back")
	}
}
