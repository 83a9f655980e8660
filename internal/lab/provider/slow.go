package provider

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/precise"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

const (
	// starvePeriod is the time in which a machine with a share of a CPU runs once.
	starvePeriod = 20 * time.Millisecond
	maxSlowness  = 10 * time.Second
	// Stalls are drawn anew for each span of so many times their mean.
	stallsInSpan = 256
)

// Slowness is the ways in which a machine is slow. The zero value is none.
type Slowness struct {
	// Delay and Loss, a share, meet the packets that it sends.
	Delay time.Duration `json:"delay_ns,omitempty"`
	Loss  float64       `json:"loss,omitempty"`
	// CPU is the share of the time that its process runs.
	CPU float64 `json:"cpu,omitempty"`
	// Stall makes the stops random, of this mean length, and the same for all on its box, as a starved host does. CPU is then a half by default.
	Stall time.Duration `json:"stall_ns,omitempty"`
	Disk  DiskSlowness  `json:"disk,omitzero"`
}

// DiskSlowness meets every read and sync that a node asks of the kernel.
type DiskSlowness struct {
	// Delay is added to each.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// IOPS is how many the disk does in a second, one after another.
	IOPS int `json:"iops,omitempty"`
	// The disk does nothing for Pause at the start of Every period, by default half of the time.
	Pause time.Duration `json:"pause_ns,omitempty"`
	Every time.Duration `json:"every_ns,omitempty"`
}

// Validate says what is wrong with a slowness.
func (s Slowness) Validate() error {
	switch d := s.Disk; {
	case !(s.Loss >= 0 && s.Loss <= 1) || !(s.CPU >= 0 && s.CPU <= 1):
		return errors.New("loss and cpu are shares, from 0 to 1")
	case min(s.Delay, s.Stall, d.Delay, d.Pause) < 0 || max(s.Delay, s.Stall, d.Delay, d.Pause) > maxSlowness:
		return fmt.Errorf("a delay, a stall or a pause must be from 0s to %s", maxSlowness)
	case d.IOPS < 0:
		return errors.New("a disk's operations a second cannot be negative")
	case d.Every != 0 && (d.Pause == 0 || d.Every <= d.Pause):
		return errors.New("every needs a disk pause that is shorter")
	}
	return nil
}

func (s Slowness) String() string {
	var ways []string
	add := func(is bool, format string, args ...any) {
		if is {
			ways = append(ways, fmt.Sprintf(format, args...))
		}
	}
	add(s.Delay > 0, "packets %s late", s.Delay)
	add(s.Loss > 0, "%.3g%% of packets lost", 100*s.Loss)
	add(s.CPU > 0, "%.3g%% of the CPU", 100*s.CPU)
	add(s.Stall > 0, "stalls of about %s", s.Stall)
	add(s.Disk.Delay > 0, "a disk that takes %s", s.Disk.Delay)
	add(s.Disk.IOPS > 0, "a disk that does %d operations a second", s.Disk.IOPS)
	add(s.Disk.Pause > 0, "a disk that pauses for %s every %s", s.Disk.Pause, s.Disk.period())
	return strings.Join(ways, ", ")
}

func (d DiskSlowness) period() time.Duration { return cmp.Or(d.Every, 2*d.Pause) }

// slowDisk decides when a disk's operations end. It is safe for concurrent use.
type slowDisk struct {
	mu sync.Mutex
	DiskSlowness
	// since is when the slowness began, and free when the last operation leaves the queue.
	since, free time.Time
}

func (d *slowDisk) set(s DiskSlowness, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.DiskSlowness, d.since, d.free = s, now, now
}

// holds reports whether an operation that began now would wait.
func (d *slowDisk) holds(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Delay > 0 || d.IOPS > 0 || d.unpausedLocked(now).After(now)
}

// admit returns when an operation that begins now may go on to the real disk.
func (d *slowDisk) admit(now time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.IOPS > 0 {
		d.free = d.free.Add(max(now.Sub(d.free), 0) + time.Second/time.Duration(d.IOPS))
		now = d.free
	}
	return d.unpausedLocked(now).Add(d.Delay)
}

func (d *slowDisk) unpausedLocked(t time.Time) time.Time {
	if d.Pause == 0 {
		return t
	}
	return t.Add(max(d.Pause-t.Sub(d.since)%d.period(), 0))
}

func (m *machine) hasSlowDisk() bool { return slices.Contains(m.fleet.opts.SlowDisks, m.spec.ID) }

// slow replaces a machine's slowness, which outlasts its processes.
func (m *machine) slow(s Slowness) error {
	if err := s.Validate(); err != nil {
		return err
	}
	if s.Disk != (DiskSlowness{}) && !m.hasSlowDisk() {
		return fmt.Errorf("its disk can be slowed only if `spotkv sim up` is given --slow-disk %s", m.spec.ID)
	}
	if err := m.impair(s); err != nil {
		return err
	}
	m.disk.set(s.Disk, time.Now())
	m.slowness = nil
	if s != (Slowness{}) {
		m.slowness = &s
	}
	if (s.CPU > 0 || s.Stall > 0) && s.CPU < 1 {
		go m.starve(&s)
	}
	return nil
}

// impair gives the machine's packets the delay and loss of a slowness, on top of the weather's delay.
func (m *machine) impair(s Slowness) error {
	return m.fleet.net.Impair(m.host, network.Impairment{Delay: s.Delay + m.lateness, Loss: s.Loss})
}

// starve stops and continues the machine's process for as long as s is its slowness.
func (m *machine) starve(s *Slowness) {
	send := func(signal syscall.Signal) (current bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if !m.paused {
			_ = m.signal(signal) // it may be down for now
		}
		return m.slowness == s && !m.gone && !m.fleet.stopping.Load()
	}
	for {
		wakes, stops := s.cycleAt(time.Now(), m.fleet.opts.Boxes.Index)
		if time.Now().Before(wakes) {
			send(syscall.SIGSTOP)
			precise.SleepUntil(wakes)
		}
		if !send(syscall.SIGCONT) {
			return
		}
		if s.Stall == 0 { // a late start must not use up so short a turn
			stops = time.Now().Add(stops.Sub(wakes))
		}
		precise.SleepUntil(stops)
	}
}

// cycleAt returns when the stop ends that a time is in or follows, and when the next begins.
// Stalls depend only on the time and the box, so that its machines stop together.
func (s *Slowness) cycleAt(now time.Time, box int) (wakes, stops time.Time) {
	if s.Stall == 0 {
		return now.Add(time.Duration((1 - s.CPU) * float64(starvePeriod))), now.Add(starvePeriod)
	}
	share, span := cmp.Or(s.CPU, 0.5), stallsInSpan*s.Stall
	stops = now.Truncate(span)
	end, draws := stops.Add(span), rand.New(rand.NewPCG(uint64(stops.UnixNano()), uint64(box)))
	after := func(t time.Time, mean float64) time.Time {
		return t.Add(time.Duration(min(draws.ExpFloat64()*mean*float64(s.Stall), float64(end.Sub(t)))))
	}
	for !stops.After(now) {
		wakes = after(stops, 1)
		stops = after(wakes, share/(1-share))
	}
	return wakes, stops
}
