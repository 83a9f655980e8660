package detsim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// load is open-loop traffic on every shard, of keys outside the history.
type load struct {
	*world
	// waits are those of the reads and of the writes that have ended.
	waits [2][]time.Duration
	// gap is the longest between two calls.
	gap   time.Duration
	value string
}

var loadSeeds = flag.Uint64("load-seeds", 0, "how many seeds each test of slow machines under load plays, if not the usual")

// onSeedsUnderLoad is underLoad for what may hold by luck.
func onSeedsUnderLoad(t *testing.T, play func(t *testing.T, l *load, victim *machine)) {
	t.Parallel()
	for seed := range cmp.Or(*loadSeeds, seeds(3)) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			playUnderLoad(t, seed+1, func(l *load, victim *machine) { play(t, l, victim) })
		})
	}
}

func underLoad(t *testing.T, play func(l *load, victim *machine)) { playUnderLoad(t, 1, play) }

// playUnderLoad plays on 19 machines with 96 shards, at 300 operations a second each.
func playUnderLoad(t *testing.T, seed uint64, play func(l *load, victim *machine)) {
	costly(t)
	t.Parallel()
	inFleet(t, seed, 12, 1, 96, func(w *world) {
		w.found()
		w.setup.profile, w.setup.clients = scripted, 0
		w.startTraffic()
		l := &load{world: w, gap: 350 * time.Microsecond}
		l.send()
		w.pass(1500 * time.Millisecond)
		l.waits = [2][]time.Duration{}
		play(l, w.leader(0))
	})
}

func (l *load) send() {
	name := string(rune('a' + l.rand.IntN(2000)))
	words, kind := []string{"GET", name}, 0
	if l.chance(0.3) {
		words, kind = []string{"SET", name, cmp.Or(l.value, "v")}, 1
	}
	g, start, hash := pick(l.world, l.gateways...), l.now, cluster.Hash([]byte(name))
	call := router.Call{Write: kind == 1, Tag: hash, Body: command.Body(words), Done: func(r router.Result) {
		if l.waits[kind] = append(l.waits[kind], l.now-start); r.Err != nil {
			fail("a call failed", "%v: %v", words, r.Err)
		}
	}}
	g.process.post(func() { g.router.Submit(call) })
	l.after(l.between(0, l.gap), l.send)
}

// terms adds up the shards' terms, and so counts their elections.
func (l *load) terms() (sum uint64) {
	for _, shard := range l.shards() {
		if m := l.leader(shard); m != nil {
			sum += m.replicas[shard].term
		}
	}
	return sum
}

func TestASlowMachineLosesItsLeadersWithinASecond(t *testing.T) {
	for _, kind := range slownesses {
		t.Run(string(kind), func(t *testing.T) {
			onSeedsUnderLoad(t, func(t *testing.T, l *load, victim *machine) {
				start := l.now
				l.slowFor(time.Hour, kind, victim)
				if !l.await(time.Second, func() bool { return !victim.leadsAny() }) {
					t.Errorf("it still leads, and says slow: %t", victim.saysSlow())
				}
				t.Logf("no leaders after %v", l.now-start)
				// By now the gateways have been told too.
				l.pass(start + 1700*time.Millisecond - l.now)
				writes := 0
				l.ensnare(func(_, to *host, f *wire.Frame) bool {
					if to == &victim.host && slices.ContainsFunc(f.Requests, func(q wire.Request) bool { return q.Write }) {
						writes++
					}
					return false
				})
				if l.pass(2 * time.Second); writes > 0 {
					t.Errorf("it was still sent %d writes", writes)
				}
				if slow := l.machinesWhere((*machine).saysSlow); len(slow) != 1 {
					t.Errorf("%v say that they are slow", slow)
				}
			})
		})
	}
}

func TestABusyCellPassesOverOnlyAMachineThatStaysSlow(t *testing.T) {
	underLoad(t, func(l *load, victim *machine) {
		l.gap *= 10
		l.slowFor(time.Hour, latePackets, l.machinesWhere(func(m *machine) bool { return m != victim })...)
		l.pass(2 * time.Second)
		l.slowFor(time.Hour, pausingDisk, victim)
		if l.await(4*time.Second, victim.saysSlow) {
			t.Error("it gave up its leaders for what may be a moment's trouble")
		} else if !l.await(5*time.Second, victim.saysSlow) {
			t.Error("it is never passed over")
		}
	})
}

// The neighbours remember the shared trouble, but that excuses only a burst.
func TestASlowMachineIsFoundSoonAfterASharedTrouble(t *testing.T) {
	for _, kind := range []slowness{latePackets, starvedCPU, pausingDisk} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 12, 1, 8, func(w *world) {
				w.setup.profile = scripted
				w.foundAndSettle()
				w.startTraffic()
				w.tell(func(s *stage) {
					const shared, calm = 5600 * time.Millisecond, 4 * time.Second
					s.slowFor(shared, kind, s.running()...)
					s.writeWhile(shared+calm, func() bool { return true })
					s.lead = s.leader(s.shard) // the planner may have moved it, and a machine with no leader passes unseen
					s.slowFor(time.Hour, kind, s.lead)
					if !s.writeWhile(2*time.Second, func() bool { return s.lead.leadsAny() || !s.lead.saysSlow() }) {
						t.Errorf("it leads: %t, and says slow: %t", s.lead.leadsAny(), s.lead.saysSlow())
					}
					s.reached[slowLeaderLeft]++
				})
				if w.reached[slowLeaderLeft] == 0 {
					t.Error("the story was not told")
				}
			})
		})
	}
}

