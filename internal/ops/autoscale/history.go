package autoscale

import (
	"slices"
	"time"
)

// spells remembers since when each of some things has been seen without a break.
type spells map[string]time.Time

// observe returns the spells that go on, and those that begin now.
func (s spells) observe(now time.Time, seen []string) spells {
	next := spells{}
	for _, name := range seen {
		since, goesOn := s[name]
		if !goesOn {
			since = now
		}
		next[name] = since
	}
	return next
}

func (s spells) lasted(name string, now time.Time, length time.Duration) bool {
	since, goesOn := s[name]
	return goesOn && now.Sub(since) >= length
}

// peak finds the highest of a figure within a sliding window.
type peak struct {
	began time.Time
	// readings fall in value, so the first is the highest.
	readings []reading
}

type reading struct {
	at    time.Time
	value int
}

// observe returns the peak, and false until the figure has been watched for a whole window with no longer gap than some.
func (p *peak) observe(now time.Time, value int, window, gap time.Duration) (highest int, known bool) {
	if len(p.readings) == 0 || now.Sub(p.readings[len(p.readings)-1].at) > gap {
		p.began = now
	}
	p.readings = slices.DeleteFunc(p.readings, func(r reading) bool { return r.value <= value || now.Sub(r.at) > window })
	p.readings = append(p.readings, reading{now, value})
	return p.readings[0].value, now.Sub(p.began) >= window
}
