package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func splittingAt(bytes int64) cluster.Atlas {
	return cluster.Atlas{{Growth: cluster.Growth{SplitBytes: bytes}, GrowthSet: 1}}
}

// split halves a shard of the model. What belongs to one tag stays with the parent.
func (m *model) split(s *replicaSet) {
	next := s.config.Next()
	next.Depth++
	child := &replicaSet{id: m.spec.Child(s.id, s.config.Depth), term: s.term + 1, config: next, leader: s.leader}
	if !s.oneTag {
		child.bytes, child.load = s.bytes/2, s.load/2
	}
	s.bytes, s.load, m.sets = s.bytes-child.bytes, s.load-child.load, append(m.sets, child)
	m.commit(s, next)
	m.touch(child)
}

var growing = dozen.with(func(l *layout) { l.shards, l.bytes, l.standbys = 24, 40*mb, true })

func TestShardsSplitBySizeWithoutACopy(t *testing.T) {
	m := settled(t, growing)
	copied := m.copied
	m.planner.SetAtlas(splittingAt(10 * mb))
	for range 1000 {
		m.step()
		if n := m.planner.Status().Shards; n.Healthy != n.Total {
			t.Fatalf("while shards split: %+v", n)
		}
	}
	for _, s := range m.sets {
		if s.bytes > 10*mb || s.bytes < 10*mb/4 {
			t.Errorf("shard %d has %d bytes", s.id, s.bytes)
		}
	}
	atMost(t, "bytes copied", int(m.copied-copied), 24*40*mb/4)
	m.takeOver()
	m.run(2 * time.Second)
	routes, _, _ := m.planner.Routes(wire.MapCursor{})
	if n := m.planner.Status().Shards; n.Total != len(m.sets) || n.Healthy != n.Total || len(routes) != n.Total || routes[0].Depth < 2 {
		t.Errorf("a new planner has %d routes and %+v, for %d shards", len(routes), n, len(m.sets))
	}
}

func TestEqualShardsSplitAtDifferentSizes(t *testing.T) {
	m := settled(t, growing)
	for _, s := range m.sets {
		s.bytes = 40 * mb
		m.touch(s)
	}
	m.planner.SetAtlas(splittingAt(56 * mb))
	if m.run(time.Minute); len(m.sets) < 24+6 || len(m.sets) > 24+18 {
		t.Errorf("24 shards became %d", len(m.sets))
	}
}

func TestNoSplitInAWave(t *testing.T) {
	m := settled(t, growing)
	m.reclaim(time.Minute, m.pool(0)[0])
	m.run(time.Second)
	m.planner.SetAtlas(splittingAt(10 * mb))
	m.run(58 * time.Second)
	atMost(t, "splits during the notice", m.orders[wire.SplitShard], 0)
	if m.run(3 * time.Minute); len(m.sets) < 4*24 {
		t.Errorf("only %d shards after the wave", len(m.sets))
	}
}

func TestOneLargeTagIsNotSplitForEver(t *testing.T) {
	m := settled(t, growing)
	m.sets[0].oneTag, m.sets[0].bytes = true, 300*mb
	m.touch(m.sets[0])
	m.planner.SetAtlas(splittingAt(200 * mb))
	if m.run(5 * time.Minute); len(m.sets) == 24 || len(m.sets) > 24+7 {
		t.Errorf("24 shards became %d", len(m.sets))
	}
}

func TestAHotShardSplitsUnlessOneTagRulesIt(t *testing.T) {
	m := settled(t, growing)
	m.planner.SetAtlas(splittingAt(1000 * mb))
	for _, s := range m.sets[:2] {
		s.load = 10_000
		m.touch(s)
	}
	tags := []wire.KeyFigure{{Key: wire.Key{Shard: 0, Name: "sale"}, Figure: 6000}, {Key: wire.Key{Shard: 1, Name: "cart"}, Figure: 500}}
	for range 40 {
		m.planner.splits.observe(tags)
		m.run(5 * time.Second)
	}
	if ruled, even := m.sets[0].config.Depth, m.sets[1].config.Depth; ruled != 0 || even != 3 {
		t.Errorf("the shard of one tag has split %d times, and the other %d", ruled, even)
	}
	if named := m.planner.Status().Hotspots.TooHot; !slices.Equal(named, tags[:1]) {
		t.Errorf("the status names %v", named)
	}
}

func TestAChildWithoutALeaderIsCounted(t *testing.T) {
	r := newRig(1)
	r.config.Depth = 2
	r.Observe(1, r.leads(1, 5, 3))
	if s := r.Status(); s.Shards.Total != 3 || s.Shards.Unavailable != 2 || s.Unknown != 2 {
		t.Errorf("%+v", s.Shards)
	}
}

func TestAChildIsForgottenIfARecoveryUndoesItsSplit(t *testing.T) {
	r := newRig(1)
	r.config.Depth = 2
	r.Observe(1, r.leads(1, 5, 3))
	r.config.Depth = 1
	r.Observe(1, r.leads(2, 5+cluster.RecoveryLeap, 3))
	r.wait(time.Second)
	if r.Plan(); r.shard(1) == nil || r.shard(2) != nil {
		t.Errorf("%+v", r.Status().Troubles)
	}
}
