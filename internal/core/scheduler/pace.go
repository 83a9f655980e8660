package scheduler

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A chunk first waits for the pace. It passes while something is spare, or else at the
// rate that its class needs to end in time. That is all that a deadline can win it:
// it then queues for the path and the link like any other.

const (
	// Routine moves and backups have no deadline. Beside more urgent snapshots they
	// need only to end some time, and get undatedShare of the least that would be spare.
	undatedShare = 1. / 16

	// Compaction needs gentleCompaction, multiplied by compactionStep at each step of its urgency.
	gentleCompaction = 2 << 20
	compactionStep   = 2.5
	// FullUrgency is where writes would soon wait for compaction, so that it has no pace.
	FullUrgency = 5

	// lateAfter is how long a path is given to reach its rate before anything on it counts as late.
	lateAfter = time.Second
)

// Compaction returns the job for the next bytes of a merge with some urgency, which starts at zero.
func Compaction(urgency float64) *Job {
	j := &Job{Work: Compact, Class: wire.Compaction, pace: unknownRate}
	if urgency < FullUrgency {
		j.pace = gentleCompaction * math.Pow(compactionStep, urgency)
	}
	return j
}

func (s *Scheduler) undatedPace() float64 {
	return min(SpareRate, s.in.stated*linkShare*spareLink) * undatedShare
}

// paceOf returns the meter of a job's class. Repairs share one, since the planner's pace is for them all.
func (s *Scheduler) paceOf(j *Job) *budget.Bucket {
	if j.Work == Compact && j.Class == wire.Backup {
		return &s.scrubPace
	}
	return &s.paces[max(j.Class, wire.Repair)]
}

// late reports whether an arriving snapshot's path holds it below its class's pace.
func (s *Scheduler) late(j *Job) bool {
	p := s.path(j.Zone)
	return p.Rate < s.paceOf(j).Rate && s.now-p.since > lateAfter
}

// standing returns the class whose delay a job puts up with on its path: the next above its own while
// it is late. Its place in the queue stays, behind that class's own jobs.
func (s *Scheduler) standing(j *Job) wire.Class {
	class := min(j.Class, wire.Compaction) // the classes from there on bear the same delay
	if s.late(j) {
		class--
	}
	return class
}

// tolerance returns the delay that a job puts up with on its path.
func (s *Scheduler) tolerance(j *Job) time.Duration {
	if j.Class == wire.UrgentRepair && s.late(j) {
		return tolerances[s.standing(j)] + s.path(j.Zone).jitter.at(s.now)
	}
	return tolerances[s.standing(j)]
}

// untilPaced returns how long a job's chunk must wait for the pace.
func (s *Scheduler) untilPaced(j *Job) time.Duration {
	if j.Class == wire.UrgentRepair || j.pacedByPeer() {
		return 0
	}
	spare := &s.upkeep
	if l := s.link(j); l != nil {
		spare = &l.spare
	}
	return min(spare.Wait(), s.paceOf(j).Wait())
}

// chargePace counts bytes against what is spare, whoever takes them, so that lesser work makes way.
// Compaction does not count against snapshots: it lasts as long as the writes do, and would starve them.
func (s *Scheduler) chargePace(j *Job, bytes float64) {
	s.upkeep.Charge(bytes)
	if l := s.link(j); l != nil {
		l.spare.Charge(bytes)
		l.carried += bytes
	}
	if !j.pacedByPeer() {
		s.paceOf(j).Charge(bytes)
	}
}
