package threads

import "time"

const (
	// sampleTime is the least time over which load is judged.
	sampleTime = 10 * time.Millisecond
	// One processor is too few from busyShare of it. On many, the same work takes
	// nearly twice the time, so one is tried again below spreadShare.
	busyShare, spreadShare = 0.8, 1.4
	// calmTime is how long the load must average less first. It doubles after each
	// try that fails, up to maxDoublings times.
	calmTime     = 500 * time.Millisecond
	maxDoublings = 5
)

// demand decides whether one processor is enough. It reads no clock.
type demand struct {
	wide bool
	// The time being judged began at since, with the processors used for so long.
	since, usedBefore time.Duration
	// needed is when long work was last announced, and narrowed when one processor was last tried.
	needed, narrowed time.Duration
	failures         int
}

func (d *demand) need(now time.Duration) { d.wide, d.needed = true, now }

// sample takes the processor time that has been used up to now.
func (d *demand) sample(now, used time.Duration) {
	share := float64(used-d.usedBefore) / float64(now-d.since)
	switch {
	case d.wide && (now-d.needed < calmTime || now-d.since < calmTime<<d.failures):
		return
	case d.wide:
		d.wide, d.narrowed = share > spreadShare, now
	case now-d.narrowed >= calmTime:
		d.wide, d.failures = share > busyShare, 0
	case share > busyShare:
		d.wide, d.failures = true, min(d.failures+1, maxDoublings)
	}
	d.since, d.usedBefore = now, used
}
