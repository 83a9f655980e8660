package detsim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	gateways = 2
	// hold is how long a gateway keeps trying a request.
	hold = 4 * time.Second
	// maxStall is the longest that a request may take in a steady run.
	maxStall = 2 * time.Second
)

var errGatewayKilled = fmt.Errorf("gateway killed: %w", router.ErrUnknown)

var errGaveUp = fmt.Errorf("the caller gave up: %w", router.ErrUnknown)

// gateway is a host that runs a router.
type gateway struct {
	host
	session cluster.NodeID
	router  *router.Router
	pending []*operation
	// coordinator runs transactions on the router.
	coordinator *txn.Coordinator
}

type requestID struct {
	session cluster.NodeID
	seq     uint64
}

// traffic is the clients' side of a run.
type traffic struct {
	keys []*key
	// Clients end once stopped, and skip their turns while resting.
	stopped, resting bool
	// punctual is set by a story in which no key may expire late.
	punctual bool
	// clock orders calls and returns, even those at the same time.
	clock int64
	// writes has the shard of every write sent, and traced that of every request, when tracing.
	writes, traced map[requestID]cluster.ShardID
	// empty has the writes without a body, which are gateways' fences.
	empty map[requestID]bool
	// acknowledgers has the last machine to acknowledge each write.
	acknowledgers map[requestID]*machine
}

func (w *world) startTraffic() {
	w.traffic = traffic{writes: map[requestID]cluster.ShardID{}, traced: map[requestID]cluster.ShardID{}, empty: map[requestID]bool{}, acknowledgers: map[requestID]*machine{}}
	for i := range w.setup.keys {
		k := &key{name: fmt.Sprint("k", w.rand.IntN(1000), "-", i), kind: w.drawKind(i)}
		k.shard = w.owners.ShardOf(cluster.Hash([]byte(k.name)))
		w.traffic.keys = append(w.traffic.keys, k)
	}
	for i := range gateways {
		g := &gateway{host: w.newHost(fmt.Sprint("g", i))}
		w.gateways = append(w.gateways, g)
		w.bootGateway(g)
	}
	if !w.await(5*time.Second, func() bool {
		return !slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.router.Spec() != w.spec })
	}) {
		fail("a gateway never found the cluster", "")
	}
	for i := range w.setup.clients {
		w.runClient(&client{gateway: w.gateways[i%gateways], impatient: i%3 == 1, stream: w.streamOf("client", fmt.Sprint(i))}, nil)
	}
}

// bootGateway starts a new session. What the last one held is unknown.
func (w *world) bootGateway(g *gateway) {
	defer w.drawFromFork(w.streamOf("boots", g.name)).end()
	for len(g.pending) > 0 {
		w.complete(g, g.pending[0], router.Result{Err: errGatewayKilled})
	}
	p := w.newProcess(&g.host)
	g.session = cluster.NodeID(w.rand.Uint64())
	zone := pick(w, "", pick(w, w.machines...).facts.Zone)
	g.router = router.New(router.Options{Session: g.session, Seeds: w.seedAddrs(), Hold: hold, Zone: zone, ConnectAhead: g.session%2 == 0}, p, w.newRand())
	p.logic = g.router
	w.bootCoordinator(g)
	p.sent = func(f *wire.Frame) {
		for i := range f.Requests {
			r := &f.Requests[i]
			if r.Write {
				w.traffic.writes[requestID{f.From, r.Seq}] = r.Shard
				w.traffic.empty[requestID{f.From, r.Seq}] = len(r.Body) == 0 && r.Offer == 0
			}
			if w.trace.To != nil {
				w.traffic.traced[requestID{f.From, r.Seq}] = r.Shard
			}
		}
	}
	p.step()
}

// client is an application's thread. An impatient one gives its writes a timeout.
type client struct {
	*gateway
	impatient bool
	stream    *stream
}

// runClient sends one request after another. They come in bursts on one key,
// with gaps in which a shard can fall quiet.
func (w *world) runClient(c *client, last *key) {
	defer w.drawFrom(c.stream).end()
	k, wait := last, w.between(0, 2*time.Millisecond)
	if k == nil || w.chance(0.4) {
		k, wait = pick(w, w.traffic.keys...), w.between(0, w.setup.thinkTime)
	}
	w.after(wait, func() {
		switch {
		case w.traffic.stopped:
		case w.traffic.resting:
			w.runClient(c, nil)
		default:
			op := w.submit(c.gateway, k, w.drawCommand(k), func() { w.runClient(c, k) })
			if c.impatient && op.writes() {
				timeout := w.between(0, pick(w, 2*w.setup.networkDelay, 100*time.Millisecond, time.Second))
				w.after(timeout, func() { w.giveUp(c.gateway, op) })
			}
		}
	})
}

// giveUp ends a write as its caller sees it, unless it has been answered. The router hears of that
// in order with the calls, as it does from a dispatcher.
func (w *world) giveUp(g *gateway, op *operation) {
	if op.returned != 0 {
		return
	}
	op.givenUp = true
	w.record(op, router.Result{Err: errGaveUp})
	w.reached["client: gave up a write"]++
	w.tracef(&g.host, op.key.shard, "gives up %v", op)
	g.process.post(func() { g.router.GiveUp(&op.ticket) })
	op.then()
}

