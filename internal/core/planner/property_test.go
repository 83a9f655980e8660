package planner

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

var fleets = flag.Uint64("fleets", 0, "seeds for TestRandomFleets")

// score is how badly some hosts are spread, counted apart from the planner: by how much copies
// pass two in a zone, and then in a family. It is compared element by element.
func score(hosts []*host) []int {
	zones, families, total := map[cluster.ZoneID]int{}, map[string]int{}, make([]int, 2)
	for _, h := range hosts {
		zones[h.Zone]++
		families[h.Family]++
		total[0] += max(zones[h.Zone]-2, 0)
		total[1] += max(families[h.Family]-2, 0)
	}
	return total
}

// copies returns a shard's voters, and after them its standby if it has one.
func (m *model) copies(s *replicaSet) (hosts []*host) {
	for _, id := range s.config.VoterNodes() {
		if s.config.On(id).Role&cluster.Incoming != 0 {
			hosts = append(hosts, m.byID[id])
		}
	}
	if i := s.config.Standby(); i >= 0 {
		hosts = append(hosts, m.byID[s.config.Members[i].Node])
	}
	return hosts
}

// replaced returns the hosts with another in one place, or nil if two would share a pool. One of them changes places.
func replaced(hosts []*host, i int, h *host) []*host {
	next := slices.Clone(hosts)
	if j := slices.Index(hosts, h); j >= 0 {
		next[j] = hosts[i]
	} else if j := slices.IndexFunc(hosts, func(o *host) bool { return o.Pool == h.Pool }); j >= 0 && j != i {
		return nil
	}
	next[i] = h
	return next
}

// checkAtRest fails unless every standby that fits is there, and no move or swap would improve a spread.
func (m *model) checkAtRest(t *testing.T) {
	t.Helper()
	m.settle(time.Hour)
	if n := m.deniedStandby(); n > 0 || m.planner.Busy() || m.planner.Status().Shards.Healthy != len(m.sets) {
		t.Fatalf("at rest %d shards lack a standby that fits; busy: %v; %+v", n, m.planner.Busy(), m.planner.Status().Troubles)
	}
	both := func(hosts []*host) []int { return append(score(hosts[:cluster.ReplicationFactor]), score(hosts)...) }
	for _, s := range m.sets {
		hosts := m.copies(s)
		for _, h := range m.survivors() {
			atCeiling := float64(m.planner.fleet.byID[h.ID].weight) >= cluster.SpreadCeiling*m.planner.fleet.meanWeight
			for i := range hosts {
				if next := replaced(hosts, i, h); next != nil && !atCeiling && slices.Compare(both(next), both(hosts)) < 0 {
					t.Fatalf("shard %d rests at %v, and would be at %v with %s for %s", s.id, both(hosts), both(next), h.Pool, hosts[i].Pool)
				}
			}
		}
	}
}

// lose has machines of one pool go, and fails if any shard's voters are ever spread worse than
// they were, and than the best replacement would have left them.
func (m *model) lose(t *testing.T, lost []*host, how func()) {
	t.Helper()
	allowed := make([][]int, len(m.sets))
	for n, s := range m.sets {
		voters := m.copies(s)[:cluster.ReplicationFactor]
		allowed[n] = score(voters)
		i := slices.IndexFunc(voters, func(h *host) bool { return slices.Contains(lost, h) })
		var best []int
		for _, h := range m.survivors() {
			if i < 0 || slices.Contains(lost, h) || slices.Contains(voters, h) {
				continue
			}
			if next := replaced(voters, i, h); next != nil && (best == nil || slices.Compare(score(next), best) < 0) {
				best = score(next)
			}
		}
		allowed[n] = slices.MaxFunc([][]int{allowed[n], best}, slices.Compare)
	}
	how()
	for range 400 {
		m.run(100 * time.Millisecond)
		for n, s := range m.sets {
			if now := score(m.copies(s)[:cluster.ReplicationFactor]); slices.Compare(now, allowed[n]) > 0 {
				t.Fatalf("shard %d is spread %v, and could have kept %v", s.id, now, allowed[n])
			}
		}
	}
	m.heal(zoneWait + time.Minute)
}

func TestRandomFleets(t *testing.T) {
	t.Parallel()
	for seed := range seeds(*fleets, 20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rnd := rand.New(rand.NewPCG(seed, 1))
			l := layout{pools: make([]int, 12), shards: 60, bytes: mb, linkRate: 100 * mbit, standbys: true, seed: seed}
			for _, pool := range rnd.Perm(len(l.pools))[:6+rnd.IntN(5)] {
				l.pools[pool] = 1 + rnd.IntN(3)
			}
			m := newModel(t, l)
			for range 6 {
				m.checkAtRest(t)
				survivors := m.survivors()
				h := survivors[rnd.IntN(len(survivors))]
				one, pool := []*host{h}, slices.DeleteFunc(slices.Clone(survivors), func(o *host) bool { return o.Pool != h.Pool })
				switch event := rnd.IntN(8); {
				case event == 0 || len(m.planner.Summary().Pools) == cluster.ReplicationFactor:
					m.join(rnd.IntN(len(l.pools)), 1+rnd.IntN(3))
				case event == 1:
					m.lose(t, one, func() { h.Draining = true; m.changed() })
				case event == 2:
					m.lose(t, one, func() { h.Ailing = true; m.changed(); m.run(3 * time.Second); h.Ailing = false; m.changed() })
				case event == 3:
					m.lose(t, one, func() { m.reclaim(30*time.Second, h); m.run(time.Second); m.takeOver() })
				case event == 4:
					m.lose(t, one, func() { m.reclaim(0, h) })
				case event == 5:
					m.lose(t, pool, func() { m.reclaim(0, pool...) })
				default:
					m.lose(t, pool, func() { m.reclaim(30*time.Second, pool...) })
					m.join(rnd.IntN(len(l.pools)), rnd.IntN(3))
				}
			}
			m.checkAtRest(t)
		})
	}
}
