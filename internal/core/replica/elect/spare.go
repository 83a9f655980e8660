package elect

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/core/roster"
)

// An idle shard's election, a promotion and a new standby each cost every replica of the shard some processor time.
// After a loss a dense node has thousands to start, and the elections that requests wait for need the same processors.
// So all that work draws on one allowance, which grows with the cell's spare time and not with the backlog.
//
// Round trips are the measure of spare time. An election is several of them in a row, and must fit in a write's hold.
// So the allowance falls much faster than they rise. See journal/background-work.md.

const (
	// A cell that is well allows a node wellRate shards a second. Twice the suspicion timeout leaves an eighth of that.
	wellRate = 20 * TurnShards
	// leastRate mends a node's shards even on hosts that are always late.
	leastRate = 40
	// The allowance can be saved up for savedTime, and to leastSaved shards at any rate.
	savedTime  = 100 * time.Millisecond
	leastSaved = 16
	// leastBatch is the fewest shards that are worth frames and a sync of their own.
	leastBatch = 8
	// unlimited is more shards than a node has.
	unlimited = math.MaxInt32
)

// spare is a node's allowance of background work, in shards, as of a time.
type spare struct {
	shards float64
	at     time.Duration
	// waived means that a notice sets the pace.
	waived bool
}

// earn adds the allowance for the time since it was last called.
func (s *spare) earn(peers *roster.Roster, now time.Duration) {
	timeout := peers.SuspicionTimeout()
	lateness := float64(timeout) / float64(timeout-peers.Stretch())
	rate := max(wellRate/(lateness*lateness*lateness), leastRate)
	most := max(rate*savedTime.Seconds(), leastSaved)
	s.shards = min(s.shards+rate*(now-s.at).Seconds(), most)
	s.at = now
	// No pace may outrank a deadline.
	s.waived = peers.AnyDoomed()
}

// Spare returns for how many shards background work may start now.
func (n *Node) Spare() int {
	switch {
	case n.spare.waived:
		return unlimited
	case n.spare.shards < leastBatch:
		return 0
	}
	return int(n.spare.shards)
}

// Spend counts work that has started for some shards.
func (n *Node) Spend(shards int) { n.spare.shards = max(n.spare.shards-float64(shards), 0) }
