package gateway

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/redis/conn"
)

// Over TLS a client closes by an alert, and may keep its socket open. The kernel reports no such close, and the TLS library
// only once it has handed out all earlier input. So a connection whose input ends in a record that looks like an alert is
// blind until that has been read.

const (
	alertType = 21
	// sealedAlertBytes is the length of an alert in TLS 1.3, which sends it as if it were two bytes of data.
	sealedAlertBytes = 2 + 1 + 16
)

var peekBuffers = sync.Pool{New: func() any { return new([conn.BacklogBytes]byte) }}

// isSecured reports whether the crew reads the client through TLS. It needs the turn.
func (c *client) isSecured() bool { return c.meter.records != nil && c.inCrew() }

// holdsAlert reports whether the TLS library has yet to come to a last record that looks like an alert. It needs the turn.
func (c *client) holdsAlert() bool { return c.meter.holdsRecords() && c.meter.records.endsLikeAlert() }

// endsLikeAlert is holdsAlert for the input in the kernel too, of which there is so much. Behind a backlog it cannot tell.
func (c *client) endsLikeAlert(unread int) bool {
	if unread == 0 || unread >= conn.BacklogBytes {
		return c.holdsAlert()
	}
	buffer := peekBuffers.Get().(*[conn.BacklogBytes]byte)
	defer peekBuffers.Put(buffer)
	framing := *c.meter.records
	framing.pass(buffer[:peek(c.socket, buffer[:])])
	return framing.endsLikeAlert()
}

// noteAlert is for a turn in which a read through TLS has just been made. It tells the connection
// at once of a close that the read has taken out of the kernel, where a look could have found it.
func (c *client) noteAlert(in *input, passedOver time.Duration) {
	switch {
	case in.err != nil:
		c.alerted = errors.Is(in.err, io.EOF)
		c.conn.Advance()
		c.conn.HangUp()
	case in.n > 0 && c.endsLikeAlert(c.meter.left):
		c.conn.Advance()
		c.conn.BackloggedSince(cmp.Or(passedOver, in.arrival.At))
	}
}
