package gateway

import (
	"io"
	"net"
	"sync"
	"testing"
)

// unwritable is a listener whose connections fail every write, and call a function as they are closed.
type unwritable struct {
	net.Listener
	closing func()
}

type unwritableConn struct {
	net.Conn
	closing func()
}

func (l unwritable) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return unwritableConn{c, l.closing}, err
}

func (unwritableConn) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func (c unwritableConn) Close() error {
	c.closing()
	return c.Conn.Close()
}

// The kernel says nothing more of a socket that the gateway has closed.
func TestWritesAreGivenUpBeforeABrokenSocketIsClosed(t *testing.T) {
	cluster, arrived, release := gated()
	defer close(release)
	backend, givenUp := &givingUp{Backend: cluster}, make(chan bool, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr, _ := startOn(t, unwritable{listener, sync.OnceFunc(func() {
		backend.mu.Lock()
		defer backend.mu.Unlock()
		givenUp <- backend.givenUp
	})}, backend, Options{})
	dial(t, addr).send("ping", "set slow 1")
	if <-arrived; !<-givenUp {
		t.Error("the socket was closed first")
	}
}

// A probe would otherwise take its replies for acknowledged.
func TestASocketThatTheGatewayHasClosedCountsAsClosed(t *testing.T) {
	p := connect(t, Options{})
	if p.Close(); !trafficOf(p.Conn).Closed {
		t.Error("it passes for open")
	}
}
