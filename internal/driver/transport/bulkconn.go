package transport

import (
	"net"
	"sync"
)

// bulkConn gives the kernel all the TLS records of one Write together. One by one,
// each 16 KiB costs a system call, a packet's way through the stack, and a wake-up of the peer.
type bulkConn struct {
	net.Conn
	socket *socket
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
