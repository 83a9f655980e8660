package detsim

import (
	"cmp"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// With Options.Upgrade one founder reads only an earlier release's format, so the whole cluster keeps to that.
// Its next start ends the upgrade. Every node runs this build's code, so only test/upgrade meets the old program.

const upgradeEnds = "fault: the last old node restarts on the new release"

type upgrade struct {
	wanted bool
	// from is Options.OldFormat.
	from cluster.Format
	// last is the founder that runs as the old release until it restarts.
	last *machine
}

// addFounders starts the first machines. In an upgrade one of them runs as the old release.
func (w *world) addFounders(fleet []cluster.Machine) {
	old := -1
	if w.upgrade.wanted {
		old = int(w.runSeed % uint64(len(fleet)))
	}
	for i, facts := range fleet {
		if i == old {
			facts.Formats = cluster.Formats{Oldest: cluster.BuildFormats.Oldest, Newest: w.oldFormat()}
		}
		w.addMachine(facts)
		if i == old {
			w.upgrade.last = w.machines[len(w.machines)-1]
			w.upgrade.last.facts.Formats = cluster.BuildFormats
		}
	}
}

// oldFormat returns the newest format that the old founder reads. Seeds take the earlier releases in turn.
func (w *world) oldFormat() cluster.Format {
	earlier := uint64(cluster.BuildFormats.Newest - cluster.BuildFormats.Oldest)
	return cmp.Or(w.upgrade.from, cluster.BuildFormats.Oldest+cluster.Format(w.runSeed%earlier))
}

// scheduleUpgrade restarts that founder at some moment of the random faults, unless that would go past the promise.
// Stories and waves count on every machine, so there the upgrade ends only if they restart or replace it.
func (w *world) scheduleUpgrade() {
	m := w.upgrade.last
	if m == nil {
		return
	}
	defer w.drawFrom(w.streamOf("upgrade")).end()
	w.after(w.between(0, 10*time.Second), func() {
		if len(w.nemesis.faults) > 0 && m.up() && m.node.Self().Formats != cluster.BuildFormats {
			w.note(upgradeEnds, "%s", m.name)
			w.stopGracefully(m)
		}
	})
}

// leftBehind reports whether the upgrade has ended without the old founder: it was given up, or its twin runs the new release.
func (w *world) leftBehind(m *machine) bool {
	return m == w.upgrade.last && m.node != nil && m.node.Self().Formats.Check(m.node.Atlas()) != nil
}

// restartUpgraded does what that node's message asks of the operator.
func (w *world) restartUpgraded(m *machine, err error) {
	w.note(upgradeEnds, "%s: %v", m.name, err)
	w.kill(m)
	w.undoAfter(0, func() { w.boot(m) })
}
