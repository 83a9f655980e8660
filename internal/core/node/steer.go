package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/core/scheduler"
)

const (
	// paceLife is how long the planner's word on the pace holds.
	paceLife = 5 * planner.PaceInterval
	// Whatever the planner says, a node gives the repairs in its queue datedTime, or planner.UndatedTime
	// if they have no deadline. It knows nothing of those for replicas that have fallen behind.
	datedTime = time.Minute
)

// steering gathers the scheduler's signals from the event loop.
type steering struct {
	next time.Duration
	// pace is the planner's, in bytes a second, until paceEnds.
	pace     float64
	paceEnds time.Duration
	// wake is when the last step asked for the next. Late sums how far past that some steps began.
	wake, late time.Duration
	lateSteps  int64
	// These are the log's totals at the last signal.
	logWaited time.Duration
	logWrites uint64
}

func (n *Node) onPace(pace *wire.Pace) {
	s := &n.steering
	s.pace, s.paceEnds, s.next = float64(pace.Rate), n.now.Mono+paceLife, 0
}

// plannedPace returns the bytes a second that the planner wants this node to receive, or zero.
func (n *Node) plannedPace() float64 {
	if n.now.Mono >= n.steering.paceEnds {
		return 0
	}
	return n.steering.pace
}

// steer ends a step that asks for the next at some time. It asks for none of its own.
func (n *Node) steer(wake time.Duration) {
	s, now := &n.steering, n.now.Mono
	if s.wake != 0 && now >= s.wake {
		s.late, s.lateSteps = s.late+now-s.wake, s.lateSteps+1
	}
	if s.wake = max(wake, now); now < s.next || n.env.Steer == nil {
		return
	}
	var signals scheduler.Signals
	for _, f := range n.fetches.queue {
		switch {
		case f.class() != wire.Repair:
		case f.Urgency.Deadline == 0:
			signals.Pace += float64(f.Bytes) / planner.UndatedTime.Seconds()
		default:
			signals.Pace += float64(f.Bytes) / datedTime.Seconds()
		}
	}
	signals.Pace = max(signals.Pace, n.plannedPace())
	waited, writes := n.host.LogWaits()
	if writes > s.logWrites {
		signals.DiskWait = (waited - s.logWaited) / time.Duration(writes-s.logWrites)
	}
	if s.lateSteps > 0 {
		signals.CPUWait = max(s.late/time.Duration(s.lateSteps), 1)
	}
	s.next, s.late, s.lateSteps, s.logWaited, s.logWrites = now+scheduler.SteerInterval, 0, 0, waited, writes
	n.env.Steer(signals)
}
