package detsim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// These clients send commands, transactions, scripts and pipelines across tags, through the production coordinator.

const (
	pipeliners, longestPipeline = 4, 7
	// A group is left before it has more calls than this, or many more that have or may get an unknown outcome. Both bound the check's search.
	groupCalls, groupUnknowns = 50, 12
	// serialSteps is far more than any history has needed.
	serialSteps = 3_000_000

	notSerializable = "a history across keys is not strictly serializable"
)

// crossTraffic is the side of the clients that use several keys at once.
type crossTraffic struct {
	// The last of the groups is in use, and so is the first if it is deep.
	groups  []*group
	clients []*pipeliner
	// watched has each key that a WATCH was sent for.
	watched []groupKey
	// deep is Options.Deep.
	deep bool
}

type groupKey struct {
	group *group
	key   string
}

// pipeliner is a client that sends one pipeline at a time. An impatient one may close before the replies come.
type pipeliner struct {
	*gateway
	impatient bool
	// stream is nil after a close. Pipeline is nil unless it is waiting.
	stream   *txn.Stream
	pipeline *pipeline
}

// pipeline is calls that were sent together.
type pipeline struct {
	*pipeliner
	group *group
	// rest has those that are not answered, and last is the latest that succeeded.
	rest []*crossCall
	last *crossCall
	// turn is when the first of the rest got its turn.
	turn time.Duration
	then func()
}

// coordinated is a gateway's router as its coordinator sees it. Like a dispatcher, it passes everything on in order.
type coordinated struct {
	*router.Router
	p *process
}

func (c coordinated) Submit(calls ...router.Call) {
	calls = slices.Clone(calls)
	c.p.post(func() {
		for _, call := range calls {
			c.Router.Submit(call)
		}
	})
}

func (c coordinated) GiveUp(t *router.Ticket) { c.p.post(func() { c.Router.GiveUp(t) }) }

func (c coordinated) after(d time.Duration, do func()) { c.p.w.after(d, func() { c.p.post(do) }) }

// bootCoordinator goes with a gateway's new session. The old one's pipeliners break.
func (w *world) bootCoordinator(g *gateway) {
	backend := coordinated{g.router, g.process}
	options := txn.Options{Session: uint64(g.session), Now: g.process.clocks, After: backend.after, Hold: hold, WriteHold: hold}
	if g.session%2 == 0 { // the others are like the Go client
		options.Evaluator = command.NewEvaluator(script.New)
	}
	g.coordinator = txn.New(backend, options)
	for _, c := range w.cross.clients {
		if c.gateway == g {
			w.disconnect(c, errGatewayKilled)
		}
	}
}

// listens reports whether the gateway has found its cluster. A real one takes no connection before that.
func (g *gateway) listens() bool { return g.router.Spec().ID != 0 }

func (w *world) startCrossTraffic() {
	for i := range pipeliners {
		w.cross.clients = append(w.cross.clients, &pipeliner{gateway: w.gateways[i%gateways], impatient: i == pipeliners-1})
	}
	w.sendVolleys()
}

func (w *world) clientOf(g *gateway) *pipeliner {
	return w.cross.clients[slices.IndexFunc(w.cross.clients, func(c *pipeliner) bool { return c.gateway == g })]
}

// roundTrip is about the longest that a write takes without faults.
func (w *world) roundTrip() time.Duration { return 4*w.setup.networkDelay + w.setup.syncTime }

// sendVolleys has several clients start at about the same moment, so that they meet each other's locks.
func (w *world) sendVolleys() {
	defer w.drawFrom(w.streamOf("volleys")).end()
	w.after(w.between(0, 4*w.setup.thinkTime), func() {
		for _, c := range w.cross.clients {
			w.sendBurst(c, 0.7)
		}
		if !w.traffic.stopped {
			w.sendVolleys()
		}
	})
}

func (w *world) sendBurst(c *pipeliner, chance float64) {
	defer w.drawFromFork(w.streamOf("pipeliner", fmt.Sprint(slices.Index(w.cross.clients, c)))).end()
	if !w.chance(chance) {
		return
	}
	w.after(w.between(0, w.roundTrip()), func() {
		if !w.traffic.stopped && !w.traffic.resting && c.pipeline == nil && c.listens() {
			w.sendAny(c, func() { w.sendBurst(c, 0.4) })
		}
	})
}

