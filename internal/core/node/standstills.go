package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A planner that stands still is replaced, and has its place back when it runs. If it keeps doing so, its successor
// begins afresh each time, and the cell has no planner that gets anything done. So it steps back as after a restart.

const (
	// longStandstill is a gap between two steps in which the cell has turned to another planner.
	longStandstill = 1500 * time.Millisecond
	// standstillMemory is how long one counts. A node that has stepped back runs steadily, since planning was its burden.
	// That proves nothing, and its return would cost the cell a planner's start. So it stays back for longer than a wave lasts.
	standstillMemory = 10 * time.Minute
)

// standstills has when the node last ran again after one, and until when it leaves planning to others for them.
type standstills struct{ last, unprovenUntil time.Duration }

// note takes in the times of a step and of the one before, which is zero for the first.
func (s *standstills) note(before, now time.Duration, plans bool) {
	if before == 0 || now-before < longStandstill {
		return
	}
	if s.last != 0 && now-s.last < standstillMemory && (plans || now < s.unprovenUntil) {
		s.unprovenUntil = now + standstillMemory
	}
	s.last = now
}

// announce keeps the node's record true, given when its run began.
func (s *standstills) announce(table *roster.Roster, began, now time.Duration) {
	was := table.Self().Restarted()
	if unproven := now < s.unprovenUntil || (was && now-began < provenAfter); unproven != was {
		table.Announce(func(m *cluster.Machine) { m.SetRestarted(unproven) })
	}
}