// begin enters a call in its key's history.
func (w *world) begin(caller string, session cluster.NodeID, k *key, c request) *operation {
	w.traffic.clock++
	op := &operation{request: c, key: k, gateway: caller, session: session, called: w.traffic.clock, start: w.now, punctual: w.punctual()}
	k.history = append(k.history, op)
	return op
}

func (w *world) submit(g *gateway, k *key, c request, then func()) *operation {
	op := w.begin(g.name, g.session, k, c)
	op.then = then
	g.pending = append(g.pending, op)
	w.tracef(&g.host, k.shard, "calls %v", c.words(k.name))
	g.process.post(func() {
		g.router.Submit(router.Call{Write: c.writes(), Tag: cluster.Hash([]byte(k.name)), Ticket: &op.ticket, Body: c.body(k.name), Done: func(r router.Result) {
			w.complete(g, op, r)
		}})
	})
	return op
}

// record enters a call's outcome in the history.
func (w *world) record(op *operation, r router.Result) {
	if op.returned != 0 {
		fail("a call was answered twice", "%v", op)
	}
	w.traffic.clock++
	op.returned, op.end, op.err = w.traffic.clock, w.now, r.Err
	switch {
	case r.Err == nil:
		replies, err := command.Replies(r.Body)
		if err != nil || len(replies) != len(op.commands(op.key.name)) {
			fail("a reply does not parse", "%v: %q", op, r.Body)
		}
		for _, reply := range replies {
			op.replies = append(op.replies, appendWords([]string{}, reply))
		}
		op.reply = strings.Join(slices.Concat(op.replies...), " ")
		w.reached["client: OK"]++
	case errors.Is(r.Err, router.ErrNotApplied):
		w.reached["client: NOTAPPLIED"]++
	case errors.Is(r.Err, router.ErrUnknown):
		w.reached["client: UNKNOWN"]++
	default:
		fail("a call failed with neither NOTAPPLIED nor UNKNOWN", "%v", op)
	}
}

func (w *world) complete(g *gateway, op *operation, r router.Result) {
	g.pending = slices.DeleteFunc(g.pending, func(other *operation) bool { return other == op })
	if op.givenUp {
		if errors.Is(r.Err, router.ErrNotApplied) {
			op.err = r.Err // so that it must never show
		}
		return
	}
	w.record(op, r)
	w.tracef(&g.host, op.key.shard, "returns %v, index %d", op, r.Index)
	if w.setup.profile == steady && r.Err != nil {
		fail("a client saw an error in an announced wave of one pool", "shard %d: %v", op.key.shard, op)
	}
	if w.setup.profile == steady && op.end-op.start > maxStall {
		fail("a client stalled in an announced wave of one pool", "shard %d: %v", op.key.shard, op)
	}
	op.then()
}

// appendWords flattens a reply for the model.
func appendWords(words []string, v resp.Value) []string {
	switch v.Kind {
	case resp.Nil:
		return append(words, null)
	case resp.Failure:
		return append(words, check.Failed)
	case resp.Integer:
		return append(words, fmt.Sprint(v.Int))
	case resp.Array, resp.Set, resp.Map:
		for _, item := range v.Items {
			words = appendWords(words, item)
		}
		return words
	}
	return append(words, string(v.Text))
}

func (w *world) awaitAnswers() {
	w.awaitPipelines()
	if !w.await(2*hold, func() bool {
		return !slices.ContainsFunc(w.gateways, func(g *gateway) bool { return len(g.pending) > 0 })
	}) {
		fail("a gateway never answered a call", "%v %v", w.gateways[0].pending, w.gateways[1].pending)
	}
}

// useEveryKey reads every key, and then writes it, through gateways that have lived through the faults.
func (w *world) useEveryKey() {
	w.awaitAnswers()
	for _, k := range w.traffic.keys {
		w.mustServe("a key cannot be read from a healthy cluster", 10*time.Second, pick(w, w.gateways...), k, k.read)
		w.mustServe("a key cannot be written to a healthy cluster", 10*time.Second, pick(w, w.gateways...), k, func() request { return w.drawWrite(k) })
	}
}

// call makes one call and waits for its outcome.
func (w *world) call(g *gateway, k *key, c request) *operation {
	op := w.submit(g, k, c, func() {})
	w.finish(op)
	return op
}

func (w *world) finish(op *operation) {
	for op.returned == 0 {
		if w.now > op.start+2*hold {
			fail("a gateway never answered a call", "%v", op)
		}
		w.pass(time.Millisecond)
	}
}

// mustServe repeats a call until it succeeds, which must be within a limit.
func (w *world) mustServe(check string, limit time.Duration, g *gateway, k *key, draw func() request) {
	var last *operation
	start := w.now
	if !w.await(limit, func() bool {
		last = w.call(g, k, draw())
		return last.err == nil
	}) || w.now-start > limit {
		fail(check, "shard %d, after %v: %v", k.shard, w.now-start, last)
	}
}
