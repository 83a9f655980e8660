package poller

import (
	"slices"
	"sync"
	"time"
)

const (
	// pathDrift allows for clocks whose rates differ by one part in so many.
	pathDrift = 10_000
	// A delay that every datagram of a span shares is a longer way, or a clock that was stepped or slewed, and no queue.
	// A span has spanDatagrams and lasts for spanTime, at least.
	spanDatagrams, spanTime = 12, 250 * time.Millisecond
	// keptDelays is how many of the latest datagrams the median goes by.
	keptDelays = 32
)

// Path follows how long one sender's datagrams wait in the network's queues: by how much they took longer than at best.
// It is for one goroutine at a time.
type Path struct {
	// least is the shortest time that one took, plus the difference of the two clocks, as of at.
	least, at time.Duration
	// The present span began at since, has had count datagrams, and their least delay was shared.
	since, shared time.Duration
	count         int
}

// Arrived takes in a datagram that was sent at some time by its sender's Now, and that the kernel got at
// another by this process's. So neither a tick nor a pause of this process counts as a delay.
func (p *Path) Arrived(sent, arrived time.Duration) { pace.delays.add(p.delay(sent, arrived)) }

func (p *Path) delay(sent, arrived time.Duration) time.Duration {
	took := arrived - sent
	if p.at == 0 {
		p.least = took
	}
	p.least = min(p.least+max(arrived-p.at, 0)/pathDrift, took)
	p.at = arrived
	delay := took - p.least
	if p.count == 0 || delay < p.shared {
		p.shared = delay
	}
	p.count++
	if p.count >= spanDatagrams && arrived-p.since >= spanTime {
		p.least += p.shared
		p.since, p.count = arrived, 0
	}
	return delay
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
