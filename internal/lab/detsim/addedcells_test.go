package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// inGrowingFleet plays a test on one cell under traffic, and then requires every shard at its home and every answer right.
func inGrowingFleet(t *testing.T, onDemand int, p profile, play func(*stage)) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 8, func(w *world) {
		w.setup.onDemand, w.setup.standbys, w.setup.copyTime, w.setup.thinkTime = onDemand, true, time.Second, time.Second
		w.foundAndSettle()
		w.setup.profile = p
		w.startTraffic()
		play(&stage{world: w, near: w.gateways[0], far: w.gateways[1]})
		w.stopFaults()
		w.awaitHealth("after growing", healTime)
		w.awaitHomes()
		w.traffic.stopped = true
		w.useEveryKey()
		w.checkHistory()
	})
}

// awaitArrival returns a shard as soon as the added cell leads it. Copies are then slow, so most of its voters stay behind.
func (s *stage) awaitArrival() (shard cluster.ShardID) {
	if !s.await(time.Minute, func() bool {
		return slices.ContainsFunc(s.shards(), func(id cluster.ShardID) bool { shard = id; return s.leader(id) != nil && s.cellOf(id) == 1 })
	}) {
		fail("a shard does not reach its home", "none is led in the added cell")
	}
	s.setup.copyTime = 100 * time.Second
	s.undoAfter(time.Hour, func() { s.setup.copyTime = time.Second })
	s.pass(2 * time.Second)
	return shard
}

func TestTwoCellsAreAddedWhileServing(t *testing.T) {
	inGrowingFleet(t, 1, steady, func(s *stage) {
		for range 2 {
			before := s.cells()
			s.addCell(0)
			for range 60 {
				s.pass(500 * time.Millisecond)
				for _, m := range s.inCell(before) {
					if m.node.Format() != cluster.BuildFormats.Newest {
						t.Errorf("%s is at format %d", m.name, m.node.Format())
					}
				}
				for cell := range s.cells() {
					if status, _ := s.askStatus(cell); status != nil && status.Shards.Unavailable > 0 {
						fail("the status calls a shard unavailable that is handed over", "%+v", status.Troubles)
					}
				}
			}
			if s.awaitHomes(); s.cells() != before+1 {
				t.Errorf("%d cells became %d", before, s.cells())
			}
		}
		for _, shard := range s.shards() {
			if !slices.ContainsFunc(s.voters(shard), func(m *machine) bool { return m.facts.OnDemand }) {
				t.Errorf("shard %d has lost its anchor", shard)
			}
		}
	})
}

func TestAnchorsFollowOnceTheirCellHasRoom(t *testing.T) {
	inGrowingFleet(t, 1, steady, func(s *stage) {
		s.addCell(1)
		if !s.await(handoverTime, func() bool {
			s.pass(time.Second)
			return s.grown() && !slices.ContainsFunc(s.shards(), func(id cluster.ShardID) bool { return len(s.guestsOf(id, s.spec.HomeOf(id, 2))) > 0 })
		}) {
			t.Error("an anchor stays in the old cell")
		}
	})
}

// Its leader and its planner are in the added cell, and hear of the notices only as those of guests.
func TestAShardOutlivesTheNoticesOfItsGuests(t *testing.T) { outliveGuests(t, true) }

// Tidings would tell the planner of the notices too.
func TestAShardOutlivesItsGuestsWithoutTidings(t *testing.T) { outliveGuests(t, false) }

func outliveGuests(t *testing.T, tidings bool) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.addCell(0)
		shard := s.awaitArrival()
		release := s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return !tidings && slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, is := c.(*wire.Tidings); return is })
		})
		defer release(false)
		doomed := slices.DeleteFunc(s.voters(shard), func(m *machine) bool { return m.node.Self().Cell == 1 })[:3]
		s.setup.replaceTime = 5 * time.Second
		s.takeWithNotice(30*time.Second, doomed...)
		if s.pass(31 * time.Second); slices.ContainsFunc(s.shards(), s.pastPromise) {
			fail(lostNeedlessly, "%s", configText(s.ledger(shard).newest()))
		}
	})
}

func TestShardsLeaveAnAddedCellThatIsReclaimed(t *testing.T) {
	inGrowingFleet(t, 0, steady, func(s *stage) {
		s.addCell(0)
		s.await(time.Minute, s.straddling)
		s.awaitHomes()
		s.takeWithNotice(30*time.Second, s.inCell(1)...)
		if s.pass(35 * time.Second); slices.ContainsFunc(s.shards(), s.pastPromise) {
			fail(lostNeedlessly, "")
		}
		if status, _ := s.askStatus(0); len(status.Vacant) != 1 || status.Shards.Healthy != 8 {
			t.Errorf("the old cell calls %v vacant, and has %+v", status.Vacant, status.Shards)
		}
	})
}

func TestAHandoverIsUndoneIfTheAddedCellDies(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.addCell(0)
		s.awaitArrival()
		for _, m := range s.inCell(1) {
			s.destroy(m)
		}
		s.setup.copyTime = time.Second
		s.pass(30 * time.Second)
		if status, _ := s.askStatus(0); status.Shards.Healthy != 8 {
			t.Errorf("the old cell has not taken its shards back: %+v", status.Shards)
		}
	})
}

