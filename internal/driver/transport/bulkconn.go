package transport

import (
	"crypto/tls"
	"net"
	"sync"
)

// bulkConn gives the kernel all the TLS records of one Write together. One by one,
// each 16 KiB costs a system call, a packet's way through the stack, and a wake-up of the peer.
type bulkConn struct {
	net.Conn
	socket    *socket
	transport *Transport
}

// openBulk keeps the peer's key until the connection is closed, for the sweep to judge.
func (t *Transport) openBulk(s *socket, stream net.Conn) bulkConn {
	if secured, ok := stream.(*tls.Conn); ok {
		t.mu.Lock()
		t.bulkKeys[s] = peerKey(secured.ConnectionState())
		t.mu.Unlock()
	}
	return bulkConn{stream, s, t}
}

func (c bulkConn) Close() error {
	err := c.Conn.Close()
	c.transport.mu.Lock()
	defer c.transport.mu.Unlock()
	delete(c.transport.bulkKeys, c.socket)
	return err
}

var bulkBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c bulkConn) Write(b []byte) (int, error) {
	records := bulkBuffers.Get().(*[]byte)
	defer bulkBuffers.Put(records)
	// Anything kept since the last Write is TLS's own, and comes first.
	earlier := c.socket.keep((*records)[:0])
	_, err := c.Conn.Write(b)
	if *records = c.socket.keep(nil); len(earlier) > 0 {
		*records = append(earlier, *records...)
	}
	if err == nil {
		_, err = c.socket.Conn.Write(*records)
	}
	if err != nil {
		return 0, err
	}
	return len(b), nil
}
