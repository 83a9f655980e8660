package gateway

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/core/switchboard"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// planner connects gateways in a bubble by a real switchboard.
type planner struct {
	mu      sync.Mutex
	began   time.Time
	board   *switchboard.Board
	inboxes map[cluster.NodeID]chan wire.Control
	// loses picks messages from gateways.
	loses func(wire.Control) bool
	sent  int
}

func newPlanner() *planner {
	p := &planner{began: time.Now(), inboxes: map[cluster.NodeID]chan wire.Control{}}
	p.restart(nil)
	return p
}

func (p *planner) restart(loses func(wire.Control) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.loses = loses
	p.board = switchboard.New(time.Since(p.began), func(to cluster.NodeID, m wire.Control) { p.sent++; p.inboxes[to] <- m })
}

func (p *planner) gateway(t *testing.T) (dial func() *peer, stop func()) {
	p.mu.Lock()
	id, inbox := cluster.NewVisitorID(uint64(len(p.inboxes))<<2), make(chan wire.Control, 10_000)
	p.inboxes[id] = inbox
	p.mu.Unlock()
	backend := intercepted(func(_ router.Call, apply applyFunc) router.Result {
		time.Sleep(time.Millisecond)
		return apply()
	})
	return servePipesOver(t, backend, Options{SlowlogOver: time.Nanosecond, FromPlanner: inbox, TellPlanner: func(m wire.Control) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.loses == nil || !p.loses(m) {
			p.board.Receive(time.Since(p.began), id, m)
		}
	}})
}

func (p *peer) expectClients(filter string, names ...string) {
	p.t.Helper()
	reply := p.do(strings.Fields("client list " + filter)...)
	list := string(reply.Text)
	for _, name := range names {
		if !strings.Contains(list, " name="+name+" ") {
			p.t.Errorf("%s lacks %s: %s", filter, name, list)
		}
	}
	if strings.Count(list, "\n") != len(names) || reply.Err() != nil {
		p.t.Errorf("%s should have %q: %s", filter, names, list)
	}
}

func TestClientsOfAllGateways(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the subscriber's last call
		planner := newPlanner()
		dialA, stopA := planner.gateway(t)
		defer stopA()
		dialB, stopB := planner.gateway(t)
		defer stopB()
		admin, near, far, listener := dialA().named("admin"), dialA().named("worker"), dialB().named("worker"), dialB().named("listener")
		listener.do("subscribe", "news")
		time.Sleep(time.Minute)
		if planner.restart(nil); planner.sent > 0 {
			t.Errorf("%d messages went while nobody asked", planner.sent)
		}

		// The new planner must not answer before it knows both gateways.
		admin.expectClients("", "admin", "worker", "worker", "listener")
		far.do("get", "a")
		admin.expectClients("type pubsub", "listener")
		admin.expectClients("type normal idle 30", "worker")
		admin.expectClients(fmt.Sprint("id 7 ", far.do("client", "id").Int, " name worker"), "worker")
		admin.expectClients("skipme yes db 0 user default maxage 30", "worker", "worker", "listener")
		if line := string(admin.do("client", "list", "name", "listener").Text); !strings.Contains(line, "flags=P db=0 sub=1 psub=0 ssub=0 cmd=subscribe") {
			t.Error(line)
		}
		admin.send("client kill", "client kill name", "client kill id 0", "client kill type odd", "client kill nam worker", "client list name")
		admin.expect("-ERR wrong number", "-ERR No such client", "-ERR id should", "-ERR Unknown client type", "-ERR syntax", "-ERR syntax")

		// The first answer is lost, and the second must still count the connection.
		answers := 0
		planner.restart(func(m wire.Control) bool {
			if _, ok := m.(*wire.Answer); ok {
				answers++
				return answers == 1
			}
			return false
		})
		admin.send("client kill name worker")
		admin.expect("2")
		for _, p := range []*peer{near, far, listener} {
			_ = p.SetReadDeadline(time.Now().Add(time.Minute))
		}
		near.expectClosed()
		far.expectClosed()
		admin.send("client kill type normal", "client kill user default skipme no", "ping")
		admin.expect("0", "2")
		admin.expectClosed()
		listener.expectClosed()
	})
}

