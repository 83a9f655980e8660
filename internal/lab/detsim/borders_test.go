package detsim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// beginCell starts an added cell with one machine in each of some pools, which may be too few for it to open.
func (s *stage) beginCell(t *testing.T, pools ...int) {
	s.order(s.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
	s.pass(7 * time.Second)
	for _, pool := range pools {
		s.addMachine(spotMachine(pool))
	}
	if s.pass(10 * time.Second); len(s.inCell(1)) != len(pools) {
		t.Fatalf("the new cell has %v", s.inCell(1))
	}
}

// growAndSettle adds a whole cell, and waits until the two have forgotten each other's machines.
func (s *stage) growAndSettle() {
	s.addCell(0)
	s.await(time.Minute, s.straddling)
	s.awaitHomes()
	s.pass(time.Minute)
}

// mustOutlive takes some machines after a short notice, and requires every shard to take writes before they are replaced.
func (s *stage) mustOutlive(doomed []*machine) {
	s.setup.replaceTime = 3 * time.Minute
	s.takeWithNotice(shortNotice, doomed...)
	s.pass(shortNotice + time.Second)
	for _, shard := range s.shards() {
		if config := s.ledger(shard).newest(); s.pastPromise(shard) {
			fail(lostNeedlessly, "shard %d: %s", shard, configText(config))
		} else if config.Parked() {
			fail(parkedNeedlessly, "shard %d: %s", shard, configText(config))
		}
	}
}

func TestNoShardParksBesideACellThatHasOnlyBegun(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.beginCell(t, 0, 1, 2, 3)
		s.mustOutlive(s.inCell(0)[:4])
	})
}

func TestACellWithHintsTakesRescues(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.growAndSettle()
		for _, m := range s.inCell(1) {
			s.hint(m)
		}
		s.mustOutlive(s.inCell(0))
	})
}

func TestFoundedCellsRescueEachOther(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 12, 2, 8, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.thinkTime = 0, 6, time.Second
		w.foundAndSettle()
		w.setup.profile = scripted
		w.startTraffic()
		w.order(w.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: 100}})
		w.pass(7 * time.Second)
		(&stage{world: w}).mustOutlive(w.inCell(1))
		w.traffic.stopped = true
		w.useEveryKey()
		w.checkHistory()
	})
}

// The disks are from before any shard had left its cell.
func TestOldDisksOfAFoundedCellReviveNoShard(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 12, 2, 4, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.setup.copyTime = 0, scripted, 100*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		w.order(w.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: 100}})
		k := w.traffic.keys[slices.IndexFunc(w.traffic.keys, func(k *key) bool { return w.cellOf(k.shard) == 0 })]
		s := &stage{world: w, key: k, shard: k.shard, near: w.gateways[0], far: w.gateways[1]}
		s.rest()
		w.pass(15 * time.Second)
		s.restoreDrained(snapshot(w.inCell(0)), cellRestored)
		w.traffic.stopped = true
		w.awaitAnswers()
		if w.checkHistory(); w.reached[cellRestored] == 0 {
			t.Error("the cell was not drained and restored")
		}
	})
}

func TestADoomedCellHandsOverAtThePaceOfTheLinks(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 6, 1, 400, func(w *world) {
		w.setup.onDemand, w.setup.copyTime, w.setup.checkpointBytes = 0, 20*time.Millisecond, 1<<20
		w.foundAndSettle()
		w.setup.profile = scripted
		s := &stage{world: w}
		s.beginCell(t, 0, 1, 2)
		s.takeWithNotice(shortNotice, w.inCell(0)...)
		w.pass(8 * time.Second)
		s.mustHaveLeft()
	})
}

// The same with more shards, and with the bound as its only judge.
func TestADoomedCellHandsOverWithinTheBound(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 6, 1, 1000, func(w *world) {
		w.setup.onDemand, w.setup.copyTime, w.setup.checkpointBytes, w.maxEvents = 0, 20*time.Millisecond, 1<<20, math.MaxInt
		w.foundAndSettle()
		w.setup.profile = scripted
		(&stage{world: w}).beginCell(t, 0, 1, 2)
		w.watchRescues()
		w.rescue.watching = true
		for _, m := range w.inCell(0) {
			w.evict(m, shortNotice, w.destroy)
		}
		w.pass(shortNotice + time.Second)
	})
}

