package gateway

import (
	"io"
	"net"
	"runtime"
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

func TestOpenBugWithoutMemoryAWriteStartsThoughItsCloseMayBeHidden(t *testing.T) {
	c, client, backend := unserved(t)
	c.server.held.Store(int64(c.server.Memory.Commands) * 3 / 8)
	c.awaitBacklog(t, client)
	c.server.look(nil, nil)
	c.queueWrite()
	c.pipe.flush()
	eventually(t, "the end of the probe", func() bool {
		c.pipe.mu.Lock()
		defer c.pipe.mu.Unlock()
		return !c.pipe.sight.probing
	})
	if backend.count() > 0 {
		t.Skip("a write started with no sign of its client")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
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
