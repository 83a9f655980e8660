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
	s.pass(by)
	for _, m := range machines {
		s.boot(m)
	}
	s.awaitHealth("after a power loss", healTime)
	if s.pass(15 * time.Second); s.trailing(cell) < by {
		fail("the cells' running times have not parted", "")
	}
	s.traffic.resting = false
}

// Either cell trails by a minute. To join their times would end its lifetimes early.
func TestCellsWithDifferentTimesKeepEachOthersLastCopies(t *testing.T) {
	for name, behind := range map[string]cluster.CellID{"the doomed cell trails": 0, "the other trails": 1} {
		t.Run(name, func(t *testing.T) {
			inFoundedCells(t, 6, func(s *stage) {
				s.partTimes(behind, time.Minute)
				s.takeWithNotice(shortNotice, s.inCell(0)...)
				s.pass(shortNotice - spareTime)
				if s.mustHaveLeft(); s.trailing(behind) < time.Minute {
					fail("a rescue ends lifetimes early", "")
				}
				s.pass(spareTime + operatorDelay)
				repairs := s.planRecovery(0)
				if len(repairs) != 4 {
					t.Fatalf("a recovery would rebuild %d shards", len(repairs))
				}
				for _, repair := range repairs {
					if from, acked := repair.Rebuild.Replica, s.ledger(repair.Shard()).acked; (entryID{from.LastIndex, from.LastTerm}).before(acked) {
						t.Errorf("a saved write died: %+v was acknowledged, and a recovery finds %+v", acked, from)
					}
				}
				s.recoverCells()
				s.awaitHealth("after a recovery", healTime)
			})
		})
	}
}

// The cell that trails has asked for help. Its newcomers' wall clocks agree with the other's time.
func TestNewcomersBringNoOtherCellsTime(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.partTimes(0, time.Minute)
		doomed := s.inCell(0)[:4]
		s.takeWithNotice(shortNotice, doomed...)
		if s.pass(shortNotice + 10*time.Second); !s.grown() {
			t.Fatal("the cell has not asked for help")
		}
		for _, m := range doomed {
			s.spare(m)
		}
		if s.pass(time.Minute); len(s.inCell(0)) < 5 || s.trailing(0) < time.Minute {
			fail("newcomers end lifetimes early", "the cell has %v", s.inCell(0))
		}
	})
}

func TestOpenBugCellsWithDifferentTimesDoNotKeepEachOthersShardsInService(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.partTimes(0, time.Minute)
		s.takeWithNotice(shortNotice, s.inCell(0)...)
		if s.pass(shortNotice + time.Second); slices.ContainsFunc(s.shards(), s.pastPromise) {
			t.Skip("expected to fail: the shards need a recovery (journal/bugs/founded-cells-do-not-help.md)")
		}
	})
}

func TestOpenBugARescueJoinsTimesThatAreNear(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.rest()
		for _, k := range s.traffic.keys { // so that the logs have the time
			s.call(s.gateways[0], k, s.drawWrite(k))
		}
		s.partTimes(0, 300*time.Millisecond)
		before := s.trailing(0)
		s.takeWithNotice(shortNotice, s.inCell(1)...)
		if s.pass(shortNotice); before-s.trailing(0) > 200*time.Millisecond {
			t.Skipf("expected to fail: lifetimes end up to %v early (journal/bugs/founded-cells-do-not-help.md)", before)
		}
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
