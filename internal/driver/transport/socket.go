package transport

import (
	"net"
	"sync"
	"sync/atomic"
)

// socket is a TCP connection whose writes can be made never to block: what the
// kernel does not take at once is queued for a goroutine. It lies beneath TLS,
// so that a sender encrypts and writes a frame itself, with no hand-off.
type socket struct {
	net.Conn
	direct *directIO
	queued atomic.Int64

	mu          sync.Mutex
	nonBlocking bool
	gathering   bool
	draining    bool // a goroutine is writing the backlog
	backlog     *[]byte
}

func newSocket(tcp net.Conn) *socket {
	conn := Direct(tcp).(*directConn)
	return &socket{Conn: conn, direct: conn.direct}
}

func (s *socket) stopBlocking() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nonBlocking = true
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.nonBlocking:
		return s.Conn.Write(b)
	case s.gathering:
		s.queueLocked(b)
	default:
		s.writeLocked(b)
	}
	return len(b), nil
}

// gather queues all writes until release.
func (s *socket) gather() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathering = true
}

func (s *socket) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathering = false
	if gathered := s.backlog; gathered != nil && !s.draining {
		s.backlog = nil
		s.queued.Store(0)
		s.writeLocked(*gathered)
		scratch.Put(gathered)
	}
}

func (s *socket) writeLocked(b []byte) {
	if !s.draining {
		if b = b[s.direct.tryWrite(b):]; len(b) == 0 {
			return
		}
		s.draining = true
		go s.drain()
	}
	s.queueLocked(b)
}

func (s *socket) queueLocked(b []byte) {
	if s.backlog == nil {
		s.backlog = scratch.Get().(*[]byte)
		*s.backlog = (*s.backlog)[:0]
	}
	*s.backlog = append(*s.backlog, b...)
	s.queued.Add(int64(len(b)))
}

func (s *socket) drain() {
	for {
		s.mu.Lock()
		batch := s.backlog
		s.backlog, s.draining = nil, batch != nil
		s.mu.Unlock()
		if batch == nil {
			return
		}
		if _, err := s.Conn.Write(*batch); err != nil {
			s.Close() // its reader then ends the connection
			return
		}
		s.queued.Add(-int64(len(*batch)))
		scratch.Put(batch)
	}
}
