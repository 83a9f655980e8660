package replica

import "github.com/spotkv/spotkv/internal/core/replica/serve"

// censusReplicas is how many replicas one call of Census visits.
const censusReplicas = 2048

// Usage is the bytes that a host counts against each of its reservations.
type Usage struct {
	serve.Usage
	Remembered int
	// Spooling returns to zero once the host is idle.
	Spooling int
	// Backlog is the part of Log that the disk has not stored.
	Log, Backlog int
	// Spilled is on disk, and in no reservation.
	Spilled int
}

// Census is a host in figures. Replicas counts the running ones.
type Census struct {
	Replicas, Leaders, Standbys int
	Usage                       Usage
}

// censuses has the last count of all replicas, and the next. That goes on with the replica that has a hash, or the one after.
type censuses struct {
	last, next Census
	from       uint64
}

// Census is for monitoring. On a node of thousands of replicas a count takes several calls, and the last whole one stands meanwhile.
// Leaders is always current.
func (h *Host) Census() Census {
	c := &h.censuses
	at := h.position(c.from)
	for end := min(at+censusReplicas, len(h.ordered)); at < end; at++ {
		c.next.add(h.ordered[at])
	}
	if at < len(h.ordered) {
		c.from = h.ordered[at].hashes.First
	} else {
		*c = censuses{last: c.next}
	}
	census := c.last
	census.Leaders = h.leaders
	census.Usage.Usage = h.Serving.Usage()
	census.Usage.Spooling = h.checkpoints.spool.spilling + h.checkpoints.spool.loading
	census.Usage.Backlog = h.checkpoints.backlog()
	return census
}

func (c *Census) add(r *Replica) {
	c.Usage.Log += r.log.bytes
	c.Usage.Spilled += r.log.spilledBytes
	c.Usage.Remembered += r.serving.Remembered()
	if r.phase != running {
		return
	}
	c.Replicas++
	if m := r.state.Config.Member(r.ID()); m != nil && m.Standby {
		c.Standbys++
	}
}
