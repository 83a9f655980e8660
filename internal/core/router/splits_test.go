package router

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

var lastHash = cluster.Point(math.MaxUint64)

// haveDepth has the leader serve every shard at one depth.
func (w *world) haveDepth(depth cluster.Depth) {
	w.answer = func(q *wire.Request) *wire.Reply {
		switch {
		case q.Depth < depth:
			return &wire.Reply{Status: wire.Split, Term: w.term, Depth: depth}
		case q.Depth > depth:
			return &wire.Reply{Status: wire.NotLeader}
		}
		return &wire.Reply{Term: w.term}
	}
}

func TestACallFollowsItsHashThroughSplitsWithoutAQuery(t *testing.T) {
	w := newMapWorld(t, 1, Options{})
	w.run(time.Second)
	whole := w.router.Map().Range(2).HashRange
	w.haveDepth(2)
	write, toWhole := w.submitTo(lastHash, true), w.submitTo(whole, true)
	w.run(10 * ms)
	write.want(t, nil, 3*ms)
	if q := w.requests[len(w.requests)-1]; q.Shard != 15 || q.Depth != 2 || w.named > 0 {
		t.Errorf("it ended at shard %d and depth %d, after %d queries", q.Shard, q.Depth, w.named)
	}
	if !errors.Is(toWhole.Err, cluster.ErrSplit) || !errors.Is(toWhole.Err, ErrNotApplied) || w.router.Map().Serving(whole) != nil {
		t.Errorf("a call to a whole range got %v", toWhole.Err)
	}
}

func TestAWriteThatMayHaveAppliedStaysWithItsShardUntilThatRefusesIt(t *testing.T) {
	w := newWorld(t, 1)
	w.script(lost)
	old := w.submitTo(lastHash, true)
	w.haveDepth(1)
	later := w.submitTo(lastHash, true)
	w.run(10 * ms)
	later.want(t, nil, 2*ms)
	first, floor := w.requests[0], w.requests[len(w.requests)-1].Floor
	w.requests = nil
	w.run(time.Second)
	old.want(t, nil, time.Second)
	if q := w.requests[0]; q.Seq != first.Seq || q.Shard != 0 || q.Depth != 0 {
		t.Errorf("it was repeated as %+v", q)
	}
	if q := w.requests[1]; q.Seq < floor || q.Shard != 1 {
		t.Errorf("with the child's floor at %d, it was sent anew as %+v", floor, q)
	}
}

func TestAWriteThatWasGivenUpGoesToNoChild(t *testing.T) {
	w := newWorld(t, 1)
	w.haveDepth(1)
	write, ticket := w.on(math.MaxUint64, true, "old")
	w.step(func() { w.router.GiveUp(ticket) })
	w.run(time.Second)
	if write.want(t, ErrNotApplied, ms); len(w.requests) != 1 || w.router.fencedTags != 0 {
		t.Errorf("%d requests were sent, and %d tags are fenced", len(w.requests), w.router.fencedTags)
	}
}

func TestSplitsAreForgottenOnceARecoveryHasFoundNoTraceOfThem(t *testing.T) {
	w := newMapWorld(t, 1, Options{})
	w.turn = time.Second
	w.run(time.Second)
	w.haveDepth(1)
	w.submitTo(lastHash, true)
	if w.run(3 * time.Second); w.router.Map().Len() != 5 {
		t.Fatalf("beside a planner that is behind, it knows %d shards", w.router.Map().Len())
	}
	w.haveDepth(0)
	w.route.Epoch += cluster.RecoveryLeap
	w.run(3 * time.Second)
	write := w.submitTo(lastHash, true)
	if w.run(time.Second); w.router.Map().Len() != 4 {
		t.Errorf("it knows %d shards", w.router.Map().Len())
	}
	write.want(t, nil, ms)
}

// grownWorld has had a cell added, whose one machine has taken shard 0. The first cell knows nothing of where that went.
type grownWorld struct {
	*mapWorld
	grown bool
}

var newcomer = cluster.Machine{ID: 7, Addr: "node7", Cell: 1}

func (w *grownWorld) Send(to cluster.Contact, f *wire.Frame) {
	before := len(w.inFlight)
	if w.mapWorld.Send(to, f); !w.grown || len(w.inFlight) == before {
		return
	}
	for i, c := range f.Control {
		q, ok := c.(*wire.MapQuery)
		if !ok {
			continue
		}
		reply := w.inFlight[before].frame.Control[i].(*wire.MapReply)
		if reply.Machines = reply.Machines[:6]; q.Cells == 1 || !q.SkipAtlas {
			reply.Atlas = cluster.Atlas{{Contacts: []cluster.Contact{w.machines[0].Contact()}}, {Cell: 1, Contacts: []cluster.Contact{newcomer.Contact()}}}
		}
		if to.Addr == newcomer.Addr {
			reply.Cell, reply.Planner, reply.Machines, reply.Cursor, reply.Turn = 1, 7, []cluster.Machine{newcomer}, wire.MapCursor{Epoch: 2}, time.Minute
			if slices.Contains(q.Wanted, 0) {
				reply.Wanted = wire.Routes{{Epoch: 9, Term: 2, Leader: 7, Voters: []cluster.NodeID{7}}}
			}
		}
	}
}

func TestAShardIsFoundInACellThatWasAdded(t *testing.T) {
	for _, seed := range []string{"node2", newcomer.Addr} {
		w := &grownWorld{mapWorld: newMapWorld(t, 1, Options{})}
		if w.router = New(Options{Session: session, Seeds: []string{seed}}, w, rand.New(rand.NewPCG(1, 2))); seed != newcomer.Addr {
			w.run(time.Second)
		}
		w.grown, w.machines, w.leader, w.term, w.unaware = true, append(w.machines, newcomer), 7, 2, true
		w.run(2 * time.Second)
		if w.call(true).want(t, nil, 2*wire.MapInterval); w.router.Map().CellOf(0) != 1 {
			t.Errorf("from %s, the shard counts as of its first cell", seed)
		}
	}
}
