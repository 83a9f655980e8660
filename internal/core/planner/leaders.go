package planner

import (
	"math"
	"time"
)

const (
	// leaderGap spaces the cell's transfers for balance. Each holds a shard's writes for a
	// moment and sends every gateway on a detour, so they must stay a trickle.
	leaderGap = 200 * time.Millisecond
	// leaderRest is how long a new leader is left alone, and its load left to settle.
	leaderRest = 5 * time.Second
	// probation is how long a new machine is given no leaders: young spot machines
	// are the likeliest to be taken back.
	probation = 30 * time.Second
	// A machine that was absent or slow gets no leaders for firstDistrust. That doubles
	// with every relapse, up to longestDistrust, and starts anew after as long without one.
	firstDistrust   = 10 * time.Second
	longestDistrust = 10 * time.Minute

	// Leading a shard counts as countShare of an average shard's load, and at least
	// minCountLoad requests a second, so that an idle cell is balanced by count.
	countShare   = 0.2
	minCountLoad = 0.25
	// A machine sheds leaders above hotHeat times the mean, and draws them below
	// coolHeat. A move must close a gap of heatSlack beyond the shard's own heat.
	hotHeat   = 1.15
	coolHeat  = 0.75
	heatSlack = 0.1
)

// heat is the cell's. A machine's heat is the load of the shards that it leads, plus perShard for each.
// Noise is about how far that strays by chance.
type heat struct{ perShard, mean, noise float64 }

func (h heat) of(m *machine) float64 { return m.load + h.perShard*float64(m.leaders) }

func (f *fleet) meanHeat() heat {
	var load, leaders, machines float64
	for _, m := range f.machines {
		// A machine with one voter, or none, cannot take a share.
		if m.cond == fit && m.replicas-m.standbys > 1 {
			load, leaders, machines = load+m.load, leaders+float64(m.leaders), machines+1
		}
	}
	perShard, machines := max(countShare*load/max(leaders, 1), minCountLoad), max(machines, 1)
	return heat{perShard, (load + perShard*leaders) / machines, math.Sqrt(max(load, 0) / machines)}
}

// betterLeader returns the voter that a shard's leadership should move to now, or nil.
func (p *Planner) betterLeader(s *shard) (to *machine) {
	if p.now < p.leaderAt || p.now-s.ledSince < leaderRest || !s.atRest() {
		return nil
	}
	h := p.fleet.heat
	for i, m := range s.nodes {
		if s.votes(i) && m != s.leader && p.fleet.trusted(m) && (to == nil || h.of(m) < h.of(to)) {
			to = m
		}
	}
	if to == nil || !s.leader.FitToLead() {
		return to
	}
	here, there := h.of(s.leader), h.of(to)
	uneven := here > hotHeat*h.mean+h.noise || there < coolHeat*h.mean-h.noise
	if uneven && here-there > s.load+h.perShard+heatSlack*h.mean {
		return to
	}
	return nil
}

// trusted reports whether a machine is well, and has proved that since it joined or last lapsed.
func (f *fleet) trusted(m *machine) bool {
	return m.cond == fit && m.FitToLead() && !m.group.waved && (m.joined == 0 || f.now-m.joined >= probation) && f.now >= m.lapsedAt+m.distrust
}

// noteLapse makes a machine that flaps earn its leaders back ever more slowly.
func (f *fleet) noteLapse(m *machine) {
	lapsed := m.listed && (m.absentSince() != 0 || m.Slow)
	if lapsed && !m.lapsed {
		if f.now-m.lapsedAt > m.distrust+longestDistrust {
			m.distrust = 0
		}
		m.distrust = min(max(2*m.distrust, firstDistrust), longestDistrust)
	}
	if lapsed || m.lapsed {
		m.lapsedAt = f.now
	}
	m.lapsed = lapsed
}
