package router

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router/admission"
)

// crowd is several routers and a model of two cells. All that a cell is sent passes through one
// queue of finite speed, and node 1 of cell 0 has a further one of its own.
type crowd struct {
	now     time.Duration
	random  *rand.Rand
	spec    cluster.Spec
	routers []*Router
	// gateways is what the nodes say that they have.
	gateways uint32
	// service is what a message takes in each cell's queue, and hotService in node 1's.
	service, free       [2]time.Duration
	hotService, hotFree time.Duration
	// path is the round trip without queues.
	path     time.Duration
	arriving map[time.Duration][]*wire.Frame // by millisecond
	messages int
	ended    []endedCall
	// late is added to some nodes' answers.
	late map[cluster.NodeID]time.Duration
}

type endedCall struct {
	shard    cluster.ShardID
	at, took time.Duration
	err      error
}

const crowdNodes = 20 // in each cell

func newCrowd(routers int, capacity time.Duration) *crowd {
	w := &crowd{
		now: time.Second, random: rand.New(rand.NewPCG(1, 2)), spec: cluster.Spec{ID: 7, Shards: 2 * crowdNodes, Cells: 2}, gateways: uint32(routers),
		service: [2]time.Duration{time.Second / capacity, time.Second / capacity}, path: ms, arriving: map[time.Duration][]*wire.Frame{},
	}
	for i := range routers {
		w.routers = append(w.routers, New(Options{Session: cluster.NodeID(1000 + i), Seeds: []string{"seed"}, ConnectAhead: true}, w, w.random))
	}
	w.run(3*time.Second, nil)
	return w
}

func crowdNode(cell cluster.CellID, i int) cluster.NodeID {
	return cluster.NodeID(int(cell)*crowdNodes + i%crowdNodes + 1)
}

func (w *crowd) mapOf(cell cluster.CellID, q *wire.MapQuery) *wire.MapReply {
	reply := &wire.MapReply{Spec: w.spec, Cell: cell, Planner: crowdNode(cell, 9), Since: q.Since, Cursor: wire.MapCursor{Epoch: 1, Version: 1}, Atlas: make(cluster.Atlas, 2)}
	for i := range reply.Atlas {
		reply.Atlas[i].Contacts = []cluster.Contact{{ID: crowdNode(cluster.CellID(i), 9), Addr: "node"}}
	}
	for i := range crowdNodes {
		reply.Machines = append(reply.Machines, cluster.Machine{ID: crowdNode(cell, i), Addr: "node", Pool: cluster.PoolID(rune('a' + i%5))})
		route := wire.Route{Shard: cluster.ShardID(2*i + int(cell)), Term: 1, Leader: crowdNode(cell, i)}
		for voter := range cluster.ReplicationFactor {
			route.Voters = append(route.Voters, crowdNode(cell, i+voter))
		}
		reply.Routes = append(reply.Routes, route)
	}
	return reply
}

func (w *crowd) Send(to cluster.Contact, f *wire.Frame) {
	id := max(to.ID, 1)
	cell := cluster.CellID((id - 1) / crowdNodes)
	out := &wire.Frame{Header: wire.Header{Cluster: w.spec.ID, From: id, To: f.From, Wall: cluster.Millis(1e12).Add(w.now)}}
	for _, c := range f.Control {
		switch c := c.(type) {
		case *wire.MapQuery:
			out.Control = append(out.Control, w.mapOf(cell, c))
		case *wire.Ping:
			out.Control = append(out.Control, &wire.Pong{Sent: c.Sent})
		}
	}
	for _, q := range f.Requests {
		reply := wire.Reply{Seq: q.Seq, Attempt: q.Attempt, Term: 1, Stamp: q.Stamp, Gateways: w.gateways, Body: q.Body}
		if q.Poll.Want != 0 {
			reply.Status, reply.Attestation.Voters = wire.Attested, cluster.ReplicationFactor
		}
		if q.Write && q.Shard == 0 && id != 1 && w.hotService > 0 {
			reply.Status, reply.Leader = wire.NotLeader, 1
		}
		out.Replies = append(out.Replies, reply)
	}
	n := len(f.Control) + len(f.Requests)
	w.messages += n
	w.free[cell] = max(w.free[cell], w.now) + time.Duration(n)*w.service[cell]
	at := w.free[cell]
	if id == 1 {
		w.hotFree = max(w.hotFree, at) + time.Duration(n)*w.hotService
		at = w.hotFree
	}
	due := (at + w.path + w.late[id]).Truncate(ms)
	w.arriving[due] = append(w.arriving[due], out)
}

// run steps every router each millisecond. Offer may submit calls to it.
func (w *crowd) run(d time.Duration, offer func(*Router)) (ended []endedCall) {
	w.ended, w.messages = nil, 0
	for end := w.now + d; w.now < end; w.now += ms {
		frames := w.arriving[w.now]
		delete(w.arriving, w.now)
		for _, r := range w.routers {
			r.Advance(cluster.Now{Mono: w.now, Wall: cluster.Millis(1e12).Add(w.now)})
			for _, f := range frames {
				r.Receive(f)
			}
			if offer != nil {
				offer(r)
			}
			r.Flush()
		}
	}
	return w.ended
}

