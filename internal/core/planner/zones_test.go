package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// loseZone silences a zone of a cell at rest, and returns its machines.
func loseZone(t *testing.T) (*model, []*host) {
	m := newModel(t, dozen)
	m.settle(time.Hour)
	zone := slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool { return h.Zone != m.hosts[0].Zone })
	m.reclaim(0, zone...)
	return m, zone
}

func TestFifthCopyWaitsForAnAbsentZone(t *testing.T) {
	t.Parallel()
	m, zone := loseZone(t)
	m.run(zoneWait - 10*time.Second)
	atMost(t, "shards without four copies", m.count(func(s *replicaSet) bool { return m.safe(s) != 4 }), 0)
	atMost(t, "crowded shards", m.crowded(), 0)
	if why := m.planner.Status().Troubles[0].Why; !strings.Contains(why, "zone") {
		t.Errorf("the status says %q", why)
	}
	for _, h := range zone {
		m.restart(h)
	}
	m.heal(time.Minute)
	atMost(t, "crowded shards after the return", m.crowded(), 0)
}

func TestCrowdedShardsAreNotHealthyOnceTheZoneIsBack(t *testing.T) {
	t.Parallel()
	m, zone := loseZone(t)
	m.run(zoneWait)
	m.heal(2 * time.Minute)
	m.run(5 * time.Second)
	if counts := m.planner.Status().Shards; counts.Healthy != counts.Total || m.crowded() != counts.Total {
		t.Fatalf("with two zones left, %d are crowded and the counts are %+v", m.crowded(), counts)
	}
	for _, h := range zone {
		m.restart(h)
	}
	for m.run(time.Second); m.crowded() > 0 && m.now < time.Hour; m.run(time.Second) {
		counts := m.planner.Status().Shards
		atMost(t, "healthy shards", counts.Healthy, counts.Total-m.crowded())
	}
	m.settle(time.Hour)
	if counts := m.planner.Status().Shards; counts.Healthy != counts.Total {
		t.Errorf("at rest the counts are %+v", counts)
	}
}

func TestDoomedVoterEndsTheWaitForAZone(t *testing.T) {
	t.Parallel()
	m, zone := loseZone(t)
	doomed := zone[0]
	m.restart(doomed)
	m.run(30 * time.Second)
	held := slices.DeleteFunc(slices.Clone(m.sets), func(s *replicaSet) bool { return s.config.On(doomed.ID) == nil || !m.done(s) })
	m.reclaim(time.Minute, doomed)
	m.run(55 * time.Second)
	if len(held) == 0 || slices.ContainsFunc(held, func(s *replicaSet) bool { return m.safe(s) != cluster.ReplicationFactor }) {
		t.Errorf("some of the doomed machine's %d shards lack a fifth copy", len(held))
	}
}

func TestShrinkingOneAtATimeSparesOnDemandMachines(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*model, *host){
		"signalled": func(m *model, h *host) { m.reclaim(30*time.Second, h) },
		"drained":   func(m *model, h *host) { h.Draining = true; m.changed() },
	} {
		m := newModel(t, dozen.with(func(l *layout) { l.pools, l.shards, l.bytes = []int{3, 3, 3, 3, 3, 3}, 128, 1000 }))
		m.settle(time.Hour)
		for i := range 12 {
			h := m.pool(i % 6)[i/6]
			stop(m, h)
			m.heal(time.Minute)
			m.run(time.Second)
			m.reclaim(time.Second, h)
			m.run(time.Second)
			atMost(t, name+": share on on-demand machines", m.onDemandShare(), 0)
		}
	}
}

func TestAWaveCrowdsZonesOnlyToMeetItsDeadline(t *testing.T) {
	t.Parallel()
	const notice = 30 * time.Second
	for name, c := range map[string]struct {
		pools    []int
		degraded int
	}{
		"even zones":                     {forty.pools, 0},
		"too few links left in its zone": {[]int{10, 6, 6, 2, 6, 6, 1, 1, 1}, forty.shards / 2},
	} {
		m := newModel(t, forty.with(func(l *layout) { l.pools = c.pools }))
		m.settle(time.Hour)
		m.reclaim(notice, m.pool(0)...)
		atMost(t, name+": time to five copies", m.heal(time.Hour), notice)
		m.run(time.Second)
		atMost(t, name+": degraded shards", m.planner.Status().Shards.Degraded, c.degraded)
	}
}

