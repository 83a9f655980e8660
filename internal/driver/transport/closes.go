package transport

import (
	"errors"
	"syscall"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// cause is why a connection for frames ended.
type cause uint32

const (
	stillOpen cause = iota
	closedByPeer
	stuck
	malformed
	noRoom
	idle
	revoked
	forbidden
	causes
)

var causeNames = [causes]string{closedByPeer: "peer", stuck: "stuck", malformed: "malformed", noRoom: "no_room", idle: "idle", revoked: "revoked", forbidden: "forbidden"}

// Closes returns how many connections have ended, by cause.
func (t *Transport) Closes() map[string]uint64 {
	counts := map[string]uint64{}
	for why := closedByPeer; why < causes; why++ {
		counts[causeNames[why]] = t.closes[why].Load()
	}
	return counts
}

func causeOf(err error) cause {
	switch {
	case errors.Is(err, syscall.ETIMEDOUT), errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH):
		return stuck // when it gives up, the kernel reports the last routing error if it saw one
	case errors.Is(err, codec.ErrMalformed):
		return malformed
	case errors.Is(err, wire.ErrNoRoom):
		return noRoom
	case errors.Is(err, ErrForbidden):
		return forbidden
	}
	return closedByPeer
}

// close ends a connection that is being served, and keeps the first cause that is given. But the kernel
// reports a timeout only once, to the reader or the writer, and to the other it looks like the peer's close.
func (c *conn) close(why cause) {
	if !c.closed.CompareAndSwap(uint32(stillOpen), uint32(why)) {
		c.closed.CompareAndSwap(uint32(closedByPeer), uint32(why))
	}
	c.socket.Close()
}
