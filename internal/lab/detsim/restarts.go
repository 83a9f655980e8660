package detsim

import (
	"fmt"
	"slices"
	"time"
)

// The ways in which a node ends other than by a power loss, and the ways in which its disk is started again.

const (
	twinGaveWay   = "state: a twin gave way"
	processKilled = "fault: process killed"
	gracefulStop  = "fault: graceful stop"
	twinStarted   = "fault: twin"
)

// markStore is the part of a machine's memory that outlives a process.
type markStore struct {
	mark []byte
	// reliedOn is the simulation's own record of the last batch that the node knew to be synced; see image.logged.
	reliedOn time.Duration
}

func (s *markStore) Load() []byte      { return s.mark }
func (s *markStore) Store(mark []byte) { s.mark = slices.Clone(mark) }

// kill ends a machine's process, and leaves its memory.
func (w *world) kill(m *machine) {
	kept, boots, counter := m.marks, m.boots, m.counter
	w.crash(m)
	m.marks, m.boots, m.counter = kept, boots, counter
}

// stop ends a machine's process as SIGUSR1 does, and then calls stopped. Its disk is imaged at that point.
func (w *world) stop(m *machine, reboot bool, stopped func()) {
	p, over := m.process, false
	end := func() {
		if !over && p.alive() {
			if w.kill(m); reboot {
				m.marks = markStore{}
			}
			if m.image.Identity != nil {
				m.backups = append(m.backups, m.image.clone())
			}
			stopped()
		}
		over = true
	}
	p.post(func() { m.node.Stop(func() { w.after(0, end) }) })
	w.undoAfter(time.Second, end)
}

func (w *world) killProcess(m *machine) {
	if w.withinPromise(harm{restarted: []*machine{m}}) {
		w.note(processKilled, "%s", m.name)
		w.kill(m)
		w.undoAfter(pick(w, 0, w.outage()), func() { w.boot(m) })
	}
}

func (w *world) stopGracefully(m *machine) {
	if w.withinPromise(harm{restarted: []*machine{m}}) {
		w.note(gracefulStop, "%s", m.name)
		m.stopping = true
		w.stop(m, w.chance(0.5), func() { w.undoAfter(pick(w, 0, w.outage()), func() { w.boot(m) }) })
	}
}

// twinned reports whether two machines still hold one node.
func (m *machine) twinned() bool {
	return m.twin != nil && m.twin.id == m.id && m.image.Identity != nil && m.twin.image.Identity != nil
}

// addTwin boots a new machine on a copy of another's disk.
func (w *world) addTwin(m *machine, disk *image) *machine {
	w.boot(w.makeTwin(m, disk))
	return m.twin
}

// makeTwin is addTwin without the boot.
func (w *world) makeTwin(m *machine, disk *image) *machine {
	facts := m.facts
	facts.Name = fmt.Sprint("m", len(w.machines))
	facts.Addr = facts.Name + ":7000"
	w.note(twinStarted, "%s of %s", facts.Name, m.name)
	m.twin = &machine{host: w.newHost(facts.Name), facts: facts, image: w.copyOf(disk), twin: m}
	if w.nemesis.unsealedTwins {
		m.twin.image.Seal = disk.Seal
	}
	w.machines = append(w.machines, m.twin)
	w.nemesis.everRolledBack = append(w.nemesis.everRolledBack, m, m.twin)
	return m.twin
}

// startTwin starts any image of a machine, beside it or while it is frozen.
func (w *world) startTwin(m *machine) {
	if m.image.Identity == nil || m.twinned() || !w.mayRollBack() || !w.mayLose(m) {
		return
	}
	if w.chance(0.5) {
		w.pause(m)
	}
	w.nemesis.unsealedTwins = w.chance(0.25)
	defer func() { w.nemesis.unsealedTwins = false }()
	twin := w.makeTwin(m, pick(w, m.image, pick(w, append(m.backups, m.image)...)))
	twin.anonymous = w.nemesis.unsealedTwins && w.chance(0.5)
	w.boot(twin)
	twin.hijacks = w.chance(0.5)
}
