package weather

import (
	"math"
	"math/rand/v2"
	"time"
)

// These times are in seconds.
const (
	// A slice has an exponential length. One under shortestStop is left out, since no signal is that exact.
	meanSlice, shortestStop = 0.005, 0.001
	// A pause has a Pareto length, cut off at both ends, which makes its mean meanPause.
	shortestPause, longestPause, pauseShape, meanPause = 0.02, 3, 1.5, 0.0551
	// Neighbours come and go. After each mood, a host's share is drawn again as a multiple of its usual one.
	shortestMood, longestMood = 4, 12
	leastDrift, mostDrift     = 0.4, 1.6
	maxMoodShare              = 0.85
)

// Stop is a time in which a host does not run.
type Stop struct{ From, Until time.Duration }

// Stops is the endless series of one host's stops.
type Stops struct {
	host Host
	rng  *rand.Rand
	// now is the end of the last stop. share holds until moodEnds.
	now, moodEnds, share float64
}

// Stops returns the same series at each call, or nil if nothing is stolen from the host.
func (h Host) Stops() *Stops {
	if h.Stolen == 0 {
		return nil
	}
	return &Stops{host: h, rng: rand.New(rand.NewPCG(h.Seed, 0))}
}

// Next returns the next stop.
func (s *Stops) Next() Stop {
	// These are stops for each second that is stolen.
	pauses := s.host.InPauses / meanPause
	all := pauses + (1-s.host.InPauses)/meanSlice
	for {
		if s.now >= s.moodEnds {
			s.share = min(s.host.Stolen*s.between(leastDrift, mostDrift), maxMoodShare)
			s.moodEnds = s.now + s.between(shortestMood, longestMood)
		}
		from := s.now + s.rng.ExpFloat64()*(1-s.share)/(s.share*all)
		length := s.rng.ExpFloat64() * meanSlice
		if s.rng.Float64() < pauses/all {
			length = s.pause()
		}
		s.now = from + length
		if length >= shortestStop {
			return Stop{From: duration(from), Until: duration(s.now)}
		}
	}
}

func (s *Stops) pause() float64 {
	kept := 1 - math.Pow(shortestPause/longestPause, pauseShape)
	return shortestPause * math.Pow(1-s.rng.Float64()*kept, -1/pauseShape)
}

func (s *Stops) between(least, most float64) float64 { return least + s.rng.Float64()*(most-least) }

// duration cuts a time off at a century, which a tiny share can exceed.
func duration(seconds float64) time.Duration {
	const century = 100 * 365 * 24 * 3600
	return time.Duration(min(seconds, century) * float64(time.Second))
}
