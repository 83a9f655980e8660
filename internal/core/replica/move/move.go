// Package move is a leader's record of bringing one member up to date when the
// log in memory is not enough: a new replica, or one that has fallen far behind.
// Nothing here is stored. A new leader finds each member's stage from its answers.
package move

import (
	"cmp"
	"time"
)

// OrderInterval is how often a leader repeats its order to fetch a snapshot.
const OrderInterval = 300 * time.Millisecond

// OfferTime is how long an offer of a salvage must stand, so that leaders can use the machine first. It covers a change of planner.
const OfferTime = 2 * time.Second

// Stage is how far a move has got. A member goes through them in the order below,
// and ends as Settled. From any stage it may have to fetch again.
type Stage uint8

const (
	// Settled members follow the log in memory. Only they may be promoted or lead.
	Settled Stage = iota
	// Fetching members need a snapshot, which their node pulls from any replica.
	Fetching
	// Admitting members have the snapshot. They take entries, but count for nothing
	// until the others have committed an entry that admits them.
	Admitting
	// Replaying members are admitted, and take the log written since their snapshot, or since they fell behind.
	Replaying
)

func (s Stage) String() string {
	return [...]string{"settled", "fetching", "admitting", "replaying"}[s]
}

// Move is one member's progress. The zero value is Settled.
type Move struct {
	stage Stage
	// least is the oldest log index at which a snapshot is of use.
	least uint64
	// earlier, if not zero, is an older index at which an earlier leader may have
	// ordered a snapshot that is still on its way.
	earlier uint64
	ordered time.Duration
	// fellBehind says that a Replaying member has had no snapshot.
	fellBehind bool
}

// Stage returns the move's stage.
func (m *Move) Stage() Stage { return m.stage }

// Fetching reports whether the member needs a snapshot.
func (m *Move) Fetching() bool { return m.stage == Fetching }

// Fetch starts the move afresh, with a snapshot that is no older than the index least.
// Earlier is as in Move, or zero.
func (m *Move) Fetch(least, earlier uint64) {
	*m = Move{stage: Fetching, least: least, earlier: earlier}
}

// Least returns the oldest log index at which the snapshot of a Fetching member is of use.
func (m *Move) Least() uint64 { return m.least }

// KeepFrom returns the index after which a Fetching member will need the log.
func (m *Move) KeepFrom() uint64 { return cmp.Or(m.earlier, m.least) }

// TakeOrder reports whether the order to fetch is due, and if so counts it as sent.
func (m *Move) TakeOrder(now time.Duration) bool {
	due := m.Fetching() && (m.ordered == 0 || now-m.ordered >= OrderInterval)
	if due {
		m.ordered = now
	}
	return due
}

// Installed takes in that the member has a snapshot that meets the leader's log.
func (m *Move) Installed() { *m = Move{stage: Admitting} }

// FellBehind takes in that a Settled member needs more of the log than memory holds.
func (m *Move) FellBehind() { *m = Move{stage: Replaying, fellBehind: true} }

// Restoring reports whether the member needs a snapshot, or has yet to catch up from one.
func (m *Move) Restoring() bool { return m.stage != Settled && !m.fellBehind }

// Advance moves a member that has its snapshot on as far as it has got. It has
// caught up once it answers in time and needs no more than the log in memory.
func (m *Move) Advance(admitted, caughtUp bool) {
	if m.stage == Admitting && admitted {
		m.stage = Replaying
	}
	if m.stage == Replaying && caughtUp {
		m.stage = Settled
	}
}

// GiveUp stops following a member that has long stored nothing. One that needs a snapshot still does.
func (m *Move) GiveUp() {
	if !m.Fetching() {
		m.stage = Settled
	}
}