// currentGroup returns a group with room for one more pipeline.
func (w *world) currentGroup() *group {
	if n := len(w.cross.groups); n > 0 {
		g, calls, unknown := w.cross.groups[n-1], longestPipeline, longestPipeline/2
		for _, c := range g.calls {
			if c.Outcome != check.Refused {
				calls++
			}
			if c.Outcome == check.Unknown && c.writes() {
				unknown++
			}
		}
		if !g.deep && calls <= groupCalls && unknown <= groupUnknowns {
			return g
		}
	}
	defer w.drawFrom(w.streamOf("groups")).end()
	w.cross.groups = append(w.cross.groups, w.drawGroup())
	return w.currentGroup()
}

func (w *world) sendAny(c *pipeliner, then func()) {
	g := w.currentGroup()
	if w.cross.deep && w.chance(0.7) {
		g = w.currentDeepGroup()
	}
	if !g.deep && w.chance(0.15) {
		w.watchAndSend(c, g, then)
		return
	}
	w.mayGiveUp(w.send(c, g, then, w.drawPipeline(g)...))
	w.aimAtTransaction(c.gateway, g)
}

// mayGiveUp has an impatient client close its connection before long, unless the pipeline has been answered.
func (w *world) mayGiveUp(p *pipeline) {
	if p.impatient && w.chance(0.6) {
		w.after(w.between(0, pick(w, w.roundTrip(), 3*w.roundTrip(), time.Second)), func() {
			if p.pipeline == p {
				w.reached["client: gave up a pipeline"]++
				w.disconnect(p.pipeliner, errGaveUp)
			}
		})
	}
}

// watchAndSend sends a WATCH, and once that is answered a MULTI.
func (w *world) watchAndSend(c *pipeliner, g *group, then func()) {
	key := pick(w, g.keys...)
	if !slices.Contains(w.cross.watched, groupKey{g, key}) {
		w.cross.watched = append(w.cross.watched, groupKey{g, key})
	}
	watch := callOf(alone, []string{"WATCH", key})
	p := w.open(c, g, then, watch)
	c.process.post(func() {
		c.router.Submit(g.watchCall(key, func(r router.Result) {
			if c.pipeline != p {
				return
			}
			token, err := command.Reply(r.Body)
			if r.Err == nil && err != nil {
				fail("a reply does not parse", "%v: %q", watch, r.Body)
			}
			w.end(watch, r.Err)
			if c.pipeline = nil; r.Err != nil {
				then()
				return
			}
			exec := w.drawCrossCall(g, inMulti)
			exec.Watch, exec.token = &watch.Transaction, token.Text
			w.send(c, g, then, exec)
		}))
	})
}

// open enters a pipeline in its group's history.
func (w *world) open(c *pipeliner, g *group, then func(), calls ...*crossCall) *pipeline {
	w.traffic.clock++
	for _, call := range calls {
		call.Called, call.Outcome, call.start, call.gateway, call.session = w.traffic.clock, check.Unknown, w.now, c.name, c.session
		w.tracef(&c.host, g.shards[0], "calls %v", call)
	}
	g.calls, c.pipeline = append(g.calls, calls...), &pipeline{pipeliner: c, group: g, rest: calls, turn: w.now, then: then}
	return c.pipeline
}

func (w *world) send(c *pipeliner, g *group, then func(), calls ...*crossCall) *pipeline {
	if c.stream == nil {
		c.stream = c.coordinator.NewStream()
	}
	p, stream := w.open(c, g, then, calls...), c.stream
	c.process.post(func() { w.runPipeline(p, stream) })
	return p
}

// runPipeline hands the coordinator all that is left, as a gateway does.
func (w *world) runPipeline(p *pipeline, stream *txn.Stream) {
	var requests []txn.Request
	for _, call := range p.rest {
		requests = append(requests, call.request(p.group))
	}
	stream.Run(requests, func(results []txn.Result) {
		if len(results) == 0 || len(results) > len(p.rest) {
			fail("a pipeline got the wrong number of replies", "%d for %v", len(results), p.rest)
		}
		if p.pipeline != p {
			for i, call := range p.rest {
				if i >= len(results) || errors.Is(results[i].Err, router.ErrNotApplied) {
					call.Outcome = check.Refused // so that it must never show
				}
			}
			return
		}
		for i, call := range p.rest[:len(results)] {
			w.answer(p, call, results[i])
		}
		if p.rest, p.turn = p.rest[len(results):], w.now; len(p.rest) > 0 {
			w.runPipeline(p, stream)
			return
		}
		p.pipeline = nil
		p.then()
	})
}

