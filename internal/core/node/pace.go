package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
)

// paceLife is how long the planner's word on the pace holds.
const paceLife = 5 * planner.PaceInterval

// pacing is the rate at which repairs must arrive to end in time, in bytes a second.
type pacing struct {
	// planned is the planner's, which holds until plannedEnds. Told is what the scheduler last heard.
	planned, told float64
	plannedEnds   time.Duration
}

func (n *Node) onPace(pace *wire.Pace) {
	n.pacing.planned, n.pacing.plannedEnds, n.fetches.next = float64(pace.Rate), n.now.Mono+paceLife, 0
}

// pace returns the planner's if it gives one. It gives none when it is down, or for a voter
// that has merely fallen behind. The repairs in the queue then get as long as a loss without notice.
func (n *Node) pace() float64 {
	if n.now.Mono < n.pacing.plannedEnds {
		return n.pacing.planned
	}
	bytes := int64(0)
	for _, f := range n.fetches.queue {
		if f.class() != wire.RoutineMove {
			bytes += f.Bytes
		}
	}
	return float64(bytes) / planner.UndatedTime.Seconds()
}

// steer tells the scheduler of a change in the pace.
func (n *Node) steer() {
	if pace := n.pace(); pace != n.pacing.told && n.env.Steer != nil {
		n.pacing.told = pace
		n.env.Steer(pace)
	}
}
