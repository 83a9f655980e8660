package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
)

// The crew serves a polled client over TLS too. Only its handshake has a goroutine. From then on nothing beneath TLS waits:
// a read that finds no whole record fails with errNoInput, and a write is only kept, for whoever has the output to send.

// maxUnsentRecords bounds the bytes that TLS may write by itself between two replies, as it does when a client changes its keys.
const maxUnsentRecords = 4 << 10

var (
	// errNoInput is an error after which TLS may be read again.
	errNoInput = os.ErrDeadlineExceeded

	errUnsentRecords = errors.New("the client has changed its keys too often without a command")
)

// sealedBuffers lends the buffers that replies are encrypted into, so that an idle connection holds none.
var sealedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// shakeHands hands a client to the crew once its handshake is over.
func (c *client) shakeHands(secure *tls.Conn) {
	c.meter.beginRead()
	err := secure.Handshake()
	if err != nil {
		c.endInput(err)
		return
	}
	c.do(func() {
		if !c.done {
			c.meter.keeping = true
			c.joinCrew()
		}
	})
}

// seal returns the bytes for the socket that stand for some output. It needs the turn.
// The buffer is nil without TLS, and is otherwise for release.
func (c *client) seal(out []byte) (sealed []byte, buffer *[]byte, err error) {
	m := &c.meter
	if c.server.TLS == nil {
		return out, nil, nil
	}
	if !m.keeping {
		return nil, nil, net.ErrClosed
	}
	buffer = sealedBuffers.Get().(*[]byte)
	m.kept = append((*buffer)[:0], m.kept...)
	_, err = c.stream.Write(out)
	*buffer, m.kept = m.kept, nil
	return *buffer, buffer, err
}

func release(buffer *[]byte) {
	if buffer != nil {
		sealedBuffers.Put(buffer)
	}
}
