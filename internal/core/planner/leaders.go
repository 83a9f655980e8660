package planner

import (
	"cmp"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// leaderMoves bounds the leadership transfers ordered in one step of the sweep.
	leaderMoves = 4
	// leaderRest is how long a new leader is left alone, and its load left to settle.
	leaderRest = 5 * time.Second
	// probation is how long a new machine is given no leaders: young spot machines
	// are the likeliest to be taken back.
	probation = 30 * time.Second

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

// leaderRound balances leaders for one step of the sweep. A machine's heat is
// the load of the shards that it leads, plus a little for each.
type leaderRound struct {
	p              *Planner
	perShard, mean float64
	// noise is about how far a machine's load strays by chance.
	noise float64
	moves int
}

func (p *Planner) newLeaderRound() leaderRound {
	var load, leaders, machines float64
	for _, m := range p.machines {
		// A machine with one voter, or none, cannot take a share.
		if m.cond == fit && m.replicas-m.standbys > 1 {
			load, leaders, machines = load+m.load, leaders+float64(m.leaders), machines+1
		}
	}
	perShard := max(countShare*load/max(leaders, 1), minCountLoad)
	machines = max(machines, 1)
	return leaderRound{p: p, perShard: perShard, mean: (load + perShard*leaders) / machines, noise: math.Sqrt(max(load, 0) / machines)}
}

func (r *leaderRound) heat(m *machine) float64 { return m.load + r.perShard*float64(m.leaders) }

// move reports whether a shard would be better led elsewhere, now or once a
// machine has proved itself, and orders the leadership transfer if it can.
func (r *leaderRound) move(s *shard) bool {
	p := r.p
	var to *machine
	later := false
	for i, m := range s.nodes {
		switch {
		case !s.votes(i) || m == s.leader || !m.eligible() || !r.worthwhile(s, m):
		case p.young(m):
			later = true
		case to == nil || r.heat(m) < r.heat(to):
			to = m
		}
	}
	if to == nil {
		return later
	}
	if r.moves < leaderMoves && p.now-s.ledSince >= leaderRest {
		r.moves++
		p.send(s, order{action: wire.MoveLeader, to: to})
	}
	return true
}

func (p *Planner) settleLoad(s *shard) {
	if s.measured > s.load || p.now-s.ledSince >= leaderRest {
		s.load = s.measured
	}
}

// eligible reports whether a machine may be given leaders, once it is not young.
func (m *machine) eligible() bool { return m.cond == fit && m.FitToLead() && !m.group.waved }

func (p *Planner) young(m *machine) bool { return m.joined != 0 && p.now-m.joined < probation }

// heir returns the voter that should take over from a leader whose replica is
// being moved, or nil. Left to itself the leader might pick the new machine.
func (p *Planner) heir(s *shard) (heir *machine) {
	for i, m := range s.nodes {
		if s.votes(i) && s.staying.Has(i) && !s.behind.Has(i) && m.eligible() && !p.young(m) &&
			(heir == nil || cmp.Or(cmp.Compare(m.load, heir.load), cmp.Compare(m.leaders, heir.leaders)) < 0) {
			heir = m
		}
	}
	return heir
}

func (r *leaderRound) worthwhile(s *shard, to *machine) bool {
	if !s.leader.FitToLead() {
		return true
	}
	here, there := r.heat(s.leader), r.heat(to)
	uneven := here > hotHeat*r.mean+r.noise || there < coolHeat*r.mean-r.noise
	return uneven && here-there > s.load+r.perShard+heatSlack*r.mean
}
