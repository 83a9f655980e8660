package gateway

import (
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/driver/poller"
)

// Clients that time out close their connections and dial again. A gateway that served new connections in turn would then
// get to each just as its client gives up, and would never catch up. So a connection is first only taken from the kernel,
// which costs little. One whose client has left is closed unread. Of the others the newest are opened first, a few at a
// time (pace.go), and between those the clients that are there already have their turns. See journal/retry-storms.md.

const (
	// A door holds as many connections as the gateway has room for, and spareNewcomers more. Any others wait in the kernel.
	spareNewcomers = 256
	// Unless more than fewNewcomers wait, even an abandoned one gets its replies.
	fewNewcomers = 16

	acceptPause = 50 * time.Millisecond
)

// newcomer is a connection that has been accepted, and has had nothing else.
type newcomer interface {
	// abandoned reports whether its client has closed it, and sent nothing for so long that it has not merely ended its input.
	abandoned() bool
	open() (net.Conn, error)
	close()
}

// door lets in one port's connections.
type door struct {
	server *server
	port   *port
	// waiting are oldest first.
	waiting deque.Deque[newcomer]
	pace    pace
	closed  bool
}

// acceptAll serves each of a port's connections, until it is closed.
func (s *server) acceptAll(p *port) {
	d := &door{server: s, port: p}
	for !d.closed {
		p.awaitArrival()
		p.arrivals.begin()
		failed := !d.acceptOne()
		for d.acceptQueued(); d.waiting.Len() > 0; d.acceptQueued() {
			d.openSome()
		}
		p.arrivals.end()
		if failed && !d.closed {
			time.Sleep(acceptPause)
		}
	}
}

// acceptOne reports false on a failure that another try would meet too.
func (d *door) acceptOne() bool {
	n, err := d.port.accept()
	switch {
	case errors.Is(err, net.ErrClosed):
		d.closed = true
	case err != nil && d.waiting.Len() == 0: // out of descriptors, most likely
		d.server.Log.Warn("cannot accept a client", "error", err)
	case n != nil:
		d.waiting.PushBack(n)
	}
	return err == nil
}

func (d *door) acceptQueued() {
	most := max(d.server.room(), 0) + spareNewcomers
	for d.waiting.Len() > 0 && d.waiting.Len() < most && d.port.hasArrival() {
		if !d.acceptOne() {
			return
		}
	}
}

// drops closes a connection if it is abandoned.
func (d *door) drops(n newcomer, crowd int) bool {
	if crowd <= fewNewcomers || !n.abandoned() {
		return false
	}
	n.close()
	d.server.abandoned.Add(1)
	return true
}

// openSome closes the oldest until one is still wanted. It opens that, so that a patient client gets in too, and then the newest.
func (d *door) openSome() {
	s, crowd := d.server, d.waiting.Len()
	for d.waiting.Len() > 0 && d.drops(d.waiting.Front(), crowd) {
		d.waiting.PopFront()
	}
	openings := d.pace.openings(s.Mono(), s.abandoned.Load(), s.Waits())
	if openings == 0 {
		time.Sleep(heldPause / 2)
		return
	}
	for next := d.waiting.PopFront; openings > 0 && d.waiting.Len() > 0; next = d.waiting.PopBack {
		n := next()
		if !d.drops(n, crowd) {
			d.open(n)
			openings--
		}
	}
	if d.waiting.Len() > 0 {
		runtime.Gosched()
		s.crew.await()
	}
}

func (d *door) open(n newcomer) {
	s := d.server
	socket, err := n.open()
	if err != nil {
		s.Log.Warn("cannot accept a client", "error", err)
		return
	}
	c := s.admit(socket, d.port.clustered)
	if d.waiting.Len() == 0 {
		d.port.arrivals.end() // before this client is heard, which would pass for overtaking the next
	}
	overtakenAt := d.port.arrivals.watched()
	if overtakenAt != 0 {
		s.lastHeard.Store(0) // so its own close counts: see noteHeard
	}
	if c == nil {
		return
	}
	if overtakenAt != 0 {
		c.do(func() { c.conn.Unwatched(overtakenAt) })
	}
	c.start()
}

// goNewcomer is one that Go has accepted.
type goNewcomer struct{ net.Conn }

func acceptFrom(listener net.Listener) (newcomer, error) {
	socket, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return goNewcomer{socket}, nil
}

func (n goNewcomer) abandoned() bool { return abandoned(n.Conn) }

func (n goNewcomer) close() { n.Close() }

// open moves it to the process's poller.
func (n goNewcomer) open() (net.Conn, error) {
	if tcp, ok := n.Conn.(*net.TCPConn); ok {
		return poller.Take(tcp)
	}
	return n.Conn, nil
}
