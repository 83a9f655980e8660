package gateway

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/internal/core/router"
)

// givingUp notes whether a slow write had been given up when a call on "later" came.
type givingUp struct {
	Backend
	mu             sync.Mutex
	slow           *router.Ticket
	givenUp, first bool
}

func (b *givingUp) Submit(calls ...router.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, call := range calls {
		if mentions(call, "slow") {
			b.slow = call.Ticket
		} else if mentions(call, "later") {
			b.first = b.givenUp
		}
	}
	b.Backend.Submit(calls...)
}

func (b *givingUp) GiveUp(t *router.Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.givenUp = b.givenUp || t == b.slow
}

func TestAClosedConnectionsWritesAreGivenUpBeforeItsReaderKnows(t *testing.T) {
	// In each case the reader waits for the slow write, and so does not see the end of its input.
	for name, commands := range map[string][]string{
		"in a lane":             {"set {k}slow 1", "dbsize"},
		"outside the lanes":     {"multi", "select 1", "set {k}slow 1", "exec"},
		"a window that is full": slices.Concat([]string{"set {k}slow 1"}, slices.Repeat([]string{"ping"}, window)),
	} {
		t.Run(name, func(t *testing.T) {
			cluster, arrived, release := gated()
			backend := &givingUp{Backend: cluster}
			addr, _ := start(t, backend, Options{})
			old, fresh := dial(t, addr), dial(t, addr)
			old.send(slices.Concat(commands, []string{"set {k}unsent 1", "get {k}unsent"})...)
			<-arrived
			if err := old.Conn.(*net.TCPConn).CloseWrite(); err != nil {
				t.Fatal(err)
			}
			fresh.send("set {k}later 1")
			fresh.expect("+OK")
			close(release)
			if !backend.first {
				t.Error("a later command came before the write was given up")
			}
			for range commands {
				old.read()
			}
			old.expect("-NOTAPPLIED the connection was closed", "nil")
		})
	}
}

func TestAClientThatOnlyEndsItsInputIsServed(t *testing.T) {
	addr := target(t)
	for i := range 50 {
		p := dial(t, addr)
		p.send("incr n")
		if err := p.Conn.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		p.expect(fmt.Sprint(i + 1))
	}
}
