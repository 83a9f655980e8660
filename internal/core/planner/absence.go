package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A machine is absent while it is silent or its disk hangs. Only how long that has lasted matters.

const (
	// After missingAfter a voter changes places with the standby, or is copied if its shard is down to three.
	// After deadAfter the machine loses its replicas.
	missingAfter = 1500 * time.Millisecond
	deadAfter    = 5 * time.Second
	// restartTime is ample for a reboot.
	restartTime = 2 * time.Minute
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

func (f *fleet) conditionOf(m *machine) condition {
	absence := f.now - cmp.Or(m.absentSince(), f.now)
	switch {
	case m.Health() == cluster.Gone || (m.silent() && (absence >= deadAfter || f.overdue(m))):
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

// review applies the passing of time to machines and pools. It calls changed for each machine whose condition is new.
func (f *fleet) review(changed func(*machine)) {
	for _, m := range slices.Concat(f.machines, f.guests) {
		cond := f.conditionOf(m)
		rebooting := cond >= missing && m.silent() && f.awaitsRestart(m) && f.now-m.absentSince() < restartTime
		if cond != m.cond || rebooting != m.rebooting {
			m.cond, m.rebooting = cond, rebooting
			changed(m)
		}
		f.noteLoss(m)
		f.noteLapse(m)
	}
	for _, g := range f.groups {
		f.findWave(g)
		g.away = slices.ContainsFunc(g.machines, f.absentWithItsZone)
	}
	f.awaited = slices.DeleteFunc(f.awaited, func(m *machine) bool { return !m.lost || f.now-m.awaitedAt > longestWait })
	f.filling = slices.ContainsFunc(f.machines, func(m *machine) bool { return f.newcomer(m) && m.queued(cluster.ReplicationFactor).copies > 0 })
}

// premature reports whether a move might be undone by replacements that have yet to come, or to get their share.
func (f *fleet) premature(from, to *machine) bool {
	return !f.newcomer(to) && (f.filling || (len(f.awaited) > 0 && from.group != to.group))
}

// patience is twice the time that a machine would take to fill: with less data, building a standby twice costs less than a wait.
func (f *fleet) patience(m *machine) time.Duration {
	return time.Duration(2 * f.meanWeight / m.leastRate() * float64(time.Second))
}

// mayReturn reports whether a machine is away, and if it came back would need only the log.
func (m *machine) mayReturn() bool { return m.absentSince() != 0 && !m.Departing() && !m.Full }

// mayBeRestarting is true of a machine that has lately gone without a word, unless its pool is going with it.
func (f *fleet) mayBeRestarting(m *machine) bool {
	return m.mayReturn() && !m.group.waved && f.now-m.absentSince() < min(restartTime, f.patience(m))
}

// awaitsRestart is true of a machine that said it was stopping with its data, until another seems to have taken its place.
func (f *fleet) awaitsRestart(m *machine) bool {
	return m.stopped && m.mayReturn() && !m.succeeded() && f.now-m.absentSince() < longestWait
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

func (f *fleet) noteLoss(m *machine) {
	wasLost := m.lost
	switch {
	case m.Draining || m.OnDemand || m.guest:
		m.loss = loss{}
	case m.Doomed():
		m.lost, m.lostAt = true, f.now+min(m.Deadline.Sub(f.agreed), 0)
	case m.cond >= leaving && m.absentSince() != 0 && !m.Gone:
		m.lost, m.lostAt = true, m.absentSince()
	case m.cond != dead:
		m.loss = loss{}
	}
	if m.lost && !wasLost {
		m.awaitedAt, f.awaited = f.now, append(f.awaited, m)
	}
}

// awaitsReplacement goes by the machines that were lost before a shard lacked its standby, so later losses do not renew its wait.
func (f *fleet) awaitsReplacement(s *shard) bool {
	return slices.ContainsFunc(f.awaited, func(m *machine) bool {
		// One that goes before its deadline is lost from then.
		return m.awaitedAt <= s.bareSince && f.now-min(m.lostAt, cmp.Or(m.SilentSince, m.lostAt)) <= f.patience(m)
	})
}

func (f *fleet) findWave(g *group) {
	recent := func(m *machine) bool { return m.lost && f.now-m.lostAt < waveMemory }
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
	case m.AtRisk || m.LongSlow || m.cond == leaving:
		return 3
	case m.group.onDemand:
		return 1
	case m.group.waved:
		return 2
	}
	return 0
}

// absentWithItsZone reports whether a machine is silent, and none in its zone has answered all that
// time. One that goes silent among neighbours that do is most likely reclaimed, and not worth a wait. Nor is one that has been replaced.
func (f *fleet) absentWithItsZone(m *machine) bool {
	return m.silent() && !m.Departing() && !slices.ContainsFunc(f.machines, func(n *machine) bool {
		neighbour, replacement := n.group.zone == m.group.zone && n.answeringSince < m.SilentSince, n.Pool == m.Pool && (!m.reported || n.joined > m.heardAt)
		return !n.silent() && (neighbour || replacement)
	})
}
