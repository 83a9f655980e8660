package planner

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Measurements of the model, taken from its own state and not the planner's.

func (m *model) survivors() []*host {
	return slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool { return h.OnDemand || !h.staying() })
}

// bound returns the time that the survivors' links need for the lost replicas.
func (m *model) bound() time.Duration {
	var bytes, rate float64
	for _, s := range m.sets {
		bytes += float64(s.bytes) * float64(cluster.ReplicationFactor-m.safe(s))
	}
	for _, h := range m.survivors() {
		rate += float64(h.LinkRate)
	}
	return time.Duration(bytes / rate * float64(time.Second))
}

// sourceTime returns the time that the shards which are down to three copies need to send a fourth, if those share the work evenly.
func (m *model) sourceTime() (most time.Duration) {
	const parts = 20
	busy := map[*host]time.Duration{}
	for _, s := range slices.Repeat(m.sets, parts) {
		var best *host
		for _, r := range s.config.Members {
			if h := m.byID[r.Node]; h.staying() && (best == nil || busy[h] < busy[best]) {
				best = h
			}
		}
		if m.safe(s) == cluster.SavePools {
			busy[best] += time.Duration(s.bytes) * time.Second / time.Duration(parts*best.LinkRate)
			most = max(most, busy[best])
		}
	}
	return most
}

func (m *model) count(match func(*replicaSet) bool) (n int) {
	for _, s := range m.sets {
		if match(s) {
			n++
		}
	}
	return n
}

func (m *model) lost() int { return m.count(func(s *replicaSet) bool { return !m.quorate(s) }) }

// crowded counts the data shards with a majority in one zone or one family.
func (m *model) crowded() int {
	return m.count(func(s *replicaSet) bool {
		together := map[string]int{}
		for _, r := range s.config.Members {
			if r.Role&cluster.Incoming == 0 {
				continue
			}
			together[string(m.byID[r.Node].Zone)]++
			if len(m.layout.pools) > 6 && !m.byID[r.Node].OnDemand { // two families cannot help it
				together[m.byID[r.Node].Family]++
			}
		}
		for _, n := range together {
			if n > maxTogether {
				return true
			}
		}
		return false
	})
}

// peak returns the highest of some machines' values over their mean.
func peak(hosts []*host, value func(*host) float64) float64 {
	var sum, most float64
	for _, h := range hosts {
		sum, most = sum+value(h), max(most, value(h))
	}
	return most * float64(len(hosts)) / sum
}

func (m *model) meanUsed() float64 { return held(m.survivors()) / float64(len(m.survivors())) }

func used(h *host) float64 { return float64(h.used) }

// poolSkew returns the most that a survivor holds over its pool's mean, or the cell's if that is more:
// a seat keeps its team's shards in a light pool too.
func (m *model) poolSkew() (skew float64) {
	for pool := range m.layout.pools {
		if hosts := slices.DeleteFunc(m.pool(pool), func(h *host) bool { return !h.staying() }); len(hosts) > 0 {
			skew = max(skew, peak(hosts, used)*min(held(hosts)/float64(len(hosts))/m.meanUsed(), 1))
		}
	}
	return skew
}

func (m *model) led(value func(*replicaSet) float64) func(*host) float64 {
	sums := map[*host]float64{}
	for _, s := range m.sets {
		sums[s.leader] += value(s)
	}
	return func(h *host) float64 { return sums[h] }
}

// loadSkew is the most load on a machine, over a seat's even share.
func (m *model) loadSkew() float64 {
	seated := float64(teamSize*len(m.planner.fleet.teams)) / float64(len(m.survivors()))
	return seated * peak(m.survivors(), m.led(func(s *replicaSet) float64 { return s.load }))
}

func (m *model) leaders() func(*host) float64 { return m.led(func(*replicaSet) float64 { return 1 }) }

// onDemandShare is the share of all bytes that are on on-demand machines, besides one anchor for each shard.
func (m *model) onDemandShare() float64 {
	var share, all float64
	for _, s := range m.sets {
		holders, anchored := m.holders(s), false
		for i, r := range s.config.Members {
			if !holders.Has(i) {
				continue
			}
			if all += float64(s.bytes); m.byID[r.Node].OnDemand && (anchored || r.Role == cluster.Learner) {
				share += float64(s.bytes)
			} else if m.byID[r.Node].OnDemand {
				anchored = true
			}
		}
	}
	return share / all
}

// zipf spreads a total load over the shards, the nth hottest taking n^-exponent.
func (m *model) zipf(total, exponent float64) {
	var sum float64
	for rank, i := range m.rnd.Perm(m.layout.shards) {
		m.sets[i].load = math.Pow(float64(rank+1), -exponent)
		sum += m.sets[i].load
	}
	for _, s := range m.sets {
		s.load *= total / sum
		m.touch(s)
	}
}