// No planner has heard from its leader, and no machine that runs has a copy.
func TestALostShardIsCountedByItsHome(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.addCell(0)
		s.await(time.Minute, s.grown)
		s.pass(4 * time.Second)
		s.rest()
		old := s.inCell(0)
		for _, m := range old {
			s.kill(m)
			s.undoAfter(time.Hour, func() { s.boot(m) })
		}
		s.pass(20 * time.Second)
		s.addThrough(s.inCell(1)[0], 1, anySpot)
		s.pass(30 * time.Second)
		for cell := range cluster.CellID(2) {
			if status, _ := s.askStatus(cell); status == nil || status.Shards.Unavailable != 4 {
				t.Errorf("cell %d does not count its four shards as unavailable: %+v", cell, status)
			}
		}
	})
}

func TestAStrayIsDeletedAfterItsShardHasLeftTheCell(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		absent := s.machines[5]
		s.spare(absent)
		s.pass(3 * time.Second)
		s.kill(absent)
		s.addCell(0)
		s.pass(time.Minute)
		s.boot(absent)
	})
}

// The added cell is down for a time that it cannot measure. Keys that it then gives lifetimes would end early in the other.
func TestAllCellsKeepOneRunningTime(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.addCell(0)
		s.await(time.Minute, s.straddling)
		s.awaitHomes()
		s.rest()
		added := s.inCell(1)
		for _, m := range added {
			m.unsynchronized = true
			s.crash(m)
		}
		s.pass(20 * time.Second)
		for _, m := range added {
			s.boot(m)
		}
		s.pass(5 * time.Second)
		var behind []string
		s.ensnare(func(from, _ *host, f *wire.Frame) bool {
			if by := epoch.Add(s.now).Sub(f.Wall); s.machineAt(from) != nil && by.Abs() > time.Second {
				behind = append(behind, fmt.Sprint(from.name, " by ", by))
			}
			return false
		})
		if s.pass(time.Second); behind != nil {
			fail("a cell's running time trails", "%s", behind[0])
		}
	})
}

func TestTwoSeedsAddOneCell(t *testing.T) {
	inGrowingFleet(t, 0, steady, func(s *stage) {
		s.order(s.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
		s.pass(time.Second)
		s.addThrough(s.machines[0], 3, anySpot)
		s.addThrough(s.machines[1], 3, func(i int) cluster.Machine { return anySpot(3 + i) })
		s.awaitWholeCells()
		if !s.await(time.Minute, s.straddling) || len(s.inCell(1)) != 6 {
			t.Errorf("the added cell has %v", s.inCell(1))
		}
	})
}

// A cell that is gathering machines lacks pools, but no shard suffers for that. So no seed need ask the planner, which may be dead.
func TestMachinesJoinAtOnceBesideAVacantCell(t *testing.T) {
	inGrowingFleet(t, 1, scripted, func(s *stage) {
		planner := s.plannerOf(0)
		s.order(planner, &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
		s.addThrough(s.machines[1], 1, anySpot)
		s.pass(time.Second)
		s.kill(planner)
		s.addThrough(s.machines[1], 1, func(int) cluster.Machine { return anySpot(1) })
		if s.pass(time.Second); len(s.inCell(1)) != 2 {
			t.Errorf("the added cell has %v", s.inCell(1))
		}
		s.boot(planner)
	})
}

// The old cell's planner knows the learner's machine only as one that was offered, and no other node knows it at all.
func TestAMemberThatNobodyWatchesIsFoundDead(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.addCell(0)
		arrives := func(shard cluster.ShardID) bool { return len(s.guestsOf(shard, 0)) > 1 }
		for end := s.now + time.Minute; !slices.ContainsFunc(s.shards(), arrives); s.pass(100 * time.Microsecond) {
			if s.now > end {
				t.Fatal("no shard got a second member in the added cell")
			}
		}
		for _, m := range s.inCell(1) {
			s.destroy(m)
		}
	})
}

// Each shard needs all five pools, and the one machine of the first has twice the mean as soon as it has a replica.
func TestFewShardsReachAHomeWhosePoolsAreUneven(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 8, func(w *world) {
		w.setup.profile, w.setup.pools, w.setup.onDemand, w.setup.copyTime = scripted, 5, 0, time.Second
		w.foundAndSettle()
		w.order(w.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
		w.pass(7 * time.Second)
		w.addThrough(w.machines[1], 20, func(i int) cluster.Machine { return spotMachine(1 + i%4) })
		w.pass(30 * time.Second)
		w.addThrough(w.machines[1], 1, spotMachine)
		w.pass(2 * time.Minute)
		for _, shard := range w.shards() {
			if guests := w.guestsOf(shard, w.cellOf(shard)); len(guests) > 0 {
				t.Errorf("shard %d keeps %v in another cell", shard, guests)
			}
		}
		if len(w.inCell(1)) <= 5*cluster.SpreadCeiling || w.cellOf(7) != 1 {
			t.Errorf("the added cell has %v, and the last shard is in cell %d", w.inCell(1), w.cellOf(7))
		}
	})
}
