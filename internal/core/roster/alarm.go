package roster

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	// Each false alarm uses alarmCost for every machine that had to check, from a
	// budget that refills with time.
	alarmCost   = 4 * time.Millisecond
	alarmBudget = time.Second
)

// alarmAfter is when a node tells the cell of an unanswered probe, so that all
// reach their verdicts together.
func (r *Roster) alarmAfter() time.Duration { return r.SuspicionTimeout() / 3 }

// OnSuspect checks a machine for itself, on another node's word.
func (r *Roster) OnSuspect(id cluster.NodeID) {
	if p := r.byID[id]; p != nil {
		r.startProbe(p, -r.alarmAfter(), false)
		p.probe.alarm, p.probe.told = false, p.probe.started != 0
	}
}

// noteFalseAlarm counts an alarm about a machine that then answered. Every node
// hears every alarm, so the budget is the whole cell's.
func (r *Roster) noteFalseAlarm() {
	r.alarmsSpent = min(max(r.alarmsSpent, r.now)+alarmCost*time.Duration(len(r.peers)), r.now+2*alarmBudget)
}

// tiredOfAlarms reports whether to tell the cell only of verdicts. Alarms grow
// with the cell, and so does the cost of each: unchecked, they fill its network.
func (r *Roster) tiredOfAlarms() bool { return r.alarmsSpent-r.now > alarmBudget }