func (w *crowd) submit(r *Router, c Call, then func()) {
	start := w.now
	c.Body, c.Done = []byte("body"), func(result Result) {
		w.ended = append(w.ended, endedCall{r.Map().ShardOf(c.To.First), w.now, w.now - start, result.Err})
		then()
	}
	r.Submit(c)
}

// openLoop offers so many lone calls a second in all, half of them writes.
func (w *crowd) openLoop(rate float64, shard func() cluster.ShardID) func(*Router) {
	return func(r *Router) {
		for due := rate / 1000 / float64(len(w.routers)); w.random.Float64() < due; due-- {
			w.submit(r, Call{To: r.Map().Start(shard()), Write: w.random.IntN(2) == 0, Patience: Impatient, Newcomer: true}, func() {})
		}
	}
}

func (w *crowd) inCell(cell int) func() cluster.ShardID {
	return func() cluster.ShardID { return cluster.ShardID(2*w.random.IntN(crowdNodes) + cell) }
}

// summarize returns how many of some calls were served, their 99th percentile, and how many failed.
func summarize(t *testing.T, calls []endedCall, include func(cluster.ShardID) bool) (served int, p99 time.Duration, failed int) {
	t.Helper()
	var took []time.Duration
	for _, c := range calls {
		switch {
		case include != nil && !include(c.shard):
		case c.err == nil:
			took = append(took, c.took)
		case !errors.Is(c.err, ErrOverloaded) || c.took > time.Second:
			t.Fatalf("a call failed after %v with %v", c.took, c.err)
		default:
			failed++
		}
	}
	if slices.Sort(took); len(took) > 0 {
		p99 = took[len(took)*99/100]
	}
	return len(took), p99, failed
}

// A call takes two messages on average, so the cell's capacity is half of its messages a second.
const (
	crowdMessages = 10_000
	crowdCapacity = crowdMessages / 2
)

func TestAnOverloadedCellServesItsCapacityAndRecovers(t *testing.T) {
	for _, times := range []float64{1.2, 2, 5} {
		w := newCrowd(50, crowdMessages)
		w.run(time.Second, w.openLoop(0.6*crowdCapacity, w.inCell(0)))
		overload := w.openLoop(times*crowdCapacity, w.inCell(0))
		// At first it cannot be told from a burst, which is waited out.
		const onset = 10 * admission.BurstWait
		if served, p99, _ := summarize(t, w.run(onset, overload), nil); float64(served) < 0.9*onset.Seconds()*crowdCapacity || p99 > time.Second {
			t.Errorf("at the start of %v times the capacity: %d served with a p99 of %v", times, served, p99)
		}
		served, p99, refused := summarize(t, w.run(10*time.Second, overload), nil)
		if served < 0.9*10*crowdCapacity || p99 > 300*ms || refused == 0 || float64(w.messages) > 2.1*float64(served) {
			t.Errorf("at %v times the capacity: %d served with a p99 of %v, %d refused, and %d messages", times, served, p99, refused, w.messages)
		}
		w.run(2*time.Second, w.openLoop(0.6*crowdCapacity, w.inCell(0)))
		if _, p99, refused := summarize(t, w.run(time.Second, w.openLoop(0.6*crowdCapacity, w.inCell(0))), nil); p99 > 10*ms || refused > 0 {
			t.Errorf("after %v times the capacity: a p99 of %v, and %d refused", times, p99, refused)
		}
		for _, r := range w.routers {
			if verdicts := r.Sent().Verdicts.Load(); verdicts > 0 {
				t.Fatalf("at %v times the capacity, a router took %d nodes for dead", times, verdicts)
			}
		}
	}
}

func TestAClosedLoopIsSlowedAndNotRefused(t *testing.T) {
	w := newCrowd(50, crowdMessages)
	w.run(time.Second, w.openLoop(0.6*crowdCapacity, w.inCell(0)))
	var next func(*Router)
	next = func(r *Router) {
		w.submit(r, Call{To: r.Map().Start(w.inCell(0)()), Write: w.random.IntN(2) == 0}, func() { next(r) })
	}
	w.run(ms, func(r *Router) {
		for range 150 { // one and a half seconds of work in all
			next(r)
		}
	})
	served, _, refused := summarize(t, w.run(10*time.Second, nil), nil)
	if queue := w.free[0] - w.now; served < 0.9*10*crowdCapacity || refused > 0 || queue > 5*admission.TargetQueueing {
		t.Errorf("%d served and %d refused, and the cell's queue takes %v", served, refused, queue)
	}
}

