package follow

import (
	"errors"
	"fmt"
	"os"
	"sync"
)

// spoolBytes bounds how far the cluster may be behind one master.
const spoolBytes = 256 << 30

// scratch is a file that does not outlast the process, where the system allows that.
type scratch struct{ *os.File }

func newScratch() (scratch, error) {
	f, err := os.CreateTemp("", "spotkv-follow-")
	if err == nil {
		_ = os.Remove(f.Name())
	}
	return scratch{f}, err
}

func (s scratch) discard() {
	_ = s.Close()
	_ = os.Remove(s.Name())
}

// spool is a queue of bytes in a file, for one writer and one reader. It takes a master's stream as fast as
// that comes, since a master drops a replica for which it has to keep much.
type spool struct {
	file scratch
	size int64

	mu      sync.Mutex
	changed sync.Cond
	// The bytes from head to tail are unread. They wrap around at size.
	head, tail int64
	closed     bool
}

func newSpool(size int64) (*spool, error) {
	file, err := newScratch()
	s := &spool{file: file, size: size}
	s.changed.L = &s.mu
	return s, err
}

var errSpoolFull = errors.New("the cluster has fallen too far behind the source")

func (s *spool) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.head == s.tail {
		s.head, s.tail = 0, 0 // so the file grows only while the reader is behind
	}
	if s.tail-s.head+int64(len(b)) > s.size {
		return 0, errSpoolFull
	}
	for rest := b; len(rest) > 0; {
		n, err := s.file.WriteAt(s.beforeWrap(rest, s.tail), s.tail%s.size)
		if err != nil {
			return 0, fmt.Errorf("keep the source's stream: %w", err)
		}
		rest, s.tail = rest[n:], s.tail+int64(n)
	}
	s.changed.Signal()
	return len(b), nil
}

func (s *spool) beforeWrap(b []byte, at int64) []byte {
	return b[:min(int64(len(b)), s.size-at%s.size)]
}

// Read waits for bytes, or for close.
func (s *spool) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.head == s.tail && !s.closed {
		s.changed.Wait()
	}
	if s.closed {
		return 0, os.ErrClosed
	}
	n, err := s.file.ReadAt(s.beforeWrap(b[:min(int64(len(b)), s.tail-s.head)], s.head), s.head%s.size)
	s.head += int64(n)
	return n, err
}

func (s *spool) empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head == s.tail
}

func (s *spool) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.file.discard()
	s.changed.Signal()
}