func TestReplacementsMendTheSpreadBeforeTheyLevel(t *testing.T) {
	t.Parallel()
	m, _ := loseZone(t)
	m.run(zoneWait)
	m.heal(2 * time.Minute)
	m.settle(time.Hour)
	mendDownTo := func(crowded int) {
		for start := m.now; m.crowded() > crowded && m.now-start < time.Hour; {
			m.step()
		}
	}
	// The first replacements mend most shards, and then take no more.
	const left = 32
	first := m.join(0, 2)
	mendDownTo(left)
	first[0].AtRisk, first[1].AtRisk = true, true
	second := m.join(3, 2)
	mendDownTo(0)
	atMost(t, "replicas moved to the second until every shard is mended", int((used(second[0])+used(second[1]))/mb), 2*left)
}

func TestNoMachineOfAPoolLevelsWhileShardsWaitToBeMendedThere(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty.with(func(l *layout) {
		l.pools, l.bytes, l.linkRate = []int{10, 6, 6, 2, 6, 6, 1, 1, 1}, 10*mb, 1000*mbit
	}).with(withoutAnchors))
	m.reclaim(20*time.Second, m.pool(0)...)
	m.run(30*time.Second + waveMemory)
	degraded := func() int { return m.planner.Status().Shards.Degraded }
	crowded, start := degraded(), m.now
	if crowded < 500 {
		t.Fatalf("only %d shards have three voters in a zone, so the wave is too mild", crowded)
	}
	young := m.join(0, 10)
	for degraded() > 0 && m.now-start < time.Hour {
		m.run(time.Second)
	}
	t.Logf("%d shards mended in %v", crowded, m.now-start)
	moved := 0.0
	for _, h := range young {
		moved += used(h) / float64(m.layout.bytes)
	}
	atMost(t, "replicas moved to the pool for each shard mended", moved/float64(crowded), 1.2)
}

func TestFifthCopyDoesNotWaitForADeadMachineInAZoneThatAnswers(t *testing.T) {
	t.Parallel()
	// Without pool 0, only a third pool in zone 2 is left for the shards that lack one there.
	m := newModel(t, dozen.with(func(l *layout) { l.pools = []int{1, 2, 2, 2, 0, 2, 0, 0, 2} }))
	m.settle(time.Hour)
	m.reclaim(0, m.pool(0)...)
	m.run(20 * time.Second)
	atMost(t, "shards without five copies", m.count(func(s *replicaSet) bool { return m.safe(s) != cluster.ReplicationFactor }), 0)
}

func TestFifthCopyWaitsForTheRestOfAZoneThatReturns(t *testing.T) {
	t.Parallel()
	m, zone := loseZone(t)
	m.run(20 * time.Second)
	m.restart(zone[0])
	m.run(30 * time.Second)
	atMost(t, "crowded shards", m.crowded(), 0)
}

func TestAShardTriesAnUnreachedMachineAgainBeforeItWaitsForAZone(t *testing.T) {
	t.Parallel()
	m, _ := loseZone(t)
	m.run(waveMemory + 5*time.Second)
	newcomers := slices.Concat(m.join(0, 1), m.join(3, 1))
	m.run(tick)
	for i := range m.planner.shards { // as after orders that came to nothing
		for _, h := range newcomers {
			m.planner.shards[i].unreached = append(m.planner.shards[i].unreached, m.planner.fleet.byID[h.ID])
		}
	}
	m.run(40 * time.Second)
	atMost(t, "shards without five copies", m.count(func(s *replicaSet) bool { return m.safe(s) != 5 }), 0)
	atMost(t, "crowded shards", m.crowded(), 0)
}

func TestReplacementsInAnotherZoneEndTheWait(t *testing.T) {
	t.Parallel()
	for _, newPlanner := range []bool{false, true} {
		m, zone := loseZone(t)
		m.run(10 * time.Second)
		for _, h := range zone {
			replacement := h.Machine
			replacement.ID, replacement.Zone = cluster.NodeID(m.rnd.Uint64()), m.survivors()[0].Zone
			m.addHost(replacement)
		}
		if newPlanner {
			m.takeOver()
		}
		m.heal(zoneWait / 2)
	}
}
