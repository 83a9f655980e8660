package conn

import (
	"cmp"
	"time"
)

// AtRest reports whether the connection holds no command, so that only more input can make it start a call.
func (c *Conn) AtRest() bool {
	return c.pipe.caughtUp() && c.pipe.settled() && c.session.then == nil && !c.session.blocking
}

// BackloggedSince is Backlogged for a connection that was at rest, and whose backlog may date from an earlier time.
func (c *Conn) BackloggedSince(since time.Duration) {
	c.pipe.sight.unseenSince = min(cmp.Or(c.pipe.sight.unseenSince, since), since)
	c.pipe.goBlind()
}
