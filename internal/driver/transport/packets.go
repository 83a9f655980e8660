package transport

import "github.com/spotkv/spotkv/internal/base/wire"

const (
	// countsAfterUse is how many calls of Packets look at a connection after a frame has left on
	// it. The kernel may take 200 ms to find that the frame was lost.
	countsAfterUse = 4
	// mostCounted bounds the system calls of one. Connections that it passes over keep their counts for a later one.
	mostCounted = 32
)

// tally is what the kernel has counted on a connection, and may wrap.
type tally struct {
	sent uint32
	// resent leaves out packets that proved to have arrived after all, so it may fall.
	resent uint32
	// early counts the packets that came while an earlier one was missing.
	early uint32
}

// Packets returns what the connections in use have sent and lost since it was last called.
// It is for one goroutine.
func (t *Transport) Packets() (links []wire.Packets) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for c := range t.conns {
		if c.countsLeft.Load() <= 0 {
			continue
		}
		c.countsLeft.Add(-1)
		if now, ok := c.socket.direct.tally(); ok {
			resent := max(int32(now.resent-c.tally.resent), 0)
			// Any number of early packets may be behind one that was lost on its way here.
			lost := int64(resent) + int64(min(now.early-c.tally.early, 1))
			links = append(links, wire.Packets{Peer: c.peer.ID, Sent: int64(now.sent - c.tally.sent), Lost: lost})
			c.tally = tally{now.sent, c.tally.resent + uint32(resent), now.early}
		}
		if len(links) == mostCounted {
			break
		}
	}
	return links
}
