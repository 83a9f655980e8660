package cluster

import (
	"math"
	"time"
)

// Health ranks machines by what their records say, the worst first. Whether a machine
// is silent is no part of it, since each process finds that out for itself.
type Health uint8

// A machine has the worst of these that applies to it.
const (
	Gone Health = iota // or fenced
	Ailing
	Doomed
	Draining // by an operator's wish, or since it is retired
	LongSlow
	Slow
	AtRisk
	Well
)

// Health returns the machine's rank.
func (m *Machine) Health() Health {
	switch {
	case m.Gone || m.Fenced:
		return Gone
	case m.Ailing:
		return Ailing
	case m.Doomed():
		return Doomed
	case m.Draining || m.Retired:
		return Draining
	case m.LongSlow:
		return LongSlow
	case m.Slow:
		return Slow
	case m.AtRisk:
		return AtRisk
	}
	return Well
}

// Failing reports whether the machine's replicas cannot be relied on: it is departing, or ailing for now.
func (m *Machine) Failing() bool { return m.Health() <= Draining }

// Leaving reports whether the machine is being emptied. One that has only long been slow is not failing.
func (m *Machine) Leaving() bool { return m.Health() <= LongSlow }

// Departing reports whether the machine is to give up its replicas for good.
func (m *Machine) Departing() bool {
	return m.Gone || m.Fenced || m.Doomed() || m.Draining || m.Retired
}

// These are the horizons that are no deadline.
const (
	// Past is that of a machine which stores nothing now.
	Past Millis = 1
	// Someday is that of a machine which is to be emptied, but is not taken.
	Someday Millis = Never / 2
	Never   Millis = math.MaxInt64
)

// Horizon returns until when the machine can keep a copy. A hint does not move it, since most lead nowhere.
func (m *Machine) Horizon() Millis {
	if m.Retired {
		return Past
	}
	switch m.Health() {
	case Gone, Ailing:
		return Past
	case Doomed:
		return m.Deadline
	case Draining:
		return Someday
	default:
		return Never
	}
}

// Lasts returns until when n copies are left, of some with these horizons in rising order.
func Lasts(n int, horizons []Millis) Millis {
	if n > len(horizons) {
		return Past
	}
	return horizons[len(horizons)-n]
}

// FitToLead reports whether the machine should hold any leadership.
func (m *Machine) FitToLead() bool { return m.Health() == Well }

// SlowSilence is how long a slow machine may be quiet before it is taken for dead. Calls pass it over, so there is no hurry.
const SlowSilence = time.Second

// Prompt reports whether a request may wait for the machine.
func (m *Machine) Prompt() bool { return !m.Slow && !m.Ailing }

// MostOfPool reports whether so many quiet machines of a pool are more likely reclaimed than late. One or two may share a host.
func MostOfPool(quiet, size int) bool { return quiet >= max(size/2+1, 3) }
