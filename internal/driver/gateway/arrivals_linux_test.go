package gateway

import (
	"net"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// pausing is a listener whose Accept waits for a lock, before or after it takes a connection from the kernel.
type pausing struct {
	*net.TCPListener
	before, after sync.Mutex
}

func (l *pausing) Accept() (net.Conn, error) {
	pass := func(gate *sync.Mutex) {
		gate.Lock()
		defer gate.Unlock()
	}
	pass(&l.before)
	defer pass(&l.after)
	return l.TCPListener.Accept()
}

func TestAWriteThatWaitedToBeAcceptedDoesNotFollowALaterOne(t *testing.T) {
	for _, place := range []string{"in the kernel's queue", "accepted but not watched"} {
		t.Run(place, func(t *testing.T) {
			socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			listener := &pausing{TCPListener: socket}
			addr, _ := startOn(t, listener, commandtest.NewCluster(4), Options{})
			endInput := func(command string) *peer {
				p := dial(t, addr)
				p.send(command)
				if err := p.Conn.(*net.TCPConn).CloseWrite(); err != nil {
					t.Fatal(err)
				}
				return p
			}
			fresh := dial(t, addr)
			fresh.do("ping")
			gate := &listener.before
			if place == "accepted but not watched" {
				gate = &listener.after
			}
			gate.Lock()
			olds := []*peer{endInput("set k old")}
			if gate == &listener.before {
				olds = append(olds, endInput("set k older"), endInput("set k oldest"))
			}
			fresh.do("set", "k", "new")
			gate.Unlock()
			for _, old := range olds {
				old.expect("-NOTAPPLIED the connection was closed")
			}
			fresh.send("get k")
			fresh.expect("$new")
			eventually(t, "a client that only ends its input is served again", func() bool { return endInput("set k 1").read().Err() == nil })
		})
	}
}
