package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router/admission"
)

const (
	ms      = time.Millisecond
	session = 99
	// checkTime is how long a model node checks a suspect before it takes over.
	checkTime = 150 * ms
)

// world is a router and a model of one cell, on a simulated clock. Nodes 1 to 5
// are the voters of every shard, and one of them leads all. Node 6 shares node 1's pool.
type world struct {
	// missed is how much time the router's monotonic clock has not counted.
	missed time.Duration

	t      testing.TB
	router *Router
	now    time.Duration
	wake   time.Duration
	spec   cluster.Spec

	machines        []cluster.Machine
	leader, planner cluster.NodeID
	term            uint64
	suspected       time.Duration
	dead            map[cluster.NodeID]bool
	// delay is the time from a frame to its answer.
	delay time.Duration
	// lag is what some nodes take on top of that.
	lag map[cluster.NodeID]time.Duration
	// slowMap is how long the planner's pages take, if longer.
	slowMap time.Duration
	// answer, if set, replaces the leader's part. A nil reply is none.
	answer func(*wire.Request) *wire.Reply

	// gateways is how many the nodes say that they have.
	gateways uint32

	// unaware means that no other voter knows of the leader.
	unaware bool
	// mute means that polls get no answer.
	mute bool
	// setBack is how far every wall clock has been set back.
	setBack time.Duration
	// lagging are the voters that lack the last write.
	lagging []cluster.NodeID

	inFlight []delivery
	requests []wire.Request
	// mapQueries counts those that reached the planner.
	mapQueries int
}

type delivery struct {
	at    time.Duration
	frame *wire.Frame
}

// ended is a call's result, and how long it took.
type ended struct {
	Result
	done bool
	took time.Duration
}

func newWorld(t testing.TB, shards uint32) *world {
	w := &world{t: t, now: time.Second, spec: cluster.Spec{ID: 7, Shards: shards, Cells: 1}, leader: 1, planner: 5, term: 1, dead: map[cluster.NodeID]bool{}, delay: ms}
	for id := range cluster.NodeID(6) {
		w.machines = append(w.machines, cluster.Machine{ID: id + 1, Addr: fmt.Sprint("node", uint64(id+1)), Pool: cluster.PoolID(fmt.Sprint(uint64(id % 5)))})
	}
	w.router = New(Options{Session: session, Seeds: []string{"node2"}}, w, rand.New(rand.NewPCG(1, 2)))
	w.run(10 * ms)
	if w.router.Spec() != w.spec {
		t.Fatal("the router did not find the cluster")
	}
	// Any number of calls may be in flight here. admission_test.go has a world for the window.
	w.router.fleet.cells[0].places.window = admission.NewWindow(MaxCalls)
	return w
}

func (w *world) clock() cluster.Now {
	return cluster.Now{Mono: w.now, Wall: w.running().Add(-w.setBack)}
}

// running is the nodes' time, which no step of the clocks moves.
func (w *world) running() cluster.Millis { return cluster.Millis(1e12).Add(w.now + w.missed) }

// run steps the router only when it asked to be, or a frame arrives.
func (w *world) run(d time.Duration) {
	for end := w.now + d; ; {
		next := w.wake
		for _, f := range w.inFlight {
			next = min(next, f.at)
		}
		if next > end {
			w.now = end
			return
		}
		w.now = max(w.now, next)
		w.step(func() {
			for i := 0; i < len(w.inFlight); i++ {
				if f := w.inFlight[i]; f.at <= w.now {
					w.inFlight = slices.Delete(w.inFlight, i, i+1)
					i--
					w.router.Receive(f.frame)
				}
			}
		})
	}
}

func (w *world) step(do func()) {
	w.router.Advance(w.clock())
	do()
	if w.wake = w.router.Flush(); w.wake <= w.now {
		w.t.Fatal("the router wants a step at once, so its driver would spin")
	}
}

func (w *world) submit(shard cluster.ShardID, write bool) *ended {
	return w.submitTo(cluster.Point(w.spec.Hashes(shard, w.spec.BornAt(shard)).First), write)
}

