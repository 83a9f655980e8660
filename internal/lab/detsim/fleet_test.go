package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const withStandbys = "/with_standbys"

// inBothModes plays a test twice. Its fleets are founded with standbys in one of the two.
func inBothModes(t *testing.T, test func(*testing.T)) {
	t.Run(withStandbys[1:], test)
	t.Run("without_standbys", func(t *testing.T) {
		costly(t)
		test(t)
	})
}

// inFleet plays a test on a fleet larger than any that a seed draws. Nothing has started yet.
// It has no standbys, unless inBothModes says so.
func inFleet(t *testing.T, seed uint64, spot, cells, shards int, play func(*world)) {
	t.Helper()
	w := newWorld(seed, traced())
	w.setup = setup{
		profile: steady, standbys: strings.Contains(t.Name(), withStandbys), spot: spot, onDemand: 7, pools: 6, shards: shards, cells: cells, keys: 20, clients: 4, checkpointBytes: 32 << 10,
		networkDelay: time.Millisecond, syncTime: time.Millisecond, copyTime: 2 * time.Second, thinkTime: 200 * time.Millisecond, replaceTime: time.Hour,
	}
	defer func() {
		if cause := recover(); cause != nil {
			f := asFailure(cause)
			t.Errorf("%s\n%s", f.Check, w.withNames(f.Detail))
		}
	}()
	play(w)
}

// watchControl shows every control message that is sent from now on.
func (w *world) watchControl(see func(from, to *host, c wire.Control)) {
	w.ensnare(func(from, to *host, f *wire.Frame) bool {
		for _, c := range f.Control {
			see(from, to, c)
		}
		return false
	})
}

func (w *world) plannerOf(cell cluster.CellID) *machine {
	return w.homes[insist[*wire.Description](w, w.inCell(cell)[0], &wire.Describe{}).Planner]
}

// unmoved counts the shards that have a member other than a standby on a doomed machine,
// and those of them that are yet to be given a destination or a promotion.
func (w *world) unmoved(cell cluster.CellID) (left, unplanned int) {
	for _, shard := range w.owners.ShardsIn(cell) {
		members := slices.DeleteFunc(slices.Clone(w.ledger(shard).newest().Members), func(m cluster.Member) bool { return m.Standby })
		if slices.ContainsFunc(members, func(m cluster.Member) bool { return w.homes[m.Node].deadline != 0 }) {
			if left++; len(members) == cluster.ReplicationFactor {
				unplanned++
			}
		}
	}
	return left, unplanned
}

func TestLosingAPlannerCostsNoDeadline(t *testing.T) { inBothModes(t, losePlannersInAWave) }

func losePlannersInAWave(t *testing.T) {
	costly(t)
	const notice = 30 * time.Second
	for name, victims := range map[string]func(*world) []*machine{
		"every planner":           func(w *world) []*machine { return []*machine{w.plannerOf(0), w.plannerOf(1)} },
		"every on-demand machine": func(w *world) []*machine { return w.machinesWhere(func(m *machine) bool { return m.facts.OnDemand }) },
	} {
		for seed := uint64(1); seed <= seeds(2); seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				inFleet(t, seed, 24, 2, 600, func(w *world) {
					w.found()
					w.startTraffic()
					doomed, deadline := w.inPools(1), w.now+notice
					for _, m := range doomed {
						w.doom(m, notice)
					}
					w.pass(700 * time.Millisecond)
					for _, m := range victims(w) {
						w.crash(m)
					}
					for cell := range cluster.CellID(2) {
						if _, unplanned := w.unmoved(cell); unplanned < 10 {
							t.Fatalf("cell %d had only %d moves left to plan", cell, unplanned)
						}
					}
					w.pass(deadline - w.now)
					for cell := range cluster.CellID(2) {
						if left, _ := w.unmoved(cell); left > 0 {
							t.Errorf("%d shards of cell %d were still on doomed machines at the deadline", left, cell)
						}
					}
					for _, m := range doomed {
						w.reclaim(m)
					}
					w.traffic.stopped = true
					w.useEveryKey()
					w.checkHistory()
				})
			})
		}
	}
}

func TestFoundersAreWelcomedACellAtATime(t *testing.T) {
	inFleet(t, 1, 120, 4, 4, func(w *world) {
		welcomes := map[time.Duration]int{}
		w.watchControl(func(_, _ *host, c wire.Control) {
			if welcome, ok := c.(*wire.Welcome); ok && welcome.Founding {
				welcomes[w.now]++
			}
		})
		w.found()
		total := 0
		for at, n := range welcomes {
			if total += n; n > len(w.machines)/3 {
				t.Errorf("the seed sent %d welcomes at %v", n, at)
			}
		}
		if total != len(w.machines)-1 {
			t.Errorf("%d welcomes for %d machines", total, len(w.machines))
		}
	})
}

