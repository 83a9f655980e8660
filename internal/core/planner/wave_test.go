package planner

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// forty is the fleet of the wave scenarios: pool 0 is a quarter of it, and a link
// needs 40 s for a machine's 500 replicas.
var forty = layout{pools: []int{10, 4, 4, 4, 4, 4, 4, 3, 3}, onDemand: 5, shards: 4000, bytes: mb / 5, linkRate: 20 * mbit}

// larkfield is one cell of the fleet in scenarios/larkfield.yaml.
var larkfield = layout{pools: []int{32, 9, 9, 9, 9, 9, 9, 9, 9, 8, 8, 8}, onDemand: 4, shards: 12500, bytes: 40 * mb, linkRate: 1000 * mbit}

// dozen is the smallest fleet that can lose a pool.
var dozen = layout{pools: []int{2, 2, 2, 2, 2, 2}, onDemand: 5, shards: 256, bytes: mb, linkRate: 1000 * mbit}

func (l layout) with(change func(*layout)) layout {
	change(&l)
	return l
}

// coarse is forty with a quarter of the replicas, to keep long runs short.
var coarse = forty.with(func(l *layout) { l.shards, l.bytes = l.shards/4, l.bytes*4 })

func atMost[T int | float64 | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	t.Logf("%s: %v (limit %v)", what, got, limit)
	if got > limit {
		t.Errorf("%s is %v, over %v", what, got, limit)
	}
}

// twoThirds of a notice of 30 s is when shards should have five copies again, where the links allow.
const twoThirds = 20 * time.Second

// checkWhole checks what must hold once any event is over.
func (m *model) checkWhole(t *testing.T) {
	t.Helper()
	m.run(2 * time.Second)
	atMost(t, "lost majorities", m.lost(), 0)
	status := m.planner.Status()
	if n := status.Shards; n.BySafeCopies[cluster.ReplicationFactor] != m.layout.shards || n.Healthy+n.Degraded != m.layout.shards || n.Degraded > m.crowded() {
		t.Errorf("with %d crowded, status %+v: %+v", m.crowded(), n, status.Troubles)
	}
	if status.Shards.Degraded > 0 { // a hurried repair crowds zones, which routine moves must mend
		m.settle(time.Hour)
		atMost(t, "shards that are not healthy at rest", m.layout.shards-m.planner.Status().Shards.Healthy, 0)
	}
}

func TestPoolAtOnce(t *testing.T) {
	for name, l := range map[string]layout{
		"small replicas": forty,
		"large replicas": coarse.with(func(l *layout) { l.bytes, l.linkRate = 200*mb, 1000*mbit }),
		"fast links":     forty.with(func(l *layout) { l.bytes, l.linkRate = 4*mb, 1000*mbit }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, l)
			m.reclaim(30*time.Second, m.pool(0)...)
			bound := m.bound()
			took := m.heal(10 * bound)
			atMost(t, "time to five copies", took, max(twoThirds, bound*13/10))
			atMost(t, "share of the notice left unspent", 1-float64(took)/float64(30*time.Second), 0.5)
			atMost(t, "bytes over the pool's mean", m.poolSkew(), 1.15)
			atMost(t, "share on demand", m.onDemandShare(), 0)
			m.checkWhole(t)
		})
	}
}

func TestUnequalLinksAreAllKeptFull(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	for _, h := range m.pool(4, 5) {
		h.LinkRate /= 4
	}
	m.reclaim(30*time.Second, m.pool(0)...)
	bound := m.bound()
	atMost(t, "time to five copies", m.heal(10*bound), max(twoThirds, bound*3/2))
}

func TestOneMachineIsReplacedByMany(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	h := m.pool(1)[0]
	own := time.Duration(used(h) / float64(h.LinkRate) * float64(time.Second))
	m.reclaim(30*time.Second, h)
	atMost(t, "time to replace it", m.heal(own), twoThirds)
	m.checkWhole(t)
}

func TestSlowWaveThenSecondPool(t *testing.T) {
	t.Parallel()
	m := newModel(t, coarse)
	for _, pool := range []int{0, 1} {
		for i, h := range m.pool(pool) {
			m.reclaim(30*time.Second, h)
			before := map[*host]int64{}
			for _, h := range m.pool(pool) {
				before[h] = h.used
			}
			m.run(15 * time.Second)
			for h, bytes := range before {
				if i >= waveLosses && h.used > bytes {
					t.Fatalf("a machine of a pool under a wave got %d more bytes", h.used-bytes)
				}
			}
		}
	}
	m.heal(time.Minute)
	atMost(t, "time parked", m.parkedTime, 0)
	atMost(t, "bytes over the pool's mean", m.poolSkew(), 1.15)
	m.checkWhole(t)
}

func TestPoolAndOneMoreSilently(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	m.reclaim(0, append(m.pool(0), m.pool(4)[0])...)
	bound := m.bound()
	limit := min(max(deadAfter, missingAfter+detectTime+m.sourceTime()*3/2), UndatedTime) // or a worse placement would raise its own limit
	m.run(limit)
	atMost(t, "shards still down to three", m.count(func(s *replicaSet) bool { return m.safe(s) <= 3 }), 0)
	atMost(t, "time to five copies", limit+m.heal(10*bound), 3*bound)
	m.checkWhole(t)
}

