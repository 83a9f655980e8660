package gateway

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// port is one of a gateway's listening sockets.
type port struct {
	net.Listener
	// clustered means that its clients are in cluster mode.
	clustered bool
	// file is a copy of the socket, or nil. A net.Listener cannot wait for a connection without accepting it.
	file     *os.File
	arrivals arrivals
	// queued is whether the look under way has found connections waiting to be accepted.
	queued bool
}

// close ends awaitArrival and Accept.
func (p *port) close() {
	p.Close()
	p.file.Close()
}

// acceptAll serves each of a port's connections, until it is closed.
func (s *server) acceptAll(p *port, running *sync.WaitGroup) {
	for {
		switch c, err := s.accept(p); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // out of descriptors, most likely
			s.Log.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptPause)
		case c != nil:
			running.Go(c.serve)
		}
	}
}
