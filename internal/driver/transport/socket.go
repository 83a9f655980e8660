package transport

import (
	"net"
	"sync"
	"syscall"

	"github.com/spotkv/spotkv/internal/driver/poller"
)

const aheadBytes = 64 << 10

var aheadBuffers = sync.Pool{New: func() any { return new([aheadBytes]byte) }}

// socket is a TCP connection beneath TLS. Once it is told to keep what is written to it,
// writing through TLS only encrypts. A sender can then encrypt a frame and offer it to
// the kernel itself, with no hand-off and no risk of blocking.
type socket struct {
	net.Conn
	direct *directIO
	// polled is the Conn of a socket that carries frames, or else nil.
	polled *poller.Conn

	// These belong to the reader. Unread is what is left of ahead, which is nil without any.
	ahead  *[aheadBytes]byte
	unread []byte

	// mu is needed since TLS writes its alerts from the goroutine that reads.
	mu      sync.Mutex
	keeping bool
	kept    []byte
}

func newSocket(tcp net.Conn) *socket {
	return &socket{Conn: tcp, direct: newDirectIO(tcp.(*net.TCPConn))}
}

// carryFrames moves the socket to the process's poller. Copies stay in Go's, where no tick holds them up.
func (s *socket) carryFrames() (err error) {
	if s.polled, err = poller.Take(s.Conn.(*net.TCPConn)); err == nil {
		s.Conn, s.direct = s.polled, newDirectIO(s.polled)
	}
	return err
}

// LimitUnsent makes writes to a TCP connection block once the kernel holds that many bytes that it cannot send yet.
// It would otherwise take megabytes for a peer that has stopped reading, unseen by any budget or write deadline.
func LimitUnsent(conn net.Conn, bytes int) error {
	if tcp, ok := conn.(syscall.Conn); ok {
		return newDirectIO(tcp).limitUnsent(bytes)
	}
	return nil
}

// Read borrows a large buffer only while bytes are streaming in, and never waits with one.
func (s *socket) Read(b []byte) (n int, err error) {
	if s.ahead != nil {
		n = copy(b, s.unread)
		s.unread = s.unread[n:]
	} else if n, err = s.Conn.Read(b); n == len(b) && s.polled != nil {
		s.ahead = aheadBuffers.Get().(*[aheadBytes]byte)
		more, _ := s.polled.TryRead(s.ahead[:]) // the next read finds the end
		s.unread = s.ahead[:more]
	}
	if s.ahead != nil && len(s.unread) == 0 {
		aheadBuffers.Put(s.ahead)
		s.ahead, s.unread = nil, nil
	}
	return n, err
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
