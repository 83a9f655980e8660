package threads

import "time"

const (
	// sampleTime is the least time over which load is judged.
	sampleTime = 10 * time.Millisecond
	// One processor is too few from busyShare of it. The same work takes more
	// time on many, so going back at that very share does not flap.
	busyShare = 0.8
	// calmTime is how long the load must average less before going back.
	calmTime = 500 * time.Millisecond
)

// demand decides whether one processor is enough. It reads no clock.
type demand struct {
	wide bool
	// The time being judged began at since, with the processors used for so long.
	since, usedBefore time.Duration
	// needed is when long work was last announced.
	needed time.Duration
}

func (d *demand) need(now time.Duration) { d.wide, d.needed = true, now }

// sample takes the processor time that has been used up to now.
func (d *demand) sample(now, used time.Duration) {
	if d.wide && now-max(d.since, d.needed) < calmTime {
		return
	}
	d.wide = float64(used-d.usedBefore) > busyShare*float64(now-d.since)
	d.since, d.usedBefore = now, used
}