func (w *world) submitTo(to cluster.HashRange, write bool) *ended {
	e, start := &ended{}, w.now
	w.step(func() {
		w.router.Submit(Call{To: to, Write: write, AtLeader: true, Body: []byte("body"), Done: func(r Result) {
			if e.done {
				w.t.Error("Done was called twice")
			}
			*e = ended{r, true, w.now - start}
		}})
	})
	return e
}

// call runs one call on shard 0 to its end.
func (w *world) call(write bool) *ended {
	e := w.submit(0, write)
	for !e.done {
		w.run(ms)
	}
	return e
}

func (w *world) Send(to cluster.Contact, sent *wire.Frame) {
	f, err := wire.Decode(sent.Append(nil))
	if err != nil {
		w.t.Fatal(err)
	}
	w.requests = append(w.requests, f.Requests...)
	id := w.machines[slices.IndexFunc(w.machines, func(m cluster.Machine) bool { return m.Addr == to.Addr })].ID
	if w.dead[id] {
		return
	}
	out := &wire.Frame{Header: wire.Header{Cluster: w.spec.ID, From: id, To: f.From, Wall: w.running()}}
	for _, c := range f.Control {
		if q, ok := c.(*wire.MapQuery); ok && id == w.planner && w.slowMap > 0 {
			page := &wire.Frame{Header: out.Header, Control: []wire.Control{w.mapReply(id, q)}}
			w.inFlight = append(w.inFlight, delivery{w.now + w.slowMap, page})
		} else if ok {
			out.Control = append(out.Control, w.mapReply(id, q))
		} else {
			out.Control = append(out.Control, &wire.Pong{Sent: c.(*wire.Ping).Sent})
		}
	}
	for _, q := range f.Requests {
		if reply := w.reply(id, &q); reply != nil {
			reply.Seq, reply.Attempt, reply.Stamp, reply.Gateways = q.Seq, q.Attempt, q.Stamp, w.gateways
			out.Replies = append(out.Replies, *reply)
		}
	}
	if len(out.Control)+len(out.Replies) > 0 {
		w.inFlight = append(w.inFlight, delivery{w.now + w.delay + w.lag[id], out})
	}
}

func (w *world) reply(id cluster.NodeID, q *wire.Request) *wire.Reply {
	if q.Suspect == w.leader && w.dead[w.leader] {
		if w.suspected == 0 {
			w.suspected = w.now
		} else if w.now-w.suspected >= checkTime {
			w.leader, w.term, w.suspected = id, w.term+1, 0
		}
	}
	switch {
	case q.Poll.Want == wire.WantPresence:
		return w.answerRoll(id, q)
	case q.Poll.Want != 0 && w.mute:
		return nil
	case q.Poll.Want != 0:
		return w.attest(id, q)
	case id != w.leader && w.unaware:
		return &wire.Reply{Status: wire.NotLeader}
	case id != w.leader:
		return &wire.Reply{Status: wire.NotLeader, Leader: w.leader, Term: w.term}
	case w.answer != nil:
		return w.answer(q)
	}
	return &wire.Reply{Term: w.term, Index: 9, Body: q.Body}
}

func (w *world) mapReply(id cluster.NodeID, q *wire.MapQuery) *wire.MapReply {
	reply := &wire.MapReply{Spec: w.spec, Planner: w.planner, Machines: slices.Clone(w.machines), Since: q.Since}
	if id != w.planner {
		return reply
	}
	w.mapQueries++
	if reply.Cursor = (wire.MapCursor{Epoch: uint64(id), Version: w.term}); reply.Cursor != q.Since {
		for shard := range cluster.ShardID(w.spec.Shards + 1) {
			// One of these is no shard of the cluster.
			reply.Routes = append(reply.Routes, wire.Route{Shard: shard - 1, Term: w.term, Leader: w.leader, Voters: []cluster.NodeID{1, 2, 3, 4, 5}})
		}
	}
	return reply
}

// script has the leader give these statuses in turn, and repeat the last.
func (w *world) script(statuses ...wire.Status) {
	w.answer = func(*wire.Request) *wire.Reply {
		status := statuses[0]
		if len(statuses) > 1 {
			statuses = statuses[1:]
		}
		if status == lost {
			return nil
		}
		return &wire.Reply{Status: status, Term: w.term, Time: w.clock().Wall.Add(time.Hour)}
	}
}

// lost stands for no reply in a script.
const lost wire.Status = 255
