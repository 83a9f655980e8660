package txns

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A marked batch takes effect when it draws its position, though its shards evaluate it later. They keep one invariant:
//
//	Each mark on a tag takes effect after all that has been evaluated on that tag.
//
// A batch draws only once all its marks are saved. So a mark that comes after some moment takes effect after that moment.

// Turns says what may be evaluated beside a shard's marks. It is only in a leader's memory. A new leader
// takes the marks that it finds to have come before everything, and learns their positions anew. The zero value is empty.
type Turns struct {
	// marked counts the marks that this leader has logged.
	marked uint64
	byID   map[wire.TxnID]markTurn
}

// markTurn is what a leader knows of a mark beyond the log.
type markTurn struct {
	// number is Turns.marked with this mark, or zero for an earlier leader's.
	number uint64
	// position is zero until a step has brought it. Marks with numbers over heardAt have come since.
	position, heardAt uint64
}

func (u *Turns) set(id wire.TxnID, turn markTurn) {
	if u.byID == nil {
		u.byID = map[wire.TxnID]markTurn{}
	}
	u.byID[id] = turn
}

// Add takes in that a mark has been logged.
func (u *Turns) Add(id wire.TxnID) {
	u.marked++
	u.set(id, markTurn{number: u.marked})
}

// Remove takes in that a mark has ended.
func (u *Turns) Remove(id wire.TxnID) { delete(u.byID, id) }

// Hear takes in a step's Position. It reports whether another's turn may have come.
func (u *Turns) Hear(t *Table, s *wire.Step) (news bool) {
	if s.Position == 0 || !t.Get(s.ID).Is(wire.Mark) {
		return false
	}
	turn := u.byID[s.ID]
	if turn.position != 0 {
		return false
	}
	turn.position, turn.heardAt = s.Position, u.marked
	u.set(s.ID, turn)
	return true
}

// Holds reports whether a step, which has been heard, must wait for a mark on one of its tags that may be before its own.
func (u *Turns) Holds(t *Table, s *wire.Step) bool {
	own := t.Get(s.ID)
	if s.Position == 0 || !own.Is(wire.Mark) {
		return false
	}
	heardAt := u.byID[s.ID].heardAt
	return slices.ContainsFunc(t.marks, func(other *Txn) bool {
		turn := u.byID[other.ID]
		position := cmp.Or(other.Position, turn.position) // which is first while it is unknown
		before := cmp.Or(cmp.Compare(position, s.Position), other.ID.Compare(s.ID)) < 0
		return before && turn.number <= heardAt && other.meets(own.Tags)
	})
}

// Arrival is a moment in one leader's term at which a request was under way.
type Arrival struct {
	turns  *Turns
	marked uint64
}

// Arrive returns an earlier arrival at this leader, or else the present one.
func (u *Turns) Arrive(earlier Arrival) Arrival {
	if earlier.turns == u {
		return earlier
	}
	return Arrival{u, u.marked}
}

// Meet reports whether a request has used what one of the marks covers.
func (m Marks) Meet(used eval.Use) bool {
	return slices.ContainsFunc(m, func(mark *Txn) bool { return used.WholeShard || mark.meets(used.Tags) })
}

// Delays reports whether a request without a mark of its own may not take effect yet.
//
// One on a single tag takes effect at its arrival, or just after the last that was evaluated there. That is before any mark which has come since,
// so it waits only for the earlier ones. The same goes for each tag of a scan or a flush. One that is atomic on several needs them all unmarked.
func (u *Turns) Delays(t *Table, used eval.Use, since Arrival) bool {
	marked := u.Arrive(since).marked
	return slices.ContainsFunc(t.Marks(), func(mark *Txn) bool {
		return (used.Atomic() || u.byID[mark.ID].number <= marked) && Marks{mark}.Meet(used)
	})
}

// Bars reports whether a Prepare or a Try, which has used some tags, must give way. One with a mark takes effect at its
// position, so the mark must cover them all. Any other takes effect when its last try is saved, which may be after any mark.
func (t *Table) Bars(s *wire.Step, tags []uint64) bool {
	if s.Position == 0 {
		return t.Marks().Meet(eval.Use{Tags: tags})
	}
	own := t.Get(s.ID)
	return !own.Marked() || slices.ContainsFunc(tags, func(tag uint64) bool { return !own.covers(tag) })
}
