package scheduler

import (
	"cmp"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Every job has a deadline of its own, and a chunk that would miss its part of
// that goes at once. So nothing starves, whatever the estimates and other jobs do.

const (
	urgentWithin = 2 * time.Second
	usualWithin  = 20 * time.Second
	// A job counts for at least leastSize, so that a small one does not crawl.
	leastSize = 1 << 20
	// No deadline entitles a job to more than this share of a link of known rate.
	// A node has a dozen jobs at most in each direction, and requests must still get through.
	entitledShare = 1. / 32

	// Compaction is due at gentleCompaction, multiplied by compactionStep at each step of its urgency.
	// That matters only while nothing is spare, as in a wave.
	gentleCompaction = 2 << 20
	compactionStep   = 2.5
	// FullUrgency is where writes would soon wait for compaction, so that it counts as a request.
	FullUrgency = 5
)

// longestWait returns how long a job's chunk may wait.
func (s *Scheduler) longestWait(j *Job, bytes int) time.Duration {
	within := usualWithin
	switch j.Class {
	case wire.Requests:
		return 0
	case wire.UrgentRepair:
		within = urgentWithin
	}
	rate := float64(max(j.Size, leastSize)) / cmp.Or(j.Within, within).Seconds()
	if l := s.link(j); l != nil {
		rate = min(rate, l.stated*entitledShare)
	}
	return timeFor(float64(bytes), rate)
}

// Compaction returns the job for the next bytes of a merge with some urgency, which starts at zero.
func Compaction(urgency float64) *Job {
	if urgency >= FullUrgency {
		return &Job{Work: Compact, Class: wire.Requests}
	}
	return &Job{Work: Compact, Class: wire.Compaction, Size: int64(gentleCompaction * math.Pow(compactionStep, urgency)), Within: time.Second}
}
