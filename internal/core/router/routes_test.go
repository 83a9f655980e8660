package router

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// mapWorld is a world whose planner keeps turns and gives epochs. The plain world's is of an earlier release.
type mapWorld struct {
	*world
	turn time.Duration
	// route is what the planner says of every shard.
	route wire.Route
	// pages and named count the planner's answers, and news those of all machines.
	pages, named, news int
	pinged             []cluster.NodeID
	askedAt            []time.Duration
	// silent are the machines that every node says are.
	silent []cluster.NodeID
}

func newMapWorld(t *testing.T, seed uint64, options Options, dead ...cluster.NodeID) *mapWorld {
	w := &mapWorld{world: newWorld(t, 4), turn: time.Minute}
	w.route = wire.Route{Epoch: 5, Term: 1, Leader: 1, Voters: []cluster.NodeID{1, 2, 3, 4, 5}}
	for _, id := range dead {
		w.dead[id] = true
	}
	options.Session, options.Seeds = session, []string{"node2"}
	w.router, w.wake, w.inFlight = New(options, w, rand.New(rand.NewPCG(seed, 2))), w.now, nil
	return w
}

func (w *mapWorld) Send(to cluster.Contact, f *wire.Frame) {
	before := len(w.inFlight)
	w.world.Send(to, f)
	for i, c := range f.Control {
		q, ok := c.(*wire.MapQuery)
		if !ok {
			w.pinged = append(w.pinged, to.ID)
		} else if len(w.inFlight) > before {
			answer := w.inFlight[before].frame
			w.answerMap(answer.From, q, answer.Control[i].(*wire.MapReply))
		}
	}
}

func (w *mapWorld) answerMap(id cluster.NodeID, q *wire.MapQuery, reply *wire.MapReply) {
	reply.Silent = w.silent
	w.news, w.askedAt = w.news+1, append(w.askedAt, w.now)
	if reply.Routes, reply.Cursor = nil, (wire.MapCursor{}); id != w.planner {
		return
	}
	routes := func(shards []cluster.ShardID) (routes wire.Routes) {
		for _, w.route.Shard = range shards {
			routes = append(routes, w.route)
		}
		return routes
	}
	if reply.Wanted = routes(q.Wanted); len(q.Wanted) > 0 {
		w.named++
	}
	if q.Paging != wire.NoPage {
		w.pages++
		reply.Routes, reply.Cursor, reply.Turn = routes(w.spec.FoundingMap().ShardsIn(0)), wire.MapCursor{Epoch: 1, Version: uint64(w.pages)}, w.turn
	}
}

func TestBetweenItsTurnsAGatewayLeavesThePlannerAlone(t *testing.T) {
	w := newMapWorld(t, 1, Options{})
	w.run(time.Second)
	w.mapQueries, w.news, w.machines[2].Slow, w.machines[2].Version = 0, 0, true, 1
	w.run(wire.MapInterval * 3 / 2)
	if !w.router.fleet.byID[3].Slow {
		t.Error("it has not heard that a machine is slow")
	}
	// A leader dies, and calls are held until the next is elected.
	w.dead[1] = true
	w.call(true).want(t, nil, time.Second)
	if w.run(50 * time.Second); w.pages != 1 || w.mapQueries > 1 || w.news > 120 {
		t.Errorf("%d pages, %d queries to the planner and %d in all", w.pages, w.mapQueries, w.news)
	}
	if w.run(10 * time.Second); w.pages != 2 {
		t.Errorf("%d pages after its second turn", w.pages)
	}
}

func TestARouteThatLeadsNowhereIsAskedForByName(t *testing.T) {
	const known = cluster.RecoveryLeap + 5
	for name, epoch := range map[string]uint64{"a later route": known + 1, "an earlier one, as after a recovery": 4} {
		w := newMapWorld(t, 1, Options{})
		w.route.Epoch, w.route.Voters = known, []cluster.NodeID{1}
		w.run(time.Second)
		w.dead[1], w.leader, w.term = true, 6, 2
		w.route = wire.Route{Epoch: epoch, Term: 0, Voters: []cluster.NodeID{6}}
		if e := w.call(true); e.Err != nil || w.named == 0 || w.pages != 1 {
			t.Errorf("%s: %v, after %d queries by name and %d pages", name, e.Err, w.named, w.pages)
		}
	}
}

