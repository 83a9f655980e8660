package gateway

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/conn"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// noting holds every call, and runs a function at the first.
type noting struct {
	Backend
	first func()
}

func (b *noting) Submit(...router.Call) { b.first() }

// openUnserved returns both ends of a connection to a gateway whose crew does nothing, so that the test makes each look and each round.
func openUnserved(t *testing.T, backend Backend) (*client, *peer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ports := []*port{{Listener: listener}}
	t.Cleanup(ports[0].close)
	o := Options{MaxClients: 1, Log: slog.New(slog.DiscardHandler)}
	s := &server{Options: o, started: backend.Started(), ports: ports, clients: map[int64]*client{}}
	s.shared = conn.New(s, conn.Options{Backend: backend, Users: o.users().Directory, Hold: patient, WriteHold: patient, Memory: budget.ForGateway(DefaultMemory)})
	s.registerMetrics()
	s.crew.serve = func([]*client) {}
	t.Cleanup(s.crew.dismiss)
	s.hangups, err = newHangups(ports)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.closeLookout)
	p := dial(t, listener.Addr().String())
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	socket, err := poller.Take(accepted.(*net.TCPConn))
	if err != nil {
		t.Fatal(err)
	}
	c := s.admit(socket, false)
	c.start()
	t.Cleanup(func() { c.do(func() { c.drop() }) })
	return c, p
}

// sendBacklog writes just enough to be a backlog, and waits until the gateway's kernel has it.
func sendBacklog(t *testing.T, c *client, p *peer) {
	get := resp.AppendCommand(nil, "get", strings.Repeat("k", 100))
	backlog := bytes.Repeat(get, conn.BacklogBytes/len(get)+1)
	p.write(backlog)
	eventually(t, "the backlog", func() bool { return c.Unread() == len(backlog) })
}

func TestABacklogThatALookPassedOverBlindsItsConnectionBeforeAnyCall(t *testing.T) {
	backend := &noting{Backend: commandtest.NewCluster(1)}
	c, p := openUnserved(t, backend)
	blind := make(chan bool, 1)
	backend.first = sync.OnceFunc(func() { blind <- c.conn.Blind() })
	sendBacklog(t, c, p)
	c.server.look(nil)
	if c.conn.Blind() {
		t.Fatal("the look asked the kernel about a connection at rest")
	}
	eventually(t, "a call", func() bool {
		c.server.serveRound([]*client{c})
		return len(blind) > 0
	})
	if !<-blind {
		t.Fatal("a call began as if no close could have been hidden")
	}
}

func TestALookFindsTheBacklogOfAConnectionWithACommandInFlight(t *testing.T) {
	backend := &noting{Backend: commandtest.NewCluster(1)}
	c, p := openUnserved(t, backend)
	called := make(chan struct{}, 1)
	backend.first = sync.OnceFunc(func() { called <- struct{}{} })
	p.send("set k v")
	eventually(t, "a call", func() bool {
		c.server.serveRound([]*client{c})
		return len(called) > 0
	})
	sendBacklog(t, c, p)
	c.server.look(nil)
	if !c.conn.Blind() {
		t.Fatal("its write is in flight, and its close may be hidden")
	}
}
