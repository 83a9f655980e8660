package gateway

import (
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// unserved returns a session whose reader never gets a processor, and its client.
func unserved(t *testing.T) (*session, *peer, *heldBackend) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	watch, err := newHangups(listener)
	if err != nil {
		t.Fatal(err)
	}
	backend := &heldBackend{Cluster: commandtest.NewCluster(1)}
	s := &server{
		Options: Options{MaxClients: 1, Unordered: true, WriteHold: time.Hour, Memory: budget.ForGateway(DefaultMemory)},
		backend: backend, spec: backend.Spec(), hangups: watch, sessions: map[int64]*session{}, started: time.Now(), counts: newCommandCounts(),
	}
	t.Cleanup(func() { s.look(nil, watch.close) })
	client := dial(t, listener.Addr().String())
	c, err := s.accept(listener)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.socket.Close() })
	return c, client, backend
}

func (c *session) queueWrite() {
	c.submit(op{hash: cluster.Hash([]byte("k")), write: true}, command.Words("del", "k"))
}

func (c *session) awaitBacklog(t *testing.T, client *peer) {
	client.write(make([]byte, 2*backlogBytes))
	eventually(t, "a backlog", func() bool { return unreadBytes(c.socket) == 2*backlogBytes })
}

func (c *session) fenced() bool {
	return len(c.server.fences.on(cluster.Hash([]byte("k")), nil, nil)) > 0
}

func TestAnotherReaderFencesTheWritesInFlightAheadOfABacklog(t *testing.T) {
	c, client, backend := unserved(t)
	c.queueWrite()
	c.pipe.flush()
	if c.server.look(nil, nil); backend.count() != 1 || c.fenced() {
		t.Fatal("the write is not simply in flight")
	}
	c.awaitBacklog(t, client)
	if c.server.look(nil, nil); !c.fenced() {
		t.Fatal("a later command could overtake a write whose close may be hidden")
	}
	if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the fence lifted", func() bool { return !c.fenced() })
}

func TestNoWriteStartsUntilTheClientIsKnownToBeThere(t *testing.T) {
	for _, closes := range []bool{false, true} {
		c, client, backend := unserved(t)
		c.awaitBacklog(t, client)
		c.server.look(nil, nil)
		c.queueWrite()
		// Holding the looks back stands for the round trip in which a sender refills an empty socket.
		c.server.lookout.Lock()
		if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
			t.Fatal(err)
		}
		if c.pipe.flush(); backend.count() > 0 || !c.fenced() {
			t.Error("an empty socket was taken for the end of a pipeline")
		}
		if closes {
			client.Close()
			eventually(t, "the close", func() bool { return trafficOf(c.socket).closed })
		}
		c.server.lookout.Unlock()
		eventually(t, "the fence lifted", func() bool { return !c.fenced() })
		if !closes {
			eventually(t, "the write", func() bool { return backend.count() == 1 })
		} else if backend.count() > 0 {
			t.Error("the write started after the close")
		}
	}
}

func TestABacklogHoldsWritesBackUntilInputIsCalm(t *testing.T) {
	c, client, backend := unserved(t)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	c.queueWrite()
	began := time.Now()
	c.pipe.flush()
	time.Sleep(20 * probeSlack)
	if backend.count() > 0 && time.Since(began) < probeSteps*probeStep {
		t.Fatal("a write started with no sign of its client")
	}
	began = time.Now()
	if _, err := io.ReadFull(&c.pipe, make([]byte, 2*backlogBytes)); err != nil {
		t.Fatal(err)
	}
	for c.pipe.sight.blind.Load() {
		runtime.Gosched()
	}
	if took := time.Since(began); took < probeSlack {
		t.Errorf("input was taken to be calm after %v", took)
	}
}

func TestWithoutMemoryNoWriteStartsBehindAnotherConnectionsCommand(t *testing.T) {
	for _, tt := range []struct {
		other   string
		started int
	}{{"k", 0}, {"elsewhere", 1}} {
		c, client, backend := unserved(t)
		c.server.held.Store(int64(c.server.Memory.Commands) * 3 / 8)
		c.awaitBacklog(t, client)
		c.server.look(nil, nil)
		// The client may have closed by now, and gone on with another connection.
		newSession(c.server, c.id+1, c.socket).submit(op{hash: cluster.Hash([]byte(tt.other)), write: true}, command.Words("del", tt.other))
		c.queueWrite()
		c.submit(op{hash: cluster.Hash([]byte("elsewhere")), write: true}, command.Words("del", "elsewhere"))
		c.pipe.flush()
		eventually(t, "a start or a refusal", func() bool {
			c.pipe.mu.Lock()
			defer c.pipe.mu.Unlock()
			return backend.count() > 0 || len(c.pipe.out) > 0
		})
		if backend.count() != tt.started {
			t.Errorf("behind a write to %s, %d writes started with no sign of their client", tt.other, backend.count())
		}
	}
}

func TestWithoutMemoryAPipelineOnKeysOfItsOwnIsServed(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const commands = 8 * window
		o.Memory = budget.Gateway{Heap: 16 << 20, Connections: 16 << 20, Commands: 1 << 20}
		addr, _ := start(t, commandtest.NewCluster(16), o)
		p := dial(t, addr)
		p.send(numbered(commands, "set k%d "+strings.Repeat("v", 500))...)
		p.expect(slices.Repeat([]string{"+OK"}, commands)...)
	})
}

// A few unread bytes can pin a packet's memory, and so keep the sender's window shut.
func TestASocketThatIsNotEmptyIsNotCalm(t *testing.T) {
	c, client, _ := unserved(t)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	for _, size := range []int{2*backlogBytes - 100, 100} {
		if time.Sleep(50 * probeSlack); !c.pipe.sight.blind.Load() {
			t.Fatalf("it was calm with %d bytes unread", unreadBytes(c.socket))
		}
		if _, err := io.ReadFull(&c.pipe, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "calm", func() bool { return !c.pipe.sight.blind.Load() })
}
