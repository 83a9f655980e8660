package detsim

import (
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

func TestADoomedCellHandsOverAtThePaceOfTheLinks(t *testing.T) {
	costly(t)
	t.Parallel()
	inFleet(t, 1, 6, 1, 600, func(w *world) {
		w.setup.onDemand, w.setup.copyTime, w.setup.checkpointBytes = 0, 20*time.Millisecond, 1<<20
		w.foundAndSettle()
		w.setup.profile = scripted
		s := &stage{world: w}
		s.beginCell(t, 0, 1, 2)
		s.mustOutlive(w.inCell(0))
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
		for _, shard := range s.shards() {
			if !slices.ContainsFunc(s.inCell(1), func(m *machine) bool { return m.image.States[shard] != nil }) {
				fail(lostNeedlessly, "shard %d is only on doomed machines", shard)
			}
		}
	})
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
