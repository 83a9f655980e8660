package provider

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/precise"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

// weatherPoll is how late the weather may see that it has been ended.
const weatherPoll = 50 * time.Millisecond

// Forecast is the weather of some machines, by their ids. One that is not running is passed over until it is.
type Forecast struct {
	Start time.Time
	Hosts map[string]weather.Host
}

// sky plays at most one Forecast at a time.
type sky struct {
	mu      sync.Mutex
	cancel  context.CancelFunc
	playing sync.WaitGroup
	hosts   []*stoppedHost
}

// stoppedHost is a machine whose process is stopped and continued by a timetable.
type stoppedHost struct {
	id    string
	stops *weather.Stops
	// stop is the present one if stopping is true, and otherwise the next.
	stop     weather.Stop
	stopping bool
	// ran and stolen add up how long its process really ran, and really was stopped, up to counted.
	ran, stolen time.Duration
	counted     time.Time
}

func (h *stoppedHost) due() time.Duration {
	if h.stopping {
		return h.stop.Until
	}
	return h.stop.From
}

func (s *sky) begin(f *fleet, forecast Forecast) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancel != nil {
		return errors.New("the last weather has not been ended")
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel, s.hosts = cancel, nil
	for id, host := range forecast.Hosts {
		if stops := host.Stops(); stops != nil {
			s.hosts = append(s.hosts, &stoppedHost{id: id, stops: stops, stop: stops.Next(), counted: forecast.Start})
		}
		s.playing.Go(func() { f.sendLate(ctx, id, forecast.Start, host.Late) })
	}
	if len(s.hosts) > 0 {
		s.playing.Go(func() { f.steal(ctx, forecast.Start, s.hosts) })
	}
	return nil
}

// end returns, for each machine that ran, the share of its time for which it really was stopped.
func (s *sky) end() (shares []float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancel == nil {
		return nil
	}
	s.cancel()
	s.playing.Wait()
	s.cancel = nil
	for _, h := range s.hosts {
		if h.ran > 0 {
			shares = append(shares, float64(h.stolen)/float64(h.ran+h.stolen))
		}
	}
	slices.Sort(shares)
	return shares
}

// steal stops and continues the hosts' processes until ctx ends. It does so from one thread that runs before
// all others where that is allowed, because on busy processors a late wake-up would make a stop longer.
func (f *fleet) steal(ctx context.Context, start time.Time, hosts []*stoppedHost) {
	runFirst()
	for ctx.Err() == nil {
		next := slices.MinFunc(hosts, func(a, b *stoppedHost) int { return cmp.Compare(a.due(), b.due()) })
		due := start.Add(next.due())
		if time.Until(due) > weatherPoll {
			precise.SleepUntil(time.Now().Add(weatherPoll))
			continue
		}
		precise.SleepUntil(due)
		f.turn(next)
	}
	for _, h := range hosts {
		if h.stopping {
			f.turn(h)
		}
	}
}

// turn begins or ends a host's stop.
func (f *fleet) turn(h *stoppedHost) {
	now := time.Now()
	elapsed := now.Sub(h.counted)
	h.counted = now
	h.stopping = !h.stopping
	if !h.stopping {
		h.stop = h.stops.Next()
	}
	m := f.running(h.id)
	switch {
	case m == nil:
	case h.stopping:
		h.ran += elapsed
		m.signalUnlessPaused(syscall.SIGSTOP)
	default:
		h.stolen += elapsed
		m.signalUnlessPaused(syscall.SIGCONT)
	}
}

// running returns a machine if it has a process.
func (f *fleet) running(id string) *machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.byIDLocked(id)
	if m == nil || m.view.Load().PID == 0 {
		return nil
	}
	return m
}

// signalUnlessPaused never waits for a machine that is being changed, since that would hold up every other host.
// Such a machine misses a stop, and is continued once the change is over.
func (m *machine) signalUnlessPaused(signal syscall.Signal) {
	sendAndUnlock := func() {
		defer m.mu.Unlock()
		if !m.paused {
			_ = m.signal(signal) // it may have just ended
		}
	}
	if m.mu.TryLock() {
		sendAndUnlock()
	} else if signal == syscall.SIGCONT {
		go func() {
			m.mu.Lock()
			sendAndUnlock()
		}()
	}
}

// sendLate delays a machine's packets in each of its spells, until ctx ends.
func (f *fleet) sendLate(ctx context.Context, id string, start time.Time, spells []weather.Spell) {
	reach := func(at time.Duration) bool {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(time.Until(start.Add(at))):
			return true
		}
	}
	for _, spell := range spells {
		if !reach(spell.From) {
			return
		}
		f.setLateness(id, spell.Delay)
		reach(spell.Until)
		f.setLateness(id, 0)
	}
}

func (f *fleet) setLateness(id string, delay time.Duration) {
	machines, err := f.find([]string{id})
	if err == nil {
		err = each(machines, func(m *machine) error {
			m.lateness = delay
			return m.impair(*cmp.Or(m.slowness, &Slowness{}))
		})
	}
	if !errors.Is(err, network.ErrNoNamespaces) { // the report says that such a run was unshaped
		f.complain(err)
	}
}