func TestAListIsWholeOrFails(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		planner := newPlanner()
		dialA, stopA := planner.gateway(t)
		defer stopA()
		dialB, stopB := planner.gateway(t)
		admin := dialA().named("admin")
		dialB().named("other")
		planner.restart(func(m wire.Control) bool { _, ok := m.(*wire.Answer); return ok })
		admin.send("client list")
		admin.expect("-ERR some gateways did not answer")

		planner.restart(nil)
		admin.expectClients("", "admin", "other")
		stopB()
		admin.expectClients("", "admin")
	})
}

func TestSlowlogOfAllGateways(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		planner := newPlanner()
		dialA, stopA := planner.gateway(t)
		defer stopA()
		dialB, stopB := planner.gateway(t)
		defer stopB()
		a, b := dialA(), dialB()
		for i, p := range []*peer{a, b, a, b} {
			p.do("get", fmt.Sprint("key", i))
			time.Sleep(time.Second)
		}
		var keys []string
		for _, entry := range a.do("slowlog", "get", "3").Items {
			keys = append(keys, string(entry.Items[3].Items[1].Text))
		}
		if got := strings.Join(keys, " "); got != "key3 key2 key1" {
			t.Error(got)
		}
		a.send("slowlog len", "slowlog reset")
		a.expect("4", "+OK")
		b.send("slowlog len")
		b.expect("0")
	})
}

func TestInfoCountsHitsCommandsAndErrors(t *testing.T) {
	registry := prometheus.NewRegistry()
	p := connect(t, Options{Metrics: registry})
	commands := []string{"set a 0", "get a", "get b", "hgetall b", "exists b", "exists a", "hget a f", "JSON.GET a", "monitor", "hunter2"}
	p.send(commands...)
	for range commands {
		p.read()
	}
	all := string(p.do("info", "all").Text)
	for _, want := range []string{"db0:keys=1,", "keyspace_hits:2\r", "keyspace_misses:3\r", "cmdstat_get:calls=2,", "failed_calls=1\r", "errorstat_WRONGTYPE:count=1\r", "errorstat_ERR:count=3\r"} {
		if !strings.Contains(all, want) {
			t.Errorf("no %q in %s", want, all)
		}
	}
	families, _ := registry.Gather() // on failure, there is no such family
	var names []string
	for _, family := range families {
		if family.GetName() == "spotkv_gateway_absent_commands_total" {
			for _, m := range family.Metric {
				names = append(names, m.Label[0].GetValue())
			}
		}
	}
	if got := strings.Join(names, " "); got != "json.get monitor" {
		t.Errorf("the absent commands are %s", got)
	}
}

func TestAKillIsAnsweredOnlyOnceItsVictimsWritesHaveEnded(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var landed atomic.Bool
		dial, stop := servePipesOver(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
			time.Sleep(time.Second)
			defer landed.Store(true)
			return apply()
		}), Options{})
		defer stop()
		admin, victim := dial(), dial().named("victim")
		victim.block("incr n")
		admin.send("client kill name victim")
		admin.expect("1")
		if !landed.Load() {
			t.Error("the write is still under way")
		}
		admin.expectClients("name victim")
	})
}

func TestAListShowsWhatClientsAreDoing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the subscriber's last call
		dial, stop := servePipesOver(t, commandtest.NewCluster(4), Options{})
		defer stop()
		admin, listener := dial(), dial().named("listener")
		listener.do("subscribe", "news")
		dial().named("checkout").do("multi")
		dial().named("worker").block("blpop jobs 0")
		for range 10 {
			time.Sleep(time.Second)
			admin.do("publish", "news", "more")
			listener.read()
		}
		admin.expectClients("idle 5", "checkout", "worker")
		for name, flags := range map[string]string{"listener": "P", "checkout": "x", "worker": "b"} {
			if line := string(admin.do("client", "list", "name", name).Text); !strings.Contains(line, " flags="+flags+" ") {
				t.Error(line)
			}
		}
		admin.send("client kill user nobody")
		admin.expect("-ERR No such user 'nobody'")
	})
}
