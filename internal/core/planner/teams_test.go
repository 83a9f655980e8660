package planner

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// prompt returns a shard's leader, and the first voter of each other zone.
func (m *model) prompt(s *replicaSet) []*host {
	voters, prompt := m.copies(s)[:s.config.Voters(cluster.Incoming)], []*host{s.leader}
	slices.SortStableFunc(voters, func(a, b *host) int { return cluster.CompareInZone(&a.Machine, &b.Machine) })
	for _, h := range voters {
		if !slices.ContainsFunc(prompt, func(other *host) bool { return other.Zone == h.Zone }) {
			prompt = append(prompt, h)
		}
	}
	return prompt
}

// promptPeers is the mean over the machines that have any.
func (m *model) promptPeers() float64 {
	pairs, machines := map[[2]*host]bool{}, map[*host]bool{}
	for _, s := range m.sets {
		for _, a := range m.prompt(s) {
			for _, b := range m.prompt(s) {
				pairs[[2]*host{a, b}], machines[a] = true, true
			}
		}
	}
	return float64(len(pairs))/float64(len(machines)) - 1
}

// seats returns the spot machines that are prompt for some shard.
func (m *model) seats() []*host {
	return slices.DeleteFunc(m.survivors(), func(h *host) bool {
		return !slices.ContainsFunc(m.sets, func(s *replicaSet) bool { return slices.Contains(m.prompt(s), h) })
	})
}

var teamFleets = map[string]layout{
	"equal pools":    {pools: []int{4, 4, 4, 4, 4, 4}, shards: 120, bytes: 40 * mb, linkRate: 1000 * mbit, standbys: true},
	"unequal pools":  benchFleet.with(func(l *layout) { l.shards, l.bytes = 120, 40*mb }),
	"a cell of 126":  {pools: []int{21, 21, 21, 21, 21, 21}, onDemand: 4, shards: 1300, bytes: 100 * mb, linkRate: 1000 * mbit, standbys: true},
	"an uneven cell": {pools: []int{31, 13, 13, 10, 12, 13, 9, 12, 12}, onDemand: 4, shards: 1300, bytes: 100 * mb, linkRate: 1000 * mbit, standbys: true},
}

func inTeamFleets(t *testing.T, test func(*testing.T, *model)) {
	t.Parallel()
	for name, l := range teamFleets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newModel(t, l))
		})
	}
}

var fullCells = flag.Bool("full-cells", false, "with -large, also take whole cells through ten waves, and from scattered to teams, for many minutes each")

func TestTeamsOutlastTenWaves(t *testing.T) {
	inTeamFleets(t, func(t *testing.T, m *model) {
		atMost(t, "prompt peers at first", m.promptPeers(), 2)
		if len(m.hosts) > 100 && !*fullCells {
			t.Skip("the waves need -full-cells")
		}
		m.settle(time.Hour)
		lost, skew, exposure := 0.0, peak(m.survivors(), used), m.exposure()
		m.copied, m.crossed = 0, 0
		for wave := range int(min(2*seeds(0, 5), 10)) {
			pool := wave % len(m.layout.pools)
			gone := m.pool(pool)
			lost += held(gone)
			m.reclaim(time.Duration(wave%3)*15*time.Second, gone...)
			if m.run(40 * time.Second); wave%4 == 3 {
				m.takeOver()
			}
			t.Logf("prompt peers in wave %d: %.1f", wave, m.promptPeers())
			m.join(pool, len(gone))
			m.settle(4 * time.Hour)
		}
		atMost(t, "prompt peers after ten waves", m.promptPeers(), 2)
		atMost(t, "bytes over the mean", peak(m.survivors(), used), 1.1*skew)
		atMost(t, "bytes moved over those lost", float64(m.copied)/lost, 3) // replacements come when most standbys have been rebuilt
		t.Logf("%.2f of them between zones; exposure %.4f, from %.4f", float64(m.crossed)/float64(m.copied), m.exposure(), exposure)
	})
}

// scatter places every shard anew on two random spot pools of each zone, as a release without teams might have.
func (m *model) scatter() {
	for _, s := range m.sets {
		for _, h := range m.copies(s) {
			h.used -= s.bytes
		}
	}
	for _, s := range m.sets {
		hosts, zones := m.survivors(), map[cluster.ZoneID]int{}
		m.rnd.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		var set []cluster.Machine
		for _, h := range hosts {
			if zones[h.Zone] < maxTogether && !slices.ContainsFunc(set, func(other cluster.Machine) bool { return other.Pool == h.Pool }) {
				set, h.used = append(set, h.Machine), h.used+s.bytes
				zones[h.Zone]++
			}
		}
		voters, version := cluster.NewConfig(set[1:]), s.config.Version
		s.config = membership.AddStandby(&voters, set[0].ID, set[0].Pool)
		s.config.Version = version + 1
		m.elect(s, m.byID[set[1].ID])
	}
	m.takeOver()
}

