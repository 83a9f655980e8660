package planner

import (
	"testing"
	"time"
)

func (m *model) slowForLong(hosts ...*host) {
	for _, h := range hosts {
		h.Slow = true
		h.LongSlow = true
	}
	m.changed()
}

func TestSlowMachinesAreEmptiedWithoutSpendingStandbys(t *testing.T) {
	t.Parallel()
	const shards = 600
	m := settled(t, layout{pools: []int{4, 2, 2, 3, 2, 2, 3, 2, 2}, onDemand: 3, shards: shards, bytes: mb, linkRate: 100 * mbit, standbys: true})
	slow := []*host{m.pool(0)[0], m.pool(4)[0], m.onDemand()[0]}
	m.slowForLong(slow...)
	for range 120 {
		m.run(time.Second)
		counts := m.planner.Status().Shards
		if counts.Standbys < 0.95*shards || counts.Healthy < 0.95*shards {
			t.Fatalf("at %v, %d shards have a standby and %d are healthy", m.now, counts.Standbys, counts.Healthy)
		}
	}
	if left := held(slow); left > 0 {
		t.Errorf("the slow machines still hold %.0f bytes", left)
	}
	m.settle(20 * time.Minute)
}

func TestASlowMachineThatNoOtherCanRelieveKeepsOnlyStandbys(t *testing.T) {
	t.Parallel()
	m := settled(t, layout{pools: []int{1, 1, 1, 1, 1, 1}, shards: 24, bytes: mb, linkRate: 100 * mbit, standbys: true})
	slow := m.hosts[0]
	m.slowForLong(slow)
	m.settle(10 * time.Minute)
	votes := m.count(func(s *replicaSet) bool { return !s.config.On(slow.ID).Standby })
	if counts := m.planner.Status().Shards; votes > 0 || counts.Standbys != 24 || counts.Healthy != 24 {
		t.Errorf("it votes in %d shards, and the status is %+v", votes, counts)
	}
}

func TestStandbysAreRebuiltBeforeASlowMachineIsEmptied(t *testing.T) {
	t.Parallel()
	const shards = 600
	l := layout{pools: []int{3, 3, 3, 3, 3, 3, 3, 3, 3}, shards: shards, bytes: mb, linkRate: 100 * mbit, standbys: true}
	rebuildTime := func(slow bool) time.Duration {
		m := settled(t, l)
		if slow {
			m.slowForLong(m.pool(1)[0], m.pool(2)[0], m.pool(3)[0])
		}
		lost := m.now
		m.reclaim(0, m.pool(0)...)
		m.run(5 * time.Second)
		for m.planner.Status().Shards.Standbys < 0.95*shards && m.now-lost < 10*time.Minute {
			m.run(time.Second)
		}
		return m.now - lost
	}
	if well, slow := rebuildTime(false), rebuildTime(true); slow > well*5/4 {
		t.Errorf("the standbys are back after %v, and beside slow machines after %v", well, slow)
	}
}
