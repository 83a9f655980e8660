package transport

import (
	"net"
	"sync"
)

// socket is a TCP connection beneath TLS. Once it is told to keep what is written to it,
// writing through TLS only encrypts. A sender can then encrypt a frame and offer it to
// the kernel itself, with no hand-off and no risk of blocking.
type socket struct {
	net.Conn
	direct *directIO

	// mu is needed since TLS writes its alerts from the goroutine that reads.
	mu      sync.Mutex
	keeping bool
	kept    []byte
}

func newSocket(tcp net.Conn) *socket {
	conn := Direct(tcp).(*directConn)
	return &socket{Conn: conn, direct: conn.direct}
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.keeping {
		return s.Conn.Write(b)
	}
	s.kept = append(s.kept, b...)
	return len(b), nil
}

// keep returns what was written since the last call, and has later writes appended to next.
func (s *socket) keep(next []byte) (kept []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept, s.kept, s.keeping = s.kept, next, true
	return kept
}
