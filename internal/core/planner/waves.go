package planner

import (
	"slices"
	"time"
)

// A pool is thinning while it has lost waveLosses machines within waveMemory. It is
// under a wave only if that many had replicas to give up at the same time. Machines
// that go one by one are as likely an operator shrinking the fleet, and that is no
// reason to fill the on-demand machines.
const (
	waveLosses = 2
	waveMemory = time.Minute
)

// loss is what a machine's end says of its pool.
type loss struct {
	// lostAt is the last time at which it was a sign of a wave, if lost is set.
	lost   bool
	lostAt time.Duration
	// awaitedAt is when the wait for its replacement began.
	awaitedAt time.Duration
	// inWave says that others of its pool were being lost with it.
	inWave bool
}

func (p *Planner) noteLoss(m *machine) {
	wasLost := m.lost
	switch {
	case m.Draining || m.OnDemand:
		m.loss = loss{}
	case m.Doomed():
		m.lost, m.lostAt = true, p.now+min(m.Deadline.Sub(p.agreed), 0)
	case m.cond == dead && m.SilentSince != 0 && !m.Gone:
		m.lost, m.lostAt = true, m.SilentSince
	case m.cond != dead:
		m.loss = loss{}
	}
	if m.lost && !wasLost {
		m.awaitedAt = p.now
		p.rebuild.awaited = append(p.rebuild.awaited, m)
	}
}

func (p *Planner) findWaves() {
	var waves []site
	recent := func(m *machine) bool { return m.lost && p.now-m.lostAt < waveMemory }
	emptying := func(m *machine) bool { return recent(m) && m.replicas > 0 }
	for _, g := range p.groups {
		losses, atOnce, waved := 0, 0, false
		for _, m := range g.machines {
			if recent(m) {
				losses++
			}
			if emptying(m) {
				atOnce++
			}
		}
		for _, m := range g.machines {
			m.inWave = m.inWave || (atOnce >= waveLosses && emptying(m))
			waved = waved || (m.inWave && recent(m))
		}
		thinning := losses >= waveLosses
		if waved = waved && thinning; waved != g.waved || thinning != g.thinning {
			g.waved, g.thinning = waved, thinning
			p.stir()
		}
		if g.thinning {
			waves = append(waves, g.site)
		}
	}
	for _, g := range p.groups {
		g.shaken = !g.onDemand && g.family != 0 && slices.ContainsFunc(waves, func(w site) bool { return w.family == g.family })
	}
}