func TestNothingMovesWhenManyAreSlow(t *testing.T) {
	inZone := func(l *load, zone cluster.ZoneID) []*machine {
		return l.machinesWhere(func(m *machine) bool { return m.facts.Zone == zone })
	}
	troubles := map[string]func(*load){
		"a link between zones": func(l *load) {
			l.network.farApart = func(a, b *host) bool {
				x, y := l.machineAt(a), l.machineAt(b)
				return x != nil && y != nil && x.facts.Zone != y.facts.Zone && x.facts.Zone != "z2" && y.facts.Zone != "z2"
			}
		},
		"a gateway": func(l *load) { l.gateways[0].slow = latePackets },
	}
	for _, kind := range slownesses {
		troubles["everywhere, "+string(kind)] = func(l *load) { l.slowFor(time.Hour, kind, l.running()...) }
		troubles["in a zone, "+string(kind)] = func(l *load) { l.slowFor(time.Hour, kind, inZone(l, "z1")...) }
	}
	delete(troubles, "in a zone, "+string(starvedCPU)) // see TestLeadersLeaveStarvedMachinesHoweverMany
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			if strings.Contains(name, ", ") && !strings.HasSuffix(name, string(latePackets)) {
				onlyWithAllSeeds(t)
			}
			onSeedsUnderLoad(t, func(t *testing.T, l *load, _ *machine) {
				trouble(l)
				if l.await(2500*time.Millisecond, func() bool { return slices.ContainsFunc(l.running(), (*machine).saysSlow) }) {
					slow := l.machinesWhere((*machine).saysSlow)
					t.Errorf("%v say that they are slow, the first with %+v", slow, slow[0].node.Stats().Lag)
				}
			})
		})
	}
}

func TestAMachineThatStaysSlowLosesItsReplicasUntilItRecovers(t *testing.T) {
	costly(t)
	for _, kind := range []slowness{latePackets, pausingDisk} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 12, 1, 8, func(w *world) {
				w.found()
				w.setup.profile = scripted
				w.startTraffic()
				victim := w.leader(0)
				held := len(victim.replicas)
				w.slowFor(2*time.Minute, kind, victim)
				if w.pass(55 * time.Second); !victim.saysSlow() || victim.node.Self().LongSlow || len(victim.replicas) == 0 {
					t.Errorf("after 55 s it holds %d of %d replicas, and says slow: %t", len(victim.replicas), held, victim.saysSlow())
				}
				if w.pass(60 * time.Second); !victim.saysSlow() || len(victim.replicas) > 0 {
					t.Errorf("after 115 s it holds %d replicas, and says slow: %t", len(victim.replicas), victim.saysSlow())
				}
				if w.pass(20 * time.Second); victim.saysSlow() || victim.node.Self().LongSlow {
					t.Error("it has not recovered")
				}
			})
		})
	}
}

// Without the growing hold it would lose and regain leaders twelve times.
func TestAMachineThatKeepsRelapsingStaysSlow(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 12, 1, 8, func(w *world) {
		w.found()
		victim, verdicts := w.leader(0), 0
		for range 12 {
			was := victim.saysSlow()
			w.slowFor(3*time.Second, latePackets, victim)
			if w.pass(3 * time.Second); victim.saysSlow() && !was {
				verdicts++
			}
			w.pass(13 * time.Second)
		}
		if verdicts != 2 {
			t.Errorf("it became slow %d times", verdicts)
		}
	})
}

// Each disk in turn has a second of trouble, as under a bulk load. The first few cannot be told from slow ones.
func TestDisksThatAreAllBurstyMoveNothing(t *testing.T) {
	costly(t)
	for name, large := range map[string]bool{"once that is known": false, "from the start of a bulk load": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 12, 1, 24, func(w *world) {
				w.found()
				w.setup.profile, w.setup.clients = scripted, 0
				w.startTraffic()
				l := &load{world: w, gap: 2 * time.Millisecond}
				if large {
					l.value, l.gap = strings.Repeat("v", 64<<10), 40*time.Millisecond
				}
				l.send()
				w.pass(2 * time.Second)
				if !large {
					w.slowFor(time.Second, pausingDisk, w.running()...)
					w.pass(5 * time.Second)
				}
				for _, m := range w.running()[7:] {
					w.slowFor(time.Second, pausingDisk, m)
					if w.await(1100*time.Millisecond, m.saysSlow) {
						t.Errorf("%v says that it is slow", m)
					}
				}
			})
		})
	}
}