func TestCopiesAreSalvagedToAnotherCell(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.growAndSettle()
		old := s.inCell(0)
		for _, m := range old[:4] {
			s.kill(m)
			s.undoAfter(time.Hour, func() { s.boot(m) })
		}
		for _, m := range old[4:] {
			s.announce(m, shortNotice)
		}
		s.pass(shortNotice - spareTime)
		s.mustHaveLeft()
	})
}

// mustHaveLeft requires the second cell's disks to have every shard.
func (s *stage) mustHaveLeft() {
	for _, shard := range s.shards() {
		if !slices.ContainsFunc(s.inCell(1), func(m *machine) bool { return m.image.States[shard] != nil }) {
			fail(lostNeedlessly, "shard %d is only on doomed machines", shard)
		}
	}
}

func (s *stage) anchored() (n int) {
	for _, shard := range s.shards() {
		if slices.ContainsFunc(s.voters(shard), func(m *machine) bool { return m.facts.OnDemand }) {
			n++
		}
	}
	return n
}

func TestAnAnchorInAnotherCellOutlastsARestart(t *testing.T) {
	inGrowingFleet(t, 1, scripted, func(s *stage) {
		s.growAndSettle()
		anchor := s.machinesWhere(func(m *machine) bool { return m.facts.OnDemand })[0]
		ids := func() (list []cluster.ReplicaID) {
			for _, r := range anchor.node.Replicas() {
				list = append(list, r.ID())
			}
			return list
		}
		before := ids()
		s.kill(anchor)
		s.pass(8 * time.Second)
		s.boot(anchor)
		if s.pass(time.Minute); s.anchored() != 8 || !slices.Equal(ids(), before) {
			fail("a restart costs anchors", "%d shards are anchored, and replicas %v have become %v", s.anchored(), before, ids())
		}
	})
}

func TestShardsFindAnchorsInAnotherCell(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.growAndSettle()
		s.addMachine(onDemandMachine(0))
		if !s.await(handoverTime, func() bool { return s.anchored() == 8 }) {
			fail("a shard has no anchor beside an on-demand machine", "%d have one", s.anchored())
		}
	})
}

// The added cell has two zones, so its shards keep a voter in the third. That voter's machine goes.
func TestARepairKeepsTheZonesByAnotherCell(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 9, 1, 8, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, 9, 200*time.Millisecond
		w.foundAndSettle()
		w.setup.profile, w.setup.replaceTime = scripted, time.Hour
		s := &stage{world: w}
		s.beginCell(t, 0, 1, 3, 4, 6, 7)
		w.pass(2 * time.Minute)
		shard := w.shards()[slices.IndexFunc(w.shards(), func(id cluster.ShardID) bool { return w.cellOf(id) == 1 })]
		s.takeWithNotice(shortNotice, w.guestsOf(shard, 1)[0])
		w.pass(2 * shortNotice)
		inZone := map[cluster.ZoneID]int{}
		for _, m := range w.voters(shard) {
			if inZone[m.facts.Zone]++; inZone[m.facts.Zone] == 3 {
				fail("three voters are in one zone", "%s", configText(w.ledger(shard).newest()))
			}
		}
	})
}

// The added cell's fifth pool can hold a standby, but as a voter that would be the third in its zone.
func TestAShardWithAGuestForItsZonesComesToRest(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 9, 1, 8, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime, w.setup.standbys = 0, 9, 200*time.Millisecond, true
		w.foundAndSettle()
		(&stage{world: w}).beginCell(t, 0, 1, 3, 4, 6)
		w.pass(3 * time.Minute)
		l := w.ledger(w.shards()[slices.IndexFunc(w.shards(), func(id cluster.ShardID) bool { return w.cellOf(id) == 1 })])
		before := l.newest().Version
		if w.pass(10 * time.Second); l.newest().Version != before {
			t.Errorf("the moves never end: version %d has become %s", before, configText(l.newest()))
		}
	})
}

// No machine has room for one more shard.
func TestSpareCopiesGiveWayToAnotherCell(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 10, 2, 8, func(w *world) {
		w.setup.onDemand, w.setup.clients, w.setup.copyTime, w.setup.pools = 0, 0, 100*time.Millisecond, 5
		w.foundAndSettle()
		w.setup.profile = siege
		w.startTraffic()
		w.loadBallast()
		w.order(w.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: 100}})
		w.pass(7 * time.Second)
		for _, m := range w.inCell(1) {
			m.facts.Capacity = m.image.size() + shardBytes*9/10
			w.kill(m)
			w.boot(m)
		}
		w.pass(10 * time.Second)
		s := &stage{world: w}
		s.takeWithNotice(shortNotice, w.inCell(0)...)
		w.pass(shortNotice - spareTime)
		s.mustHaveLeft()
	})
}