// A founder that asks again and again, as one does while its Welcome is queued
// behind the others', gets few more. Once it can hear, it gets in.
func TestRepeatedWelcomesAreSpaced(t *testing.T) {
	inFleet(t, 1, 120, 4, 4, func(w *world) {
		joins, welcomes := 0, 0
		w.ensnare(func(from, to *host, f *wire.Frame) bool {
			if from.name == "m50" && f.Cluster == 0 && w.spec.ID != 0 && slices.ContainsFunc(f.Control, is[*wire.Join]) {
				joins++
			}
			lost := to.name == "m50" && w.now < 4*time.Second && slices.ContainsFunc(f.Control, is[*wire.Welcome])
			if lost {
				welcomes++
			}
			return lost
		})
		w.found()
		if welcomes < 2 || 2*welcomes > joins {
			t.Errorf("%d welcomes for %d requests to join", welcomes, joins)
		}
	})
}

func TestWaitingMachinesAskLessOftenButStayListed(t *testing.T) {
	inFleet(t, 1, 0, 1, 1, func(w *world) {
		w.operator = operator{host: w.newHost("op"), id: 1}
		w.newProcess(&w.operator.host).logic = &w.operator
		w.addMachine(onDemandMachine(0))
		w.addMachine(spotMachine(0))
		w.pass(time.Minute)
		joins := 0
		w.watchControl(func(_, _ *host, c wire.Control) {
			if is[*wire.Join](c) {
				joins++
			}
		})
		w.pass(10 * time.Second)
		if seen := insist[*wire.Description](w, w.machines[0], &wire.Describe{}); joins > 21 || len(seen.Machines) != 2 {
			t.Errorf("%d requests to join in 10 s, and the seed lists %d machines", joins, len(seen.Machines))
		}
	})
}

func TestGatewaysHearOnlyOfTheMachinesThatChanged(t *testing.T) {
	inFleet(t, 1, 60, 1, 4, func(w *world) {
		w.found()
		w.startTraffic()
		w.pass(5 * time.Second)
		records := map[*host]int{}
		w.watchControl(func(_, to *host, c wire.Control) {
			if reply, ok := c.(*wire.MapReply); ok {
				records[to] += len(reply.Machines)
			}
		})
		w.doom(w.machines[20], time.Minute)
		w.pass(5 * time.Second)
		for _, g := range w.gateways {
			if n := records[&g.host]; n < 1 || n > 2 {
				t.Errorf("%s was sent %d records for one notice", g.name, n)
			}
		}
	})
}

func TestLateFramesDoNotMakeADoomedMachineRepeatItself(t *testing.T) {
	inFleet(t, 1, 12, 1, 4, func(w *world) {
		w.found()
		m := w.machines[10]
		w.doom(m, time.Minute)
		w.pass(5 * time.Second)
		before := m.node.Self()
		for range 20 {
			for _, other := range w.machines[:6] {
				late := wire.Header{Cluster: w.spec.ID, From: other.id, Wall: other.process.clocks().Wall.Add(-time.Second)}
				other.process.Send(cluster.Contact{Addr: m.facts.Addr}, &wire.Frame{Header: late})
			}
			w.pass(10 * time.Millisecond)
		}
		w.pass(5 * time.Second)
		if after := m.node.Self(); after.Deadline != before.Deadline || after.Version != before.Version {
			t.Errorf("%+v became %+v", before, after)
		}
	})
}

func is[T wire.Control](c wire.Control) bool {
	_, ok := c.(T)
	return ok
}

// With five machines nothing can move, so only the node's own transfers take its leaders away.
func TestAMachineThatLeadsEveryShardHandsThemOverInHalfItsNotice(t *testing.T) {
	t.Parallel()
	const shards, notice = 128, 30 * time.Second
	inFleet(t, 1, 5, 1, shards, func(w *world) {
		w.setup.onDemand, w.setup.pools = 0, 5
		w.foundAndSettle()
		m := w.leader(0)
		led := func() []cluster.ShardID {
			return slices.DeleteFunc(w.shards(), func(shard cluster.ShardID) bool { return w.leader(shard) != m })
		}
		if !w.await(5*time.Second, func() bool {
			for _, shard := range w.shards() {
				if from := w.leader(shard); from != nil && from != m {
					w.sendOrder(from, shard, wire.MoveLeader, m.id, 0)
				}
			}
			return len(led()) == shards
		}) {
			t.Fatalf("it leads only %v", led())
		}
		w.doom(m, notice)
		if w.pass(time.Second); len(led()) < shards*3/4 {
			t.Errorf("after a second it leads only %v, so the transfers were not spread", led())
		}
		if w.pass(notice/2 - time.Second); len(led()) > 0 {
			t.Errorf("it still leads %v", led())
		}
	})
}
