package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func (p *peer) endInput() {
	p.t.Helper()
	if err := p.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		p.t.Fatal(err)
	}
}

func startPausing(t *testing.T, o Options) (addr string, listener *pausing) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	listener = &pausing{TCPListener: socket}
	addr, _ = startOn(t, listener, commandtest.NewCluster(4), o)
	return addr, listener
}

// No other connection is heard in these: the client has gone on through another gateway.
func TestAGatewayThatStoodStillStartsNoClosedWrite(t *testing.T) {
	t.Run("in its socket", func(t *testing.T) {
		addr, listener := startPausing(t, Options{WriteHold: time.Hour})
		listener.before.Lock()
		old := dial(t, addr)
		old.send("set k old")
		old.endInput()
		time.Sleep(2 * freshFor)
		listener.before.Unlock()
		old.expect("-NOTAPPLIED the connection was closed")
	})
	t.Run("behind another", func(t *testing.T) {
		backend, arrived, release := gated()
		addr, _ := start(t, backend, Options{})
		old := dial(t, addr)
		old.send("set {k}slow 1", "hello 3", "set {k}a old", "dbsize") // which keeps its reader from the close
		<-arrived
		old.endInput()
		time.Sleep(2 * freshFor)
		close(release)
		old.read()
		old.raw()
		old.expect("-NOTAPPLIED the connection was closed")
	})
}

func TestAWritesHoldCountsFromItsArrival(t *testing.T) {
	const hold = 100 * time.Millisecond
	addr, listener := startPausing(t, Options{WriteHold: hold})
	dial(t, addr).do("ping")
	time.Sleep(hold) // the kernel's ages are coarse, and input from before the start has no hold
	listener.before.Lock()
	p := dial(t, addr)
	p.send("set k old", "get k")
	time.Sleep(2 * hold)
	listener.before.Unlock()
	p.expect("-NOTAPPLIED the write waited", "nil")
	eventually(t, "a retry that is served", func() bool { return p.do("set", "k", "new").Err() == nil })
}

func TestACloseBehindALargeWriteCounts(t *testing.T) {
	addr, listener := startPausing(t, Options{})
	listener.before.Lock()
	old := dial(t, addr)
	old.send("set k " + strings.Repeat("o", 40<<10))
	old.endInput()
	listener.before.Unlock()
	old.expect("-NOTAPPLIED the connection was closed")
}
