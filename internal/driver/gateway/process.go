package gateway

import (
	"errors"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// maxSurveys is how many commands may be asking all shards at once. Each has many goroutines.
const maxSurveys = 16

// Mono implements conn.Process.
func (s *server) Mono() time.Duration { return time.Since(s.started) }

// Now implements conn.Process.
func (s *server) Now() cluster.Now {
	return cluster.Now{Mono: s.Mono(), Wall: cluster.Millis(time.Now().UnixMilli())}
}

// After implements conn.Process.
func (s *server) After(d time.Duration, f func()) { time.AfterFunc(d, f) }

// Shortage implements conn.Process. It wakes dropHoarders.
func (s *server) Shortage() {
	select {
	case s.shortage <- struct{}{}:
	default:
	}
}

// Conns implements conn.Process.
func (s *server) Conns() (conns []*conn.Conn) {
	for _, c := range s.allClients() {
		conns = append(conns, c.conn)
	}
	return conns
}

// Survey implements conn.Process. A command waits for its turn as long as a read is held.
func (s *server) Survey(run func()) bool {
	select {
	case s.surveys <- struct{}{}:
	case <-time.After(s.shared.Hold):
		return false
	}
	defer func() { <-s.surveys }()
	run()
	return true
}

// Hotspots implements conn.Process.
func (s *server) Hotspots() (string, error) {
	if s.Options.Hotspots == nil {
		return "", errors.New("this gateway has no way to ask")
	}
	return s.Options.Hotspots()
}