func TestASickCellTakesNothingFromAnother(t *testing.T) {
	w := newCrowd(50, crowdMessages)
	sick, sound := w.openLoop(3*crowdCapacity, w.inCell(0)), w.openLoop(0.5*crowdCapacity, w.inCell(1))
	calls := w.run(5*time.Second, func(r *Router) { sick(r); sound(r) })
	if served, p99, refused := summarize(t, calls, func(s cluster.ShardID) bool { return s%2 == 1 }); served == 0 || p99 > 10*ms || refused > 0 {
		t.Errorf("the sound cell served %d with a p99 of %v, and refused %d", served, p99, refused)
	}
}

func TestAHotShardTakesNothingFromOthers(t *testing.T) {
	w := newCrowd(50, 5*crowdMessages)
	w.hotService = ms
	others := w.openLoop(2000, func() cluster.ShardID { return cluster.ShardID(2 * (1 + w.random.IntN(10))) })
	calls := w.run(3*time.Second, func(r *Router) {
		if others(r); w.random.IntN(25) == 0 { // twice what its leader can take
			w.submit(r, Call{Write: true, Patience: Impatient, Newcomer: true}, func() {})
		}
	})
	if served, p99, refused := summarize(t, calls, func(s cluster.ShardID) bool { return s != 0 }); served == 0 || p99 > 10*ms || refused > 0 {
		t.Errorf("the other shards served %d with a p99 of %v, and refused %d", served, p99, refused)
	}
}

func TestALongPathIsNoCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		before time.Duration
		share  float64
	}{
		"from the start": {80 * ms, 0.05},
		"after a change": {ms, 0.05},
		// Only these have more calls in flight than the least window holds.
		"busy from the start": {80 * ms, 0.3},
		"busy after a change": {ms, 0.3},
	} {
		w := newCrowd(5, time.Duration(2*c.share*crowdMessages))
		w.gateways, w.path = 50, c.before
		for _, r := range w.routers {
			for _, p := range r.fleet.byID {
				p.path = path{}
			}
		}
		load := w.openLoop(c.share*crowdCapacity, w.inCell(0))
		w.run(2*time.Second, load)
		if w.path = 80 * ms; c.before != w.path {
			w.run(longestDrift*pathDrift, load)
		}
		if _, p99, refused := summarize(t, w.run(2*time.Second, load), nil); p99 > 2*w.path || refused > 0 {
			t.Errorf("%s: a p99 of %v, and %d refused", name, p99, refused)
		}
	}
}

func TestAHiccupOfTheHostRefusesNothing(t *testing.T) {
	w := newCrowd(10, crowdMessages)
	w.gateways = 256
	load := w.openLoop(0.4*crowdCapacity, w.inCell(0))
	w.run(8*time.Second, load)
	w.path = 100 * ms
	if _, p99, refused := summarize(t, w.run(2*time.Second, load), nil); p99 > admission.BurstWait || refused > 0 {
		t.Errorf("a p99 of %v, and %d refused", p99, refused)
	}
}

func TestGatewaysThatStartTogetherDoNotEachTakeTheWholeCell(t *testing.T) {
	w := newCrowd(50, crowdMessages)
	load, longest := w.openLoop(5*crowdCapacity, w.inCell(0)), time.Duration(0)
	for step := range 50 {
		w.gateways = uint32(step + 1) // as the nodes come to hear of them
		w.run(20*ms, load)
		longest = max(longest, w.free[0]-w.now)
	}
	if longest > 300*ms {
		t.Errorf("the cell's queue took %v", longest)
	}
}

func TestAnExemptCallDoesNotQueue(t *testing.T) {
	w := newCrowd(50, crowdMessages)
	w.run(time.Second, w.openLoop(0.6*crowdCapacity, w.inCell(0)))
	load := w.openLoop(3*crowdCapacity, w.inCell(0))
	w.run(2*time.Second, load)
	start, took := w.now, time.Duration(0)
	a := &w.routers[0].routes.cellOf(0).places
	queued := a.queued
	w.submit(w.routers[0], Call{Write: true, Patience: Exempt}, func() { took = w.now - start })
	if queued == 0 || a.queued > queued {
		t.Errorf("%d calls waited for the window, and now %d do", queued, a.queued)
	}
	if w.run(time.Second, load); took == 0 || took > overloadWait {
		t.Errorf("it took %v", took)
	}
}

func TestACallWithLittleTimeLeftMayStillWaitForTheWindow(t *testing.T) {
	w := newWorld(t, 1)
	w.call(true)
	w.router.routes.cellOf(0).places.window = windowOfOne
	hasty := &ended{}
	w.step(func() {
		w.router.Submit(Call{Write: true, Body: []byte("first"), Done: func(Result) {}})
		w.router.Submit(Call{Write: true, Deadline: w.now + 250*ms, Body: []byte("second"), Done: func(r Result) { *hasty = ended{Result: r, done: true} }})
	})
	w.run(time.Second)
	hasty.want(t, nil, 0)
}

// windowOfOne has room for a single call.
var windowOfOne = admission.NewWindow(0.5)
