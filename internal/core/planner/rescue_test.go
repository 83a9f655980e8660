package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// six has no machine to spare, and no on-demand one.
var six = layout{pools: []int{1, 1, 1, 1, 1, 1}, shards: 48, bytes: mb, linkRate: 100 * mbit}

func TestHintedMachinesTakeTheRepairsThatNoOtherCan(t *testing.T) {
	t.Parallel()
	m := newModel(t, six)
	for pool := range 6 {
		m.reclaim(30*time.Second, m.pool(pool)...)
		m.join(pool, 1)[0].AtRisk = true
		m.run(20 * time.Second)
	}
	m.run(20 * time.Second)
	atMost(t, "time parked", m.parkedTime, 0)
	m.checkWhole(t)
}

func TestAHintedMachineIsTheLastResort(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen)
	hinted := m.join(0, 1)[0]
	hinted.AtRisk = true
	m.reclaim(30*time.Second, m.pool(0)[:2]...)
	m.heal(time.Minute)
	m.settle(time.Hour)
	atMost(t, "bytes on the hinted machine", used(hinted), 0)
}

func TestMachinesThatLeaveLaterTakeARescue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		later    int
		leave    func(*model, *host)
		standbys bool
	}{
		"one with a notice":   {1, func(m *model, h *host) { m.reclaim(5*time.Minute, h) }, false},
		"three with a notice": {3, func(m *model, h *host) { m.reclaim(5*time.Minute, h) }, false},
		"three draining":      {3, func(_ *model, h *host) { h.Draining = true }, false},
		"with standbys":       {3, func(m *model, h *host) { m.reclaim(5*time.Minute, h) }, true},
	} {
		for _, emptiedFor := range []time.Duration{0, 2 * time.Minute} {
			t.Run(name+", after "+emptiedFor.String(), func(t *testing.T) {
				m := newModel(t, six.with(func(l *layout) { l.standbys = c.standbys }))
				for _, h := range m.hosts[:c.later] {
					c.leave(m, h)
				}
				m.changed()
				m.run(emptiedFor)
				m.reclaim(30*time.Second, m.hosts[c.later:]...)
				m.run(40 * time.Second)
				atMost(t, "lost majorities", m.lost(), 0)
				if c.later >= cluster.SavePools {
					atMost(t, "time parked", m.parkedTime, 0)
				}
				before := m.orders
				if m.run(time.Minute); m.orders != before {
					t.Errorf("with nothing to gain, orders went from %v to %v", before, m.orders)
				}
			})
		}
	}
}

func TestAShutdownMovesNothing(t *testing.T) {
	t.Parallel()
	m := newModel(t, six)
	for i, h := range m.hosts {
		m.reclaim(30*time.Second+time.Duration(i)*leastGain/6, h)
	}
	m.run(25 * time.Second)
	atMost(t, "bytes copied", int(m.copied), 0)
}

func TestTriageGoesByTheEndOfAMajority(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{2, 2, 2, 2, 2, 2}, onDemand: 3, shards: 72, bytes: mb, linkRate: 2 * mbit})
	m.reclaim(120*time.Second, m.pool(3)...)
	m.reclaim(30*time.Second, m.pool(0, 1, 2)...)
	m.run(130 * time.Second)
	atMost(t, "time parked", m.parkedTime, 0)
}

func TestARescueDoesNotWaitForLinksThatWouldBeLate(t *testing.T) {
	t.Parallel()
	m := newModel(t, six.with(func(l *layout) { l.shards, l.linkRate = 200, 8*mbit }))
	for pool := range 3 {
		for _, h := range m.join(6+pool, 3) {
			h.AtRisk = true
		}
	}
	for _, h := range m.pool(0, 1, 2) {
		h.LinkRate *= 10 // so that only the destinations' links count
	}
	m.reclaim(30*time.Second, m.pool(0, 1, 2)...)
	m.run(40 * time.Second)
	atMost(t, "time parked", m.parkedTime, 0)
}

func TestACopyReplacesTheVoterThatGoesFirst(t *testing.T) {
	t.Parallel()
	for name, ownNotice := range map[string]bool{"on a machine that stays": false, "on one that leaves later": true} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, six.with(func(l *layout) { l.shards, l.bytes = 1, 50*mb }))
			voters := m.copies(m.sets[0])
			m.reclaim(time.Minute, voters[0])
			m.run(2 * time.Second)
			if len(m.sets[0].empty) != 1 {
				t.Fatalf("no copy is under way: %+v", m.sets[0].config)
			}
			if ownNotice {
				m.reclaim(voters[0].diesAt-m.now, m.byID[m.sets[0].config.Member(m.sets[0].empty[0]).Node])
			}
			m.reclaim(30*time.Second, voters[1:4]...)
			m.run(40 * time.Second)
			atMost(t, "time parked", m.parkedTime, 0)
			atMost(t, "copies ordered", m.orders[wire.AddReplica], 1)
		})
	}
}

func TestARescueSparesThePoolOfAVoterThatLeavesLater(t *testing.T) {
	t.Parallel()
	m := newModel(t, six.with(func(l *layout) { l.shards, l.bytes = 1, 50*mb }))
	voters := m.copies(m.sets[0])
	beside := voters[0].Machine
	beside.ID = 2
	m.addHost(beside)
	for _, h := range m.hosts[:6] {
		h.AtRisk = true // so that the one beside the later voter is the best but for its pool
	}
	m.reclaim(2*time.Minute, voters[0])
	m.reclaim(30*time.Second, voters[1:4]...)
	for len(m.sets[0].empty) == 0 {
		m.step()
	}
	if first := m.sets[0].config.Member(m.sets[0].empty[0]); first.Pool == beside.Pool {
		t.Error("the first copy replaces a voter that outlasts the majority")
	}
}

func TestACopyThatLeavesLaterIsKeptUntilOneThatStaysIsDone(t *testing.T) {
	t.Parallel()
	m := newModel(t, six.with(func(l *layout) { l.shards, l.bytes = 1, 250*mb }))
	voters := m.copies(m.sets[0])
	for _, h := range m.hosts {
		if !slices.Contains(voters, h) {
			m.reclaim(2*time.Minute, h)
		}
	}
	m.reclaim(30*time.Second, voters[:3]...)
	m.run(15 * time.Second)
	m.join(6, 1)
	m.run(20 * time.Second)
	atMost(t, "time parked", m.parkedTime, 0)
}