func TestAScatteredCellGainsTeamsAndAnchors(t *testing.T) {
	inTeamFleets(t, func(t *testing.T, m *model) {
		if len(m.hosts) > 100 && !*fullCells {
			t.Skip("it needs -full-cells")
		}
		m.scatter()
		start, all := m.now, held(m.hosts)
		t.Logf("prompt peers at first: %.1f", m.promptPeers())
		m.settle(12 * time.Hour)
		t.Logf("it took %v, and orders %v", m.now-start, m.orders)
		atMost(t, "prompt peers", m.promptPeers(), 2.2) // the spread keeps a few shards from a seat
		atMost(t, "share of the bytes moved", float64(m.copied)/all, 1)
		if m.layout.onDemand > 0 {
			atMost(t, "shards without an anchor", m.layout.shards-m.anchored(), 0)
		}
	})
}

func TestANewPlannerKeepsTheTeams(t *testing.T) {
	inTeamFleets(t, func(t *testing.T, m *model) {
		m.settle(time.Hour)
		before := m.orders
		m.takeOver()
		if m.settle(time.Hour); m.orders != before {
			t.Errorf("orders went from %v to %v", before, m.orders)
		}
	})
}

func TestTeamsFollowTheFleetsSize(t *testing.T) {
	t.Parallel()
	m := settled(t, teamFleets["equal pools"].with(func(l *layout) { l.pools = []int{2, 2, 2, 2, 2, 2} }))
	check := func(stage string, seats int) {
		m.settle(4 * time.Hour)
		atMost(t, stage+": prompt peers", m.promptPeers(), 2)
		atMost(t, stage+": bytes over the mean", peak(m.survivors(), used), 1.15)
		if n := len(m.seats()); n != seats {
			t.Errorf("%s: %d machines are prompt, want %d", stage, n, seats)
		}
	}
	for pool := range 6 {
		m.join(pool, 2)
	}
	check("doubled", 12)
	for pool := range 6 {
		for _, h := range m.pool(pool)[1:] {
			h.Draining = true
		}
	}
	m.changed()
	check("a quarter of that", 6)
}

func TestAHotTeamGivesBusyShardsAway(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{unevenTime / 2, time.Hour} {
		t.Run(fmt.Sprint(lasts), func(t *testing.T) {
			m := settled(t, teamFleets["equal pools"])
			hot := m.sets[0].leader
			offer := func(busy float64) {
				for _, s := range m.sets {
					if s.load = 3; s.leader == hot {
						s.load = busy
					}
					m.touch(s)
				}
			}
			if offer(100); lasts < unevenTime {
				m.run(lasts)
				offer(3)
			}
			m.settle(time.Hour)
			atMost(t, "load over the mean", m.loadSkew(), 1.5)
			atMost(t, "prompt peers", m.promptPeers(), 2)
			if lasts < unevenTime {
				atMost(t, "copies ordered", m.orders[wire.AddReplica], 0)
			}
		})
	}
}

// A disk holds about 15 replicas, and most are too full for a standby.
func TestMovesComeToRestOnTinyDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		m := newModel(t, layout{pools: []int{1, 1, 1, 1, 1, 1, 1}, onDemand: 1, shards: 14, bytes: mb, linkRate: 1000 * mbit, fill: 0.8, standbys: true, seed: seed})
		m.run(time.Minute)
		m.reclaim(30*time.Second, m.pool(0)...)
		m.run(time.Minute)
		m.join(0, 1)
		m.run(13 * time.Minute)
		before := m.copied
		if m.run(time.Minute); m.copied != before {
			t.Errorf("fleet %d: the moves never end", seed)
		}
	}
}

// Nothing fails, and the disks have just enough room for the standbys.
func TestRoutineMovesDisplaceNoStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		m := newModel(t, layout{pools: []int{2, 2, 2, 2, 2, 2, 2, 2}, shards: 28, bytes: mb, linkRate: 1000 * mbit, fill: 0.85, standbys: true, seed: seed})
		m.run(10 * time.Second)
		for range 5 * time.Minute / tick {
			m.run(tick)
			if slices.ContainsFunc(m.planner.shards, func(s *shard) bool { return s.lapsed != 0 }) {
				t.Fatalf("fleet %d: a standby lost its room to a routine move", seed)
			}
		}
	}
}
