package detsim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// timeouts are keys that expire, and the keyspace events that subscribers get of them.
type timeouts struct {
	*depot
	keys []*sent
	// byEvent is their channel, which nobody publishes to.
	byEvent channel
}

func (s *depot) turnEventsOn() {
	kinds, _ := command.ParseEventKinds([]byte("K$x"))
	for _, shard := range s.shards() {
		done, g := false, s.gateways[0]
		body := command.Body(command.Words("_notify", fmt.Sprint(uint16(kinds)), fmt.Sprintf("(exchange %d)", shard%command.Exchanges)))
		if !s.await(time.Minute, func() bool {
			coordinated{g.router, g.process}.Submit(router.Call{To: g.router.Map().Start(shard), Write: true, Body: body, Done: func(r router.Result) { done = done || string(r.Body) == resp.OK }})
			s.pass(100 * time.Millisecond)
			return done
		}) {
			fail("a healthy cluster does not answer", "_notify")
		}
	}
}

// startEvents has each key set once, alone or across shards, and some of the lifetimes lengthened.
func (s *depot) startEvents() *timeouts {
	s.turnEventsOn()
	t := &timeouts{depot: s}
	for n := range gateways {
		s.subscribe(s.newCaller(n), &t.byEvent, "psubscribe __keyspace@0__:timeout:*", false)
	}
	t.set(s.newCaller(0))
	return t
}

func (t *timeouts) set(c *caller) {
	t.soon(func() {
		if !t.quiet {
			key := &sent{at: t.now}
			commands := pick(t.world, "set @ v px #", "multi;set @ v px #;set other v;exec", "multi;set @ v px 50;pexpire @ #;exec")
			commands = strings.NewReplacer("@", fmt.Sprint("timeout:", len(t.keys)), "#", fmt.Sprint(1+t.rand.IntN(2000))).Replace(commands)
			t.keys = append(t.keys, key)
			c.do(commands, func(v resp.Value) { key.answer(v); t.set(c) })
		}
	})
}

func (t *timeouts) check() {
	for _, sub := range t.subscribers {
		if sub.channel != &t.byEvent {
			continue
		}
		events := make([]string, len(t.keys))
		for i, event := range sub.got {
			n, _ := strconv.Atoi(strings.TrimPrefix(sub.on[i], "__keyspace@0__:timeout:"))
			events[n] += event + " "
		}
		for n, key := range t.keys {
			const all = "set expired "
			if due := key.saved && key.at > sub.from && !sub.lost; !strings.Contains(all, events[n]) || (key.refused && events[n] != "") || (due && events[n] != all) {
				fail("a key's events did not come once and in order", "timeout:%d, %+v: %q", n, key, events[n])
			}
		}
	}
}

// checkPromptness requires that in the calm an expiry is told of sooner than the sweep's passes would.
func (t *timeouts) checkPromptness() {
	slow := 0
	for n := 0; n < 6 && !t.deaf; n++ {
		t.ask("multi;set timeout:last v px 50;pexpire timeout:last 500;exec")
		t.pass(250 * time.Millisecond)
		if before := t.heard; !t.await(time.Second, func() bool { return t.heard >= before+gateways }) {
			slow++
		}
	}
	if slow > 1 { // a move may have met one
		fail("expiries are told of late", "%d of 6", slow)
	}
}

func TestEventsThatCannotLeaveHoldUpNoWriteAndFillNoNode(t *testing.T) {
	s := &depot{world: newWorld(1, traced()), fronts: map[*process]*front{}}
	s.judged(t, func() {
		s.setup = s.drawSetup()
		s.setup.profile, s.setup.clients, s.setup.shards, s.quiet = mixed, 0, 6, true
		s.found()
		s.startTraffic()
		s.startEvents()
		release := s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Control, func(c wire.Control) bool { e, ok := c.(*wire.Errand); return ok && e.Delivery != nil })
		})
		limit, most := int(s.setup.memory().Remembered), func() (bytes int) {
			for _, m := range s.running() {
				bytes = max(bytes, m.node.Stats().Memory.Remembered)
			}
			return bytes
		}
		for n := range 3 * limit / command.MaxKeyBytes {
			s.ask(fmt.Sprintf("set %0*d v", command.MaxKeyBytes, n%20))
		}
		if most() < limit/4 || most() > limit {
			fail("events are kept past their limit, or not at all", "%d of %d bytes", most(), limit)
		}
		if release(false); !s.await(time.Minute, func() bool { return most() < limit/10 }) {
			fail("events stay after their exchange is back", "%d bytes", most())
		}
	})
}

func TestAParcelsFloorBarsNoErrand(t *testing.T) {
	inCradle(t, func(c *cradle) {
		for range 300 { // a parcel's floor trails the log
			c.do(parent, "INCR other")
		}
		c.operator.send(c.leader(parent), &wire.Errand{Delivery: &wire.Delivery{Body: body("INCR parcels")}})
		c.pass(time.Second)
		c.expect("a parcel is not taken", parent, "INCR parcels", ":2")
		var share command.Share
		share.Add(0, command.Words("INCR", "locked"))
		c.step(wire.Step{Kind: wire.Prepare, ID: wire.TxnID{Session: 1, Number: 1}, Birth: 1, Patience: time.Second, Body: share.PrepareBody(resp.RESP2)})
		c.expect("an abandoned transaction commits", parent, "INCR locked", ":1")
	})
}
