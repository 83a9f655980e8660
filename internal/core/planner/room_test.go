package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// fewest returns the least voters of any shard that are staying.
func (m *model) fewest() int {
	least := cluster.ReplicationFactor
	for _, s := range m.sets {
		least = min(least, m.safe(s))
	}
	return least
}

func TestSpareCopiesGiveUpTheirRoomToARescue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fill  float64
		pools []int
	}{
		"fifth copies":  {1, []int{2, 2, 2, 2, 2, 2, 2, 2, 2, 2}},
		"fourth copies": {1, []int{1, 1, 1, 2, 2, 2, 2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, layout{pools: c.pools, shards: 160, bytes: mb, linkRate: 100 * mbit, fill: c.fill})
			for _, h := range m.hosts {
				h.Capacity = h.used + mb/2
			}
			for _, h := range m.hosts {
				if slices.ContainsFunc(m.sets[0].config.Members[:3], func(r cluster.Member) bool { return r.Pool == h.Pool }) {
					m.reclaim(30*time.Second, h)
				}
			}
			if m.fewest() >= cluster.SavePools {
				t.Fatal("no shard needs a rescue")
			}
			kept := map[*replicaSet]int{}
			for _, s := range m.sets {
				kept[s] = min(m.safe(s), cluster.SavePools)
			}
			for range 400 {
				m.run(100 * time.Millisecond)
				if n := m.count(func(s *replicaSet) bool { return m.safe(s) < kept[s] }); n > 0 {
					t.Fatalf("%d shards gave up a copy that their writes need", n)
				}
			}
			atMost(t, "time parked", m.parkedTime, 0)
			before := m.orders
			if m.run(time.Minute); m.orders[wire.DropReplica] != before[wire.DropReplica] {
				t.Errorf("with every shard rescued, orders went from %v to %v", before, m.orders)
			}
			m.join(10, 4)
			m.join(11, 4)
			m.join(12, 4)
			m.heal(5 * time.Minute)
		})
	}
}

func TestAFullMachineStopsNoShardForLong(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1}, shards: 100, bytes: mb, linkRate: 100 * mbit, fill: 0.5})
	m.hosts[0].Full = true
	m.changed()
	m.run(time.Second)
	atMost(t, "bytes on the full machine", used(m.hosts[0]), 0)
	m.hosts[0].Full = false
	m.changed()
	m.heal(time.Minute)
}

func TestAShardThatStaysShortStillLeavesAFullMachine(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1}, shards: 20, bytes: mb, linkRate: 100 * mbit, fill: 0.99})
	m.reclaim(0, m.hosts[4])
	m.run(2 * deadAfter)
	m.hosts[0].Full = true
	m.join(0, 1)
	before := used(m.hosts[0])
	m.run(UndatedTime)
	atMost(t, "bytes on the full machine", used(m.hosts[0]), crampedFill*before)
}

func TestRepairsLeaveRoomForWrites(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{2, 1, 1, 1, 1, 1}, shards: 160, bytes: mb, linkRate: 100 * mbit, fill: 0.8})
	m.reclaim(30*time.Second, m.pool(0)...)
	m.run(time.Minute)
	for _, h := range m.survivors() {
		atMost(t, "share of a disk in use", used(h)/float64(h.Capacity), crampedFill)
	}
}

func TestAMachineOverItsSpaceGivesUpVotersOnlyIfTheOthersHaveRoom(t *testing.T) {
	t.Parallel()
	for _, fill := range []float64{0.5, 0.9} {
		m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1}, shards: 100, bytes: mb, linkRate: 100 * mbit, fill: fill})
		h := m.hosts[0]
		h.Capacity, h.Full = h.used*9/10, true
		m.changed()
		m.run(time.Second)
		h.Full = h.used > h.Capacity
		m.changed()
		m.settle(10 * time.Minute)
		if share := used(h) / float64(h.Capacity); fill < routineFill && (share > 1 || share < 0.8) {
			t.Errorf("beside machines with room, it rests at %.2f of its space", share)
		}
		if fill > routineFill && m.fewest() < cluster.ReplicationFactor {
			t.Error("a fleet that is full all over gave up copies")
		}
	}
}

func TestAFleetThatIsNearlyFullGetsItsFifthCopiesBack(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1}, shards: 100, bytes: mb, linkRate: 100 * mbit, fill: 0.9})
	m.reclaim(30*time.Second, m.hosts[1])
	m.join(1, 1)
	m.heal(time.Minute)
}
