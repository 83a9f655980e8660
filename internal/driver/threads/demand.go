package threads

import "time"

const (
	// sampleTime is how often the processor time is read.
	sampleTime = 10 * time.Millisecond
	// One processor is judged in spans of spanTime, and is too few once it has been busy in each for busyTime.
	// Both are processor time, so a pause counts for nothing, and the backlog after most pauses is too small.
	spanTime, busyTime = 20 * time.Millisecond, 100 * time.Millisecond
	// A span is busy if the process never caught up in it, or used busyShare of a processor.
	// On many, the same work takes nearly twice the time, so one is tried again below spreadShare of what one gave.
	busyShare, spreadShare = 0.8, 1.4
	// calmTime is how long the load must average less first. It doubles after each
	// try that fails, up to maxDoublings times.
	calmTime     = 500 * time.Millisecond
	maxDoublings = 5
	longestCalm  = calmTime << maxDoublings
)

// reading is a time, and how long the process had run by then.
type reading struct{ at, used time.Duration }

// shareSince returns how many processors the process has used on average since an earlier reading.
func (r reading) shareSince(earlier reading) float64 {
	return float64(r.used-earlier.used) / float64(r.at-earlier.at)
}

// demand decides whether one processor is enough. It reads no clock.
type demand struct {
	wide bool
	// span began the time that is being judged, and busy the row of busy spans before it.
	span, busy reading
	// behind means that work has waited for the one processor ever since the span began.
	behind bool
	// withheld is the share of its one processor that the host kept from the process when it was last too few.
	withheld float64
	// held counts the long jobs that are under way.
	held int
	// needed is when long work was last announced. The other two are when the process last changed.
	needed, widened, narrowed time.Duration
	failures                  int
}

// need takes in that long work goes on.
func (d *demand) need(now time.Duration) { d.wide, d.behind, d.needed = true, false, now }

// catchUp takes in that no work waits.
func (d *demand) catchUp() { d.behind = false }

func (d *demand) sample(now reading) {
	if d.wide {
		d.judgeMany(now)
	} else {
		d.judgeOne(now)
	}
}

func (d *demand) judgeOne(now reading) {
	if now.used-d.span.used < spanTime {
		return
	}
	if !d.behind && now.shareSince(d.span) <= busyShare {
		d.busy = now
	}
	if d.busy.at-d.narrowed >= calmTime {
		d.failures = 0
	}
	d.span = now
	d.wide = now.used-d.busy.used >= busyTime
	d.behind = !d.wide
	if !d.wide {
		return
	}
	d.widened = now.at
	d.withheld = max(1-now.shareSince(d.busy), 0)
	if d.busy.at-d.narrowed < calmTime {
		d.failures = min(d.failures+1, maxDoublings)
	}
}

func (d *demand) judgeMany(now reading) {
	if d.held > 0 || now.at-d.needed < calmTime || now.at-d.span.at < calmTime<<d.failures {
		return
	}
	if now.at-d.widened >= longestCalm {
		d.withheld = 0 // the host may have changed
	}
	d.wide = now.shareSince(d.span) > spreadShare*(1-d.withheld)
	d.span, d.busy = now, now
	d.narrowed = now.at
}
