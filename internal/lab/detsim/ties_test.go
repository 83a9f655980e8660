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

// deafenHelpers keeps the atlases that have some row from all machines of the second cell but its planner.
func (s *stage) deafenHelpers(to func(cluster.CellSummary) bool) (release func(deliver bool)) {
	status, _ := s.askStatus(1)
	deaf := slices.DeleteFunc(s.inCell(1), func(m *machine) bool { return m.id == status.Planner })
	hasRow := func(c wire.Control) bool {
		news, ok := c.(*wire.AtlasNews)
		return ok && slices.ContainsFunc(news.Rows, to)
	}
	return s.ensnare(func(_, to *host, f *wire.Frame) bool {
		return slices.Contains(deaf, s.machineAt(to)) && slices.ContainsFunc(f.Control, hasRow)
	})
}

// The cell that is ahead takes the shards, and only its planner hears of the tie for a minute.
func TestMachinesThatMissATieKeepShardsAndLifetimes(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.near = s.gateways[0]
		s.partTimes(0, 5*time.Minute)
		s.keepsLifetimes(t, func() {
			release := s.deafenHelpers(func(row cluster.CellSummary) bool { return len(row.Ties) > 0 })
			s.mustOutlive(s.inCell(0))
			s.pass(30 * time.Second)
			release(false)
			s.pass(5 * time.Second)
		})
	})
}

// Their planner gets no order to fetch, so they cannot copy from it.
func TestMachinesThatMissACallForHelpFetchItsShards(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		planner := s.plannerOf(1)
		s.deafenHelpers(func(row cluster.CellSummary) bool { return row.Open })
		s.ensnare(func(_, to *host, f *wire.Frame) bool {
			return to == &planner.host && slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, ok := c.(*wire.Fetch); return ok })
		})
		// They know the other cell's planner, and could in the end copy the shards that it happens to hold.
		helpers, shards := s.inCell(1), s.owners.ShardsIn(0)
		s.after(3*time.Second, func() {
			for _, shard := range shards {
				if !slices.ContainsFunc(helpers, func(m *machine) bool { return m.replicas[shard] != nil }) {
					fail("a shard was not fetched at once", "shard %d", shard)
				}
			}
		})
		s.mustOutlive(s.inCell(0))
	})
}

// A cell may be added once no row says that the times differ, and the one that trails would then leap.
func TestNewPlannersKnowThatTheTimesDiffer(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		s.partTimes(0, time.Minute)
		s.watchControl(func(_, _ *host, c wire.Control) {
			if news, ok := c.(*wire.AtlasNews); ok && slices.ContainsFunc(news.Rows, func(row cluster.CellSummary) bool { return !row.Apart }) {
				s.failInside("a row says that the times agree", "%+v", news.Rows)
			}
		})
		for cell := range cluster.CellID(2) {
			s.crash(s.plannerOf(cell))
		}
		s.pass(20 * time.Second)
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
