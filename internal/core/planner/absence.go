package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// A machine is absent while it is silent or its disk hangs. Only how long that has lasted matters.

const (
	// After missingAfter a voter changes places with the standby, or is copied if its shard is down to three.
	// After deadAfter the machine loses its replicas.
	missingAfter = 1500 * time.Millisecond
	deadAfter    = 5 * time.Second
	// longestWait bounds the wait for a machine's replacement, from its notice on. Clouds take three to eight minutes.
	longestWait = 10 * time.Minute

	// A pool is thinning while it has lost waveLosses machines within waveMemory. It is under a wave only
	// if that many had replicas to give up at the same time. Machines that go one by one are as
	// likely an operator shrinking the fleet, and that is no reason to fill the on-demand machines.
	waveLosses = 2
	waveMemory = time.Minute
)

// condition is what a machine's health and absence mean for the replicas on it.
type condition uint8

const (
	fit     condition = iota
	suspect           // absent, too briefly to act on
	missing           // absent for missingAfter
	leaving           // may still answer, but its replicas must go
	dead
)

// absentSince is zero for a machine that is not absent.
func (m *machine) absentSince() time.Duration {
	return min(cmp.Or(m.SilentSince, m.ailingSince), cmp.Or(m.ailingSince, m.SilentSince))
}

func (p *Planner) conditionOf(m *machine) condition {
	absence := p.now - cmp.Or(m.absentSince(), p.now)
	switch {
	case m.Health() == cluster.Gone || (m.silent() && (absence >= deadAfter || p.overdue(m))):
		return dead
	case m.Departing() || absence >= deadAfter:
		return leaving
	case absence >= missingAfter:
		return missing
	case m.absentSince() != 0:
		return suspect
	}
	return fit
}

// review applies the passing of time to machines and pools.
func (p *Planner) review() {
	p.reviewAt = p.now + reviewEvery
	for _, m := range p.machines {
		if cond := p.conditionOf(m); cond != m.cond {
			m.cond = cond
			p.markStale(&m.holds)
		}
		p.noteLoss(m)
		p.noteLapse(m)
		p.makeRoom(m)
	}
	for _, g := range p.groups {
		p.findWave(g)
		g.away = slices.ContainsFunc(g.machines, p.absentWithItsZone)
	}
	p.awaited = slices.DeleteFunc(p.awaited, func(m *machine) bool {
		// It is awaited for twice the time that it would take to fill: with less data, moving
		// it twice costs less than the wait. One that goes before its deadline is lost from then.
		patience := time.Duration(2 * p.meanWeight / min(scheduler.SpareRate, m.rate()/2) * float64(time.Second))
		return !m.lost || p.now-min(m.lostAt, cmp.Or(m.SilentSince, m.lostAt)) > patience || p.now-m.awaitedAt > longestWait
	})
}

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
	case m.cond >= leaving && m.absentSince() != 0 && !m.Gone:
		m.lost, m.lostAt = true, m.absentSince()
	case m.cond != dead:
		m.loss = loss{}
	}
	if m.lost && !wasLost {
		m.awaitedAt, p.awaited = p.now, append(p.awaited, m)
	}
}

// awaitsReplacement goes by the machines that were lost before a shard lacked its standby, so later losses do not renew its wait.
func (p *Planner) awaitsReplacement(s *shard) bool {
	return len(p.awaited) > 0 && p.awaited[0].awaitedAt <= s.bareSince
}

func (p *Planner) findWave(g *group) {
	recent := func(m *machine) bool { return m.lost && p.now-m.lostAt < waveMemory }
	losses, atOnce, waved := 0, 0, false
	for _, m := range g.machines {
		if recent(m) {
			losses, atOnce = losses+1, atOnce+min(m.replicas, 1)
		}
	}
	for _, m := range g.machines {
		m.inWave = m.inWave || (atOnce >= waveLosses && recent(m) && m.replicas > 0)
		waved = waved || (m.inWave && recent(m))
	}
	g.thinning = losses >= waveLosses
	g.waved = waved && g.thinning
}

// resort is zero for an ordinary spot machine. A repair goes to a machine only if none with a lower resort can take it in time.
func (m *machine) resort() int {
	switch {
	case m.AtRisk || m.cond == leaving:
		return 3
	case m.group.onDemand:
		return 1
	case m.group.waved:
		return 2
	}
	return 0
}

// absentWithItsZone reports whether a machine is silent, and none in its zone has answered all that
// time. One that goes silent among neighbours that do is most likely reclaimed, and not worth a wait.
func (p *Planner) absentWithItsZone(m *machine) bool {
	return m.silent() && !m.Departing() && !slices.ContainsFunc(p.machines, func(n *machine) bool {
		return n.group.zone == m.group.zone && !n.silent() && n.answeringSince < m.SilentSince
	})
}
