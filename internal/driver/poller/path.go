package poller

import (
	"slices"
	"sync"
	"time"
)

const (
	// pathDrift allows for clocks whose rates differ by one part in so many.
	pathDrift = 10_000
	// A delay that never ends is a longer way or a step of a clock, and no queue. It is forgotten within a few pathMemory.
	pathMemory = 8 * time.Second
	// keptDelays is how many of the latest datagrams the median goes by.
	keptDelays = 32
)

// Path follows how long one sender's datagrams wait in the network's queues: by how much they took longer than at best.
// It is for one goroutine at a time.
type Path struct {
	// least is the shortest time that one took, plus the difference of the two clocks, as of at.
	least, at time.Duration
}

// Arrived takes in a datagram that was sent at some time by its sender's Now, and that the kernel got at
// another by this process's. So neither a tick nor a pause of this process counts as a delay.
func (p *Path) Arrived(sent, arrived time.Duration) { pace.delays.add(p.delay(sent, arrived)) }

func (p *Path) delay(sent, arrived time.Duration) time.Duration {
	took, gap := arrived-sent, max(arrived-p.at, 0)
	if p.at == 0 {
		p.least = took
	}
	forgotten := float64(took-p.least) * min(float64(gap)/float64(pathMemory), 1)
	p.least = min(p.least+gap/pathDrift+time.Duration(forgotten), took)
	p.at = arrived
	return took - p.least
}

// delays are those of the latest datagrams, from all senders.
type delays struct {
	mu     sync.Mutex
	latest [keptDelays]time.Duration
	// added counts them all, and counted is what that was at the last median.
	added, counted int
}

func (d *delays) add(delay time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.latest[d.added%keptDelays] = delay
	d.added++
}

// median is zero if nothing has come since the last call. A few late senders or pauses do not move it.
func (d *delays) median() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.added == d.counted {
		return 0
	}
	d.counted = d.added
	sorted := d.latest
	slices.Sort(sorted[:])
	return sorted[keptDelays/2]
}