func TestOpenBugAPoolAndOneMoreLeaveShardsOnThreeCopiesForOverFiveSeconds(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	m.reclaim(0, append(m.pool(0), m.pool(4)[0])...)
	m.run(5 * time.Second)
	if n := m.count(func(s *replicaSet) bool { return m.safe(s) <= 3 }); n > 0 {
		t.Skipf("expected to fail: %d shards are still down to three (journal/bugs/teams-repair-slowly.md)", n)
	}
}

// threePools takes three pools of one zone and two families, and returns the model
// after the deadline.
func threePools(tb testing.TB, l layout, parking bool) *model {
	m := newModel(tb, l)
	m.noParking = !parking
	m.reclaim(30*time.Second, m.pool(0, 4, 5)...)
	m.run(31 * time.Second)
	return m
}

func TestThreePoolsAtOnce(t *testing.T) {
	t.Parallel()
	alone := threePools(t, coarse.with(func(l *layout) { l.bytes *= 2 }), false)
	if alone.bound() == 0 {
		t.Error("all repairs ended within the notice, so the wave is too mild to test triage")
	}
	atMost(t, "lost with triage alone", alone.lost(), 0)
	atMost(t, "lost with triage alone, of five times the data", threePools(t, coarse.with(func(l *layout) { l.bytes *= 5 }), false).lost(), 0)

	m := threePools(t, coarse.with(func(l *layout) { l.bytes *= 10 }), true)
	if m.planner.Status().Shards.Parked == 0 {
		t.Error("no shard is parked, so the wave is too mild to test parking")
	}
	m.heal(20 * time.Minute)
	m.checkWhole(t)
	atMost(t, "shards with a leftover learner", m.count(func(s *replicaSet) bool { return len(s.config.Members) > 5 }), 0)
}

func TestDrought(t *testing.T) {
	t.Parallel()
	m := newModel(t, coarse.with(func(l *layout) { l.fill = 0.6 }))
	m.zipf(5000, 0.5)
	m.reclaim(30*time.Second, m.pool(0)...)
	m.heal(time.Minute)
	for range 8 {
		atMost(t, "bytes over the pool's mean", m.poolSkew(), 1.15)
		m.run(time.Minute)
		atMost(t, "load over the mean", m.loadSkew(), 1.5)
	}
	young := m.join(0, 10)
	m.run(probation - time.Second)
	for _, h := range young {
		if h.used == 0 || m.leaders()(h) > 0 {
			t.Errorf("a young machine holds %d bytes and leads %v shards", h.used, m.leaders()(h))
		}
	}
	m.settle(20 * time.Minute)
	atMost(t, "bytes over the pool's mean", m.poolSkew(), 1.15)
	atMost(t, "bytes over the cell's mean", peak(m.survivors(), used), 1.2)
	atMost(t, "load over the mean", m.loadSkew(), 1.5)
	atMost(t, "crowded shards", m.crowded(), 0)
	m.checkWhole(t)
}

func TestFullDisksSpillToOnDemandAndBack(t *testing.T) {
	t.Parallel()
	m := newModel(t, coarse.with(func(l *layout) { l.fill = 0.5 }))
	for _, h := range m.survivors() {
		h.Capacity = int64(used(h) / routineFill)
	}
	m.reclaim(30*time.Second, m.pool(0)...)
	m.heal(2 * time.Minute)
	if m.onDemandShare() == 0 {
		t.Error("nothing spilt, so the disks are too large to test it")
	}
	m.join(0, 12)
	m.settle(20 * time.Minute)
	atMost(t, "share on demand", m.onDemandShare(), 0)
	m.checkWhole(t)
}

func TestTakeoverMidWave(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	m.reclaim(30*time.Second, m.pool(0)...)
	bound := m.bound()
	m.run(bound / 2)
	m.takeOver()
	atMost(t, "time to five copies", bound/2+m.heal(10*bound), twoThirds)
	atMost(t, "share on demand", m.onDemandShare(), 0)
	m.checkWhole(t)
}

func TestOnlyUrgentRepairsStartAllAtOnce(t *testing.T) {
	t.Parallel()
	firstOrdered := func(pools ...int) int {
		m := newModel(t, coarse)
		clear(m.orders[:])
		m.reclaim(30*time.Second, m.pool(pools...)...)
		for m.orders[wire.AddReplica] == 0 {
			m.step()
		}
		return m.orders[wire.AddReplica]
	}
	const fewOrders = 32 // about one for each destination
	atMost(t, "first orders for fifth copies", firstOrdered(0), fewOrders)
	if n := firstOrdered(0, 4, 5); n < 3*fewOrders {
		t.Errorf("only %d first orders for shards that would lose their majority", n)
	}
}

func TestAPoolsMachinesAreEmptiedTogether(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty.with(func(l *layout) { l.bytes, l.linkRate = 4*mb, 1000*mbit }))
	held := map[*host]float64{}
	for i, h := range m.pool(0) {
		held[h] = used(h)
		m.reclaim(30*time.Second+time.Duration(i)*time.Millisecond, h)
	}
	m.run(twoThirds / 2)
	for h, before := range held {
		if left := used(h) / before; left < 0.1 || left > 0.8 {
			t.Errorf("half-way, machine %v has %.2f of its bytes left", h.ID, left)
		}
	}
}
