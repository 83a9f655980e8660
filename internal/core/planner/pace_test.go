package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestRepairsWithoutNoticeMakeUpForLostTime(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	m.shortfall = 0.45
	m.reclaim(0, append(m.pool(0), m.pool(4)[0])...)
	bound := m.bound()
	atMost(t, "time to five copies", m.heal(10*bound), 3*bound)
}

// A link has time for two of these replicas in two thirds of the notice, and there are enough links.
func TestFewLargeReplicasDoNotWaitInLineForAZone(t *testing.T) {
	t.Parallel()
	most := 0
	for seed := range uint64(40) {
		m := newModel(t, forty.with(func(l *layout) { l.shards, l.bytes, l.linkRate, l.seed = 48, 40*mb, 50*mbit, seed }))
		held := func(h *host) int { return m.count(func(s *replicaSet) bool { return s.config.On(h.ID) != nil }) }
		before := map[*host]int{}
		for _, h := range m.hosts {
			before[h] = held(h)
		}
		m.reclaim(30*time.Second, m.pool(0)...)
		m.heal(time.Minute)
		for _, h := range m.hosts {
			most = max(most, held(h)-before[h])
		}
	}
	atMost(t, "most replicas sent to one machine", most, 2)
}

func TestPromotionsSlowDownWhileTheCellHasQueues(t *testing.T) {
	t.Parallel()
	m := newModel(t, benchFleet)
	m.run(deadAfter)
	m.planner.SetDelays(0, 10*queuedTrip)
	m.reclaim(0, m.pool(0)...)
	if took := m.heal(time.Minute); took < slowestPromotions || took > 9*time.Second {
		t.Errorf("five voters took %v", took)
	}
}

// In a cell with queues, promotions take most of the time until repairs are due.
func TestRepairsDoNotWaitForPromotions(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty.with(func(l *layout) { l.standbys, l.shards, l.bytes, l.linkRate = true, 999, 10*mb, 100*mbit }))
	m.run(deadAfter)
	for i, s := range m.sets {
		if i%4 == 0 {
			s.config = s.config.Next()
			s.config.Members = slices.DeleteFunc(s.config.Members, func(m cluster.Member) bool { return m.Standby })
		}
	}
	m.takeOver()
	m.planner.SetDelays(0, 10*queuedTrip)
	m.reclaim(30*time.Second, m.pool(0)...)
	atMost(t, "time to five copies", m.heal(time.Minute), 20*time.Second)
}
