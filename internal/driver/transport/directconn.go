package transport

import "net"

// Direct gives any TCP connection the cheaper system calls of directIO. Its
// methods block as usual, and allow one reader and one writer at a time.
func Direct(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &directConn{tcp, newDirectIO(tcp)}
	}
	return conn
}

// LimitUnsent makes writes to a TCP connection block once the kernel holds that many bytes that it cannot send yet.
// It would otherwise take megabytes for a peer that has stopped reading, unseen by any budget or write deadline.
func LimitUnsent(conn net.Conn, bytes int) error {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return newDirectIO(tcp).limitUnsent(bytes)
	}
	return nil
}

type directConn struct {
	*net.TCPConn
	direct *directIO
}

func (c *directConn) Read(b []byte) (int, error) { return c.direct.read(b) }

func (c *directConn) Write(b []byte) (int, error) {
	n, err := c.direct.tryWrite(b)
	if n == len(b) || err != nil {
		return n, err
	}
	rest, err := c.TCPConn.Write(b[n:])
	return n + rest, err
}
