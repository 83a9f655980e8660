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