func (w *world) answer(p *pipeline, call *crossCall, r txn.Result) {
	if r.Err == nil {
		replies, err := command.Replies(r.Reply)
		if err != nil || len(replies) != 1 {
			fail("a reply does not parse", "%v: %q", call, r.Reply)
		}
		call.Reply = appendWords(nil, replies[0])
	}
	if w.end(call, r.Err); p.last != nil {
		call.Follows = append(call.Follows, &p.last.Transaction)
	}
	w.tracef(&p.host, p.group.shards[0], "returns %v", call)
	if w.setup.profile == steady && (r.Err != nil || call.End-p.turn > maxStall) {
		fail("a call across keys failed or stalled in an announced wave of one pool", "shards %v: %v", p.group.shards, call)
	}
	if r.Err != nil {
		return
	}
	p.last = call
	// What its gateway had given up on one of its keys cannot land after it. A failed WATCH has looked at no other key.
	for _, earlier := range p.group.calls[:slices.Index(p.group.calls, call)] {
		ended := earlier.Returned != 0 && (earlier.Returned < call.Called || earlier.Called == call.Called)
		if ended && earlier.Outcome == check.Unknown && earlier.session == call.session && call.Touches(&earlier.Transaction) && (call.Watch == nil || len(call.Reply) > 1) {
			call.Follows = append(call.Follows, &earlier.Transaction)
		}
	}
}

// end enters a call's outcome in the history.
func (w *world) end(call *crossCall, err error) {
	w.traffic.clock++
	switch call.Returned, call.End, call.err = w.traffic.clock, w.now, err; {
	case err == nil:
		call.Outcome = check.Done
		w.reached["client across keys: OK"]++
	case errors.Is(err, router.ErrNotApplied) || (errors.Is(err, router.ErrUnknown) && !call.writes()):
		call.Outcome = check.Refused
		w.reached["client across keys: NOTAPPLIED"]++
	case errors.Is(err, router.ErrUnknown):
		w.reached["client across keys: UNKNOWN"]++
	default:
		fail("a call failed with neither NOTAPPLIED nor UNKNOWN", "%v", call)
	}
}

// disconnect ends a connection. What it was waiting for may still take effect, but only in order.
func (w *world) disconnect(c *pipeliner, why error) {
	p, stream := c.pipeline, c.stream
	if c.pipeline, c.stream = nil, nil; p == nil {
		return
	}
	for _, call := range p.rest {
		if w.end(call, why); p.last != nil {
			call.Follows = append(call.Follows, &p.last.Transaction)
		}
		p.last = call
		w.tracef(&c.host, p.group.shards[0], "leaves %v", call)
	}
	if errors.Is(why, errGaveUp) {
		c.process.post(stream.GiveUp)
	}
	p.then()
}

// aimAtTransaction may strike a gateway or a participant while a call that has just been sent is under way.
func (w *world) aimAtTransaction(g *gateway, keys *group) {
	if !w.chance(w.nemesis.aim / 4) {
		return
	}
	w.after(w.between(0, 2*w.roundTrip()), func() {
		leader := w.leader(pick(w, keys.shards...))
		if w.nemesis.aim == 0 || leader == nil {
			return
		}
		w.note("fault: aimed at a transaction", "%s and %s", g.name, leader.name)
		pick(w, func() { w.bootGateway(g) }, func() { w.pauseHost(&g.host) }, func() {
			w.addCut("fault: one link cut", &cut{inside: []*host{&leader.host}, outside: []*host{&g.host}})
		}, func() {})()
		pick(w, (*world).restart, (*world).isolate, (*world).pause, func(*world, *machine) {})(w, leader)
	})
}

