package replica

import "github.com/spotkv/spotkv/internal/core/replica/serve"

// Usage is the bytes that a host counts against each of its reservations.
type Usage struct {
	serve.Usage
	// Spooling returns to zero once the host is idle.
	Spooling int
	// Backlog is the part of Log that the disk has not stored.
	Log, Backlog int
	// Spilled is on disk, and in no reservation.
	Spilled int
}

// Usage visits every replica, so it is not for every step.
func (h *Host) Usage() Usage {
	c := &h.checkpoints
	u := Usage{Usage: h.Serving.Usage(), Spooling: c.spool.spilling + c.spool.loading, Backlog: c.backlog()}
	for _, r := range h.ordered {
		u.Log, u.Spilled = u.Log+r.log.bytes, u.Spilled+r.log.spilledBytes
	}
	return u
}
