package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (m *model) anchored() int {
	return m.count(func(s *replicaSet) bool {
		return slices.ContainsFunc(s.config.Members, func(r cluster.Member) bool {
			return r.Role == cluster.Voter && m.byID[r.Node].OnDemand && m.byID[r.Node].up()
		})
	})
}

func (m *model) onDemand() []*host {
	return slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool { return !h.OnDemand })
}

var anchoredDozen = dozen.with(func(l *layout) { l.standbys, l.onDemand, l.shards, l.bytes = true, 3, 90, 30*mb })

func TestAnchorsOutliveAllSpot(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen.with(func(l *layout) { l.linkRate = 20 * mbit }))
	m.reclaim(30*time.Second, m.survivors()...)
	m.run(time.Minute)
	atMost(t, "lost majorities", m.lost(), 0)
	for pool := range 6 {
		m.join(pool, 2)
	}
	m.settle(4 * time.Hour)
	m.checkWhole(t)
	atMost(t, "shards without an anchor", m.layout.shards-m.anchored(), 0)
	atMost(t, "share on demand besides anchors", m.onDemandShare(), 0)
	atMost(t, "prompt peers", m.promptPeers(), 2)
	for _, h := range m.onDemand() {
		atMost(t, "shards that an anchor leads", m.leaders()(h), 0)
	}
}

func TestAnAnchorThatRestartsCostsNoCopy(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen)
	m.reclaim(0, m.onDemand()...)
	atMost(t, "time to five voters", m.heal(time.Minute), UndatedTime)
	m.run(time.Minute)
	for _, h := range m.onDemand() {
		m.restart(h)
	}
	m.settle(time.Hour)
	atMost(t, "copies ordered", m.orders[wire.AddReplica], 0)
	atMost(t, "shards without an anchor", m.layout.shards-m.anchored(), 0)
}

func TestAnchorsLeaveRoomForRescues(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen)
	for _, h := range m.onDemand() {
		h.Capacity = h.used
	}
	m.changed()
	m.settle(time.Hour)
	for _, h := range m.onDemand() {
		if share := used(h) / float64(h.Capacity); share > routineFill || share < anchorFill {
			t.Errorf("anchors take %.2f of a machine", share)
		}
	}
	status := m.planner.Status()
	if status.Shards.Anchored != m.anchored() || status.AnchorsLack == 0 {
		t.Fatalf("%d are anchored, and the status says %d, and that %d bytes are lacking", m.anchored(), status.Shards.Anchored, status.AnchorsLack)
	}
	more := m.onDemand()[0].Machine
	more.ID, more.Capacity = 2, status.AnchorsLack+4*m.layout.bytes // each machine may have a gap that no shard fits
	m.addHost(more)
	m.settle(time.Hour)
	atMost(t, "shards without an anchor, with the disk that the status asked for", m.layout.shards-m.anchored(), 0)
}

// The shards are so small that a spot machine would not be waited for.
func TestAnAnchorIsAwaitedButNotForEver(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen.with(func(l *layout) { l.bytes = mb / 10 }))
	h := m.onDemand()[1]
	m.reclaim(0, h)
	m.run(longestWait - time.Minute)
	m.restart(h)
	m.settle(time.Hour)
	atMost(t, "copies ordered", m.orders[wire.AddReplica], 0)
	atMost(t, "shards without an anchor", m.layout.shards-m.anchored(), 0)

	m.reclaim(0, h)
	m.run(longestWait + time.Minute)
	m.settle(time.Hour)
	atMost(t, "shards without an anchor, once it is given up", m.layout.shards-m.anchored(), 0)
	atMost(t, "shards without a standby", m.withoutStandby(), 0)
}

func TestAReplacementEndsTheWaitForAnAnchor(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen.with(func(l *layout) { l.bytes = mb / 10 }))
	m.run(time.Minute)
	h := m.onDemand()[1]
	next := h.Machine
	next.ID += 1000
	m.reclaim(0, h)
	m.run(time.Minute)
	m.addHost(next)
	m.run(3 * time.Minute)
	atMost(t, "shards without an anchor", m.layout.shards-m.anchored(), 0)
}

// A zone loses a pool, so that its on-demand machine is every shard's second place there. The pool then returns.
func TestAnchorsLeaveTheZoneInWhichTheyHaveGathered(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen)
	m.reclaim(30*time.Second, m.pool(0)...)
	m.run(longestWait + time.Minute)
	m.settle(4 * time.Hour)
	m.join(0, 2)
	m.run(time.Minute)
	m.settle(4 * time.Hour)
	atMost(t, "the fullest on-demand machine over the mean", peak(m.onDemand(), used), 2)
	atMost(t, "shards without an anchor", m.layout.shards-m.anchored(), 0)
	atMost(t, "shards without a standby", m.withoutStandby(), 0)
	m.checkWhole(t)
}