func (w *world) awaitPipelines() {
	waiting := func(c *pipeliner) bool { return c.pipeline != nil }
	calls := longestPipeline // each may wait out a hold of its own
	for _, c := range w.cross.clients {
		if waiting(c) {
			calls = max(calls, len(c.pipeline.rest))
		}
	}
	if !w.await(2*hold*time.Duration(calls), func() bool { return !slices.ContainsFunc(w.cross.clients, waiting) }) {
		fail("a gateway never answered a call", "%v", w.cross.clients[slices.IndexFunc(w.cross.clients, waiting)].pipeline.rest)
	}
}

func (w *world) awaitGateway(g *gateway) {
	if !w.await(10*time.Second, g.listens) {
		fail("a gateway never found the cluster", "%s", g.name)
	}
}

// readGroup reads all of a group's keys at once, and waits for the outcome.
func (w *world) readGroup(c *pipeliner, g *group) *crossCall {
	call := g.readAll()
	w.awaitGateway(c.gateway)
	w.send(c, g, func() {}, call)
	for call.Returned == 0 {
		if w.pass(time.Millisecond); w.now > call.start+2*hold {
			fail("a gateway never answered a call", "%v", call)
		}
	}
	return call
}

// readEveryGroup finds what the calls have left, in a cluster that has healed.
func (w *world) readEveryGroup() {
	for _, g := range w.cross.groups {
		c, deadline := pick(w, w.cross.clients...), w.now+10*time.Second
		for call := w.readGroup(c, g); call.err != nil; call = w.readGroup(c, g) {
			if w.pass(pollInterval); w.now > deadline {
				fail("keys cannot be read together from a healthy cluster", "shards %v: %v", g.shards, call)
			}
		}
	}
}

// overwriteWatched ends the markers that WATCH leaves for absent keys. They last for minutes, and no flush removes them.
func (w *world) overwriteWatched() {
	w.awaitUndoneSplits()
	for _, watched := range w.cross.watched {
		g, key := watched.group, watched.key
		var err error
		// A gateway that has given a shard up asks afresh only after a second.
		w.await(2*time.Second, func() bool {
			_, err = w.awaitWrite(w.shardOf(key), g.db, []string{"SET", key, ""})
			return !errors.Is(err, router.ErrNotApplied)
		})
		if err != nil {
			fail("a key cannot be written to a healthy cluster", "%s: %v", key, err)
		}
	}
}

// forgetGroupsIn drops the groups of which nothing is promised any more, since a shard of theirs may have lost writes.
func (w *world) forgetGroupsIn(shard cluster.ShardID) {
	w.cross.groups = slices.DeleteFunc(w.cross.groups, func(g *group) bool { return slices.Contains(g.shards, shard) })
}

func (g *group) check() {
	if g.deep {
		g.checkAppends()
		return
	}
	switch g.serializable(check.Never) {
	case check.Linearizable:
		return
	case check.Inconclusive:
		fail("the check of serializability did not finish", "%v: %v", g.keys, g.calls)
	}
	// Show the calls up to the first return that nothing explains.
	var culprit *crossCall
	for _, c := range g.calls {
		if c.Outcome == check.Done && (culprit == nil || c.Returned < culprit.Returned) && g.serializable(c.Returned) == check.Violated {
			culprit = c
		}
	}
	var lines []string
	for _, c := range g.calls {
		if c.Called < culprit.Returned {
			lines = append(lines, c.String())
		}
	}
	fail(notSerializable, "%v of database %d in shards %v: nothing explains %v, after\n%s", g.keys, g.db, g.shards, culprit, strings.Join(lines, "\n"))
}

// serializable checks the history as it stood at a reading of the traffic's clock.
func (g *group) serializable(until int64) check.Verdict {
	var history []*check.Transaction
	for _, c := range g.calls {
		if c.Outcome == check.Done && c.Returned > until {
			c.Outcome = check.Unknown
			defer func() { c.Outcome = check.Done }()
		}
		if mortal := c.Mortal; mortal != 0 {
			c.Mortal = max(mortal-g.earlyBy, 1)
			defer func() { c.Mortal = mortal }()
		}
		if c.Called < until && c.Outcome != check.Refused {
			history = append(history, &c.Transaction)
		}
	}
	return check.Serializable(history, serialSteps)
}
