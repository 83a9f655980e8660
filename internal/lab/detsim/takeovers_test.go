package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A hop in these fleets takes up to 1 ms, and so does a sync. A takeover is about twelve of those after its timer.
const takeoverTime = 40 * time.Millisecond

func (w *world) takeovers() (n uint64) {
	for _, m := range w.running() {
		n += m.node.Stats().Sent.Takeovers.Load()
	}
	return n
}

// timed is a call that is outside the history.
type timed struct {
	router.Result
	done bool
	took time.Duration
}

func (w *world) timeCall(p *process, r *router.Router, call router.Call, words ...string) *timed {
	result, start := &timed{}, w.now
	call.Tag, call.Body = cluster.Hash([]byte(words[1])), command.Body(words)
	call.Done = func(r router.Result) { *result = timed{r, true, w.now - start} }
	p.post(func() { r.Submit(call) })
	return result
}

func (c *timed) want(t *testing.T, within time.Duration) {
	t.Helper()
	if !c.done || c.Err != nil || c.took > within {
		t.Errorf("done %t with %v after %v, want success within %v", c.done, c.Err, c.took, within)
	}
}

// onQuietShard plays on a fleet with no other traffic, whose gateways know the shard of the key "k".
func onQuietShard(t *testing.T, play func(w *world, shard cluster.ShardID, call func(router.Call, ...string) *timed)) {
	t.Parallel()
	for seed := range seeds(4) {
		inFleet(t, seed+1, 12, 1, 8, func(w *world) {
			w.found()
			w.setup.profile, w.setup.clients = scripted, 0
			w.startTraffic()
			w.pass(3 * time.Second)
			g := w.gateways[0]
			call := func(c router.Call, words ...string) *timed { return w.timeCall(g.process, g.router, c, words...) }
			for range 100 {
				call(router.Call{Write: true}, "INCR", "k")
				w.pass(10 * time.Millisecond)
			}
			w.pass(time.Second)
			play(w, w.owners.ShardOf(cluster.Hash([]byte("k"))), call)
		})
	}
}

func TestACallReplacesTheLeaderThatKeepsItWaiting(t *testing.T) {
	troubles := map[string]func(w *world, m *machine){
		"paused": func(w *world, m *machine) { w.after(500*time.Millisecond, m.process.pause(false)) },
		"dead":   func(w *world, m *machine) { w.vanish(m) },
		"late":   func(w *world, m *machine) { w.slowFor(time.Second, latePackets, m) },
	}
	for name, trouble := range troubles {
		for verb, kind := range map[string]router.Call{"INCR": {Write: true}, "GET": {AtLeader: true}} {
			t.Run(name+"/"+verb, func(t *testing.T) {
				onQuietShard(t, func(w *world, shard cluster.ShardID, call func(router.Call, ...string) *timed) {
					trouble(w, w.leader(shard))
					first := call(kind, verb, "k")
					w.pass(takeoverTime)
					if heir := w.leader(shard); heir == nil || heir.facts.OnDemand || w.takeovers() != 1 {
						t.Errorf("%v leads after %d takeovers, want a spot machine after one", heir, w.takeovers())
					}
					first.want(t, takeoverTime)
					w.pass(2 * time.Second)
					read, want := call(router.Call{}, "GET", "k"), map[string]int{"INCR": 101, "GET": 100}[verb]
					if w.pass(time.Second); counterValue(read.Body) != want {
						t.Errorf("the counter is %q, want %d", read.Body, want)
					}
				})
			})
		}
	}
}

func TestNoCallWaitsForTheVerdictOnALostPool(t *testing.T) {
	underLoad(t, func(l *load, victim *machine) {
		inPool := func(m *machine) bool { return m.facts.Pool == victim.facts.Pool }
		late := l.machinesWhere(func(m *machine) bool { return !inPool(m) && !m.facts.OnDemand })[0]
		l.stallFor(time.Hour, stalls{mean: time.Millisecond, stolen: 0.01, lag: 400 * time.Millisecond}, &late.host)
		l.pass(3 * time.Second)
		l.waits = [2][]time.Duration{}
		l.vanish(l.machinesWhere(inPool)...)
		l.pass(2 * time.Second)
		longest := slices.Max(slices.Concat(l.waits[:]...))
		t.Logf("the longest call took %v", longest)
		if longest > 2*takeoverTime {
			t.Error("that is too long")
		}
	})
}

func TestAWaitForFollowersDeposesNobody(t *testing.T) {
	onQuietShard(t, func(w *world, shard cluster.ShardID, call func(router.Call, ...string) *timed) {
		lead, rolls := w.leader(shard), 0
		release := w.ensnare(func(_, to *host, f *wire.Frame) bool {
			if slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Poll.Want == wire.WantPresence }) {
				rolls++
			}
			return to == &lead.host && slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Kind == wire.AppendReply })
		})
		write := call(router.Call{Write: true}, "INCR", "k")
		w.pass(100 * time.Millisecond)
		release(true)
		w.pass(takeoverTime)
		write.want(t, time.Second)
		if w.takeovers() > 0 || rolls == 0 || rolls > 20 {
			t.Errorf("%d takeovers after %d questions, want none after a few", w.takeovers(), rolls)
		}
	})
}

