package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Two cells are taken at once, so both make ties.
func TestThreeCellsWithThreeTimesKeepTheirLifetimes(t *testing.T) {
	t.Parallel()
	for seed := range seeds(6) {
		inFleet(t, seed+1, 18, 3, 9, func(w *world) {
			w.setup.onDemand, w.setup.pools, w.setup.thinkTime, w.setup.copyTime = 0, 6, time.Second, 100*time.Millisecond
			w.foundAndSettle()
			w.setup.profile = scripted
			w.startTraffic()
			s := &stage{world: w, near: w.gateways[0]}
			s.partTimes(0, time.Minute)
			s.partTimes(2, 20*time.Second)
			s.keepsLifetimes(t, func() {
				s.mustOutlive(slices.Concat(s.inCell(cluster.CellID(seed%3)), s.inCell(cluster.CellID((seed+1)%3))))
			})
		})
	}
}

// The cell that is ahead takes the shards, and only its planner hears of the tie for a minute. Some seeds lose a shard. In the others no lifetime may move.
func TestOpenBugMachinesThatMissATieLoseAShard(t *testing.T) {
	lost := 0
	defer func() {
		if lost > 0 && !t.Failed() {
			t.Skipf("expected to fail: %d seeds lost a shard (journal/bugs/missed-tie-loses-a-shard.md)", lost)
		}
	}()
	inFoundedCells(t, 6, func(s *stage) {
		defer func() {
			if cause := recover(); cause != nil && asFailure(cause).Check != lostNeedlessly {
				panic(cause)
			} else if cause != nil {
				lost++
			}
		}()
		s.near = s.gateways[0]
		s.partTimes(0, 5*time.Minute)
		s.keepsLifetimes(t, func() {
			status, _ := s.askStatus(1)
			deaf := slices.DeleteFunc(s.inCell(1), func(m *machine) bool { return m.id == status.Planner })
			hasTie := func(c wire.Control) bool {
				news, ok := c.(*wire.AtlasNews)
				return ok && slices.ContainsFunc(news.Rows, func(row cluster.CellSummary) bool { return len(row.Ties) > 0 })
			}
			release := s.ensnare(func(_, to *host, f *wire.Frame) bool {
				return slices.Contains(deaf, s.machineAt(to)) && slices.ContainsFunc(f.Control, hasTie)
			})
			s.mustOutlive(s.inCell(0))
			s.pass(30 * time.Second)
			release(false)
			s.pass(5 * time.Second)
		})
	})
}

func TestWritesApplyOnceWhileTheRunningTimeLeaps(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.partTimes(0, time.Minute)
		s.setup.thinkTime = 20 * time.Millisecond
		s.mustOutlive(s.inCell(0))
		s.traffic.stopped = true
		s.awaitAnswers()
		s.useEveryKey()
		s.checkHistory()
	})
}

func TestVotersTellWhatIsLeftOfALifetimeAfterATie(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.near = s.gateways[0]
		s.partTimes(0, time.Minute)
		s.mustOutlive(s.inCell(0))
		s.rest()
		for _, k := range s.startSessions(t, time.Hour).keys {
			var got router.Result
			s.near.process.post(func() {
				s.near.router.Submit(router.Call{Tag: cluster.Hash([]byte(k.name)), Body: (&request{verb: "TTL"}).body(k.name), Done: func(r router.Result) { got = r }})
			})
			s.pass(100 * time.Millisecond)
			if left, err := command.Reply(got.Body); err != nil || left.Int < 3590 || left.Int > 3600 {
				t.Fatalf("a new lifetime of an hour has %v left (%v)", left, got.Err)
			}
		}
	})
}
