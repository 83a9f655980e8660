package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// inFoundedCells plays a test on two cells with growth off.
func inFoundedCells(t *testing.T, pools int, play func(*stage)) {
	t.Parallel()
	for seed := range seeds(4) {
		inFleet(t, seed+1, 2*pools, 2, 8, func(w *world) {
			w.setup.onDemand, w.setup.pools, w.setup.thinkTime, w.setup.copyTime = 0, pools, time.Second, 100*time.Millisecond
			w.foundAndSettle()
			w.setup.profile = scripted
			w.startTraffic()
			play(&stage{world: w})
		})
	}
}

func TestFoundedCellsRescueEachOtherWithGrowthOff(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.mustOutlive(s.inCell(1))
		s.traffic.stopped = true
		s.useEveryKey()
		s.checkHistory()
	})
}

// No cell may be added, so the other would grow without end.
func TestAnEmptiedFoundedCellGetsMachinesAgain(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.mustOutlive(s.inCell(1))
		s.pass(20 * time.Second)
		s.supplyMissingPools()
		if s.pass(30 * time.Second); len(s.inCell(1)) == 0 {
			t.Fatal("the cell stays empty")
		}
		s.awaitHealth("with new machines", healTime)
	})
}

// trailing returns how far a cell's running time is behind the true one.
func (s *stage) trailing(cell cluster.CellID) (by time.Duration) {
	machines := s.inCell(cell)
	defer s.ensnare(func(from, _ *host, f *wire.Frame) bool {
		if slices.Contains(machines, s.machineAt(from)) {
			by = epoch.Add(s.now).Sub(f.Wall)
		}
		return false
	})(false)
	s.pass(time.Second)
	return by
}

// partTimes has a cell lose power for a time that it cannot measure.
func (s *stage) partTimes(cell cluster.CellID, by time.Duration) {
	s.rest()
	machines := s.inCell(cell)
	for _, m := range machines {
		m.unsynchronized = true
		s.crash(m)
	}
	s.pass(by + maxSkew) // it may have been founded by clocks that are that far ahead
	for _, m := range machines {
		s.boot(m)
	}
	s.awaitHealth("after a power loss", healTime)
	if s.pass(15 * time.Second); s.trailing(cell) < by {
		fail("the cells' running times have not parted", "")
	}
	s.traffic.resting = false
}

// keepsLifetimes wants those from before some event to end on time, and those from after it too.
func (s *stage) keepsLifetimes(t *testing.T, event func()) {
	const lifetime, slack = 4 * time.Minute, 150 * time.Millisecond
	s.traffic.stopped = true
	began := s.now
	carts := s.startSessions(t, lifetime)
	took := s.now - began
	event()
	s.lastsItsTime(t, slack, s.pass)
	s.pass(began + lifetime - slack - took - s.now)
	carts.want(true, "before its end")
	s.pass(began + took + lifetime + slack - s.now)
	carts.want(false, "after its end")
}

var trailingCells = map[string]cluster.CellID{"the first cell trails": 0, "the other trails": 1}

// inPartedCells plays a test in which either cell trails.
func inPartedCells(t *testing.T, by time.Duration, play func(*stage)) {
	for name, behind := range trailingCells {
		t.Run(name, func(t *testing.T) {
			inFoundedCells(t, 6, func(s *stage) {
				s.near = s.gateways[0]
				s.rest()
				s.startSessions(t, time.Hour) // so that the logs have the time
				s.partTimes(behind, by)
				s.keepsLifetimes(t, func() { play(s) })
			})
		})
	}
}

func TestCellsWithDifferentTimesKeepEachOthersShardsInService(t *testing.T) {
	inPartedCells(t, time.Minute, func(s *stage) { s.mustOutlive(s.inCell(0)) })
}

func TestCellsWithDifferentTimesRescueEachOtherUnderTraffic(t *testing.T) {
	for name, behind := range trailingCells {
		t.Run(name, func(t *testing.T) {
			inFoundedCells(t, 6, func(s *stage) {
				s.partTimes(behind, time.Minute)
				s.mustOutlive(s.inCell(0))
			})
		})
	}
}

func TestARescueMovesNoLifetimeBetweenTimesThatAreNear(t *testing.T) {
	inPartedCells(t, 300*time.Millisecond, func(s *stage) { s.mustOutlive(s.inCell(0)) })
}

// The doomed cell's shards have lost their majority, so only salvaged copies cross.
func TestCellsWithDifferentTimesKeepEachOthersLastCopies(t *testing.T) {
	inPartedCells(t, time.Minute, func(s *stage) {
		s.pass(2 * time.Second) // so that every voter has every write
		old := s.inCell(0)
		for _, m := range old[:4] {
			s.destroy(m)
		}
		s.takeWithNotice(shortNotice, old[4:]...)
		s.pass(shortNotice - spareTime)
		s.mustHaveLeft()
		s.pass(spareTime + operatorDelay)
		repairs := s.planRecovery(0)
		if len(repairs) != 4 {
			fail("a recovery misses shards", "it would rebuild %d", len(repairs))
		}
		for _, repair := range repairs {
			if from, acked := repair.Rebuild.Replica, s.ledger(repair.Shard()).acked; (entryID{from.LastIndex, from.LastTerm}).before(acked) {
				fail("a saved write died", "%+v was acknowledged, and a recovery finds %+v", acked, from)
			}
		}
		s.recoverCells()
		s.awaitHealth("after a recovery", healTime)
	})
}

// A cell has asked for help. Its newcomers' wall clocks agree with the time of the one that is ahead.
func TestNewcomersBringNoOtherCellsTime(t *testing.T) {
	inPartedCells(t, time.Minute, func(s *stage) {
		doomed := s.inCell(0)[:4]
		s.takeWithNotice(shortNotice, doomed...)
		if s.pass(shortNotice + 10*time.Second); !s.grown() {
			fail("the cell has not asked for help", "")
		}
		for _, m := range doomed {
			s.spare(m)
		}
		if s.pass(time.Minute); len(s.inCell(0)) < 5 {
			fail("no newcomers have joined", "the cell has %v", s.inCell(0))
		}
	})
}

func TestTiesOutlastARestartOfEveryNode(t *testing.T) {
	inPartedCells(t, time.Minute, func(s *stage) {
		s.mustOutlive(s.inCell(0))
		all := s.running()
		for _, m := range all {
			s.kill(m)
		}
		for _, m := range all {
			s.boot(m)
		}
		s.pass(15 * time.Second)
	})
}

// No machine has room for one more shard, and the doomed cell's shards have lost their majority.
func TestSpareCopiesGiveWayToAnotherCellsSalvage(t *testing.T) {
	inFoundedCells(t, 5, func(s *stage) {
		s.rest()
		s.loadBallast()
		for _, m := range s.inCell(1) {
			m.facts.Capacity = m.image.size() + shardBytes*9/10
			s.kill(m)
			s.boot(m)
		}
		s.pass(10 * time.Second)
		old := s.inCell(0)
		for _, m := range old[:3] {
			s.kill(m)
		}
		s.takeWithNotice(shortNotice, old[3:]...)
		s.pass(shortNotice - spareTime)
		s.mustHaveLeft()
	})
}
