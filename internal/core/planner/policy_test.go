package planner

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestNewCellIsLeftAlone(t *testing.T) {
	t.Parallel()
	for _, l := range []layout{dozen, coarse} {
		m := newModel(t, l.with(func(l *layout) { l.bytes = 0 }))
		m.run(time.Minute)
		atMost(t, "copies ordered", m.orders[wire.AddReplica], l.shards/100)
		atMost(t, "leadership transfers ordered", m.orders[wire.MoveLeader], l.shards/50)
		if m.planner.Busy() || m.planner.queue.tickets.Len() > 0 {
			t.Error("the planner has not come to rest")
		}
		m.checkWhole(t)
	}
}

func TestQuickRestartCostsNoCopy(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen)
	m.settle(10 * time.Minute)
	before, h := m.orders[wire.AddReplica], m.hosts[0]
	m.reclaim(0, h)
	m.run(deadAfter - time.Second)
	if counts := m.planner.Status().Shards; counts.Degraded == 0 || counts.Degraded != counts.BySafeCopies[4] {
		t.Errorf("with a machine silent, the counts are %+v", counts)
	}
	m.restart(h)
	m.settle(10 * time.Minute)
	atMost(t, "copies ordered", m.orders[wire.AddReplica]-before, 0)
	atMost(t, "leaders over the mean", peak(m.seats(), m.leaders()), 1.2)
	m.checkWhole(t)
}

func TestAZoneThatReturnsKeepsItsReplicas(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen.with(func(l *layout) { l.bytes *= 100 }))
	m.settle(time.Hour)
	crowded := m.crowded()
	zone := slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool { return h.Zone != m.hosts[0].Zone })
	before := m.orders[wire.AddReplica]
	m.reclaim(0, zone...)
	m.run(deadAfter - time.Second)
	if m.orders[wire.AddReplica] == before {
		t.Fatal("no repair began")
	}
	for _, h := range zone {
		m.restart(h)
	}
	for range 60 {
		m.run(time.Second)
		atMost(t, "crowded shards", m.crowded(), crowded)
	}
	m.checkWhole(t)
}

func TestUnfitMachines(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change  func(*host)
		after   time.Duration
		emptied bool
	}{
		"draining":       {func(h *host) { h.Draining = true }, UndatedTime, true},
		"fenced":         {func(h *host) { h.Fenced = true }, UndatedTime, true},
		"briefly ailing": {func(h *host) { h.Ailing = true }, deadAfter - time.Second, false},
		"long ailing":    {func(h *host) { h.Ailing = true }, deadAfter + UndatedTime, true},
		"at risk":        {func(h *host) { h.AtRisk = true }, 10 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, dozen)
			h := m.hosts[0]
			before := h.used
			c.change(h)
			m.changed()
			m.run(c.after)
			if (c.emptied && h.used > 0) || (!c.emptied && h.used < before*9/10) || m.leaders()(h) > 0 {
				t.Errorf("it holds %d bytes of %d, and leads %v shards", h.used, before, m.leaders()(h))
			}
		})
	}
}

func TestMachineThatChangesPool(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen)
	m.pool(0)[0].Pool = poolName(3)
	m.changed()
	m.settle(10 * time.Minute)
	atMost(t, "shards with a replica filed under the wrong pool", m.count(func(s *replicaSet) bool {
		return slices.ContainsFunc(s.config.Members, func(r cluster.Member) bool {
			return r.Pool != m.byID[r.Node].Pool
		})
	}), 0)
}

func TestLoneNoticeIsNoWave(t *testing.T) {
	t.Parallel()
	m := newModel(t, coarse)
	neighbour := m.pool(1)[1]
	before := neighbour.used
	m.reclaim(30*time.Second, m.pool(1)[0])
	m.run(200 * time.Millisecond)
	if slices.ContainsFunc(m.planner.fleet.groups, func(g *group) bool { return g.waved || g.thinning }) {
		t.Error("one notice was taken for a wave")
	}
	if m.heal(time.Minute); neighbour.used <= before {
		t.Error("a machine of the same pool got no replica")
	}
}

func TestSmallRepairKeepsTheSpread(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty.with(func(l *layout) { l.linkRate = 1000 * mbit }))
	m.reclaim(30*time.Second, m.pool(4)[0])
	m.heal(time.Minute)
	atMost(t, "crowded shards", m.crowded(), 0)
}

func TestRefusingDestinationIsPassedOver(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen)
	for _, h := range m.pool(1, 2, 3) {
		h.refusing = true
	}
	m.reclaim(30*time.Second, m.pool(0)...)
	atMost(t, "time to heal", m.heal(time.Minute), twoThirds)
	if m.onDemandShare() == 0 {
		t.Error("shards with no other pool did not fall back on on-demand machines")
	}
	for _, h := range m.pool(1, 2, 3) {
		h.refusing = false
	}
	m.settle(10 * time.Minute)
	atMost(t, "share on demand", m.onDemandShare(), 0)
}

