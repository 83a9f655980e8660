package detsim

import "time"

// slowness is a way in which a host is slow. It outlasts a restart.
type slowness string

const (
	latePackets slowness = "packets are 40 ms late"
	lostPackets slowness = "5% of packets are lost"
	starvedCPU  slowness = "5% of a processor"
	pausingDisk slowness = "the disk pauses for 100 ms"
)

// sendDelay is what a frame from the host is late by. A lost packet is sent again once
// a later one has been acknowledged, or after TCP's least timeout.
func (w *world) sendDelay(h *host) time.Duration {
	switch {
	case h.slow == latePackets:
		return 40 * time.Millisecond
	case h.slow == lostPackets && w.chance(0.05):
		return w.between(5*time.Millisecond, 200*time.Millisecond)
	}
	return 0
}

// untilRunning returns how long the host's processes must wait for their 1 ms in 20.
func (w *world) untilRunning(h *host) time.Duration {
	return w.waitOut(h, starvedCPU, 19*time.Millisecond, 20*time.Millisecond)
}

// untilDiskRuns returns what is left of its disk's pause.
func (w *world) untilDiskRuns(h *host) time.Duration {
	return w.waitOut(h, pausingDisk, 100*time.Millisecond, 200*time.Millisecond)
}

func (w *world) waitOut(h *host, kind slowness, pause, period time.Duration) time.Duration {
	if h.slow != kind {
		return 0
	}
	// The skew gives each host a phase of its own.
	return max(pause-(w.now+h.skew+maxSkew)%period, 0)
}
