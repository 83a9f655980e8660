package stat

import "time"

const (
	// Each round trip moves a machine's mean by one part in latenessWeight, and counts for at most longestTrip.
	// So one long pause is forgotten after a dozen prompt answers.
	latenessWeight = 4
	longestTrip    = 50 * time.Millisecond
	// A mean is forgotten after latenessLife without a round trip, so a machine that nobody asks is tried again.
	latenessLife = time.Second
	// A machine lags at lagFactor times the usual round trip, and at leastLag, since nodes time their trips in whole milliseconds.
	lagFactor = 3
	leastLag  = 3 * time.Millisecond
)

// Lateness is the mean of the latest round trips to one machine. A call goes to other machines first if that mean
// stands out, which spares it a second try. The zero value knows of no round trip. journal/passing-over.md has the figures.
type Lateness struct{ mean, at time.Duration }

// Observe takes in a round trip that has just ended.
func (l *Lateness) Observe(trip, now time.Duration) {
	trip = min(trip, longestTrip)
	switch {
	case l.Mean(now) == 0:
		l.mean = trip
	case now-l.at < time.Millisecond:
		return // the answers that come together at the end of a pause count once
	default:
		l.mean += (trip - l.mean) / latenessWeight
	}
	l.at = now
}

// Mean returns the mean, or zero if there has been no round trip of late.
func (l *Lateness) Mean(now time.Duration) time.Duration {
	if now-l.at > latenessLife {
		return 0
	}
	return l.mean
}

// Lags reports whether the mean stands out from the usual round trip to other machines.
func (l *Lateness) Lags(usual, now time.Duration) bool {
	return l.Mean(now) > max(lagFactor*usual, leastLag)
}