func TestStalledCopyIsGivenUp(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen.with(func(l *layout) { l.pools = []int{2, 2, 2, 2, 2, 2, 2} }))
	m.pool(0)[1].stalled = true
	m.reclaim(30*time.Second, m.pool(0)[0])
	if m.heal(2 * lagTimeout); m.orders[wire.DropReplica] == 0 {
		t.Error("no learner was dropped")
	}
}

func TestStuckShardSaysWhy(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1}, shards: 30, bytes: mb, linkRate: 1000 * mbit})
	wantTrouble := func(state, why string) {
		t.Helper()
		m.run(10 * time.Second)
		if troubles := m.planner.Status().Troubles; len(troubles) != maxTroubles || troubles[0].State != state || !strings.Contains(troubles[0].Why, why) {
			t.Errorf("want %s because %q, got %+v", state, why, troubles)
		}
	}
	m.reclaim(0, m.hosts[0])
	wantTrouble("degraded", "add machines")
	if m.planner.Busy() {
		t.Error("busy with nothing that it can do")
	}
	m.reclaim(0, m.hosts[1:3]...)
	wantTrouble("unavailable", "spotkv recover")
	if ids := m.planner.Forgettable(); m.planner.Status().Shards.Unavailable != 30 || ids != nil {
		t.Errorf("counts %+v, forgettable %v", m.planner.Status().Shards, ids)
	}
}

func TestAShardThatWaitsForAnAbsentVoterNeedsNoOperator(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1}, shards: 1, bytes: mb, linkRate: 1000 * mbit})
	p := m.planner
	leader, seq := p.shards[0].leader, uint64(1<<20)
	after := func(d time.Duration, strays ...wire.Stray) *wire.CellStatus {
		p.Advance(p.now+d, 0)
		seq++
		p.Observe(leader.ID, &wire.Report{Seq: seq, Full: true, Strays: strays})
		return p.Status()
	}
	after(0)
	s := after(2*stuckAfter, wire.Stray{Replica: p.shards[0].config.On(leader.ID).ID, Waits: 45 * time.Second})
	if trouble := s.Troubles[0]; s.Stuck != 0 || trouble.Command != "" || !strings.Contains(trouble.Why, "wait 45 s more") {
		t.Errorf("while it waits: %d stuck, %+v", s.Stuck, trouble)
	}
	if s = after(stuckAfter); s.Stuck != 1 || s.Troubles[0].Command != wire.RecoverCommand {
		t.Errorf("once nobody waits: %d stuck, %+v", s.Stuck, s.Troubles[0])
	}
}

func TestWavedPoolIsBetterThanNoCopy(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{3, 1, 1, 1, 1}, shards: 30, bytes: mb, linkRate: 1000 * mbit})
	doomed := m.pool(0)[:2]
	m.reclaim(30*time.Second, doomed...)
	m.heal(5 * time.Second)
	if ids := m.planner.Forgettable(); ids != nil {
		t.Errorf("machines that still answer are forgettable: %v", ids)
	}
	m.run(31 * time.Second)
	if ids := m.planner.Forgettable(); len(ids) != 2 || !slices.Contains(ids, doomed[0].ID) || !slices.Contains(ids, doomed[1].ID) {
		t.Errorf("forgettable are %v", ids)
	}
	if summary := m.planner.Summary(); summary.Pools[poolName(0)] != 1 || len(summary.Contacts) != len(m.hosts) {
		t.Errorf("summary %+v", summary)
	}
}

func TestHotShardsSpread(t *testing.T) {
	t.Parallel()
	m := newModel(t, coarse)
	hot := m.hosts[20]
	for _, s := range m.sets {
		if s.load = 3; s.leader == hot {
			s.load = 60
		}
		m.touch(s)
	}
	m.settle(10 * time.Minute)
	atMost(t, "load over the mean", m.loadSkew(), 1.5)

	// A shard that is too hot for any machine gets one nearly to itself.
	m.sets[0].load = 5000
	m.touch(m.sets[0])
	m.settle(10 * time.Minute)
	atMost(t, "shards led with the hottest", m.leaders()(m.sets[0].leader), 1)
}

func TestNoisyLoadMovesFewLeaders(t *testing.T) {
	t.Parallel()
	m := newModel(t, dozen)
	m.settle(10 * time.Minute)
	before := m.orders[wire.MoveLeader]
	for range 120 {
		for _, s := range m.sets {
			s.load = max(2+0.8*m.rnd.NormFloat64(), 0)
			m.touch(s)
		}
		m.run(time.Second)
	}
	atMost(t, "leadership transfers in two minutes", m.orders[wire.MoveLeader]-before, 20)
}

