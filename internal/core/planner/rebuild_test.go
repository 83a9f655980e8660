package planner

import (
	"slices"
	"testing"
	"time"
)

// dense is a cell of 200 GB machines with 1 Gbit/s, of which routine copies get three quarters. Its shards are large, to be few.
var dense = layout{pools: []int{12, 11, 11, 11, 11, 11, 11, 11, 11}, shards: 960, bytes: 3450 * mb, linkRate: 1000 * mbit, spare: 750 * mbit, standbys: true}

// A seat goes with two minutes of notice, and is replaced three minutes after it has gone.
func TestADenseMachinesStandbysAreBackInTenMinutes(t *testing.T) {
	t.Parallel()
	m := newModel(t, dense)
	seat := m.hosts[slices.IndexFunc(m.hosts, func(h *host) bool { return m.leaders()(h) > 0 })]
	bare := slices.DeleteFunc(slices.Clone(m.sets), func(s *replicaSet) bool { return s.config.On(seat.ID) == nil })
	lost, gone := used(seat), m.now+2*time.Minute
	m.reclaim(2*time.Minute, seat)
	m.run(5 * time.Minute)
	m.join(0, 1)
	for len(bare) > 0 && m.now < gone+40*time.Minute {
		m.run(time.Second)
		bare = slices.DeleteFunc(bare, func(s *replicaSet) bool { return !m.lacksStandby(s) })
	}
	t.Logf("it held %.0f GB", lost/1e9)
	atMost(t, "time from the loss until its standbys are back", m.now-gone, 10*time.Minute)
	atMost(t, "bytes between zones, over those lost", float64(m.crossed)/lost, 0.6)
}

func TestAMachineThatSaidItWouldRestartIsAwaited(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen.with(withStandbys).with(func(l *layout) { l.shards = 32 }))
	m.run(time.Minute)
	m.copied = 0
	h := m.pool(1)[0]
	h.AtRisk = true
	h.SetStopping(true)
	m.reclaim(0, h)
	m.run(longestWait - time.Minute)
	atMost(t, "bytes copied while it may return", float64(m.copied), 0)
	m.rebuildStandbys(2 * time.Minute)
}

// If a change takes 200 ms, a wave's promotions end within the notice only if a hundredth of the shards change at once.
func TestADenseCellHasMoreChangesUnderWay(t *testing.T) {
	t.Parallel()
	m := newModel(t, benchFleet.with(func(l *layout) { l.shards = 16000 }))
	m.run(deadAfter)
	m.reclaim(30*time.Second, m.pool(0)...)
	m.run(time.Second)
	for range 10 { // too soon for an order to be given up
		m.now += tick
		m.planner.Advance(m.now, agreed(m.now))
		m.planner.Plan()
	}
	if underWay := len(m.planner.queue.sent); underWay < 160 || underWay > 320 {
		t.Errorf("%d changes are under way", underWay)
	}
}