func TestOnlyALaterRouteReplacesOneThatWorks(t *testing.T) {
	w := newMapWorld(t, 1, Options{})
	w.turn = time.Second
	w.run(time.Second)
	for _, step := range []struct {
		epoch      uint64
		last, want cluster.NodeID
	}{{7, 6, 6}, {6, 5, 6}} {
		w.answer = func(*wire.Request) *wire.Reply {
			return &wire.Reply{Term: 1, Route: &wire.Route{Epoch: step.epoch, Voters: []cluster.NodeID{1, 2, 3, 4, step.last}}}
		}
		w.call(true).want(t, nil, ms)
		w.run(3 * time.Second) // and the planner repeats its older one
		if got := w.router.routes.shards[0].voters[4]; got != step.want {
			t.Errorf("after epoch %d the last voter is %v", step.epoch, got)
		}
	}
	if got := w.requests[len(w.requests)-1].WantedEpoch; got != 8 {
		t.Errorf("a request wants epoch %d", got)
	}
}

func TestGatewaysThatStartTogetherFallOutOfStep(t *testing.T) {
	const gateways, slots = 200, 5
	var perSlot [slots]int
	for seed := range uint64(gateways) {
		w := newMapWorld(t, seed, Options{})
		w.run(10 * time.Second)
		perSlot[w.askedAt[len(w.askedAt)-1]%wire.MapInterval*slots/wire.MapInterval]++
	}
	if slices.Max(perSlot[:]) > 2*gateways/slots {
		t.Errorf("their queries fall in the fifths of an interval so: %v", perSlot)
	}
}

func TestAGatewayIsReadyOnceItHasConnectedToEachMachineInTurn(t *testing.T) {
	w := newMapWorld(t, 1, Options{ConnectAhead: true}, 3)
	w.delay = 5 * ms
	began := w.now
	for pinged := 0; !w.router.Ready(); pinged = len(w.pinged) {
		if w.run(w.delay - 1); len(w.pinged) > pinged+1 || w.now-began > greetPatience+10*w.delay {
			t.Fatalf("after %v it has pinged %v", w.now-began, w.pinged)
		}
	}
	if slices.Sort(w.pinged); !slices.Equal(w.pinged, []cluster.NodeID{1, 2, 3, 4, 5, 6}) || !w.router.routes.shards[3].routed {
		t.Errorf("it is ready, having pinged %v", w.pinged)
	}
	w.pinged, w.machines = nil, append(w.machines, cluster.Machine{ID: 7, Addr: "node7"})
	w.machines[0].Boot, w.machines[0].Version = 1, 1
	w.run(time.Second)
	if slices.Sort(w.pinged); !slices.Equal(w.pinged, []cluster.NodeID{1, 7}) {
		t.Errorf("after a restart and a newcomer it has pinged %v", w.pinged)
	}
}

func TestACellWithoutAPlannerDelaysReadinessOnlyBriefly(t *testing.T) {
	w := newMapWorld(t, 1, Options{ConnectAhead: true}, 5)
	if w.run(time.Second); w.router.Ready() {
		t.Error("it is ready with no routes")
	}
	if w.run(lostAfter); !w.router.Ready() {
		t.Error("it is still not ready")
	}
}

func TestAShortLivedClientDialsOnlyWhatItUses(t *testing.T) {
	w := newMapWorld(t, 1, Options{})
	if w.run(ms); !w.router.Ready() {
		t.Error("it is not ready once a seed has answered")
	}
	if w.call(true).want(t, nil, 5*ms); len(w.pinged) > 0 {
		t.Errorf("it has pinged %v", w.pinged)
	}
}

func TestAGatewayDoesNotWaitForTheDeadToBeReady(t *testing.T) {
	for name, c := range map[string]struct {
		known  bool
		within time.Duration
	}{"that its cell knows of": {true, greetPatience / 2}, "that nobody knows of yet": {false, longestGreeting + greetPatience}} {
		w := newMapWorld(t, 1, Options{ConnectAhead: true})
		for id := cluster.NodeID(7); id < 100; id++ {
			if w.machines, w.dead[id] = append(w.machines, cluster.Machine{ID: id, Addr: id.String()}), true; c.known {
				w.silent = append(w.silent, id)
			}
		}
		if w.run(c.within); !w.router.Ready() {
			t.Errorf("beside dead machines %s, it is not ready after %v", name, c.within)
		}
		if w.run(100 * greetPatience); len(w.pinged) < len(w.machines) {
			t.Errorf("beside dead machines %s, it pings only %d", name, len(w.pinged))
		}
	}
}

func TestALeaderWhoseRecordIsUnknownIsReachedThroughAVoter(t *testing.T) {
	const stranger = 77
	w := newMapWorld(t, 1, Options{})
	w.route.Leader, w.route.Voters = stranger, []cluster.NodeID{stranger, 2}
	w.run(time.Second)
	if w.call(true); w.requests[0].Suspect != stranger {
		t.Errorf("the voter is asked in place of %v", w.requests[0].Suspect)
	}
}