func TestReplicaSetsStayFew(t *testing.T) {
	t.Parallel()
	m := newModel(t, forty)
	before := len(m.triples())
	m.reclaim(30*time.Second, m.pool(0)...)
	m.heal(time.Minute)
	m.join(0, 10)
	m.settle(time.Hour)
	atMost(t, "growth in the majorities that could be lost", float64(len(m.triples()))/float64(before), 1.4)
}

// storm runs random faults over a lossy network, then restores the fleet.
func storm(t *testing.T, seed uint64, standbys bool) *model {
	m := newModel(t, layout{standbys: standbys, pools: []int{4, 2, 2, 2, 2, 1, 1}, onDemand: int(seed % 6), shards: 120, bytes: mb, linkRate: 20 * mbit, fill: 0.4, seed: seed})
	m.loss = 0.1
	m.zipf(500, 1)
	for range 12 {
		h := m.hosts[m.rnd.IntN(len(m.hosts))]
		switch fault := m.rnd.IntN(8); {
		case !h.up():
			m.restart(h)
		case fault == 0:
			m.reclaim(0, h)
		case fault == 1:
			m.reclaim(10*time.Second, m.pool(m.rnd.IntN(7), m.rnd.IntN(7))...)
		case fault == 2:
			m.join(m.rnd.IntN(8), 2)
		case fault == 3:
			m.takeOver()
		case fault == 4:
			m.restart(h)
		case fault == 5:
			h.refusing = true
		case fault == 6:
			h.Draining = true
		default:
			h.AtRisk = true
		}
		m.changed()
		m.run(time.Duration(m.rnd.Int64N(int64(8 * time.Second))))
		checkBooks(t, m.planner)
	}
	for _, h := range m.hosts {
		h.Draining, h.AtRisk, h.refusing = false, false, false
		m.restart(h)
	}
	m.heal(5 * time.Minute)
	m.loss = 0
	m.settle(20 * time.Minute)
	return m
}

// checkBooks compares the running sums with ones made from nothing.
func checkBooks(t *testing.T, p *Planner) {
	t.Helper()
	for _, sign := range []int{-1, +1} {
		for i := range p.shards {
			p.book(p.shards[i], sign)
		}
		for _, m := range p.fleet.machines {
			if rest := (books{load: m.load}); sign < 0 && (m.books != rest || m.load*m.load > 1e-6) {
				t.Fatalf("left in the books of %v: %+v", m.ID, m.books)
			}
		}
	}
}

var storms = flag.Uint64("storms", 0, "seeds for TestStorms")

func TestStorms(t *testing.T) {
	t.Parallel()
	for run := range 2 * seeds(*storms, 25) {
		seed, standbys := run/2, run%2 == 1
		t.Run(fmt.Sprint(seed, " standbys ", standbys), func(t *testing.T) {
			t.Parallel()
			m := storm(t, seed, standbys)
			if standbys {
				atMost(t, "shards without a standby that some machine should take", m.deniedStandby(), 0)
			}
			m.checkWhole(t)
			atMost(t, "share on demand", m.onDemandShare(), 0.03)
			atMost(t, "shards with a leftover learner", m.count(func(s *replicaSet) bool { return len(s.config.Members) > 5+int(run%2) }), 0)
			teamBytes := float64(m.layout.shards*mb) / float64(len(m.planner.fleet.teams))
			for pool := range 8 {
				// There are so few replicas that one or two matter.
				if hosts := m.pool(pool); len(hosts) > 0 {
					byUse := func(a, b *host) int { return int(a.used - b.used) }
					atMost(t, "bytes of a pool's fullest", used(slices.MaxFunc(hosts, byUse)), 1.1*max(used(slices.MinFunc(hosts, byUse)), teamBytes)+2*mb)
				}
			}
		})
	}
}

func TestSameSeedSameOrders(t *testing.T) {
	t.Parallel()
	a, b := storm(t, 7, true), storm(t, 7, true)
	if a.orders != b.orders || !reflect.DeepEqual(a.planner.Status(), b.planner.Status()) {
		t.Errorf("orders %v and %v", a.orders, b.orders)
	}
}

func TestAMachineThatFlapsEarnsItsLeadersBackSlowly(t *testing.T) {
	t.Parallel()
	m := settled(t, coarse)
	h := m.seats()[0]
	for spell := range 5 {
		h.Slow = true
		m.changed()
		for _, s := range m.sets {
			for s.leader == h { // a slow node sheds its leaders itself
				m.elect(s, m.byID[s.config.Members[m.rnd.IntN(cluster.ReplicationFactor)].Node])
			}
		}
		m.run(10 * time.Second)
		h.Slow = false
		m.changed()
		before := m.orders[wire.MoveLeader]
		m.run(15 * time.Second)
		atMost(t, "transfers a second", (m.orders[wire.MoveLeader]-before)/15, 5)
		if spell > 0 {
			atMost(t, "leaders of a machine that has relapsed", m.leaders()(h), 0)
		}
	}
	m.run(longestDistrust)
	if m.leaders()(h) == 0 {
		t.Error("it never got leaders again")
	}
}