func TestNoiseCostsFewPings(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 12, 1, 8, func(w *world) {
		w.found()
		pings := map[*host]int{}
		w.watchControl(func(from, _ *host, c wire.Control) {
			if ping, ok := c.(*wire.Ping); ok && ping.Digest == 0 && w.machineAt(from) != nil {
				pings[from]++
			}
		})
		const seconds = 20
		for range seconds * 4 {
			w.slowFor(250*time.Millisecond, starvedCPU, w.machinesWhere(func(*machine) bool { return w.chance(0.3) })...)
			w.pass(251 * time.Millisecond)
		}
		most := slices.Max(append(slices.Collect(maps.Values(pings)), 0))
		if t.Logf("at most %d pings in %d s", most, seconds); most == 0 || most > 5*seconds {
			t.Error("that is none, or over five a second")
		}
	})
}

func TestAMachineAloneInItsZoneLosesOnlyItsLeaders(t *testing.T) {
	costly(t)
	for _, kind := range []slowness{latePackets, starvedCPU, pausingDisk} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 12, 1, 8, func(w *world) {
				w.found()
				w.addThrough(w.machines[0], 1, func(int) cluster.Machine { return cluster.Machine{Pool: "far", Zone: "z9"} })
				victim := w.machines[len(w.machines)-1]
				w.pass(10 * time.Second)
				w.setup.profile = scripted
				w.startTraffic()
				w.slowFor(time.Hour, kind, victim)
				if w.pass(80 * time.Second); !victim.saysSlow() || victim.leadsAny() || victim.node.Self().LongSlow {
					t.Errorf("it leads: %t, and says %+v", victim.leadsAny(), victim.node.Self())
				}
			})
		})
	}
}

func TestOnePauseMakesNoMachineSlow(t *testing.T) {
	underLoad(t, func(l *load, victim *machine) {
		for _, length := range []time.Duration{30 * time.Millisecond, 120 * time.Millisecond, 600 * time.Millisecond} {
			resume := victim.process.pause(false)
			l.pass(length)
			resume()
			victim.jump += time.Hour
			if l.await(1500*time.Millisecond, victim.saysSlow) {
				t.Errorf("it is slow after a pause of %v", length)
			}
		}
	})
}

func TestAWellCellSendsNoPingsToCompare(t *testing.T) {
	underLoad(t, func(l *load, _ *machine) {
		extra := 0
		l.watchControl(func(from, _ *host, c wire.Control) {
			if ping, ok := c.(*wire.Ping); ok && ping.Digest == 0 && l.machineAt(from) != nil {
				extra++
			}
		})
		terms := l.terms()
		if l.pass(2 * time.Second); extra > 0 || l.terms() != terms {
			t.Errorf("%d pings beside the watch, and %d elections", extra, l.terms()-terms)
		}
	})
}

func TestNoWriteWaits250MillisecondsForADeadLeader(t *testing.T) {
	underLoad(t, func(l *load, victim *machine) {
		l.vanish(victim)
		l.pass(time.Second)
		t.Logf("the longest read took %v, and the longest write %v", slices.Max(l.waits[0]), slices.Max(l.waits[1]))
		if longest := slices.Max(l.waits[1]); longest > 250*time.Millisecond {
			t.Errorf("a write waited %v", longest)
		}
	})
}

func TestAMachineThatAHotKeyOverloadsIsNotSlow(t *testing.T) {
	underLoad(t, func(l *load, _ *machine) {
		hash := cluster.Hash([]byte("hot"))
		shard, body := l.owners.ShardOf(hash), command.Body([]string{"SET", "hot", strings.Repeat("v", 2<<10)})
		victim, g := l.leader(shard), l.gateways[0]
		for i := range 1000 {
			if i == 100 {
				victim.slow, victim.overworked = starvedCPU, true
			}
			g.process.post(func() {
				g.router.Submit(router.Call{Write: true, Tag: hash, Body: body, Done: func(router.Result) {}})
			})
			if l.pass(2 * time.Millisecond); victim.saysSlow() {
				t.Fatal("it passes its hot shard on")
			}
		}
	})
}

func TestAtMostAnEighthOfACellIsSlow(t *testing.T) {
	underLoad(t, func(l *load, _ *machine) {
		for i, m := range l.machinesWhere(func(m *machine) bool { return !m.facts.OnDemand })[:3] {
			l.slowFor(time.Hour, pausingDisk, m)
			l.pass(time.Duration(i) * 100 * time.Millisecond)
		}
		l.pass(2 * time.Second)
		if slow := l.machinesWhere((*machine).saysSlow); len(slow) != len(l.machines)/8 {
			t.Errorf("%v say that they are slow", slow)
		}
	})
}

func TestFollowersReplaceASlowLeaderThatCannotHandOver(t *testing.T) {
	underLoad(t, func(l *load, victim *machine) {
		l.ensnare(func(from, _ *host, f *wire.Frame) bool {
			return from == &victim.host && len(f.Control) == 0 && slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Kind == wire.TimeoutNow })
		})
		l.slowFor(time.Hour, latePackets, victim)
		l.await(time.Second, victim.saysSlow)
		start := l.now
		if !l.await(250*time.Millisecond, func() bool { return !victim.leadsAny() }) {
			t.Error("it still leads")
		}
		t.Logf("no leaders %v after it said that it is slow", l.now-start)
	})
}