// Small writes keep coming through another gateway, which knows nothing of the large one.
func TestLargeValuesOnThinLinksAreNotTakenOverAgainAndAgain(t *testing.T) {
	onQuietShard(t, func(w *world, shard cluster.ShardID, call func(router.Call, ...string) *timed) {
		other, small := w.gateways[1], "small"
		for w.owners.ShardOf(cluster.Hash([]byte(small))) != shard {
			small += "er"
		}
		w.limitLinks(2 * slowestLink)
		for range 3 {
			w.pass(5 * time.Second) // in which the standby gets the last one
			before := w.takeovers()
			large := call(router.Call{Write: true}, "SET", "k", strings.Repeat("v", largeValueBytes))
			for !large.done {
				w.timeCall(other.process, other.router, router.Call{Write: true}, "INCR", small)
				w.pass(20 * time.Millisecond)
			}
			t.Logf("%v and %d takeovers", large.took, w.takeovers()-before)
			large.want(t, hold)
			if w.takeovers() > before {
				t.Errorf("it was taken over %d times", w.takeovers()-before)
			}
		}
	})
}

// During an upgrade some nodes could not answer a roll call.
func TestBeforeFormat8OnlyVerdictsReplaceALeader(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 4, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.setup.clients = 0, scripted, 0
		var fleet []cluster.Machine
		for pool := range 6 {
			fleet = append(fleet, spotMachine(pool))
		}
		fleet[0].Formats = cluster.Formats{Oldest: cluster.Format7, Newest: cluster.Format7}
		w.gatherFleet(fleet)
		w.create()
		w.pass(10 * time.Second)
		w.startTraffic()
		w.pass(3 * time.Second)
		w.ensnare(func(_, _ *host, f *wire.Frame) bool {
			if slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Poll.Want == wire.WantPresence }) {
				t.Error("the roll was called")
			}
			return false
		})
		w.vanish(w.leader(w.owners.ShardOf(cluster.Hash([]byte("k")))))
		write := w.timeCall(w.gateways[0].process, w.gateways[0].router, router.Call{Write: true}, "INCR", "k")
		w.pass(time.Second)
		write.want(t, 300*time.Millisecond)
	})
}

// hotCell is a cell with many gateways and ample networks, in which only each node's one thread is short.
func hotCell(seed uint64, gateways int) (c *busyCell, hot cluster.ShardID) {
	size := CellSize{Pools: []int{2, 2, 2, 2, 2, 2}, Shards: 24, Gateways: gateways, Boxes: 1, Cores: 64, Rate: 2000}
	c = newBusyCell(newWorld(seed, traced()), size)
	c.warmUp()
	return c, c.owners.ShardOf(cluster.Hash([]byte("k")))
}

func TestAllGatewaysTogetherCauseFewElections(t *testing.T) {
	t.Parallel()
	for seed := range seeds(3) {
		c, hot := hotCell(seed+1, 256)
		leader := func() *machine {
			leaders := c.machinesWhere(func(m *machine) bool {
				return slices.ContainsFunc(m.node.Replicas(), func(r *replica.Replica) bool { return r.Shard() == hot && r.Leads() })
			})
			return leaders[0]
		}
		term := func() (term uint64) {
			for _, m := range c.machines {
				for _, r := range m.node.Replicas() {
					if r.Shard() == hot {
						term = max(term, r.Term())
					}
				}
			}
			return term
		}
		before := term()
		c.after(100*time.Millisecond, leader().process.pause(false))
		var writes []*timed
		for _, g := range c.gateways {
			writes = append(writes, c.timeCall(g.process, g.router, router.Call{Write: true}, "INCR", "k"))
			c.pass(500 * time.Microsecond)
		}
		c.pass(time.Second)
		longest := slices.MaxFunc(writes, func(a, b *timed) int { return int(a.took - b.took) })
		t.Logf("%d terms, and a write of %v", term()-before, longest.took)
		longest.want(t, 80*time.Millisecond)
		if slices.ContainsFunc(writes, func(write *timed) bool { return !write.done || write.Err != nil }) {
			t.Error("a write failed")
		}
		if term() > before+3 {
			t.Errorf("%d terms have passed", term()-before)
		}
	}
}

// A leader's one thread can serve about 12,000 writes a second, when each comes in a frame of its own.
func TestAShardThatOverloadsEveryLeaderDoesNotStorm(t *testing.T) {
	costly(t)
	for _, gateways := range []int{4, 64} {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			t.Parallel()
			c, _ := hotCell(1, gateways)
			const seconds, rate = 4, 60_000
			var served [seconds]int
			var takeovers [seconds]uint64
			for second := range seconds {
				before := c.takeovers()
				for range rate {
					g := pick(c.world, c.gateways...)
					g.submit(router.Call{Write: true, Tag: cluster.Hash([]byte("k")), Patience: router.Impatient, Body: command.Body([]string{"INCR", "k"}), Done: func(r router.Result) {
						if at := (c.now - c.start) / time.Second; r.Err == nil && at < seconds {
							served[at]++
						}
					}})
					c.pass(time.Second / rate)
				}
				takeovers[second] = c.takeovers() - before
			}
			t.Logf("served %v, with %v takeovers", served, takeovers)
			if slices.Max(takeovers[1:]) > 10 {
				t.Errorf("takeovers in each second: %v", takeovers)
			}
		})
	}
}
