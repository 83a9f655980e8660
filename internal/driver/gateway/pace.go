package gateway

import "time"

// To open a connection costs as much as several commands, which is wasted if its client then times out. So while many
// clients do, and the cluster has all the work that it can take, new ones stay at the door. Those inside are then few enough to be served promptly.

const (
	// A storm is stormClients that give up within stormMemory, and lasts for as long again.
	stormClients = 16
	stormMemory  = time.Second
	// The cluster has enough work for crowdedMemory after a call has had to wait for a window.
	crowdedMemory = 50 * time.Millisecond

	// A door opens so many connections at a time: in the calm, in a storm, and in each heldPause of a storm while the cluster has enough work.
	calmOpenings, stormOpenings, heldOpenings = 256, 16, 2
	heldPause                                 = 10 * time.Millisecond
)

// pace decides how many connections a door opens. It reads no clock.
type pace struct {
	// abandoned is the count of clients that have given up, as of counted. Waits is that of calls which have waited for a window.
	abandoned int64
	counted   time.Duration
	waits     uint64

	stormUntil, crowdedUntil, heldUntil time.Duration
}

// openings takes in the present counts, and returns how many to open now.
func (p *pace) openings(now time.Duration, abandoned int64, waits uint64) int {
	switch {
	case now-p.counted > stormMemory:
		p.abandoned, p.counted = abandoned, now
	case abandoned-p.abandoned >= stormClients:
		p.abandoned, p.counted = abandoned, now
		p.stormUntil = now + stormMemory
	}
	if waits != p.waits {
		p.waits, p.crowdedUntil = waits, now+crowdedMemory
	}
	switch {
	case now >= p.stormUntil:
		return calmOpenings
	case now >= p.crowdedUntil:
		return stormOpenings
	case now < p.heldUntil:
		return 0
	}
	p.heldUntil = now + heldPause
	return heldOpenings
}