// Two voters stay, and the only other machine that does is in the pool of the doomed standby.
func TestADoomedStandbyGivesUpItsPool(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		inFleet(t, seed, 6, 1, 1, func(w *world) {
			w.setup.onDemand, w.setup.standbys = 0, true
			w.foundAndSettle()
			w.setup.profile = scripted
			s, voters := &stage{world: w}, w.voters(0)
			standby := w.machinesWhere(func(m *machine) bool { return !slices.Contains(voters, m) })[0]
			for _, m := range voters[:2] { // so that the planner hears all notices at once
				w.after(50*time.Millisecond, m.process.pause(false))
			}
			w.after(time.Second, func() { s.spare(standby) })
			s.mustOutlive(append(voters[2:], standby))
		})
	}
}

// Most or all of one cell goes, and some of the other. The bound knows no border, and judges what is lost or parked.
func TestSiegesAcrossCells(t *testing.T) {
	for seed := range seeds(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			founded := 1 + int(seed%3)/2
			inFleet(t, seed, 6*founded, founded, 12, func(w *world) {
				w.setup.onDemand, w.setup.clients, w.setup.thinkTime, w.setup.copyTime = 0, 2, 4*time.Second, 100*time.Millisecond
				w.setup.standbys = w.chance(0.5)
				w.foundAndSettle()
				w.setup.profile = siege
				w.startTraffic()
				w.loadBallast()
				if founded == 1 {
					(&stage{world: w}).beginCell(t, w.rand.Perm(6)[:1+w.rand.IntN(6)]...)
				} else {
					w.order(w.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: 100}})
				}
				w.pass(pick(w, 7*time.Second, time.Minute))
				besiegeTwoCells(&siegeScript{world: w, hints: pick(w, 0, 0, 0.5, 1), delay: time.Hour})
			})
		})
	}
}

func besiegeTwoCells(s *siegeScript) {
	s.begin(s.linkFor(s.between(50*time.Millisecond, 600*time.Millisecond)), pick(s.world, 0, 0, 0.7))
	s.rescue.watching = true
	struck := cluster.CellID(s.rand.IntN(4) / 3)
	for _, m := range s.inAnyCell() {
		if s.chance(map[bool]float64{true: 0.85, false: 0.15}[m.node.Self().Cell == struck]) {
			s.take([]*machine{m}, pick(s.world, shortNotice, shortNotice, shortNotice, 3*shortNotice))
		}
	}
	s.pass(3*shortNotice + time.Second)
}

// That planner's own cell hears it, so it stays, and no berth is ever told.
func TestACellIsSalvagedThoughItCannotReachTheOtherPlanner(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.growAndSettle()
		s.pass(time.Minute) // until no machine is another cell's guest
		s.setup.replaceTime = time.Hour
		doomed := s.inCell(0)
		s.network.cuts = append(s.network.cuts, &cut{inside: []*host{&s.plannerOf(1).host}, outside: hostsOf(doomed), in: true, out: true})
		s.takeWithNotice(shortNotice, doomed...)
		s.pass(shortNotice - spareTime)
		s.mustHaveLeft()
		s.pass(spareTime + operatorDelay)
		s.recoverCells()
	})
}

// Two cells go a few seconds after the first, before they take it for dead.
func TestNewcomersDoNotWaitForACellThatHasGone(t *testing.T) {
	t.Parallel()
	const gap = 10 * time.Second
	for seed := range seeds(4) {
		inFleet(t, seed+1, 18, 3, 9, func(w *world) {
			w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, 6, 100*time.Millisecond
			w.foundAndSettle()
			w.setup.profile, w.setup.replaceTime = scripted, time.Hour
			s := &stage{world: w}
			rest := slices.Concat(s.inCell(1), s.inCell(2))
			s.takeWithNotice(shortNotice, s.inCell(0)...)
			s.pass(gap)
			s.takeWithNotice(shortNotice, rest...)
			s.pass(shortNotice - gap + time.Millisecond)
			s.seeds.fixed = []string{rest[0].facts.Addr, rest[1].facts.Addr}
			for pool := range 3 {
				s.addMachine(spotMachine(pool))
			}
			fresh := s.machines[len(s.machines)-3:]
			s.pass(gap)
			for _, shard := range s.shards() {
				if !slices.ContainsFunc(fresh, func(m *machine) bool { return m.image.States[shard] != nil }) {
					fail(lostNeedlessly, "no newcomer has shard %d", shard)
				}
			}
		})
	}
}
